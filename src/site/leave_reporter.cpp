#include "site/leave_reporter.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "catalog/event_history.h"
#include "site/history_report.h"

namespace neap {
namespace {

constexpr std::string_view kDiskPrefix = "leave/";
constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(250);
/// Lets the view that admitted this process reach the history before the report does.
constexpr Duration kSendDelay = std::chrono::seconds(2);

}  // namespace

LeaveReporter::LeaveReporter(Platform& platform, MembershipService& membership, Engine& engine)
    : platform_(platform), membership_(membership), engine_(engine), send_timer_(platform.loop) {
  platform.storage.scan_prefix(kDiskPrefix, [this](std::string_view key, const Message& value) {
    stored_leaves_.emplace(key, decode<Leave>(value));
  });
  if (!stored_leaves_.empty()) {
    await_admission();
  }
}

void LeaveReporter::start_leave() {
  send_timer_.cancel();
  start_unix_ms_ = membership_.is_member() ? platform_.loop.get_unix_time_ms() : 0;
}

void LeaveReporter::save_leave(Callback on_saved) {
  if (start_unix_ms_ == 0) {
    return on_saved();
  }
  const Leave leave{platform_.network.get_local_address(), start_unix_ms_, platform_.loop.get_unix_time_ms(),
                    AppendedField(membership_.get_membership().get_local_process().incarnation)};
  platform_.storage.write_batch({{.key = fmt::format("{}{}", kDiskPrefix, start_unix_ms_), .value = encode(leave)}},
                                std::move(on_saved));
}

void LeaveReporter::await_admission() {
  if (membership_.is_member()) {
    send_timer_.start(kSendDelay, [this] { send_leaves(); });
  } else {
    send_timer_.start(kAdmissionPollInterval, [this] { await_admission(); });
  }
}

void LeaveReporter::send_leaves() {
  for (const auto& [key, leave] : std::exchange(stored_leaves_, {})) {
    submit_history_report(platform_.loop, engine_,
                          catalog::ReportSiteFailure{EventHistory::kSiteEventShard, leave.address, leave.end_unix_ms,
                                                     leave.address, leave.start_unix_ms, *leave.incarnation},
                          [this, key = key](const catalog::Reply& reply) {
                            if (std::holds_alternative<catalog::Done>(reply)) {
                              platform_.storage.write_batch({{Mutation::Kind::kErase, key}}, [] {});
                            }
                          });
  }
}

}  // namespace neap
