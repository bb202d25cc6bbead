#include "scheduler/balancer.h"

#include "parameters/scheduler.h"
#include "program/run_role.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Longer than a planner waits for all replies.
constexpr Duration kOrderTimeout = 500ms;
constexpr Duration kMaxEvacuationTimeout = 1s;
/// After a plan, a site waits for at least this fraction of the time that its dilation adds to the longest interval.
constexpr int kDilatedIntervalDivisor = 4;
constexpr double kMinCongestingTransferS = 0.02;
/// This many new anchors at once are planned at once.
constexpr size_t kMinNewCount = 2;

}  // namespace

Balancer::Balancer(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
                   ShardSelector select_shard)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      select_shard_(std::move(select_shard)),
      planner_(platform, membership, messenger, parts_, candidates_, prefetcher_,
               [this](const TransferOrder& order) { handle_message(membership_.get_local_process().site, order); }),
      migrator_(platform, messenger, dispatcher, parts_,
                [this](const TransferEnd& end) { handle_message(kNoSite, end); }) {}

void Balancer::place_anchors() {
  const bool is_transferring = std::ranges::any_of(locks_, [](const auto& entry) {
    return entry.second.order && entry.second.order->transfer_time_s > kMinCongestingTransferS;
  });
  size_t anchor_count = 0;
  size_t absent_count = 0;
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    AnchorPlacement& placement = runner->get_graph().get_placement();
    if (CongestionMeter& meter = placement.get_congestion_meter(); meter.compute_core_fraction() < 1) {
      // A site that its link has stalled runs no frames, and would otherwise get its anchors back.
      meter.record_frame({}, runner->get_link().get_shard().get_congested_time(), true);
    } else if (is_transferring) {
      meter.skip_sample();  // Or each transfer would cause the next.
    }
    if (!is_transferring) {
      parts_.sample_save_time(*runner);
    }
    for (const AnchorPlacement::Move& move : placement.take_moves()) {
      runner->give_anchors(move.receiver, std::span(&move.anchor, 1));
      platform_.reach_fault_point("anchor.placed");
    }
    anchor_count += placement.get_loads().get_total().anchor_count;
    absent_count += placement.get_loads().get_total().absent_count;
  }
  migrator_.send_anchors();
  prefetcher_.advance_prefetches();
  parts_.log_parts();
  const TimePoint now = platform_.loop.get_time();
  if (absent_count >= 2 * std::exchange(last_absent_count_, absent_count) + kMinNewCount) {
    for (const auto& [collection, totals] : parts_.list_totals()) {
      if (totals.is_new()) {
        schedules_.erase(collection);
        schedule_check(now);
      }
    }
  }
  if (anchor_count == 0 || (!evacuation_timer_.is_pending() && !migrator_.has_transfers())) {
    dispatcher_.set_evacuating(false);
  }
  if (anchor_count > 0 && !check_timer_.is_pending()) {
    schedule_check(now + convert_to_duration(parameters_.min_plan_interval_s));
  }
}

void Balancer::record_thief(SiteId thief, const StealRequest& request) {
  candidates_.record_site(thief, request.site);
  if (request.round_trip_ns > 0) {
    planner_.record_round_trip(Duration(request.round_trip_ns));
  }
  if (!schedules_.empty() && 2 * request.site.load_s < describe_site().load_s) {
    for (auto& [collection, schedule] : schedules_) {
      schedule.next_time = std::min(schedule.next_time, schedule.early_time);
      schedule_check(schedule.next_time);
    }
  }
}

void Balancer::restart_plans() {
  schedules_.clear();
  schedule_check(platform_.loop.get_time());
}

void Balancer::begin_leave() {
  dispatcher_.set_evacuating(true);
  // The site's parts cannot wait for the end of other plans.
  while (!locks_.empty()) {
    unlock_collection(CollectionId(locks_.begin()->first));
  }
  evacuation_timer_.start(std::min(platform_.dilate_time(parameters::evacuation_timeout), kMaxEvacuationTimeout),
                          [this] { dispatcher_.request_dispatch(); });
  restart_plans();
}

