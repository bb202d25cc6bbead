#include "catalog/checkpoints/checkpoint_schedule.h"

#include <ranges>

#include "checkpoint/copy_repair.h"
#include "parameters/checkpoints.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

using std::chrono::milliseconds;

/// The interval is a random part of the loss bound in this range, so that programs do not store all at once. The rest
/// is for the checkpoint itself, and for its retries.
constexpr uint64_t kMinIntervalPercent = 55;
constexpr uint64_t kMaxIntervalPercent = 65;
/// Beside the moves of leaves, a checkpoint may take this many times as long as the previous one.
constexpr int kDelayedDurationFactor = 6;

/// Returns the age at which a checkpoint must start if it takes half as long again as `last_duration`.
Duration compute_latest_start_age(Duration loss_bound, Duration last_duration) {
  return loss_bound - last_duration * 3 / 2;
}

/// A state that is too large for the bound is stored for at most half of the time. One that just fits is stored more
/// often, since that rule would leave its checkpoints no margin.
Duration compute_min_interval(Duration loss_bound, Duration last_duration) {
  const Duration latest_age = compute_latest_start_age(loss_bound, last_duration);
  return latest_age >= last_duration ? std::min(2 * last_duration, latest_age) : 2 * last_duration;
}

bool has_leaving_site(const View& view) {
  return std::ranges::count(std::views::values(view.sites), SiteState::kLeaving, &SiteInfo::state) > 0;
}

bool is_large_shard_under_repair(const View& view) {
  return std::ranges::any_of(std::views::values(view.shards), [&view](const ShardConfig& config) {
    return config.byte_count > 0 && get_shard_health(view, config).is_under_replicated;
  });
}

bool has_competing_copies(const View& view) { return has_leaving_site(view) || is_large_shard_under_repair(view); }

}  // namespace

CheckpointSchedule::CheckpointSchedule(const CheckpointServices& services, const CheckpointState& program_state,
                                       RunCheckpointState& state)
    : services_(services), program_state_(program_state), state_(state), origin_time_(services.get_time()) {
  if (state.attempt.origin_unix_ms != 0) {
    // After a failover, only wall clocks tell the age of the origin. In case they are wrong, a checkpoint follows soon.
    const milliseconds age(services.platform.loop.get_unix_time_ms() - state.attempt.origin_unix_ms);
    const CheckpointIntervals intervals = services.get_intervals();
    const Duration loss_bound = intervals.compute_loss_bound(get_elapsed_time(origin_time_));
    set_origin(services.get_time() - std::clamp(age, {}, std::chrono::ceil<milliseconds>(loss_bound)));
    attempt_start_time_ = origin_time_;
    latest_due_time_ = services.get_time() + intervals.first_checkpoint_delay;
    if (has_competing_copies(services.get_view())) {
      latest_due_time_ = std::min(latest_due_time_, origin_time_ + loss_bound / 3);  // The last one may have been slow.
    }
  }
}

void CheckpointSchedule::set_origin(TimePoint time) {
  EventLoop& loop = services_.platform.loop;
  origin_time_ = time;
  latest_due_time_ = TimePoint::max();
  retry_delay_ = {};
  may_be_delayed_ = false;
  state_.attempt.origin_unix_ms = loop.get_unix_time_ms() - (loop.get_time() - time) / milliseconds(1);
  const uint64_t percent =
      kMinIntervalPercent + loop.generate_random() % (kMaxIntervalPercent - kMinIntervalPercent + 1);
  interval_fraction_ = static_cast<double>(percent) / 100;
}

Duration CheckpointSchedule::get_elapsed_time(TimePoint time) const {
  return Duration(state_.checkpoint ? state_.checkpoint->elapsed_ns : 0) + (time - origin_time_);
}

size_t CheckpointSchedule::count_lost_copies() const {
  const View& view = services_.get_view();
  size_t max_count = 0;
  const auto add_object = [&](const StoredObject& object) {
    // A copy that only a larger pool permits counts as lost, and twice if two failures could lose the object.
    const size_t weight = object.holders.size() < StoredObject::kCopyCount ? 2 : 1;
    const size_t missing_count = checkpoint::needs_repair(view, object) ? weight : 0;
    max_count = std::max({max_count, missing_count, object.holders.size() - object.count_live_holders(view)});
  };
  std::ranges::for_each(std::views::values(program_state_.inputs), add_object);
  if (program_state_.manifest && state_.checkpoint) {
    add_object(*program_state_.manifest);
    std::ranges::for_each(std::views::values(state_.checkpoint->parts), add_object);
    // A round omits the inputs of an unavailable shard.
    for (ShardId shard = 1; shard <= kCatalogShardCount && program_state_.relocation_count == 0; ++shard) {
      if (!program_state_.archived_shards.contains(shard) &&
          !get_shard_health(view, view.shards.at(shard)).is_unavailable) {
        return StoredObject::kCopyCount;
      }
    }
  }
  return max_count;
}

