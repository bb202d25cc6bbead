#include "repetition/repetition_queue.h"

#include "base/assert.h"
#include "membership/large_pool.h"
#include "memory/depth_marks.h"
#include "parameters/repetition.h"
#include "parameters/scheduler.h"
#include "replication/shard.h"
#include "task/task_priority.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using enum RepetitionPurpose;

constexpr Duration kModuleFetchInterval = 1s;
/// While a program spreads over a large pool, many sites get an audit just before their own frames bring its module
/// down a tree. If they all fetched it, each would open a connection to the one catalog shard that has it.
constexpr Duration kAuditModuleDelay = 400ms;
constexpr Duration kPollInterval = 10ms;
/// Samples take about one part in this many of a busy site's time, at most.
constexpr int kSampleDelayFactor = 10;
/// A second run that exceeds this multiple of its estimate shows that the task is long, not that its origin is slow.
constexpr int kSecondRunTimeFactor = 2;
constexpr Duration kWorkerStartTime = 100ms;
/// A frame waits for this fraction of the work that the preemption of an audit would lose, since an idle site may steal
/// the frame.
constexpr int kPreemptionDelayDivisor = 16;
/// Longer than the gap between the audits of large items, since a new worker first has to fault in its memory.
constexpr Duration kIdleAuditWorkerTimeout = 15s;
constexpr size_t kMaxAuditWorkerGroupCount = 4;
/// An awaited audit waits for another one only if that is shorter than either of these.
constexpr Duration kMinOvertakenTime = 250ms;
constexpr int kOvertakingFactor = 4;

bool is_any_group(const RepetitionGroup& /*group*/) { return true; }

ProgramUid get_audit_worker_group(const ProgramUid& program) {
  return Task{.program = program, .is_audit = true}.get_worker_group();
}

/// Returns for how long a run keeps its worker although a frame waits.
Duration get_protected_time(RepetitionPurpose purpose, Duration expected_time) {
  switch (purpose) {
    case kSecondRun:
      return kWorkerStartTime + kSecondRunTimeFactor * expected_time;
    case kRequiredAudit:
      return {};
    case kSample:
      return compute_overdue_time(expected_time);
    default:
      return Duration::max();
  }
}

}  // namespace

RepetitionQueue::RepetitionQueue(Platform& platform, const Membership& membership, Executor& executor,
                                 Executor& retrying_executor, CatalogRequester send_request)
    : platform_(platform),
      membership_(membership),
      executor_(executor),
      retrying_executor_(retrying_executor),
      send_request_(std::move(send_request)) {}

Executor& RepetitionQueue::get_executor(const RepetitionGroup& group) const {
  return is_for_replica(group.settings_.purpose) ? retrying_executor_ : executor_;
}

void RepetitionQueue::add_group(RepetitionGroup& group) {
  std::vector<RepetitionGroup*>& groups = groups_.at(static_cast<size_t>(group.settings_.purpose));
  const auto get_core_share = [](const RepetitionGroup* other) { return other->settings_.core_share; };
  groups.insert(std::ranges::upper_bound(groups, group.settings_.core_share, std::greater(), get_core_share), &group);
  source_->request_dispatch();
}

void RepetitionQueue::remove_group(RepetitionGroup& group) {
  std::erase(groups_.at(static_cast<size_t>(group.settings_.purpose)), &group);
  source_->request_dispatch();
}

void RepetitionQueue::cancel_runs() {
  for (RepetitionGroup* group : std::views::join(groups_)) {
    cancel_runs(*group);
  }
  close_audit_workers();
}

void RepetitionQueue::cancel_runs(RepetitionGroup& group) {
  while (!group.running_tasks_.empty()) {
    group.ready_indexes_.insert(stop_run(group.running_tasks_.back()).index);
  }
  if (std::exchange(group.is_program_open_, false)) {
    close_program(group.settings_.attempt.program);
  }
}

size_t RepetitionQueue::count_running_tasks(RepetitionPurpose purpose) const {
  return std::ranges::count(runs_, purpose, [](const auto& entry) { return entry.second.group->settings_.purpose; });
}

