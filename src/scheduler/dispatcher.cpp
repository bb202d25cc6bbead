#include "scheduler/dispatcher.h"

#include "execution/frames/frame_runner.h"
#include "parameters/scheduler.h"
#include "scheduler/replay_policy.h"
#include "scheduler/time_sharing.h"
#include "task/task_priority.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Shorter than the time that a 10 Gbit/s link needs to empty a full channel.
constexpr Duration kThrottlePollInterval = 5ms;
/// Charged for each task on top of its run time, so that empty tasks use up a time slice too.
constexpr Duration kTaskOverhead = 2us;
constexpr uint32_t kBackfillReplayDivisor = 2;
/// Only a parallel loop can pause, so a program is backfill only if its tasks can use this many threads on average.
constexpr double kMinBackfillThreadCount = 1.5;

}  // namespace

Dispatcher::Dispatcher(Platform& platform, RepetitionService& service, Callback on_dispatching, Callback on_dispatched)
    : platform_(platform),
      service_(service),
      on_dispatching_(std::move(on_dispatching)),
      on_dispatched_(std::move(on_dispatched)),
      dispatch_timer_(platform.loop) {
  executor_.set_listener(this);
  service.set_source(*this);
}

void Dispatcher::add_runner(FrameRunner& runner) {
  runners_.push_back(&runner);
  runner.get_graph().get_anchors().get_loads().set_speed(speed_);
  retain_program(runner.get_link().get_id().program);
}

void Dispatcher::remove_runner(FrameRunner& runner) {
  std::erase(runners_, &runner);
  std::erase_if(groups_, [this](const auto& entry) {
    return entry.first != ShareGroup() && std::ranges::none_of(runners_, [&](const FrameRunner* other) {
             return other->get_link().get_share_group() == entry.first;
           });
  });
  release_program(runner.get_link().get_id().program);
}

void Dispatcher::retain_program(const ProgramUid& program) {
  ++programs_[program].reference_count;
  request_dispatch();
}

void Dispatcher::release_program(const ProgramUid& program) {
  if (--programs_.at(program).reference_count == 0) {
    programs_.erase(program);
  }
  request_dispatch();
}

std::vector<FrameRunner*> Dispatcher::list_backlogged_runners(bool counts_previews) const {
  std::vector<FrameRunner*> backlogged;
  std::ranges::copy_if(runners_, std::back_inserter(backlogged), [=](const FrameRunner* runner) {
    return runner->get_backlog_count() > 0 ||
           (counts_previews && runner->get_graph().get_previews().has_queued_frame());
  });
  std::ranges::stable_sort(backlogged, {}, [this](const FrameRunner* runner) { return get_rank(*runner); });
  // After a failover, two shards here have parts of one stencil. The one that lags must not wait for the other.
  const auto get_depth = [](const FrameRunner* runner) {
    return runner->get_graph().get_ready_queue().get_keyed_depth();
  };
  for (auto first = backlogged.begin(); first != backlogged.end(); ++first) {
    for (auto later = std::next(first); later != backlogged.end(); ++later) {
      if ((*later)->get_link().get_id() == (*first)->get_link().get_id() && get_depth(*later) > 0 &&
          get_depth(*later) < get_depth(*first)) {
        std::iter_swap(first, later);
      }
    }
  }
  return backlogged;
}

std::tuple<int64_t, int64_t, int64_t, double> Dispatcher::get_rank(const FrameRunner& runner) const {
  const AttemptLink& link = runner.get_link();
  const Duration run_time = programs_.at(link.get_id().program).run_time;
  const AnchorLoads::Sum& anchors = runner.get_graph().get_anchors().get_loads().get_total();
  const auto entry = groups_.find(link.get_share_group());
  const Group group = entry == groups_.end() ? Group() : entry->second;
  const int64_t group_slice = group.run_time / parameters::time_slice;
  if (anchors.anchor_count > 0 && runner.get_graph().is_coupled() &&
      run_time < group.program_time_floor - parameters::time_slice) {
    return {link.get_urgency().deadline_unix_ms, group_slice, INT64_MIN, -get_remaining_fraction(runner)};
  }
  return {link.get_urgency().deadline_unix_ms, group_slice, run_time / parameters::time_slice, 0};
}