void CheckpointSchedule::observe_view() { may_be_delayed_ |= has_competing_copies(services_.get_view()); }

bool CheckpointSchedule::is_checkpoint_due(bool has_progressed) const {
  const CheckpointIntervals intervals = services_.get_intervals();
  const TimePoint now = services_.get_time();
  const size_t lost_copy_count = count_lost_copies();
  if (now < retry_time_ || (state_.checkpoint && !has_progressed && lost_copy_count == 0)) {
    return false;
  }
  const Duration loss_bound =
      lost_copy_count > 0 ? intervals.base_loss : intervals.compute_loss_bound(get_elapsed_time(now));
  const double fraction =
      interval_fraction_ *
      (has_competing_copies(services_.get_view()) ? parameters::checkpoint_leave_interval_factor : 1);
  Duration interval =
      std::min(std::chrono::duration_cast<Duration>(loss_bound * fraction), loss_bound - 2 * last_duration_);
  if (!state_.checkpoint || lost_copy_count > unrepairable_count_ + 1) {
    interval = intervals.first_checkpoint_delay;
  }
  if (state_.max_interval_ns > 0) {
    interval = std::min(interval, Duration(state_.max_interval_ns));
  }
  Duration min_interval = compute_min_interval(loss_bound, last_duration_);
  if (may_be_delayed_ && 2 * last_duration_ < loss_bound) {
    interval = std::min(interval, loss_bound - kDelayedDurationFactor * previous_duration_);
    min_interval = std::min(min_interval, loss_bound / 3);
  }
  return now >= std::min(origin_time_ + std::max(interval, min_interval), latest_due_time_);
}

bool CheckpointSchedule::is_urgent() const {
  const TimePoint now = services_.get_time();
  const Duration loss_bound = services_.get_intervals().compute_loss_bound(get_elapsed_time(now));
  // An earlier primary of the catalog shard may have lost a round too.
  const bool has_lost_round = retry_delay_ > Duration() || latest_due_time_ != TimePoint::max();
  // Leaves that have taken two copies of a part would fail this round too, after it has loaded the disks.
  const bool is_outrun_by_leaves =
      count_lost_copies() > unrepairable_count_ + 1 && has_leaving_site(services_.get_view());
  const bool is_slowed_by_moves = may_be_delayed_ && previous_duration_ >= services_.get_intervals().urgency_delay;
  return is_outrun_by_leaves || is_slowed_by_moves ||
         now - origin_time_ > (has_lost_round ? loss_bound / 3 : loss_bound * 3 / 4) ||
         now - origin_time_ >= compute_latest_start_age(loss_bound, last_duration_);
}

Duration CheckpointSchedule::compute_max_wait(TimePoint absence_time) const {
  const CheckpointIntervals intervals = services_.get_intervals();
  const Duration cost = absence_time - origin_time_;
  const Duration slack = intervals.compute_loss_bound(get_elapsed_time(absence_time)) - cost - intervals.min_wait;
  return std::max(std::min(cost, slack), intervals.min_wait);
}

void CheckpointSchedule::record_attempt_loss() {
  const Duration lifetime = services_.get_time() - std::exchange(attempt_start_time_, services_.get_time());
  state_.max_interval_ns = std::max(lifetime / 8, services_.get_intervals().tick_interval).count();
  last_duration_ = {};
  record_attempt_start();
}

void CheckpointSchedule::record_checkpoint(TimePoint cut_time) {
  set_origin(cut_time);
  // One slow checkpoint may only have waited for a failover.
  const Duration duration = services_.get_time() - cut_time;
  last_duration_ = std::min(duration, std::exchange(previous_duration_, duration));
  unrepairable_count_ = count_lost_copies();
  const Duration max_interval(2 * state_.max_interval_ns);
  const bool is_short = max_interval < services_.get_intervals().compute_loss_bound(get_elapsed_time(cut_time));
  state_.max_interval_ns = is_short ? max_interval.count() : 0;
}

void CheckpointSchedule::record_failure() {
  const CheckpointIntervals intervals = services_.get_intervals();
  retry_delay_ = std::clamp(2 * retry_delay_, intervals.tick_interval, intervals.min_wait);
  retry_time_ = services_.get_time() + retry_delay_;
}

}  // namespace neap