bool RepetitionQueue::is_pausable(const Run& run) {
  // Only a parallel loop can pause.
  return run.group->settings_.purpose == kBackup && run.inputs.task.priority <= kMaxBackfillPriority &&
         run.group->max_thread_count_ > 1;
}

size_t RepetitionQueue::count_pausable_tasks() const {
  return std::ranges::count_if(std::views::values(runs_), is_pausable);
}

size_t RepetitionQueue::count_reserved_workers() const {
  return std::ranges::count_if(std::views::values(runs_), [](const Run& run) {
    return !run.inputs.task.is_audit && !run.is_suspended && !run.is_preemptible;
  });
}

bool RepetitionQueue::has_idle_worker() const {
  const size_t running_count = std::ranges::count(std::views::values(runs_), false, &Run::is_suspended);
  return source_->get_own_task_count() + running_count < executor_.get_worker_count() && executor_.has_capacity();
}

bool RepetitionQueue::has_waiting_retry() const {
  return std::ranges::any_of(get_groups(kRetry), &RepetitionGroup::find_ready_entry) ||
         std::ranges::any_of(get_groups(kSecondRun), &RepetitionGroup::find_ready_entry);
}

bool RepetitionQueue::has_waiting_replica() const {
  return !get_groups(kReplay).empty() || std::ranges::any_of(get_groups(kBackup), &RepetitionGroup::find_ready_entry);
}

bool RepetitionQueue::open_program(const ProgramUid& program, const Sha256Digest& module_digest) {
  if (!open_counts_.contains(program) && !executor_.open_program(program, module_digest)) {
    return false;
  }
  ++open_counts_[program];
  return true;
}

void RepetitionQueue::close_program(const ProgramUid& program) {
  if (--open_counts_.at(program) == 0) {
    open_counts_.erase(program);
    executor_.close_program(program);
  }
}

bool RepetitionQueue::open_module(RepetitionGroup& group, bool may_delay_fetch) {
  const ProgramUid& program = group.settings_.attempt.program;
  const Sha256Digest& module_digest = group.settings_.module_digest;
  const bool is_for_audit = is_audit(group.settings_.purpose);
  // A site without workers only passes its runs to other sites.
  if (group.is_program_open_ || executor_.get_worker_count() == 0 ||
      (is_for_audit && std::ranges::count(audit_worker_groups_, get_audit_worker_group(program)) > 0)) {
    return true;
  }
  if (module_fetches_.contains(program)) {
    return false;
  }
  if (!open_program(is_for_audit ? get_audit_worker_group(program) : program, module_digest)) {
    if (may_delay_fetch && (group.settings_.purpose == kRequiredAudit || group.settings_.purpose == kSample) &&
        is_large_pool(membership_.get_view())) {
      delay_module_fetch(program);
    } else {
      fetch_module(program, module_digest);
    }
    return false;
  }
  if (is_for_audit) {
    close_audit_workers(kMaxAuditWorkerGroupCount - 1);
    audit_worker_groups_.push_back(get_audit_worker_group(program));
    audit_close_timer_.start(kIdleAuditWorkerTimeout, [this] { close_audit_workers(); });
  }
  group.is_program_open_ = !is_for_audit;
  return true;
}

void RepetitionQueue::delay_module_fetch(const ProgramUid& program) {
  module_fetches_.try_emplace(program, platform_.loop).first->second.start(kAuditModuleDelay, [this, program] {
    module_fetches_.erase(program);
    for (RepetitionGroup* group : std::views::join(groups_)) {
      if (group->settings_.attempt.program == program && group->find_ready_entry() != nullptr) {
        open_module(*group, /*may_delay_fetch=*/false);
      }
    }
    source_->request_dispatch();
  });
}

