#include "repetition/retry/site_health.h"

#include <fmt/core.h>

#include "catalog/explanation.h"
#include "membership/working_sites.h"
#include "parameters/repetition.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMinWastedRunCount = 3;
constexpr Duration kMinWastedTime = 1s;
/// An idle site forgets its wasted time at this fraction of the clock's rate.
constexpr int kDecayDivisor = 100;
constexpr Duration kFirstPeriod = 15s;
/// After it was spared a suspension, a site must work well for this long before it earns further tolerance.
constexpr Duration kToleranceDebt = 30s;
constexpr Duration kMaxPeriod = 32min;
constexpr int kHarmfulSlowdownScore = 3;
constexpr int kMaxSlownessScore = 16;
constexpr size_t kMaxReasonBytes = 300;
constexpr Duration kCpuSampleInterval = 100ms;
/// The kernel and a VPN take up to twice as much again for the same traffic, which leaves the workers next to nothing.
constexpr double kMaxDaemonCoreShare = 0.3;

}  // namespace

SiteHealth::SiteHealth(Platform& platform, Membership& membership) : platform_(platform), membership_(membership) {
  membership.add_view_handler([this](const ViewChange& /*change*/) { update_view(); });
}

void SiteHealth::sample_cpu_time() {
  if (const TimePoint now = platform_.loop.get_time(); now - cpu_sample_time_ >= kCpuSampleInterval) {
    const Duration cpu_time = platform_.loop.get_cpu_time();
    daemon_core_count_ =
        1.0 * (cpu_time - std::exchange(sampled_cpu_time_, cpu_time)) / (now - std::exchange(cpu_sample_time_, now));
  }
}

bool SiteHealth::is_daemon_busy() {
  sample_cpu_time();
  const SiteInfo* site = membership_.get_view().find_site(membership_.get_local_process().site);
  return site != nullptr && daemon_core_count_ > kMaxDaemonCoreShare * site->worker_count;
}

void SiteHealth::record_success(Duration run_time) {
  sample_cpu_time();
  healthy_time_ += wasted_time_ == Duration() && slowness_score_ == 0 ? run_time : Duration();
  wasted_time_ = std::max(wasted_time_ - run_time, Duration());
}

Duration SiteHealth::get_tolerated_time() const {
  return std::clamp(healthy_time_, Duration(), parameters::max_tolerated_slowness);
}

void SiteHealth::record_failure(TimePoint start_time, Duration run_time, const std::string& error) {
  if (count_wasted_run(start_time, std::max(run_time, kMinWastedTime))) {
    suspend_site(error, /*is_for_slowness=*/false);
  }
}

void SiteHealth::record_overdue_run(TimePoint start_time, Duration run_time, const std::string& description) {
  if (!count_wasted_run(start_time, run_time)) {
    return;
  }
  if (start_time >= waste_tolerance_end_time_) {
    suspend_site(description, /*is_for_slowness=*/true);
  } else {
    healthy_time_ = -kToleranceDebt;
  }
}

bool SiteHealth::count_wasted_run(TimePoint start_time, Duration run_time) {
  if (suspension_) {
    return false;
  }
  const TimePoint now = platform_.loop.get_time();
  wasted_time_ = std::max(wasted_time_ - (now - std::exchange(last_waste_time_, now)) / kDecayDivisor, Duration());
  if (wasted_time_ == Duration()) {
    wasted_run_count_ = 0;
    waste_tolerance_end_time_ = start_time + get_tolerated_time();
  }
  wasted_time_ += run_time;
  // One incident hits all the tasks that run at the time.
  if (start_time >= last_count_time_) {
    last_count_time_ = now;
    ++wasted_run_count_;
  }
  return wasted_run_count_ >= kMinWastedRunCount && wasted_time_ >= kMinWastedTime;
}

bool SiteHealth::may_suspend_site(bool is_for_slowness) const {
  return has_working_peer() && (!is_for_slowness || may_suspend_for_slowness(membership_.get_view()));
}

