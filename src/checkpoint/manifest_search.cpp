#include "checkpoint/manifest_search.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

}  // namespace

ManifestSearch::ManifestSearch(SiteContext& context, const Uid& program, Handler on_end)
    : Transfer(context, program), on_end_(std::move(on_end)) {
  timer_.start({}, [this] { query_sites(); });
}

void ManifestSearch::query_sites() {
  awaited_count_ = 0;
  for (const auto& [site, info] : get_view().sites) {
    if (info.is_live() && !answered_sites_.contains(site)) {
      send_payload(site, ManifestQuery{});
      ++awaited_count_;
    }
  }
  if (awaited_count_ == 0) {
    std::exchange(on_end_, nullptr)(newest_manifest_);
  } else {
    timer_.start(kRetryInterval, [this] { query_sites(); });
  }
}

void ManifestSearch::handle_payload(SiteId sender, const Payload& payload) {
  const auto* reply = std::get_if<ManifestReply>(&payload);
  if (reply == nullptr || awaited_count_ == 0 || !answered_sites_.insert(sender).second) {
    return;
  }
  if (reply->number > newest_number_) {
    newest_number_ = reply->number;
    newest_manifest_ = StoredObject{reply->root};
  }
  if (newest_manifest_ && reply->root == newest_manifest_->root) {
    newest_manifest_->holders.push_back(sender);
  }
  if (--awaited_count_ == 0) {
    timer_.start({}, [this] { query_sites(); });
  }
}

}  // namespace neap::checkpoint
