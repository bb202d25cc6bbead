#include "scheduler/speed_monitor.h"

#include "membership/large_pool.h"
#include "membership/site_profile.h"
#include "parameters/repetition.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Fewer slow tasks in a row may have been preempted, and say nothing about the site's speed.
constexpr uint32_t kMinSpeedSampleCount = 6;
/// A machine whose cores are all busy can take twice as long as an equal idle one.
constexpr double kMinSlowdown = 2.5;
/// One page fault or preemption can multiply a shorter run time.
constexpr Duration kMinComparedTime = std::chrono::milliseconds(1);
constexpr double kMaxSlowSpeed = 0.92;
/// An audit may wait for a worker, or for its module.
constexpr int kConfirmationTaskCount = 16;
constexpr Duration kMinConfirmationTime = 100ms;
/// An audit may delay a barrier by its run time, so a longer one waits until the attempt has lasted for many such
/// tasks.
constexpr Duration kMaxCheapAuditTime = 250ms;
constexpr int kMinAgeTaskCount = 10;
constexpr int kBackoffFactor = 8;
constexpr int kMaxBackoffTaskCount = 512;
/// A new measurement costs about three tasks on a critical path.
constexpr int kSpeedLifetimeTaskCount = 128;
constexpr Duration kMinSpeedLifetime = 2s;
/// A run that is longer than this multiple of the site's typical one is an outlier, and says nothing about its speed.
constexpr int kMaxTypicalTimeRatio = 2;
/// Until an attempt has lasted for this many tasks, a thief that has run none is normal.
constexpr int kStartTaskCount = 5;

Duration estimate_task_time(const FrameRunner& runner) {
  return std::max(runner.get_graph().get_ready_queue().get_leaf_time(), estimate_run_time(runner, 1));
}

}  // namespace

SpeedMonitor::SpeedMonitor(Platform& platform, Membership& membership, Messenger& messenger,
                           RepetitionService& repetitions, Dispatcher& dispatcher, Balancer& balancer, Victim& victim)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      repetitions_(repetitions),
      dispatcher_(dispatcher),
      balancer_(balancer),
      victim_(victim) {}

FrameRunner* SpeedMonitor::find_measured_runner() const {
  const std::vector<FrameRunner*>& runners = dispatcher_.get_runners();
  return runners.size() == 1 && !runners.front()->get_graph().is_coupled() && platform_.time_dilation == 1
             ? runners.front()
             : nullptr;
}

double SpeedMonitor::get_speed() const {
  return victim_.get_spreader().get_speed(membership_.get_local_process().site);
}

void SpeedMonitor::compare_loads(SiteId thief, const StealRequest& request) {
  const FrameRunner* runner = find_measured_runner();
  const TimePoint now = platform_.loop.get_time();
  if (runner == nullptr || now < std::max(first_backoff_.end_time, confirmation_end_time_) || get_speed() < 1 ||
      !is_working_site(membership_.get_view(), thief)) {
    return;
  }
  const Duration leaf_time = runner->get_graph().get_ready_queue().get_leaf_time();
  const Duration task_time = estimate_task_time(*runner);
  const Duration thief_leaf_time = Duration(request.leaf_ns) * membership_.get_view().sites.at(thief).worker_count;
  // With more anchors than workers, a plan moves some to an empty thief, and that measures the speeds.
  const int64_t anchor_count = runner->get_graph().get_anchors().get_loads().get_total().anchor_count;
  const SiteLoad load = measure_load(dispatcher_, now);
  const bool has_longer_leaves = thief_leaf_time > Duration() && thief_leaf_time < kMaxSlowSpeed * leaf_time;
  const bool could_thief_replace_site =
      anchor_count > 0 ? anchor_count <= dispatcher_.get_worker_count() &&
                             Duration(request.load_ns) < kMaxSlowSpeed * load.round_time
                       : load.leaf_time > Duration() && request.leaf_ns == 0 && request.load_ns == 0;
  if (task_time > kMinBacklogTime &&
      (has_longer_leaves ||
       (could_thief_replace_site && runner->get_link().get_age() >= kStartTaskCount * task_time))) {
    request_audit(task_time, first_backoff_);
  }
}

void SpeedMonitor::request_audit(Duration task_time, Backoff& backoff) {
  const TimePoint now = platform_.loop.get_time();
  if (now >= backoff.end_time && platform_.limits->audit_fraction > 0 &&
      task_time <= std::max(kMaxCheapAuditTime, find_measured_runner()->get_link().get_age() / kMinAgeTaskCount)) {
    backoff.task_count = std::min(kBackoffFactor * backoff.task_count, kMaxBackoffTaskCount);
    backoff.end_time = now + std::min(backoff.task_count * task_time, kMaxSpeedLifetime);
    repetitions_.audit_sender.draw_similar_task(task_time);
  }
}

