#include "scheduler/local_parts.h"

#include "scheduler/site_load.h"

namespace neap {
namespace {

/// Of a site whose cores a program with an earlier deadline occupies. With 0, every plan would evacuate it.
constexpr double kPreemptedCoreFraction = 0.1;
constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
/// The utilization follows a failover, and not a transfer.
constexpr double kUtilizationHorizonDivisor = 3;

}  // namespace

bool LocalParts::is_plannable(const FrameRunner& runner) const {
  return !runner.get_link().has_failed() && !is_dormant(runner, platform_.loop.get_time());
}

std::vector<FrameRunner*> LocalParts::list_runners(const AttemptId& attempt) const {
  std::vector<FrameRunner*> runners;
  std::ranges::copy_if(dispatcher_.get_runners(), std::back_inserter(runners), [&](const FrameRunner* runner) {
    return runner->get_link().get_id() == attempt && is_plannable(*runner);
  });
  return runners;
}

std::map<CollectionId, LocalParts::Totals> LocalParts::list_totals() const {
  std::map<CollectionId, Totals> all_totals;
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    if (!is_plannable(*runner)) {
      continue;
    }
    AnchorPlacement& anchors = runner->get_graph().get_placement();
    for (const auto& [key, load] : anchors.get_loads().get_collections()) {
      Totals& totals = all_totals[{runner->get_link().get_id(), key}];
      totals.runner = std::cmp_greater(load.anchor_count, totals.anchor_count) ? runner : totals.runner;
      totals.work_s += convert_to_seconds(load.run_time) * speed_estimator_.get_speed() *
                       placement::compute_weight(1.0 * load.remaining_time / load.run_time, parameters_);
      totals.anchor_count += load.anchor_count;
      totals.absent_count += load.absent_count;
      totals.is_spanning |= !anchors.list_peer_shards(key).empty();
      ++totals.shard_count;
    }
  }
  return all_totals;
}

PartSnapshot LocalParts::take_snapshot(const CollectionId& collection, size_t max_anchor_count) {
  PartSnapshot part;
  // The stall of a plan lasts until the moved anchors run.
  const auto stall = stall_times_.find(collection);
  const bool is_settling =
      stall != stall_times_.end() &&
      convert_to_seconds(platform_.loop.get_time() - stall->second) < 2 * parameters_.max_plan_interval_s;
  size_t main_count = 0;
  for (FrameRunner* runner : list_runners(collection.attempt)) {
    AnchorPlacement& placement = runner->get_graph().get_placement();
    std::vector<AnchorLoad> anchors = placement.list_loads(collection.key, max_anchor_count - part.anchors.size());
    if (anchors.size() > main_count) {
      main_count = anchors.size();
      part.main_shard = runner->get_link().get_shard().get_id();
    }
    std::ranges::move(anchors, std::back_inserter(part.anchors));
    std::ranges::copy(placement.list_peer_shards(collection.key), std::back_inserter(part.peer_shards));
    if (is_settling && runner->get_backlog_count() == 0 && runner->get_run_count() == runner->get_fetching_count() &&
        platform_.loop.get_time() - runner->get_graph().get_last_ready_time() > kMinStallTime) {
      record_stall(collection);
    }
    part.age_s = std::max(part.age_s, convert_to_seconds(runner->get_link().get_age()));
  }
  part.settled_s =
      stall == stall_times_.end() ? part.age_s : convert_to_seconds(platform_.loop.get_time() - stall->second);
  return part;
}

double LocalParts::compute_core_fraction(const AttemptId& attempt, int64_t deadline_unix_ms) const {
  double program_count = 1;
  double link_fraction = 1;
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    // The meter changes only when a frame runs, so it would keep anchors away for good from a site that has lost all.
    if (FrameGraph& graph = runner->get_graph();
        graph.is_coupled() ||
        (runner->get_link().get_id() == attempt &&
         convert_to_seconds(platform_.loop.get_time() - graph.get_last_ready_time()) < parameters_.horizon_s)) {
      link_fraction = std::min(link_fraction, graph.get_placement().get_congestion_meter().compute_core_fraction());
    }
    const int64_t other_deadline_unix_ms = runner->get_link().get_urgency().deadline_unix_ms;
    if (runner->get_link().get_id() != attempt && other_deadline_unix_ms <= deadline_unix_ms &&
        runner->get_graph().get_ready_queue().get_continuation_count() > dispatcher_.get_worker_count()) {
      if (other_deadline_unix_ms < deadline_unix_ms) {
        return kPreemptedCoreFraction;
      }
      ++program_count;
    }
  }
  return link_fraction / program_count;
}

