#include "membership/departure_relay.h"

#include "base/codec.h"
#include "membership/view_editing.h"

namespace neap {
namespace {

constexpr std::string_view kNoticeKey = "membership/departures";

}  // namespace

DepartureRelay::DepartureRelay(Platform& platform, const ViewReplica& replica, RequestSender& sender,
                               RoutingMessenger& messenger)
    : platform_(platform), replica_(replica), sender_(sender), messenger_(messenger) {
  platform.storage.scan_prefix(kNoticeKey, [this](std::string_view /*key*/, const Message& value) {
    pending_ = decode<DepartureNotice>(value);
  });
}

void DepartureRelay::send_notices() {
  const View& view = replica_.get_view();
  const ProcessId& process = replica_.get_process();
  DepartureNotice notice = pending_;
  if (is_proposal_pending(view, RecordDeparture{process})) {
    notice.view_numbers[process] = view.number;
  }
  if (notice.view_numbers.empty()) {
    return;
  }
  for (const auto& [site, info] : view.sites) {
    if (site != process.site && (view.is_voter(site) || platform_.network.is_connected(info.address))) {
      messenger_.send_membership_message(site, notice);
    }
  }
}

void DepartureRelay::handle_notice(const DepartureNotice& notice) {
  const size_t previous_count = pending_.view_numbers.size();
  pending_.view_numbers.insert(notice.view_numbers.begin(), notice.view_numbers.end());
  if (pending_.view_numbers.size() > previous_count) {
    save_notices();
    handle_view();
  }
}

void DepartureRelay::handle_view() {
  const View& view = replica_.get_view();
  const auto is_decided = [&view](const auto& entry) {
    return view.number >= entry.second && !is_proposal_pending(view, RecordDeparture{entry.first});
  };
  if (std::erase_if(pending_.view_numbers, is_decided) > 0) {
    save_notices();
  }
  for (const auto& [process, view_number] : pending_.view_numbers) {
    sender_.propose_change(RecordDeparture{process});
  }
}

void DepartureRelay::save_notices() {
  platform_.storage.write_batch({{.key = std::string(kNoticeKey), .value = encode(pending_)}}, [] {});
}

}  // namespace neap
