#include "membership/request_forwarder.h"

#include "membership/view_disseminator.h"
#include "membership/view_editing.h"

namespace neap {
namespace {

constexpr Duration kBatchIntervalPerSite = std::chrono::microseconds(40);
/// Sites with different views can disagree about the leader, and so form a cycle.
constexpr uint8_t kMaxHopCount = 12;

}  // namespace

void RequestForwarder::forward_batch(RequestBatch batch) {
  for (ForwardedRequest& request : batch.requests) {
    if (++request.hop_count <= kMaxHopCount && batch_.requests.size() < kMaxSiteCount) {
      batch_.requests.push_back(std::move(request));
    }
  }
  if (!batch_.requests.empty() && !send_timer_.is_pending()) {
    send_timer_.start(std::max(next_send_time_ - platform_.loop.get_time(), Duration::zero()),
                      [this] { send_batch(); });
  }
}

void RequestForwarder::send_batch() {
  RequestBatch batch = std::exchange(batch_, {});
  if (view_.number == 0 || view_.leader == site_) {
    return;  // A former leader does not know its successor yet.
  }
  messenger_.send_membership_message(get_tree_parent(view_, site_), std::move(batch));
  next_send_time_ = platform_.loop.get_time() + kBatchIntervalPerSite * std::ssize(view_.sites);
  platform_.reach_fault_point("membership.requests_forwarded");
}

}  // namespace neap
