#include "scheduler/local_parts.h"

#include "parameters/verification.h"
#include "program/run_role.h"
#include "scheduler/pair_capacity.h"
#include "scheduler/site_load.h"

namespace neap {
namespace {

/// Of a site whose cores a program with an earlier deadline occupies. With 0, every plan would evacuate it.
constexpr double kPreemptedCoreFraction = 0.1;
constexpr Duration kSampleInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxPartLoadCount = 12;

bool is_in_group(const FrameRunner& runner, const std::optional<ShareGroup>& group) {
  return !group || runner.get_link().get_share_group() == *group;
}

}  // namespace

bool LocalParts::is_plannable(const FrameRunner& runner) const {
  // An active backup has the anchors already, so a leaver hands over its whole shard instead.
  const bool awaits_swap = dispatcher_.is_evacuating() && has_active_backup(runner.get_link().get_id());
  return !awaits_swap && !runner.get_link().has_failed() && !is_dormant(runner, platform_.loop.get_time()) &&
         (dispatcher_.is_evacuating() || !runner.get_contention_policy().retains_anchors());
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
      totals.work_s += convert_to_seconds(load.remaining_time) * speed_estimator_.get_speed();
      totals.round_work_s += convert_to_seconds(load.run_time) * speed_estimator_.get_speed();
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

double LocalParts::compute_group_fraction(const ShareGroup& group) const {
  double total_weight = group.get_weight();
  for (const ShareGroup& other : list_active_groups(dispatcher_.get_runners(), platform_.loop.get_time())) {
    total_weight += other != group ? other.get_weight() : 0;
  }
  return group.get_weight() / total_weight;
}

double LocalParts::compute_core_fraction(const AttemptId& attempt, int64_t deadline_unix_ms,
                                         const std::optional<ShareGroup>& group) const {
  double program_count = 1;
  double link_fraction = 1;
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    // The meter changes only when a frame runs. So that of a site that has lost its anchors doubles in each horizon.
    if (FrameGraph& graph = runner->get_graph(); graph.is_coupled() || runner->get_link().get_id() == attempt) {
      const double idle_s = convert_to_seconds(platform_.loop.get_time() - graph.get_last_ready_time());
      link_fraction = std::min(link_fraction, graph.get_placement().get_congestion_meter().compute_core_fraction() *
                                                  std::exp2(std::floor(idle_s / parameters_.horizon_s)));
    }
    const int64_t other_deadline_unix_ms = runner->get_link().get_urgency().deadline_unix_ms;
    if (runner->get_link().get_id() != attempt && other_deadline_unix_ms <= deadline_unix_ms &&
        runner->get_graph().get_ready_queue().get_continuation_count() > dispatcher_.get_worker_count()) {
      if (other_deadline_unix_ms < deadline_unix_ms) {
        return kPreemptedCoreFraction;
      }
      program_count += is_in_group(*runner, group) ? 1 : 0;
    }
  }
  return link_fraction / program_count * (group ? compute_group_fraction(*group) : 1) * get_pair_fraction();
}

double LocalParts::get_pair_fraction() const {
  if (const View& view = membership_.get_view();
      parameters::use_active_backups != 0 && pair_fraction_.first != view.number) {
    pair_fraction_ = {view.number, compute_pair_fraction(view, membership_.get_local_process().site)};
  }
  return pair_fraction_.second;
}

placement::Site LocalParts::describe_site(const AttemptId& attempt, int64_t deadline_unix_ms,
                                          const std::optional<ShareGroup>& group) const {
  placement::Site site{.core_count = dispatcher_.count_available_workers(attempt) *
                                     compute_core_fraction(attempt, deadline_unix_ms, group),
                       .speed = speed_estimator_.get_speed(),
                       .bytes_per_s = bandwidth_estimator_.get_bytes_per_s(),
                       .transfer_backlog_s = convert_to_seconds(get_transfer_end_time() - platform_.loop.get_time())};
  if (site.core_count == 0) {
    return site;
  }
  for (const auto& [collection, totals] : list_totals()) {
    if (!ordered_loads_.contains(collection) && is_in_group(*totals.runner, group) &&
        totals.runner->get_link().get_urgency().deadline_unix_ms <= deadline_unix_ms) {
      const auto known = collection_works_s_.find(collection);
      site.part_loads.push_back({collection.get_hash(),
                                 std::max(static_cast<float>(totals.round_work_s),
                                          totals.is_spanning && known != collection_works_s_.end() ? known->second : 0),
                                 static_cast<float>(totals.work_s / site.get_capacity()), totals.is_spanning});
    }
  }
  for (const auto& [collection, ordered] : ordered_loads_) {
    site.part_loads.push_back(ordered.part);
  }
  for (const placement::PartLoad& part : site.part_loads) {
    site.load_s += part.load_s;
    site.spanning_load_s += part.is_spanning ? part.load_s : 0;
  }
  if (site.part_loads.size() > kMaxPartLoadCount) {
    std::ranges::stable_sort(site.part_loads, std::greater(), &placement::PartLoad::load_s);
    site.part_loads.resize(kMaxPartLoadCount);
  }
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
  const bool is_changed = !order.transfers.empty() || !order.senders.empty();
  if (is_changed) {
    const TimePoint end_time = get_transfer_end_time() + convert_to_duration(order.transfer_time_s);
    ordered_loads_[order.collection] = {
        {order.collection.get_hash(), order.collection_work_s, static_cast<float>(order.load_s), order.is_spanning},
        end_time};
  }
  if (order.collection_work_s > 0 && (is_changed || !list_runners(order.collection.attempt).empty()) &&
      collection_works_s_.insert_or_assign(order.collection, order.collection_work_s).second) {
    std::erase_if(collection_works_s_, [this](const auto& entry) {
      return !ordered_loads_.contains(entry.first) && list_runners(entry.first.attempt).empty();
    });
  }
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

void LocalParts::log_parts() {
  const TimePoint now = platform_.loop.get_time();
  if (now < next_log_time_ || !platform_.logger.should_log(spdlog::level::debug)) {
    return;
  }
  next_log_time_ = std::chrono::floor<std::chrono::seconds>(now) + std::chrono::seconds(1);
  std::string text;
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    const AnchorLoads::Sum& total = runner->get_graph().get_anchors().get_loads().get_total();
    if (const ProgramUid& program = runner->get_link().get_id().program; total.anchor_count > 0) {
      text += fmt::format(
          "; program={} attempt={} anchors={} round_ms={:.2f} remaining_fraction={:.5f} spanning={:d} run_s={:.3f}",
          format_uid(program), runner->get_link().get_id().number, total.anchor_count,
          convert_to_seconds(total.run_time) * 1e3, 1.0 * total.remaining_time / total.run_time,
          runner->get_graph().is_coupled(), convert_to_seconds(dispatcher_.get_run_time(program)));
    }
  }
  platform_.logger.debug("parts: speed={:.2f} run_s={:.3f} cores={:.2f} save_ms={:.1f}{}", speed_estimator_.get_speed(),
                         convert_to_seconds(dispatcher_.get_run_time()), describe_site().core_count, save_time_s_ * 1e3,
                         text);
}

void LocalParts::record_transfers(double byte_count, Duration time) {
  bandwidth_estimator_.add_transfers(byte_count, convert_to_seconds(time));
  if (bandwidth_estimator_.is_measured()) {
    platform_.link_bytes_per_s = bandwidth_estimator_.get_bytes_per_s();
  }
}

}  // namespace neap