void RepetitionQueue::fetch_module(const ProgramUid& program, const Sha256Digest& module_digest) {
  module_fetches_.try_emplace(program, platform_.loop);
  send_request_(catalog::GetModule{program}, [=, this](const catalog::Reply& reply) {
    const auto end_fetch = [=, this] {
      module_fetches_.erase(program);
      source_->request_dispatch();
    };
    const auto* module = std::get_if<catalog::ItemReply>(&reply);
    const bool is_fetched = module != nullptr && module->value.is_intact();
    if (is_fetched) {
      executor_.add_module(module_digest, module->value);
      end_fetch();
    } else {
      module_fetches_.at(program).start(kModuleFetchInterval, end_fetch);
    }
    for (RepetitionGroup* group : std::views::join(groups_)) {
      if (group->settings_.attempt.program != program || group->find_ready_entry() == nullptr) {
        continue;
      }
      if (is_fetched) {
        open_module(*group);  // The executor may evict a module that no open program uses.
      } else if (!is_for_replica(group->settings_.purpose)) {
        fail_next_task(*group, {.error = "the module is not available"});
      }
    }
  });
}

void RepetitionQueue::close_audit_workers(size_t kept_count) {
  const auto is_unused = [this](const ProgramUid& worker_group) {
    return std::ranges::none_of(std::views::values(runs_),
                                [&](const Run& run) { return run.inputs.task.get_worker_group() == worker_group; });
  };
  for (auto unused = std::ranges::find_if(audit_worker_groups_, is_unused);
       audit_worker_groups_.size() > kept_count && unused != audit_worker_groups_.end();
       unused = std::ranges::find_if(audit_worker_groups_, is_unused)) {
    close_program(*unused);
    audit_worker_groups_.erase(unused);
  }
}

void RepetitionQueue::fail_next_task(RepetitionGroup& group, TaskResult failure) {
  const uint64_t index = group.ready_indexes_.extract(group.ready_indexes_.begin()).value();
  group.failure_timer_.start({}, [this, &group, index, failure = std::move(failure)] {
    source_->request_dispatch();
    group.finish_repetition(index, {.result = failure, .has_started = false});
  });
}

bool RepetitionQueue::submit_next_task(RepetitionGroup& group, uint8_t priority) {
  const RepetitionGroup::Entry* entry = group.find_ready_entry();
  if (entry == nullptr || !open_module(group)) {
    return false;
  }
  if (!is_decodable(entry->repetition.inputs)) {
    fail_next_task(group, {.error = "checksum mismatch in the inputs of a task", .error_kind = TaskErrorKind::kDamage});
    return false;
  }
  const RepetitionGroup::Settings& settings = group.settings_;
  Run& run = runs_[++last_task_id_] = {&group, group.ready_indexes_.extract(group.ready_indexes_.begin()).value(),
                                       decode<TaskInputs>(entry->repetition.inputs),
                                       membership_.get_local_process().site, platform_.loop.get_time()};
  group.running_tasks_.push_back(last_task_id_);
  Task& task = run.inputs.task;
  task.id = last_task_id_;
  group.is_backfill_ = std::exchange(task.priority, priority) <= kMaxBackfillPriority;
  task.is_audit = is_audit(settings.purpose);
  task.perturbation = entry->repetition.perturbation;
  task.must_copy_outputs = is_for_replica(settings.purpose) ? settings.must_copy_outputs : task.must_copy_outputs;
  if (!is_for_replica(settings.purpose)) {
    schedule_poll();
  }
  get_executor(group).submit_task(task);
  return true;
}

void RepetitionQueue::set_has_dispute(bool has_dispute) {
  has_dispute_ = has_dispute;
  source_->request_dispatch();
}

bool RepetitionQueue::may_start_audit(RepetitionPurpose purpose, const ProgramUid& program, Duration run_time) const {
  if (purpose != kArbitration && (has_dispute_ || !get_groups(kArbitration).empty())) {
    return false;
  }
  if (is_required_audit(purpose) && is_long(run_time) && has_idle_worker()) {
    return true;
  }
  const Duration min_time = std::max(kMinOvertakenTime, kOvertakingFactor * run_time);
  return std::ranges::all_of(std::views::values(runs_), [&](const Run& run) {
    return !run.inputs.task.is_audit || (purpose <= kAwaitedAudit && run.inputs.task.program != program &&
                                         run.group->entries_.at(run.index).repetition.origin_run_time >= min_time);
  });
}

