#include "site/failure_reporter.h"

#include <ranges>

#include "catalog/event_history.h"
#include "site/history_report.h"

namespace neap {
namespace {

/// Lets the view that confirmed a failure reach the history before the report does.
constexpr Duration kSendDelay = std::chrono::seconds(2);

}  // namespace

FailureReporter::FailureReporter(Platform& platform, MembershipService& membership, Engine& engine)
    : platform_(platform), membership_(membership), engine_(engine), send_timer_(platform.loop) {
  membership.set_failure_handler(std::bind_front(&FailureReporter::add_failure, this));
}

std::vector<SiteFailure> FailureReporter::list_unsaved_failures() const {
  std::vector<SiteFailure> failures = membership_.list_overdue_failures();
  std::ranges::copy(unsaved_failures_ | std::views::values, std::back_inserter(failures));
  return failures;
}

void FailureReporter::add_failure(const SiteFailure& failure) {
  if (unsaved_failures_.size() < EventHistory::kMaxSiteEventCount) {
    unsaved_failures_[++last_id_] = failure;
  }
  if (!send_timer_.is_pending()) {
    send_failures(last_sent_id_);
  }
}

/// Sends the failures up to `last_id` now, and the later ones after kSendDelay.
void FailureReporter::send_failures(uint64_t last_id) {
  while (last_sent_id_ < last_id) {
    const SiteFailure& failure = unsaved_failures_.at(++last_sent_id_);
    submit_history_report(platform_.loop, engine_,
                          catalog::ReportSiteFailure{EventHistory::kSiteEventShard, failure.address, failure.unix_ms,
                                                     platform_.network.get_local_address()},
                          [this, id = last_sent_id_](const catalog::Reply&) { unsaved_failures_.erase(id); });
  }
  if (last_sent_id_ < last_id_) {
    send_timer_.start(kSendDelay, [this, id = last_id_] { send_failures(id); });
  }
}

}  // namespace neap