uint8_t Dispatcher::compute_priority(const FrameRunner& runner) const {
  const auto is_earlier = [&](const FrameRunner* other) {
    return other != &runner && get_rank(*other) < get_rank(runner);
  };
  const bool can_pause = programs_.at(runner.get_link().get_id().program).thread_count >= kMinBackfillThreadCount &&
                         runner.get_mean_run_time() >= parameters::min_backfill_time;
  const int max_priority =
      can_pause && compute_time_share(runner, runners_).is_backfill ? kMaxBackfillPriority : UINT8_MAX - 1;
  return static_cast<uint8_t>(
      max_priority - std::min<ptrdiff_t>(std::ranges::count_if(runners_, is_earlier), kMaxBackfillPriority - 1));
}

bool Dispatcher::may_preempt_backfill(const FrameRunner& runner) const {
  const size_t repetition_count = repetitions_.count_pausable_tasks();
  if ((backfill_tasks_.empty() && repetition_count == 0) || service_.server.is_reserving_worker() ||
      compute_priority(runner) <= kMaxBackfillPriority) {
    return false;
  }
  // Backfill whose share is due keeps its workers.
  const auto rank = get_rank(runner);
  const size_t yielding_count =
      repetition_count + std::ranges::count_if(std::views::keys(backfill_tasks_), [&](TaskId task) {
        const auto entry = running_tasks_.find(task);
        return entry != running_tasks_.end() && rank < get_rank(*entry->second);
      });
  return yielding_count > 0 && count_local_tasks() - yielding_count < get_worker_count();
}

void Dispatcher::set_evacuating(bool is_evacuating) {
  if (std::exchange(is_evacuating_, is_evacuating) && !is_evacuating) {
    for (const FrameRunner* runner : runners_) {
      runner->get_link().get_shard().call_when_saved([] {});  // The batch lets the shard move.
    }
  }
}

void Dispatcher::set_speed(double speed) {
  speed_ = speed;
  for (const FrameRunner* runner : runners_) {
    runner->get_graph().get_anchors().get_loads().set_speed(speed);
  }
}

void Dispatcher::request_dispatch() {
  if (!dispatch_timer_.is_pending()) {
    dispatch_timer_.start({}, [this] { dispatch_tasks(); });
  }
}

bool Dispatcher::update_replay_wait() {
  if (!repetitions_.has_waiting_replica() || has_capacity()) {
    is_replay_waiting_ = false;
    replay_wait_timer_.cancel();
  } else if (!std::exchange(is_replay_waiting_, true)) {
    replay_wait_timer_.start(parameters::max_replay_wait, [this] { dispatch_tasks(); });
  }
  return is_replay_waiting_ && !replay_wait_timer_.is_pending();
}

size_t Dispatcher::count_local_tasks() const {
  return running_tasks_.size() + repetitions_.count_running_tasks(RepetitionPurpose::kReplay) +
         repetitions_.count_running_tasks(RepetitionPurpose::kBackup);
}