void SpeedMonitor::compare_runs(SiteId peer, Duration local_time, Duration peer_time) {
  const FrameRunner* runner = find_measured_runner();
  if (runner == nullptr || local_time > kMaxTypicalTimeRatio * estimate_task_time(*runner) || peer_time <= Duration() ||
      peer_time >= kMaxSlowSpeed * local_time || get_speed() < 1) {
    return;
  }
  const TimePoint now = platform_.loop.get_time();
  if (now >= confirmation_end_time_) {
    first_speed_ = 1.0 * peer_time / local_time;
    confirmation_end_time_ = now + std::max(kConfirmationTaskCount * estimate_task_time(*runner), kMinConfirmationTime);
    request_audit(local_time, confirmation_backoff_);
    return;
  }
  const double speed = std::max(first_speed_, 1.0 * peer_time / local_time);
  confirmation_end_time_ = TimePoint::min();
  first_backoff_ = confirmation_backoff_ = {};
  for (const SiteId source : {kNoSite, peer}) {  // The first replaces the estimator's initial sample of 1.
    balancer_.handle_message(source, SpeedReport{speed});
  }
  publish_speed(speed, std::clamp(kSpeedLifetimeTaskCount * local_time, kMinSpeedLifetime, kMaxSpeedLifetime));
}

bool SpeedMonitor::is_needed_for_verification() const {
  const auto is_confined = [](const FrameRunner* runner) {
    return runner->get_link().get_site_filter().excludes_sites();
  };
  return std::ranges::any_of(dispatcher_.get_runners(), is_confined) &&
         list_working_sites(membership_.get_view()).size() <= 2;
}

void SpeedMonitor::handle_sample(SiteId auditor, const repetition::SampleReport& report) {
  const Duration origin_time(report.origin_time_ns);
  const bool is_slow = origin_time >= kMinSlowdown * Duration(report.auditor_time_ns);
  if (!is_slow) {
    slow_counts_.erase(auditor);
  }
  if (origin_time < kMinComparedTime && !report.is_speed_sample) {
    return;
  }
  const uint32_t slow_count = is_slow && origin_time >= kMinComparedTime ? ++slow_counts_[auditor] : 0;
  compare_runs(auditor, Duration(report.origin_time_ns), Duration(report.auditor_time_ns));
  const bool is_harmless = is_speed_published() && report.origin_time_ns < kHarmfulSlowdown * report.auditor_time_ns;
  if (slow_count == 0 || is_harmless || is_needed_for_verification()) {
    if (report.is_speed_sample) {
      repetitions_.health.clear_slowness();
    }
    return;
  }
  if (slow_count >= kMinSpeedSampleCount) {
    const double speed = 1.0 * Duration(report.auditor_time_ns) / Duration(report.origin_time_ns);
    balancer_.handle_message(auditor, SpeedReport{speed});
  }
  // The plans of a spanning collection size each part by its site's speed, so a slow part delays no other.
  const bool is_planned = std::ranges::any_of(dispatcher_.get_runners(), [this](const FrameRunner* runner) {
    return runner->get_graph().is_coupled() &&
           list_working_sites(membership_.get_view(), runner->get_link().get_site_filter()).size() > 1;
  });
  if (!is_planned && repetitions_.health.record_slowness(auditor, report)) {
    repetitions_.audit_sender.get_speed_sampler().request_sample(Duration(report.origin_time_ns));
  }
  if (slow_count < kMinSpeedSampleCount) {
    repetitions_.audit_sender.draw_next_task();
  }
}

void SpeedMonitor::compare_backup_run(SiteId primary, Duration local_time, Duration primary_time) {
  const View& view = membership_.get_view();
  const SiteInfo* info = view.find_site(primary);
  if (info == nullptr || primary_time < kMinComparedTime) {
    return;
  }
  RunTimes& sums = backup_run_times_[primary];
  sums.local_time += local_time;
  sums.primary_time += primary_time;
  if (sums.primary_time < parameters::speed_comparison_time || sums.local_time <= Duration()) {
    return;
  }
  // If repetitions are slower or faster than first runs, a site's primary and its backup err in opposite directions.
  const double speed_ratio = 1.0 * sums.primary_time / sums.local_time;
  send_scheduler_message(messenger_, primary, SpeedReport{dispatcher_.get_speed() / speed_ratio});
  balancer_.handle_message(primary, SpeedReport{get_published_speed(*info) * speed_ratio});
  membership_.publish_speed(dispatcher_.get_speed());
  std::erase_if(backup_run_times_,
                [&](const auto& entry) { return entry.first == primary || !view.sites.contains(entry.first); });
}

void SpeedMonitor::publish_speed(double speed, Duration lifetime) {
  const SpeedNotice notice{speed, lifetime.count()};
  const SiteId local_site = membership_.get_local_process().site;
  platform_.logger.debug("this site's speed is {:.2f} for {} s", speed, lifetime / 1s);
  platform_.reach_fault_point("speed.published");
  victim_.get_spreader().record_speed(local_site, notice);
  if (is_large_pool(membership_.get_view())) {
    return;
  }
  for (const SiteId site : list_working_sites(membership_.get_view())) {
    if (site != local_site) {
      send_scheduler_message(messenger_, site, notice);
    }
  }
}

bool SpeedMonitor::is_speed_published() const { return get_speed() < 1 && !is_large_pool(membership_.get_view()); }

void SpeedMonitor::forward_frames() {
  const Spreader& spreader = victim_.get_spreader();
  const double speed = get_speed();
  FrameRunner* runner = speed < 1 ? find_measured_runner() : nullptr;
  if (runner != nullptr) {
    victim_.serve_lifelines([&](SiteId thief, const StealRequest& request) {
      return is_working_site(membership_.get_view(), thief) &&
             forward_frame(*runner, thief, request,
                           scale_time(estimate_task_time(*runner), 1 - speed / spreader.get_speed(thief)));
    });
  }
}

}  // namespace neap