void RepetitionQueue::submit_audits(RepetitionPurpose purpose,
                                    absl::FunctionRef<bool(const RepetitionGroup::Entry&)> has_worker) {
  for (RepetitionGroup* group : get_groups(purpose)) {
    const RepetitionGroup::Entry* entry = group->find_ready_entry();
    if (entry != nullptr && !has_worker(*entry)) {
      return;
    }
    if (entry == nullptr ||
        !may_start_audit(purpose, group->settings_.attempt.program, entry->repetition.origin_run_time)) {
      continue;
    }
    if (purpose == kArbitration) {
      close_audit_workers();  // A new process has other addresses.
    }
    submit_next_task(*group, 0);
  }
}

void RepetitionQueue::submit_served_tasks() {
  const TimePoint now = platform_.loop.get_time();
  if (executor_.has_capacity()) {
    last_capacity_time_ = now;
  }
  const auto has_worker_or_is_blocked = [&](const RepetitionGroup::Entry& entry) {
    schedule_poll();
    return executor_.has_capacity() ||
           now >= std::max(last_capacity_time_ + parameters::max_audit_delay, entry.add_time + 2 * kPollInterval);
  };
  submit_audits(kArbitration, has_worker_or_is_blocked);
  for (const RepetitionPurpose purpose : {kRetry, kSecondRun}) {
    for (RepetitionGroup* group : get_groups(purpose)) {
      if (executor_.has_capacity()) {
        submit_next_task(*group, UINT8_MAX);
      }
    }
  }
  submit_audits(kAwaitedAudit, has_worker_or_is_blocked);
  submit_audits(kSample, [&](const RepetitionGroup::Entry& entry) {
    const Duration delay =
        kSampleDelayFactor * entry.repetition.origin_run_time / std::max(executor_.get_worker_count(), 1U);
    return executor_.has_capacity() &&
           now >= std::max(entry.add_time, last_sample_end_time_) + std::min(delay, parameters::max_audit_delay);
  });
}

void RepetitionQueue::submit_remote_tasks() {
  const auto has_room = [this] {
    return count_running_tasks(kReplay) + count_running_tasks(kBackup) < parameters::max_remote_replayed_task_count;
  };
  for (RepetitionGroup* group : get_groups(kReplay)) {
    while (has_room() && submit_next_task(*group, UINT8_MAX)) {
    }
  }
  while (has_room() && submit_oldest_backup_task(UINT8_MAX, is_any_group)) {
  }
}

bool RepetitionQueue::submit_oldest_backup_task(uint8_t priority,
                                                absl::FunctionRef<bool(const RepetitionGroup&)> is_eligible) {
  RepetitionGroup* oldest = nullptr;
  TimePoint oldest_time = TimePoint::max();
  for (RepetitionGroup* group : get_groups(kBackup)) {
    if (const RepetitionGroup::Entry* entry = group->find_ready_entry();
        entry != nullptr && entry->add_time < oldest_time && is_eligible(*group) && open_module(*group)) {
      oldest = group;
      oldest_time = entry->add_time;
    }
  }
  return oldest != nullptr && submit_next_task(*oldest, priority);
}

void RepetitionQueue::submit_lagging_tasks() {
  submit_within_shares(
      std::chrono::duration_cast<Duration>(parameters::urgent_backup_age * parameters::coupled_share_ratio),
      kMaxBackfillPriority + 1);
}

void RepetitionQueue::submit_tasks_before_backfill() {
  const auto is_urgent = [](const RepetitionGroup& group) { return !group.is_backfill_; };
  while (retrying_executor_.has_capacity() && submit_oldest_backup_task(kMaxBackfillPriority, is_urgent)) {
  }
  submit_within_shares(parameters::urgent_backup_age, kMaxBackfillPriority);
}