void Dispatcher::dispatch_tasks() {
  repetitions_.submit_served_tasks();
  service_.server.handle_dispatch(/*is_dispatched=*/false);
  for (FrameRunner* runner : runners_) {
    runner->confirm_speculations();
  }
  on_dispatching_();
  absl::erase_if(backfill_tasks_, [this](const auto& entry) { return !running_tasks_.contains(entry.first); });
  for (FrameRunner* runner : runners_) {
    runner->start_frees();
  }
  if (!is_stopped_ && (update_replay_wait() || executor_.get_worker_count() == 0)) {
    repetitions_.submit_remote_tasks();
  } else if (!is_stopped_ && (has_capacity() || !backfill_tasks_.empty() || repetitions_.has_backups())) {
    for (RepetitionGroup* replay : get_replays()) {
      const bool is_backfill = is_backfill_replay(*replay, runners_, get_worker_count());
      const size_t task_limit =
          is_backfill ? (get_worker_count() + kBackfillReplayDivisor - 1) / kBackfillReplayDivisor : SIZE_MAX;
      while (has_capacity() && repetitions_.count_running_tasks(RepetitionPurpose::kReplay) < task_limit &&
             repetitions_.submit_next_task(*replay, is_backfill ? kMaxBackfillPriority : UINT8_MAX)) {
      }
    }
    repetitions_.submit_lagging_tasks();
    for (FrameRunner* runner : list_backlogged_runners(/*counts_previews=*/true)) {
      if (!runner->get_link().may_run_locally() || blocked_programs_.contains(runner->get_link().get_id().program) ||
          should_yield_to_replay(*runner, get_replays(), get_worker_count())) {
        continue;
      }
      if (runner->get_link().is_throttled()) {
        throttle_timer_.start(kThrottlePollInterval, [this] { dispatch_tasks(); });
        platform_.reach_fault_point("attempt.throttled");
        continue;
      }
      if (repetitions_.has_backups() && compute_priority(*runner) <= kMaxBackfillPriority) {
        repetitions_.submit_tasks_before_backfill();
      }
      while ((has_capacity() || may_preempt_backfill(*runner)) &&
             (runner->submit_next_task() || runner->submit_speculative_task())) {
      }
      if (runner->is_fan_out_exhausted()) {
        break;  // A less urgent program's task would delay the next ones of this program.
      }
    }
  }
  // The audit of a long task, or a second run, is worth more than a sample.
  service_.server.handle_dispatch(/*is_dispatched=*/true);
  if (!is_stopped_ && has_capacity()) {
    repetitions_.submit_idle_tasks();
  }
  update_replay_wait();
  for (FrameRunner* runner : runners_) {
    if (!is_stopped_) {
      runner->submit_interrupting_task();
    }
  }
  idle_account_.record_state(get_worker_count(), count_local_tasks(), runners_, is_replaying());
  task_monitor_.schedule_poll();
  on_dispatched_();
}

void Dispatcher::stop_workers() {
  is_stopped_ = true;
  service_.server.stop_serving();
  for (FrameRunner* runner : runners_) {
    runner->cancel_runs();
  }
  repetitions_.cancel_runs();
  request_dispatch();
}

void Dispatcher::fill_counters(EngineCounters& counters) const {
  idle_account_.update_counters();
  counters.committed_frame_count = committed_frame_count_;
  counters.run_time_ns = total_run_time_.count();
  counters.program_count = programs_.size();
  counters.running_task_count = count_local_tasks();
  for (const FrameRunner* runner : runners_) {
    counters.frame_count += runner->get_graph().get_frame_count();
    counters.derived_bytes += runner->get_lineage().get_derived_bytes();
    counters.private_item_count += runner->get_graph().get_items().get_item_count();
  }
}

void Dispatcher::submit_task(FrameRunner& runner, Task task) {
  running_tasks_[task.id] = &runner;
  task.priority = compute_priority(runner);
  if (task.priority <= kMaxBackfillPriority) {
    backfill_tasks_[task.id] = platform_.loop.get_time();
  } else if (!backfill_tasks_.empty() && count_local_tasks() > get_worker_count()) {
    platform_.reach_fault_point("backfill.preempted");
  }
  executor_.submit_task(std::move(task));
}

void Dispatcher::resume_task(FrameRunner& runner, TaskId task, ItemSnapshot snapshot) {
  running_tasks_[task] = &runner;
  executor_.resume_task(task, std::move(snapshot));
}

void Dispatcher::cancel_task(TaskId task) {
  running_tasks_.erase(task);
  executor_.cancel_task(task);
}

void Dispatcher::count_commits(uint64_t frame_count) {
  committed_frame_count_ += frame_count;
  platform_.reach_fault_point("frame.committed");
}