void Balancer::schedule_check(TimePoint time) {
  if (!check_timer_.is_pending() || time < check_time_) {
    check_time_ = time;
    check_timer_.start(std::max(time - platform_.loop.get_time(), Duration()), [this] { start_due_plan(); });
  }
}

void Balancer::schedule_plan(const CollectionId& collection, const TransferOrder& order) {
  Schedule& schedule = schedules_[collection];
  schedule.interval = std::min(std::max(order.stall_s > 0 ? convert_to_duration(order.stall_s) : 2 * schedule.interval,
                                        convert_to_duration(parameters_.min_plan_interval_s)),
                               convert_to_duration(parameters_.max_plan_interval_s));
  // The site whose timer expires first makes the plan, which restarts the timers of the others.
  Duration delay = platform_.dilate_time(schedule.interval);
  if (order.plan_id != 0) {
    const Duration max_interval = convert_to_duration(parameters_.max_plan_interval_s);
    delay = std::max(delay, (platform_.dilate_time(max_interval) - max_interval) / kDilatedIntervalDivisor);
  }
  if (order.delay_interval_count > 0 && collection.key != kIndependentAnchors) {
    delay += delay + Duration(platform_.loop.generate_random() % (order.delay_interval_count * delay.count()));
  }
  schedule.next_time = platform_.loop.get_time() + delay;
  // The sites of a spanning collection would all plan at once, and each would find the others locked.
  schedule.early_time = platform_.loop.get_time() + delay / (order.plan_id == 0 ? parameters::light_thief_divisor : 1);
  schedule_check(schedule.next_time);
}

void Balancer::start_due_plan() {
  const TimePoint now = platform_.loop.get_time();
  const std::map<CollectionId, LocalParts::Totals> all_totals = parts_.list_totals();
  update_speed(!schedules_.empty());
  std::erase_if(schedules_, [&](const auto& entry) { return !all_totals.contains(entry.first); });
  std::vector<std::pair<CollectionId, LocalParts::Totals>> due_parts;
  for (const auto& [collection, totals] : all_totals) {
    const TimePoint time = std::max(schedules_[collection].next_time, totals.is_new() ? now : postponement_end_time_);
    if (time <= now && !locks_.contains(collection)) {
      due_parts.emplace_back(collection, totals);
    }
    schedule_check(time > now ? time : now + convert_to_duration(parameters_.max_plan_interval_s));
  }
  // New anchors are about to get bodies. Of the others, the smallest part occupies an idle site after the fewest bytes.
  // But an evacuation begins with the part for which the most cores wait.
  std::ranges::stable_sort(due_parts, {}, [this](const auto& entry) {
    const LocalParts::Totals& totals = entry.second;
    return std::pair(!totals.is_new(),
                     dispatcher_.is_evacuating() ? -totals.runner->get_link().get_peak_core_share() : totals.work_s);
  });
  for (const auto& [collection, totals] : due_parts) {
    if (planner_.is_planning()) {
      return;
    }
    if (const uint64_t plan_id = platform_.loop.generate_random(); planner_.start_plan(plan_id, collection, totals)) {
      lock_collection(collection, plan_id, false);
    } else {
      schedule_plan(collection, {});
    }
  }
}

bool Balancer::lock_collection(const CollectionId& collection, uint64_t plan_id, bool is_candidate) {
  const auto [entry, is_new] = locks_.try_emplace(collection, platform_.loop);
  if (is_new) {
    entry->second.plan_id = plan_id;
    entry->second.is_candidate = is_candidate;
    unlock_after(collection, platform_.dilate_time(kOrderTimeout));
  }
  return is_new;
}