placement::Site LocalParts::describe_site(const AttemptId& attempt, int64_t deadline_unix_ms) const {
  placement::Site site{.core_count = dispatcher_.get_worker_count() * compute_core_fraction(attempt, deadline_unix_ms),
                       .speed = speed_estimator_.get_speed(),
                       .bytes_per_s = bandwidth_estimator_.get_bytes_per_s(),
                       .transfer_backlog_s = convert_to_seconds(get_transfer_end_time() - platform_.loop.get_time())};
  if (site.core_count == 0) {
    return site;
  }
  const auto add_load = [&site](double load_s, bool is_spanning) {
    site.load_s += load_s;
    site.spanning_load_s += is_spanning ? load_s : 0;
  };
  for (const auto& [collection, totals] : list_totals()) {
    if (!ordered_loads_.contains(collection) &&
        totals.runner->get_link().get_urgency().deadline_unix_ms <= deadline_unix_ms) {
      add_load(totals.work_s / site.get_capacity(), totals.is_spanning);
    }
  }
  for (const auto& [collection, ordered] : ordered_loads_) {
    add_load(ordered.load_s, ordered.is_spanning);
  }
  site.spanning_utilization = spanning_utilization_;
  site.idle_fraction = 1 - utilization_;
  site.save_time_s = site.spanning_load_s > 0 ? save_time_s_ : 0;
  return site;
}

TimePoint LocalParts::get_transfer_end_time() const {
  TimePoint time = platform_.loop.get_time();
  for (const auto& [collection, ordered] : ordered_loads_) {
    time = std::max(time, ordered.transfer_end_time);
  }
  return time;
}

void LocalParts::add_order(const TransferOrder& order) {
  const TimePoint end_time = get_transfer_end_time() + convert_to_duration(order.transfer_time_s);
  ordered_loads_[order.collection] = {order.load_s, order.is_spanning, end_time};
}

void LocalParts::remove_order(const CollectionId& collection) { ordered_loads_.erase(collection); }

void LocalParts::record_stall(const CollectionId& collection) {
  if (stall_times_.insert_or_assign(collection, platform_.loop.get_time()).second) {
    const std::map<CollectionId, Totals> totals = list_totals();
    std::erase_if(stall_times_,
                  [&](const auto& entry) { return entry.first != collection && !totals.contains(entry.first); });
  }
}

void LocalParts::sample_save_time(const FrameRunner& runner) {
  const TimePoint now = platform_.loop.get_time();
  // Tokens that wait for further ones can afford to.
  if (now < next_save_sample_time_ || runner.get_link().get_uncollected_message_count() == 0 ||
      !runner.get_graph().is_coupled() ||
      runner.get_graph().compute_token_delay(runner.get_mean_run_time().value_or(Duration()),
                                             std::max(dispatcher_.get_worker_count(), 1U)) > Duration()) {
    return;
  }
  next_save_sample_time_ = now + kSampleInterval;
  runner.get_link().get_shard().call_when_saved([this, now] {
    if (const Duration time = platform_.loop.get_time() - now; time < kMinStallTime) {
      save_sample_count_ += save_sample_count_ < UINT32_MAX ? 1 : 0;
      save_time_s_ = placement::smooth_save_time_s(save_time_s_, convert_to_seconds(time), save_sample_count_,
                                                   convert_to_seconds(kSampleInterval), parameters_);
    }
  });
}

void LocalParts::sample_utilization() {
  const Duration interval = platform_.loop.get_time() - utilization_sample_time_;
  if (interval < kSampleInterval) {
    return;
  }
  utilization_sample_time_ += interval;
  const Duration run_time =
      dispatcher_.get_spanning_run_time() - std::exchange(spanning_run_time_, dispatcher_.get_spanning_run_time());
  const Duration core_time = interval * std::max(dispatcher_.get_worker_count(), 1U);
  const auto is_coupled = [](const FrameRunner* runner) { return runner->get_graph().is_coupled(); };
  const double sample = std::ranges::any_of(dispatcher_.get_runners(), is_coupled) ? 1.0 * run_time / core_time : 1;
  const double weight = -std::expm1(-convert_to_seconds(interval) * kUtilizationHorizonDivisor / parameters_.horizon_s);
  spanning_utilization_ = std::min(std::lerp(spanning_utilization_, sample, weight), 1.0);
  const Duration busy_time = dispatcher_.get_run_time() - std::exchange(run_time_, dispatcher_.get_run_time());
  // What is arriving will use the idle time.
  utilization_ =
      ordered_loads_.empty() ? std::min(std::lerp(utilization_, 1.0 * busy_time / core_time, weight), 1.0) : 1;
}

void LocalParts::record_transfers(double byte_count, Duration time) {
  bandwidth_estimator_.add_transfers(byte_count, convert_to_seconds(time));
}

}  // namespace neap
