#include "repetition/repetition_queue.h"

#include "memory/depth_marks.h"
#include "parameters/repetition.h"
#include "parameters/scheduler.h"
#include "replication/shard.h"
#include "task/task_priority.h"

namespace neap {
namespace {

using enum RepetitionPurpose;

constexpr Duration kModuleFetchInterval = std::chrono::seconds(1);

bool is_any_group(const RepetitionGroup& /*group*/) { return true; }

}  // namespace

RepetitionQueue::RepetitionQueue(Platform& platform, const Membership& membership, Executor& executor, Host& host,
                                 CatalogRequester send_request)
    : platform_(platform),
      membership_(membership),
      executor_(executor),
      host_(host),
      send_request_(std::move(send_request)) {}

void RepetitionQueue::add_group(RepetitionGroup& group) {
  std::vector<RepetitionGroup*>& groups = groups_.at(group.settings_.purpose);
  const auto get_core_share = [](const RepetitionGroup* other) { return other->settings_.core_share; };
  groups.insert(std::ranges::upper_bound(groups, group.settings_.core_share, std::greater(), get_core_share), &group);
  host_.request_dispatch();
}

void RepetitionQueue::remove_group(RepetitionGroup& group) {
  cancel_runs(group);
  std::erase(groups_.at(group.settings_.purpose), &group);
  host_.request_dispatch();
}

void RepetitionQueue::cancel_runs() {
  for (const auto& [purpose, groups] : groups_) {
    for (RepetitionGroup* group : groups) {
      cancel_runs(*group);
    }
  }
}

void RepetitionQueue::cancel_runs(RepetitionGroup& group) {
  while (group.running_count_ > 0) {
    const TaskId task = std::ranges::find(runs_, &group, [](const auto& entry) { return entry.second.group; })->first;
    executor_.cancel_task(task);
    take_back_task(task);
  }
  if (std::exchange(group.is_program_open_, false)) {
    executor_.close_program(group.settings_.attempt.program);
  }
}

size_t RepetitionQueue::count_running_tasks(RepetitionPurpose purpose) const {
  size_t count = 0;
  for (const RepetitionGroup* group : groups_.at(purpose)) {
    count += group->running_count_;
  }
  return count;
}

bool RepetitionQueue::open_program(RepetitionGroup& group) {
  const ProgramUid& program = group.settings_.attempt.program;
  if (!group.is_program_open_ && !module_fetches_.contains(program)) {
    group.is_program_open_ = executor_.open_program(program, group.settings_.module_digest);
    if (!group.is_program_open_) {
      fetch_module(program, group.settings_.module_digest);
    }
  }
  return group.is_program_open_;
}

void RepetitionQueue::fetch_module(const ProgramUid& program, const Sha256Digest& module_digest) {
  module_fetches_.try_emplace(program, platform_.loop);
  send_request_(catalog::GetModule{program}, [=, this](const catalog::Reply& reply) {
    const auto* module = std::get_if<catalog::ItemReply>(&reply);
    const bool is_fetched = module != nullptr && module->value.is_intact();
    const auto end_fetch = [=, this] {
      module_fetches_.erase(program);
      host_.request_dispatch();
    };
    if (!is_fetched) {
      return module_fetches_.at(program).start(kModuleFetchInterval, end_fetch);
    }
    executor_.add_module(module_digest, module->value);
    end_fetch();
    // The executor may evict a module that no open program uses.
    for (const auto& [purpose, groups] : groups_) {
      for (RepetitionGroup* group : groups) {
        if (group->settings_.attempt.program == program && !group->ready_indexes_.empty()) {
          open_program(*group);
        }
      }
    }
  });
}

bool RepetitionQueue::submit_next_task(RepetitionGroup& group, uint8_t priority) {
  if (group.ready_indexes_.empty() || group.failure_timer_.is_pending() ||
      (executor_.get_worker_count() > 0 && !open_program(group))) {
    return false;
  }
  const uint64_t index = group.ready_indexes_.extract(group.ready_indexes_.begin()).value();
  const Message& inputs = group.entries_.at(index).repetition.inputs;
  if (!is_decodable(inputs)) {
    group.failure_timer_.start({}, [this, &group, index] {
      host_.request_dispatch();
      group.finish_repetition(
          index, {.result = {.error = "checksum mismatch in a logged task", .error_kind = TaskErrorKind::kDamage}});
    });
    return false;
  }
  const TaskId id = host_.allocate_task_id();
  Run& run = runs_[id] = {&group, index, decode<TaskInputs>(inputs), membership_.get_local_process().site};
  ++group.running_count_;
  Task& task = run.inputs.task;
  task.id = id;
  task.priority = priority;
  task.must_copy_outputs = group.settings_.must_copy_outputs;
  executor_.submit_task(task);
  return true;
}

bool RepetitionQueue::submit_oldest_backup_task(uint8_t priority,
                                                absl::FunctionRef<bool(const RepetitionGroup&)> is_eligible) {
  RepetitionGroup* oldest = nullptr;
  TimePoint oldest_time = TimePoint::max();
  for (RepetitionGroup* group : groups_.at(kBackup)) {
    if (group->ready_indexes_.empty() || group->failure_timer_.is_pending()) {
      continue;
    }
    const TimePoint add_time = group->entries_.at(*group->ready_indexes_.begin()).add_time;
    if (add_time < oldest_time && is_eligible(*group) && (executor_.get_worker_count() == 0 || open_program(*group))) {
      oldest = group;
      oldest_time = add_time;
    }
  }
  return oldest != nullptr && submit_next_task(*oldest, priority);
}

void RepetitionQueue::submit_urgent_tasks() {
  if (groups_.at(kBackup).empty() || !executor_.has_capacity()) {
    return;
  }
  const TimePoint max_add_time = platform_.loop.get_time() - parameters::urgent_backup_age;
  const auto is_urgent = [=](const RepetitionGroup& group) {
    return !group.ready_indexes_.empty() && group.entries_.at(*group.ready_indexes_.begin()).add_time <= max_add_time;
  };
  std::map<SiteId, size_t> running_counts;  // By primary.
  for (const RepetitionGroup* group : groups_.at(kBackup)) {
    if (!group->entries_.empty()) {
      running_counts[group->settings_.primary] += group->running_count_;
    }
  }
  // The site's own tasks have one share too. A fractional share is rounded up or down at random.
  const size_t share_count = running_counts.size() + 1;
  const size_t task_limit =
      (executor_.get_worker_count() + platform_.loop.generate_random() % share_count) / share_count;
  for (auto& [primary, running_count] : running_counts) {
    const auto is_eligible = [&, site = primary](const RepetitionGroup& group) {
      return group.settings_.primary == site && is_urgent(group);
    };
    while (running_count < task_limit && executor_.has_capacity() &&
           submit_oldest_backup_task(kMaxBackfillPriority + 1, is_eligible)) {
      ++running_count;
    }
  }
}

void RepetitionQueue::submit_idle_tasks() {
  while (!groups_.at(kBackup).empty() && executor_.has_capacity() &&
         submit_oldest_backup_task(kMaxBackfillPriority, is_any_group)) {
  }
}

void RepetitionQueue::submit_remote_tasks() {
  const auto has_room = [this] { return runs_.size() < parameters::max_remote_replayed_task_count; };
  for (RepetitionGroup* group : groups_.at(kReplay)) {
    while (has_room() && submit_next_task(*group, UINT8_MAX)) {
    }
  }
  while (has_room() && submit_oldest_backup_task(UINT8_MAX, is_any_group)) {
  }
}

bool RepetitionQueue::needs_worker() const {
  return !groups_.at(kReplay).empty() ||
         std::ranges::any_of(groups_.at(kBackup), [](const auto* group) { return !group->ready_indexes_.empty(); });
}

RepetitionQueue::Run RepetitionQueue::take_run(TaskId task) {
  Run run = std::move(runs_.extract(task).mapped());
  --run.group->running_count_;
  return run;
}

void RepetitionQueue::take_back_task(TaskId task) {
  const Run run = take_run(task);
  run.group->ready_indexes_.insert(run.index);
}

void RepetitionQueue::handle_access_request(TaskId task, const abi::Access& access) {
  Run& run = runs_.at(task);
  const std::vector<ItemSnapshot>& items = run.inputs.requested_items;
  if (run.request_count < items.size() && items[run.request_count].access == access) {
    executor_.resume_task(task, items[run.request_count++]);
    return;
  }
  // The run has diverged from the origin's. Runs that diverge at the same request count as equal.
  executor_.cancel_task(task);
  const Run ended = take_run(task);
  ended.group->finish_repetition(ended.index,
                                 {.digest = compute_request_digest(ended.request_count, access), .site = ended.site});
}

void RepetitionQueue::handle_task_result(TaskResult result) {
  const Run run = take_run(result.id);
  const uint64_t digest = result.error.empty() ? compute_result_digest(result) : kNoDigest;
  if (digest == kNoDigest && result.error.empty()) {
    result = {.error = "checksum mismatch in a result", .error_kind = TaskErrorKind::kDamage};
  }
  run.group->finish_repetition(run.index, {.digest = digest, .site = run.site, .result = std::move(result)});
}

void RepetitionQueue::append_running_tasks(std::vector<TaskId>& tasks) const {
  for (const auto& [task, run] : runs_) {
    tasks.push_back(task);
  }
}

TaskDescription RepetitionQueue::describe_task(TaskId task) const {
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