Balancer::Lock* Balancer::find_lock(const CollectionId& collection, uint64_t plan_id) {
  const auto found = locks_.find(collection);
  return found != locks_.end() && found->second.plan_id == plan_id ? &found->second : nullptr;
}

void Balancer::unlock_after(const CollectionId& collection, Duration delay) {
  locks_.at(collection).timer.start(delay, [this, collection] { unlock_collection(collection); });
}

void Balancer::unlock_collection(const CollectionId& collection) {
  const std::optional<TransferOrder>& order = locks_.at(collection).order;
  if (order && order->stall_s > 0) {
    parts_.record_stall(collection);
  }
  schedule_plan(collection, order.value_or(TransferOrder()));
  schedule_check(platform_.loop.get_time());
  parts_.remove_order(collection);
  prefetcher_.cancel_prefetch(collection);
  migrator_.cancel_transfers(collection);
  if (dispatcher_.is_evacuating()) {
    dispatcher_.request_dispatch();
  }
  locks_.erase(collection);
}

void Balancer::handle_message(SiteId sender, const SnapshotRequest& request) {
  const CollectionId& collection = request.collection;
  if (const auto lock = locks_.find(collection);
      request.is_evacuation && lock != locks_.end() && lock->second.order && !lock->second.is_started) {
    unlock_collection(collection);
  }
  SnapshotReply reply{request.plan_id,
                      parts_.describe_site(collection.attempt, request.deadline_unix_ms, request.group)};
  PartSnapshot part;
  if (collection.key != kIndependentAnchors) {
    reply.is_locked = locks_.contains(collection) && !locks_.at(collection).is_candidate;
    part = parts_.take_snapshot(collection, parameters_.max_plan_anchor_count);
  }
  const bool is_candidate = part.anchors.empty();
  part.main_shard = is_candidate ? select_shard_(request.shard_kind) : part.main_shard;
  reply.site.core_count *=
      is_candidate && platform_.is_under_memory_pressure() ? parameters::spilling_core_fraction : 1;
  const bool has_memory = collection.key == kIndependentAnchors ? !platform_.is_under_memory_pressure()
                                                                : !platform_.get_memory_usage().is_full;
  // Two plans that both took the site for light would overload it. But a spanning collection displaces backfill.
  const bool accepts_part =
      part.main_shard != kNoShard && has_memory && !dispatcher_.is_replaying() &&
      (request.is_spanning || (reply.site.transfer_backlog_s <= parameters_.max_transfer_backlog_s &&
                               std::ranges::none_of(std::views::values(locks_), &Lock::is_candidate)));
  if ((!is_candidate || accepts_part) && lock_collection(collection, request.plan_id, is_candidate)) {
    reply.part = std::move(part);
  }
  send_scheduler_message(messenger_, sender, reply);
}

void Balancer::add_merge(TransferOrder& order) {
  const std::vector<FrameRunner*> runners = parts_.list_runners(order.collection.attempt);
  // After a failover, an active backup is busy copying both shards, and a merge would stall behind that.
  if (runners.size() < 2 || order.collection.key == kIndependentAnchors || dispatcher_.get_worker_count() == 0 ||
      has_active_backup(order.collection.attempt)) {
    return;
  }
  absl::flat_hash_set<ItemId> leaving_anchors;
  for (const Transfer& transfer : order.transfers) {
    leaving_anchors.insert(transfer.anchors.begin(), transfer.anchors.end());
  }
  Transfer merge{membership_.get_local_process().site,
                 parts_.take_snapshot(order.collection, parameters_.max_plan_anchor_count).main_shard};
  double byte_count = 0;
  for (const FrameRunner* runner : runners) {
    for (const AnchorLoad& anchor :
         runner->get_graph().get_placement().list_loads(order.collection.key, parameters_.max_plan_anchor_count)) {
      if (runner->get_link().get_shard().get_id() != merge.receiver_shard && !leaving_anchors.contains(anchor.id)) {
        merge.anchors.push_back(anchor.id);
        byte_count += anchor.body_bytes;
      }
    }
  }
  // Tokens between two shards wait for a backup even on one site. But so do the merged bodies.
  const double max_time_s = std::max(order.stall_s, parameters_.min_relative_gain * parameters_.horizon_s);
  if (!merge.anchors.empty() && byte_count <= max_time_s * describe_site().bytes_per_s) {
    order.transfers.push_back(std::move(merge));
    platform_.reach_fault_point("transfer.merge_started");
  }
}