void RepetitionQueue::submit_within_shares(Duration max_backfill_age, uint8_t priority) {
  if (get_groups(kBackup).empty() || !retrying_executor_.has_capacity()) {
    return;
  }
  std::map<SiteId, size_t> running_counts;  // By primary.
  for (const RepetitionGroup* group : get_groups(kBackup)) {
    if (group->get_unfinished_count() > 0) {
      running_counts[group->settings_.primary] += group->running_tasks_.size();
    }
  }
  // The site's own tasks have one share too. A fractional share is rounded up or down at random.
  const size_t share_count = running_counts.size() + 1;
  const size_t task_limit =
      (executor_.get_worker_count() + platform_.loop.generate_random() % share_count) / share_count;
  const TimePoint now = platform_.loop.get_time();
  for (auto& [primary, running_count] : running_counts) {
    const auto is_lagging = [&, site = primary](const RepetitionGroup& group) {
      return group.settings_.primary == site &&
             now - group.find_ready_entry()->add_time >=
                 (group.is_backfill_ ? max_backfill_age : parameters::urgent_backup_age);
    };
    while (running_count < task_limit && retrying_executor_.has_capacity() &&
           submit_oldest_backup_task(priority, is_lagging)) {
      ++running_count;
    }
  }
}

void RepetitionQueue::submit_idle_tasks() {
  submit_tasks_before_backfill();
  while (retrying_executor_.has_capacity() && submit_oldest_backup_task(kMaxBackfillPriority, is_any_group)) {
  }
  for (const RepetitionPurpose purpose : {kRequiredAudit, kSample}) {
    submit_audits(purpose, [this](const RepetitionGroup::Entry& /*entry*/) { return has_idle_worker(); });
  }
}

void RepetitionQueue::schedule_poll() {
  if (!poll_timer_.is_pending()) {
    poll_timer_.start(kPollInterval, [this] { poll_runs(); });
  }
}

void RepetitionQueue::poll_runs() {
  const TimePoint now = platform_.loop.get_time();
  const bool is_worker_needed = has_retry_offer_ || has_waiting_retry() || source_->has_ready_frames();
  // An outcome's handler may end any run.
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    const TaskId task = entry->first;
    Run& run = entry->second;
    if (run.inputs.task.is_audit && executor_.is_loading_module(run.inputs.task.get_worker_group())) {
      run.start_time = now;  // A module's initializers may take any time.
    }
    if (!is_for_replica(run.group->settings_.purpose)) {
      schedule_poll();
      const Duration timeout = compute_audit_timeout(run.group->entries_.at(run.index).repetition.origin_run_time);
      if (const bool is_preempted = update_preemption(run, is_worker_needed);
          is_preempted || (run.inputs.task.is_audit && now - run.start_time > timeout)) {
        finish_run(stop_run(task),
                   {.result = {.error = "the run was stopped"}, .is_stopped = true, .is_preempted = is_preempted});
      }
    }
    entry = runs_.upper_bound(task);
  }
  if (std::ranges::any_of(get_groups(kArbitration), &RepetitionGroup::find_ready_entry) ||
      std::ranges::any_of(get_groups(kAwaitedAudit), &RepetitionGroup::find_ready_entry)) {
    source_->request_dispatch();
  }
}

bool RepetitionQueue::update_preemption(Run& run, bool is_worker_needed) {
  const TimePoint now = platform_.loop.get_time();
  const RepetitionPurpose purpose = run.group->settings_.purpose;
  const Duration expected_time = run.group->entries_.at(run.index).repetition.origin_run_time;
  const bool is_preemptible = now - run.start_time >= get_protected_time(purpose, expected_time);
  if (std::exchange(run.is_preemptible, is_preemptible) != is_preemptible && purpose == kSecondRun) {
    source_->request_dispatch();  // The site may steal now.
  }
  if (!is_preemptible || !is_worker_needed || executor_.has_capacity()) {
    run.preemption_time.reset();
  } else if (!run.preemption_time) {
    const Duration lost_time = purpose == kRequiredAudit && is_long(expected_time) ? now - run.start_time : Duration();
    run.preemption_time = now + std::min(lost_time / kPreemptionDelayDivisor, parameters::max_audit_delay);
  }
  return run.preemption_time && now + kPollInterval > *run.preemption_time;
}

RepetitionQueue::Run RepetitionQueue::take_run(TaskId task) {
  Run run = std::move(runs_.extract(task).mapped());
  std::erase(run.group->running_tasks_, task);
  if (run.inputs.task.is_audit) {
    last_sample_end_time_ = run.group->settings_.purpose == kSample ? platform_.loop.get_time() : last_sample_end_time_;
    audit_close_timer_.start(kIdleAuditWorkerTimeout, [this] { close_audit_workers(); });
  }
  return run;
}

