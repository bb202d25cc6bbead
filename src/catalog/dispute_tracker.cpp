#include "catalog/dispute_tracker.h"

#include <ranges>

namespace neap {
namespace {

constexpr Duration kArbiterTimeout = std::chrono::seconds(20);

}  // namespace

DisputeTracker::DisputeTracker(EventLoop& loop, const Membership& membership, const Disputes& disputes,
                               TimeoutHandler on_timeout)
    : membership_(membership),
      disputes_(disputes),
      on_timeout_(std::move(on_timeout)),
      verdict_timer_(loop),
      arbiter_timer_(loop) {
  restart_timers();
}

void DisputeTracker::restart_timers() {
  handle_view_change();
  if (disputes_.empty()) {
    return verdict_timer_.cancel();
  }
  const Dispute longest = std::ranges::max(std::views::values(disputes_), {}, &Dispute::timeout_ns);
  verdict_timer_.start(Duration(longest.timeout_ns),
                       [this] { on_timeout_("an audit found a mismatch, and its verdict did not arrive"); });
}

void DisputeTracker::handle_view_change() {
  if (!has_absent_arbiter()) {
    arbiter_timer_.cancel();
  } else if (!arbiter_timer_.is_pending()) {
    arbiter_timer_.start(kArbiterTimeout, [this] {
      if (has_absent_arbiter()) {
        on_timeout_("an audit found a mismatch, and the auditing site crashed or left before its verdict");
      }
    });
  }
}

bool DisputeTracker::has_absent_arbiter() const {
  const View& view = membership_.get_view();
  return std::ranges::any_of(std::views::values(disputes_), [&view](const Dispute& dispute) {
    const ProcessId& arbiter = dispute.arbiter;
    return arbiter.site != kNoSite && !(view.has_process(arbiter) && view.is_site_live(arbiter.site));
  });
}

}  // namespace neap