void Balancer::handle_message(SiteId sender, TransferOrder order) {
  Lock* lock = find_lock(order.collection, order.plan_id);
  if (lock == nullptr || lock->order) {
    return;
  }
  parts_.add_order(order);
  if (dispatcher_.is_evacuating()) {
    schedule_check(platform_.loop.get_time());  // For the site's next part.
  }
  prefetcher_.start_prefetch(sender, order);
  unlock_after(order.collection, convert_to_duration(order.prefetch_timeout_s) + platform_.dilate_time(kOrderTimeout));
  lock->is_candidate = false;
  lock->order = std::move(order);
  if (lock->order->prefetch_timeout_s == 0) {
    handle_message(sender, TransferStart{lock->plan_id, lock->order->collection});
  }
}

void Balancer::handle_message(SiteId /*sender*/, const TransferStart& start) {
  Lock* lock = find_lock(start.collection, start.plan_id);
  if (lock == nullptr || !lock->order || std::exchange(lock->is_started, true)) {
    return;
  }
  TransferOrder& order = *lock->order;
  add_merge(order);
  if (!order.transfers.empty()) {
    order.senders.insert(kNoSite);
    migrator_.start_transfers(order);
    dispatcher_.request_dispatch();
  }
  if (std::ranges::includes(lock->ended_senders, order.senders)) {
    unlock_collection(start.collection);
  } else {
    unlock_after(start.collection, convert_to_duration(order.stall_s + parameters_.transfer_timeout_s));
  }
}

void Balancer::handle_message(SiteId sender, const TransferEnd& end) {
  Lock* lock = find_lock(end.collection, end.plan_id);
  if (lock == nullptr) {
    return;
  }
  lock->ended_senders.insert(sender);
  if (lock->is_started && std::ranges::includes(lock->ended_senders, lock->order->senders)) {
    // Small anchors are still on their way.
    unlock_after(end.collection, convert_to_duration(parameters_.min_plan_interval_s) + 2 * planner_.get_round_trip());
  }
}

void Balancer::handle_message(SiteId sender, const SpeedReport& report) {
  parts_.get_speed_estimator().add_sample(sender, report.speed);
  dispatcher_.set_speed(parts_.get_speed_estimator().get_speed());
}

void Balancer::update_speed(bool has_anchors) {
  const TimePoint now = platform_.loop.get_time();
  placement::SpeedEstimator& estimator = parts_.get_speed_estimator();
  const double old_speed = estimator.get_speed();
  if (const Duration elapsed_time = now - std::exchange(speed_update_time_, now); !has_anchors) {
    estimator.record_idle_time(convert_to_seconds(elapsed_time), parameters_);
  }
  const auto& shards = membership_.get_view().shards;
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    for (const SpeedComparison& comparison : runner->get_graph().get_placement().get_loads().take_comparisons()) {
      const auto shard = shards.find(comparison.source_shard);
      if (shard != shards.end() && shard->second.primary != membership_.get_local_process()) {
        const SiteId peer = shard->second.primary.site;
        send_scheduler_message(messenger_, peer, SpeedReport{old_speed / comparison.speed_ratio});
        estimator.add_sample(peer, comparison.source_speed * comparison.speed_ratio);
      }
    }
  }
  dispatcher_.set_speed(estimator.get_speed());
}

}  // namespace neap