bool SiteHealth::record_slowness(SiteId auditor, const repetition::SampleReport& report) {
  const uint64_t slowdown = report.origin_time_ns / report.auditor_time_ns;
  // As with overdue runs, three suffice if each has wasted much time.
  const bool is_long = Duration(report.origin_time_ns) - Duration(report.auditor_time_ns) >= kMinWastedTime;
  const int step = slowdown >= kHarmfulSlowdown   ? kHarmfulSlowdownScore * (is_long ? 2 : 1)
                   : report.was_auditor_available ? 1
                                                  : -1;
  const TimePoint start_time = platform_.loop.get_time() - Duration(report.origin_time_ns + report.auditor_time_ns);
  if (slowness_score_ == 0) {
    sample_tolerance_end_time_ = start_time + get_tolerated_time();
  }
  if (report.is_speed_sample || slowness_score_ == 0) {
    slowness_score_ = std::clamp(slowness_score_ + step, 0, kMaxSlownessScore);
  }
  if (slowness_score_ < kMaxSlownessScore || !report.is_speed_sample || start_time < sample_tolerance_end_time_) {
    return slowness_score_ > 0;
  }
  if (!suspension_) {
    suspend_site(fmt::format("its tasks take {} times as long as on {}; the last took {} ms", slowdown,
                             describe_site(membership_.get_view(), auditor), Duration(report.origin_time_ns) / 1ms),
                 /*is_for_slowness=*/true);
  }
  return suspension_.has_value();
}

void SiteHealth::suspend_site(const std::string& reason, bool is_for_slowness) {
  if (!may_suspend_site(is_for_slowness)) {
    return;
  }
  is_for_slowness_ = is_for_slowness;
  healthy_time_ = {};
  const bool is_repeated = period_ > Duration() && platform_.loop.get_time() - resumption_time_ < kMaxPeriod;
  period_ = is_repeated ? std::min(2 * period_, kMaxPeriod) : kFirstPeriod;
  suspension_ = {reason.substr(0, kMaxReasonBytes), static_cast<uint32_t>(period_ / 1s)};
  is_suspension_in_view_ = false;
  platform_.logger.warn("this site is suspended, and runs no tasks for {} s: {}", suspension_->period_s,
                        suspension_->reason);
  resumption_timer_.start(period_, [this] {
    resume_site();
    // Until tasks have succeeded for this long, one more wasted run suspends the site again.
    wasted_time_ = kMinWastedTime;
    slowness_score_ =
        is_for_slowness_ ? kMaxSlownessScore : 0;  // So does a slow speed sample, unless a fast one precedes it.
    update_view();
  });
  update_view();
  platform_.reach_fault_point("retry.site_suspended");
}

void SiteHealth::resume_site() {
  platform_.logger.info("this site runs tasks again");
  suspension_.reset();
  resumption_timer_.cancel();
  resumption_time_ = last_waste_time_ = platform_.loop.get_time();
  wasted_time_ = {};
}

bool SiteHealth::has_working_peer() const {
  const View& view = membership_.get_view();
  return std::ranges::any_of(std::views::keys(view.sites), [&](SiteId site) {
    return site != membership_.get_local_process().site && is_working_site(view, site);
  });
}

void SiteHealth::update_view() {
  const SiteId site = membership_.get_local_process().site;
  const std::optional<Suspension> current = find_suspension(membership_.get_view(), site);
  // The view refuses a suspension for slowness if those of other sites have reached the limit first.
  if (const bool is_readmitted = is_suspension_in_view_ && !current;
      suspension_ && (is_readmitted || !may_suspend_site(is_for_slowness_ && !current))) {
    resume_site();
    period_ = is_readmitted ? Duration() : period_;
  }
  is_suspension_in_view_ = suspension_ && current == suspension_;
  if (const ReplaceSuspension proposal{site, current, suspension_, is_for_slowness_ && !current};
      current == suspension_) {
    last_proposal_.reset();
  } else if (std::exchange(last_proposal_, proposal) != proposal) {
    membership_.propose_change(proposal);
  }
}

}  // namespace neap