std::vector<TaskId> Dispatcher::list_running_tasks() const {
  std::vector<TaskId> tasks;
  // A task that may have paused is not overdue, and says nothing about the site's speed.
  std::ranges::copy_if(std::views::keys(running_tasks_), std::back_inserter(tasks), [this](TaskId task) {
    const auto entry = backfill_tasks_.find(task);
    return entry == backfill_tasks_.end() ||
           platform_.loop.get_time() - entry->second > parameters::backfill_retry_delay;
  });
  repetitions_.append_retriable_tasks(tasks);
  return tasks;
}

TaskDescription Dispatcher::describe_task(TaskId task) const {
  return is_repetition(task) ? repetitions_.describe_task(task) : running_tasks_.at(task)->describe_task(task);
}

void Dispatcher::set_result_site(TaskId task, SiteId site, Duration run_time) {
  if (const auto runner = running_tasks_.find(task); runner != running_tasks_.end()) {
    runner->second->set_result_site(task, site, run_time);
  } else if (is_repetition(task)) {
    repetitions_.set_result_site(task, site);
  }
}

void Dispatcher::set_request_site(TaskId task, SiteId site) {
  if (const auto runner = running_tasks_.find(task); runner != running_tasks_.end()) {
    runner->second->set_request_site(task, site);
  }
}

Duration Dispatcher::get_peak_run_time(const ProgramUid& program, uint32_t microthread) const {
  Duration peak{};
  for (const FrameRunner* runner : runners_) {
    if (runner->get_link().get_id().program == program) {
      peak = std::max(peak, runner->get_peak_run_time(microthread));
    }
  }
  return peak;
}

bool Dispatcher::has_ready_frames() const {
  return is_replay_waiting_ ||
         std::ranges::any_of(runners_, [](const FrameRunner* runner) { return runner->get_backlog_count() > 0; });
}

void Dispatcher::set_blocked_programs(std::set<ProgramUid> programs) {
  if (programs != blocked_programs_) {
    blocked_programs_ = std::move(programs);
    request_dispatch();
  }
}

void Dispatcher::handle_task_result(TaskResult result) {
  if (is_repetition(result.id)) {
    repetitions_.handle_task_result(std::move(result));
    return;
  }
  FrameRunner& runner = *running_tasks_.extract(result.id).mapped();
  const Duration task_time(result.run_time_ns);
  Program& program = programs_.at(runner.get_link().get_id().program);
  program.thread_count = std::lerp(program.thread_count, result.useful_thread_count,
                                   1.0 * task_time / (task_time + parameters::time_slice));
  Duration& run_time = program.run_time;
  const TimeShare share = compute_time_share(runner, runners_);
  const ShareGroup& share_group = runner.get_link().get_share_group();
  Group& group = groups_[share_group];
  group.run_time = std::max(group.run_time, group_time_floor_ - 2 * parameters::time_slice);
  group_time_floor_ = std::max(group_time_floor_, group.run_time);
  group.run_time += std::chrono::duration_cast<Duration>((task_time + kTaskOverhead) / share_group.get_weight());
  run_time = std::max(run_time, group.program_time_floor - 2 * parameters::time_slice - share.credit);
  group.program_time_floor = std::max(group.program_time_floor, run_time);
  run_time += std::chrono::duration_cast<Duration>((task_time + kTaskOverhead) * share.charge_rate);
  total_run_time_ += task_time;
  program.total_run_time += task_time;
  runner.handle_task_result(std::move(result));
}

bool Dispatcher::take_back_task(TaskId task) {
  if (is_repetition(task)) {
    return repetitions_.take_back_task(task);
  }
  if (const auto runner = running_tasks_.extract(task)) {
    runner.mapped()->take_back_task(task);
  } else {
    return false;  // Its run on another site waits for an item.
  }
  return true;
}

void Dispatcher::handle_access_request(TaskId task, const abi::Access& access) {
  if (is_repetition(task)) {
    repetitions_.handle_access_request(task, access);
  } else {
    running_tasks_.extract(task).mapped()->handle_access_request(task, access);
  }
}

}  // namespace neap