RepetitionQueue::Run RepetitionQueue::stop_run(TaskId task) {
  Run run = take_run(task);
  if (!is_for_replica(run.group->settings_.purpose)) {
    executor_.interrupt_task(task);
  }
  get_executor(*run.group).cancel_task(task);
  if (run.inputs.task.is_audit) {
    close_audit_workers();  // Only this stops a worker that is loading its module.
  }
  source_->request_dispatch();
  return run;
}

void RepetitionQueue::finish_run(const Run& run, RepetitionOutcome outcome) {
  outcome.site = run.site;
  outcome.start_time = run.start_time;
  run.group->finish_repetition(run.index, std::move(outcome));
}

bool RepetitionQueue::take_back_task(TaskId task) {
  if (!is_retriable(task)) {
    return false;
  }
  const Run run = take_run(task);
  run.group->ready_indexes_.insert(run.index);
  return true;
}

void RepetitionQueue::handle_access_request(TaskId task, const abi::Access& access) {
  Run& run = runs_.at(task);
  const std::vector<ItemSnapshot>& items = run.inputs.requested_items;
  if (is_retry(run.group->settings_.purpose)) {
    run.is_suspended = true;
    run.group->settings_.on_access_request(access);
  } else if (run.request_count < items.size() && items[run.request_count].access == access) {
    get_executor(*run.group).resume_task(task, items[run.request_count++]);
  } else {
    // The run has diverged from the origin's. Runs that diverge at the same request count as equal.
    const uint64_t digest = compute_request_digest(run.request_count, access);
    finish_run(stop_run(task), {.digest = digest});
  }
}

void RepetitionQueue::resume_task(TaskId task, ItemSnapshot answer) {
  const bool was_suspended = std::exchange(runs_.at(task).is_suspended, false);
  NEAP_ASSERT(was_suspended);
  executor_.resume_task(task, std::move(answer));
}

void RepetitionQueue::handle_task_result(TaskResult result) {
  const Run run = take_run(result.id);
  if (run.group->settings_.purpose == kBackup && run.site == membership_.get_local_process().site) {
    const Repetition& repetition = run.group->entries_.at(run.index).repetition;
    // The logged time of a retried task is not that of its origin.
    const bool is_comparable = result.error.empty() && repetition.origin == run.group->settings_.primary;
    on_backup_run_(Duration(result.run_time_ns), is_comparable ? repetition.origin : kNoSite,
                   repetition.origin_run_time);
  }
  uint64_t digest = kNoDigest;
  if (result.error.empty() && !is_retry(run.group->settings_.purpose)) {
    digest = compute_result_digest(result);
    if (digest == kNoDigest) {
      result = {.error = "checksum mismatch in a result", .error_kind = TaskErrorKind::kDamage};
    }
  }
  finish_run(run, {.digest = digest, .result = std::move(result)});
}

void RepetitionQueue::append_retriable_tasks(std::vector<TaskId>& tasks) const {
  for (const auto& [task, run] : runs_) {
    // A task that may have paused is not overdue.
    if (is_retriable(task) &&
        (!is_pausable(run) || platform_.loop.get_time() - run.start_time > parameters::backfill_retry_delay)) {
      tasks.push_back(task);
    }
  }
}

TaskDescription RepetitionQueue::describe_task(TaskId task) const {
  NEAP_ASSERT(is_retriable(task));
  const Run& run = runs_.at(task);
  const RepetitionGroup::Settings& settings = run.group->settings_;
  TaskDescription description{
      .inputs = run.inputs,
      .microthread_name = get_microthread_name(settings.microthread_names, run.inputs.task.microthread),
      .module_digest = settings.module_digest,
      .peer_shards = settings.peer_shards};
  description.inputs.requested_items.resize(run.request_count);
  // The digest verifies the result of any site, but only a second site confirms it.
  description.site_filter.set_admission(run.group->entries_.at(run.index).repetition.origin, !settings.avoids_origin);
  return description;
}

}  // namespace neap
