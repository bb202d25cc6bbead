#include "execution/frames/frame_runner.h"

#include <fmt/core.h>

#include "execution/task_dispatcher.h"
#include "parameters/execution.h"
#include "task/frame_bundle.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Status = Transaction::Status;

constexpr size_t kMinFetchCountPerWorker = 2;
/// A fetched item crosses the link from its owner, and again to the backup.
constexpr int kTransfersPerFetch = 2;
constexpr Duration kNegligibleFetchTime = 4ms;
constexpr size_t kMaxRoutedCountPerStep = 64;
constexpr size_t kMaxDescribedRunCount = 3;

bool is_private_read(const abi::Access& access) {
  return access.mode == AccessMode::kRead && !is_shared_item(access.item);
}

}  // namespace

Accessor FrameRunner::get_accessor(const Frame& frame) {
  return {frame.depth, frame.header.id.low | 1U, frame.header.spec.microthread};
}

std::vector<Buffer> FrameRunner::list_slot_values(const Frame& frame) {
  std::vector<Buffer> values;
  values.reserve(frame.slots.size());
  for (const SlotValue& slot : frame.slots) {
    values.push_back(slot.value);
  }
  return values;
}

FrameRunner::Run::Run(FrameRunner& runner, Frame& ready_frame, TaskId task_id)
    : frame(ready_frame),
      id(task_id),
      transaction(
          runner.memory_, get_accessor(frame),
          [this, &runner](Status status) {
            runner.dispatcher_.request_dispatch();
            runner.advance_run(*this, status);
          },
          frame.conflicts ? *frame.conflicts : ConflictHistory()) {
  transaction.set_mobility_source([this, &runner](const abi::Access& access) {
    return runner.contention_.get_mobility(frame, access, stage != Stage::kAcquiring);
  });
}

FrameRunner::FrameRunner(TaskDispatcher& dispatcher, AttemptLink& link, FrameGraph& graph, LineageLog& lineage,
                         RequiredAudits& required_audits, ItemSpace& shared_items,
                         std::function<void()> on_frame_removed)
    : dispatcher_(dispatcher),
      link_(link),
      graph_(graph),
      lineage_(lineage),
      required_audits_(required_audits),
      on_frame_removed_(std::move(on_frame_removed)),
      memory_{graph.get_items(), shared_items, link.get_id().program,
              link.get_shard().get_kind() == ShardKind::kDurable, link.get_info().microthread_names},
      audit_sampler_(dispatcher.get_audit_sender(), link, lineage) {
  if (memory_.is_durable) {
    memory_.program_tag = make_program_tag(memory_.program, link.get_id().number);
  }
  memory_.has_item_checksums = graph.get_ledger().is_enabled();
  dispatcher_.add_runner(*this);
}

FrameRunner::~FrameRunner() {
  cancel_runs();
  dispatcher_.remove_runner(*this);
}

size_t FrameRunner::get_backlog_count() const {
  return link_.has_failed() ? 0 : graph_.get_ready_queue().size() + runnable_runs_.size();
}

size_t FrameRunner::get_fetch_limit() const {
  size_t count = mean_run_time_ ? parameters::fetch_horizon / (*mean_run_time_ + 1ns) : 0;
  // The mean may be that of the short tasks that have spawned these frames.
  if (fetching_microthread_) {
    const Duration peak_time = get_peak_run_time(*fetching_microthread_);
    // A recursion's splits and leaves may be one microthread, and its frames would all fetch before any is routed.
    const bool is_measured = peak_time > Duration() && !graph_.get_read_router().lacks_sizes(*fetching_microthread_);
    count = is_measured ? std::min<size_t>(count, 2 * parameters::fetch_horizon / peak_time) : 0;
  }
  return std::clamp(count, kMinFetchCountPerWorker, parameters::max_fetch_count_per_worker) *
         dispatcher_.get_executor().get_worker_count();
}

bool FrameRunner::is_fan_out_exhausted() const { return fan_out_budget_.is_exhausted(dispatcher_.get_worker_count()); }

bool FrameRunner::submit_next_task() {
  if (get_backlog_count() == 0 || is_fan_out_exhausted() ||
      keyed_fusion_.is_saturated(dispatcher_.get_worker_count()) || !opener_.open_program()) {
    return false;
  }
  ReadyQueue& ready_queue = graph_.get_ready_queue();
  size_t routed_count = 0;
  for (bool has_expanded_bundle = false; runnable_runs_.empty();) {
    if (ready_queue.empty() || link_.has_failed() || (fetching_count_ > 0 && fetching_count_ >= get_fetch_limit())) {
      return false;
    }
    Frame& frame = ready_queue.pop_frame();
    if (is_bundle(frame.header.spec)) {
      // The contents may all wait or go to other shards, and the event loop must run meanwhile.
      if (std::exchange(has_expanded_bundle, true)) {
        ready_queue.push_frame(frame);
        dispatcher_.request_dispatch();
        return false;
      }
      if (!expand_bundle(frame)) {
        return false;
      }
      continue;
    }
    // A frame that follows its item loses its history, and two such frames could take each other's items for ever.
    if (frame.conflicts == nullptr && graph_.forward_update(frame)) {
      on_frame_removed_();
      continue;
    }
    if (graph_.forward_reader(frame)) {
      on_frame_removed_();
      if (++routed_count == kMaxRoutedCountPerStep) {
        dispatcher_.request_dispatch();
        return false;
      }
      continue;
    }
    // A fused split would lack the awaited item, and return most of its subtree as frames and tokens.
    if (split_blocker_count_ > 0 && frame.slots.empty() && frame.header.spec.accesses.empty() &&
        fusion_.is_fusible(frame)) {
      ready_queue.push_frame(frame);
      return false;
    }
    if (is_batchable(frame.header)) {
      ready_queue.get_updates().block_group(frame);
    }
    start_run(frame);
  }
  Run& run = *runnable_runs_.front();
  runnable_runs_.pop_front();
  const uint32_t microthread = run.frame.header.spec.microthread;
  const bool should_prefetch = run.has_fetched && run.frame.header.kind == FrameKind::kContinuation &&
                               !fusion_.is_fusible(run.frame) && runnable_runs_.empty() && fetching_count_ == 0;
  if (const FrameHeader& header = run.frame.header;
      header.kind == FrameKind::kKeyed && std::ranges::any_of(header.spec.accesses, is_private_read)) {
    graph_.prefetch_reads(header.anchor, parameters::keyed_prefetch_count_per_worker * dispatcher_.get_worker_count());
  }
  submit_task(run, dispatcher_.get_executor().can_fuse_tasks());
  // The executor may take no further task until this one ends, and the next of its kind is likely to wait too.
  const auto is_similar = [=](const Frame& frame) { return frame.header.spec.microthread == microthread; };
  if (Frame* next = should_prefetch ? ready_queue.take_newest_spawned_frame(is_similar) : nullptr) {
    graph_.forward_reader(*next) ? on_frame_removed_() : start_run(*next);
  }
  return true;
}

bool FrameRunner::submit_speculative_task() {
  if (!graph_.get_previews().has_queued_frame() || link_.has_failed() ||
      keyed_fusion_.is_saturated(dispatcher_.get_worker_count()) || !opener_.open_program()) {
    return false;
  }
  std::optional<Task> task = speculator_.start_speculation();
  if (!task) {
    return false;
  }
  dispatcher_.submit_task(*this, *std::move(task));
  return true;
}

void FrameRunner::confirm_speculations() {
  while (const auto ready = speculator_.take_ready_frame()) {
    const auto [frame, id] = *ready;
    Run& run = runs_.try_emplace(id, *this, *frame, id).first->second;
    std::optional<Speculator::Speculation> speculation;
    if (!link_.has_failed() && run.transaction.acquire_declared(frame->header.spec.accesses) == Status::kDone) {
      run.declared_items = run.transaction.take_snapshots();
      speculation = speculator_.confirm_speculation(make_task(run));
    } else {
      speculator_.discard_speculation(id);
    }
    if (!speculation) {
      cancel_run(run);
      continue;
    }
    run.stage = Stage::kRunning;
    run.resume_time = link_.get_platform().loop.get_time();
    run.remote_site = speculation->remote_site;
    if (speculation->result) {
      handle_task_result(*std::move(speculation->result));
    }
  }
}

void FrameRunner::submit_interrupting_task() {
  const uint64_t microthreads =
      get_backlog_count() > 0 ? dispatcher_.get_executor().get_interrupting_microthreads(memory_.program) : 0;
  if (microthreads == 0 || !link_.may_run_locally() || link_.is_throttled() || !opener_.open_program()) {
    return;
  }
  if (Frame* frame =
          fetching_count_ < get_fetch_limit() ? graph_.get_ready_queue().take_awaited_frame(microthreads) : nullptr) {
    start_run(*frame);
  }
  if (Run* run = runnable_runs_.empty() ? nullptr : runnable_runs_.back();
      run != nullptr && !is_batchable(run->frame.header) &&
      (microthreads & get_microthread_bit(run->frame.header.spec.microthread)) != 0) {
    runnable_runs_.pop_back();
    submit_task(*run, /*may_fuse=*/false);
  }
}

bool FrameRunner::expand_bundle(Frame& bundle) {
  if (!bundle.header.spec.arguments.is_intact()) {
    repair_value(link_, "the arguments of spawned frames");
  } else if (std::optional<std::vector<NewFrame>> frames = unbundle_frames(bundle.header.spec)) {
    TaskResult result{.frames = *std::move(frames)};
    graph_.get_ledger().record_bundle(bundle);
    graph_.complete_frame(bundle, result);
    link_.get_platform().reach_fault_point("bundle.expanded");
    return true;
  } else {
    link_.fail_program("a spawned frame accesses an item whose handle is not valid in this program");
  }
  graph_.get_ready_queue().push_frame(bundle);
  return false;
}

void FrameRunner::start_run(Frame& frame) {
  const TaskId id = dispatcher_.allocate_task_id();
  Run& run = runs_.try_emplace(id, *this, frame, id).first->second;
  fusion_.record_reads(frame);
  advance_run(run, run.transaction.acquire_declared(frame.header.spec.accesses));
}

void FrameRunner::start_frees() {
  std::deque<Frame*>& frees = graph_.get_ready_queue().get_frees();
  while (!frees.empty() && !link_.has_failed()) {
    const TaskId id = dispatcher_.allocate_task_id();
    Run& run = runs_.try_emplace(id, *this, *frees.front(), id).first->second;
    frees.pop_front();
    run.stage = Stage::kCommitting;
    run.result.writes = {{.item = run.frame.header.anchor, .is_freed = true}};
    advance_run(run, run.transaction.commit_result(run.result));
  }
}

Task FrameRunner::make_task(const Run& run) const {
  const FrameHeader& header = run.frame.header;
  Task task = make_frame_task(run.id, header, link_);
  if (run.has_keyed_fusion()) {
    task.arguments = {};
    task.fusion = run.fusion;
    std::ranges::copy_if(run.declared_items, std::back_inserter(task.items),
                         [](const ItemSnapshot& item) { return is_write(item.access.mode); });
    return task;
  }
  task.slots = list_slot_values(run.frame);
  task.items = run.declared_items;
  if (is_batchable(header)) {
    task.followers.reserve(run.followers.size());
    for (const Frame* follower : run.followers) {
      task.followers.push_back({follower->header.id, follower->header.spec.arguments, list_slot_values(*follower)});
    }
  }
  return task;
}

void FrameRunner::submit_task(Run& run, bool may_fuse) {
  const FrameHeader& header = run.frame.header;
  run.declared_items = run.transaction.take_snapshots();
  if (is_batchable(header)) {
    run.followers = graph_.get_ready_queue().get_updates().take_followers(
        run.frame, batch_sizer_.get_frame_limit(header.spec.microthread) - 1);
  }
  if (header.kind == FrameKind::kKeyed) {
    keyed_fusion_.record_busy_workers(runs_.size() + get_backlog_count(), dispatcher_.get_worker_count());
    if (may_fuse) {
      plan_keyed_fusion(run);
    }
  }
  Task task = make_task(run);
  if (!is_batchable(header) && fusion_.is_fusible(run.frame) && may_fuse) {
    plan_fusion(run, task);
  }
  run.stage = Stage::kRunning;
  run.resume_time = link_.get_platform().loop.get_time();
  run.expected_fan_out = fan_out_budget_.start_task(task.microthread);
  dispatcher_.submit_task(*this, std::move(task));
}

void FrameRunner::plan_fusion(Run& run, Task& task) {
  // Frames that have waited for the same items become siblings.
  while (!runnable_runs_.empty() && fusion_.is_fusible(runnable_runs_.back()->frame)) {
    cancel_run(*runnable_runs_.back());
    runnable_runs_.pop_back();
  }
  run.followers = fusion_.plan_task(run.frame, dispatcher_.get_executor().get_worker_count(), graph_.get_ready_queue(),
                                    run.transaction, task);
  run.is_fused = task.is_fused();
  run.fusion = {.microthreads = task.fusion.microthreads,
                .max_call_ns = task.fusion.max_call_ns,
                .max_call_count = task.fusion.max_call_count,
                .items = task.fusion.items};
}

void FrameRunner::plan_keyed_fusion(Run& run) {
  // With copied outputs, the site expects stray writes, of which one call's could reach another's anchor.
  if (!dispatcher_.get_executor().can_fuse_keyed_frames() || link_.get_shard().has_recent_damage()) {
    return;
  }
  if (auto plan = keyed_fusion_.plan_task(run.frame, dispatcher_.get_worker_count(), run.transaction)) {
    run.is_fused = true;
    run.fusion = std::move(plan->fusion);
    run.followers = std::move(plan->siblings);
    std::ranges::move(plan->anchors, std::back_inserter(run.declared_items));
  }
}

void FrameRunner::record_fusion_failure(const Run& run) {
  run.has_keyed_fusion() ? keyed_fusion_.record_failure(run.frame.header.spec.microthread) : fusion_.record_failure();
}

void FrameRunner::return_followers(Run& run, size_t kept_count) {
  const auto returned = std::span(run.followers).subspan(kept_count);
  if (run.is_fused) {
    std::ranges::reverse(returned);  // They came from a stack.
  }
  for (Frame* follower : returned) {
    graph_.get_ready_queue().push_frame(*follower);
  }
  run.followers.resize(kept_count);
}

TaskDescription FrameRunner::describe_task(TaskId task) const {
  const auto run = runs_.find(task);
  return link_.describe_task(run != runs_.end() ? copy_task_inputs(run->second)
                                                : TaskInputs{speculator_.get_task(task)});
}

void FrameRunner::handle_access_request(TaskId task, const abi::Access& access) {
  if (speculator_.find_speculation(task) != nullptr) {
    speculator_.discard_speculation(task);
    return;
  }
  Run& run = runs_.at(task);
  run.stage = Stage::kSuspended;
  fan_out_budget_.end_task(std::exchange(run.expected_fan_out, 0));
  run.has_requested_access = true;
  run.last_request = access;
  run.last_request_index = run.requested_items.size();
  run.executor_time += link_.get_platform().loop.get_time() - run.resume_time;
  if (should_move_to_owner(run, access)) {
    move_to_owner(run, access);
  } else {
    advance_run(run, run.transaction.acquire_undeclared(access));
  }
}

bool FrameRunner::should_move_to_owner(const Run& run, const abi::Access& access) const {
  const FrameHeader& header = run.frame.header;
  // If the task has seen a concurrent value, another run of the frame might write a different item.
  if (access.mode != AccessMode::kCommutativeWrite || is_shared_item(access.item) ||
      header.kind != FrameKind::kContinuation || run.transaction.has_concurrent_view() ||
      std::ranges::any_of(header.spec.accesses, abi::is_write, &abi::Access::mode) ||
      !batch_sizer_.is_cheap_to_repeat(header.spec.microthread)) {
    return false;
  }
  const Item* item = graph_.get_items().find_item(access.item);
  return !graph_.get_items().is_owned(access.item) || (item != nullptr && item->is_write_pinned);
}

void FrameRunner::move_to_owner(Run& run, abi::Access access) {
  Frame& frame = run.frame;
  discard_run(run);
  graph_.convert_to_update(frame, access);
  on_frame_removed_();
}

void FrameRunner::move_suspended_runs() {
  for (const TaskId id : list_run_ids()) {
    Run& run = runs_.at(id);
    const abi::Access* access = run.stage == Stage::kSuspended ? run.transaction.get_awaited_access() : nullptr;
    if (access != nullptr && should_move_to_owner(run, *access)) {
      move_to_owner(run, *access);
    }
  }
}

void FrameRunner::take_back_task(TaskId task) {
  if (Speculator::Speculation* speculation = speculator_.find_speculation(task)) {
    speculation->result.emplace();  // The executor has no task to cancel.
    speculator_.discard_speculation(task);
    return;
  }
  Run& run = runs_.at(task);
  run.stage = Stage::kAcquiring;
  cancel_run(run);
}

void FrameRunner::advance_run(Run& run, Status status) {
  const bool has_waited = std::exchange(run.is_fetching, false);
  fetching_count_ -= has_waited ? 1 : 0;
  split_blocker_count_ -= std::exchange(run.blocks_splits, false) ? 1 : 0;
  if (status == Status::kWaiting) {
    run.blocks_splits =
        run.stage == Stage::kAcquiring && run.transaction.is_wait_shared() && fusion_.is_fusible(run.frame);
    split_blocker_count_ += run.blocks_splits ? 1 : 0;
    // A frame that awaits a named item may wait for any length of time, so it must not hold back the others.
    run.is_fetching = run.stage == Stage::kAcquiring ? std::ranges::count(run.frame.header.spec.accesses,
                                                                          AccessMode::kAwait, &abi::Access::mode) == 0
                                                     : run.frame.header.kind != FrameKind::kFree;
    fetching_count_ += run.is_fetching ? 1 : 0;
    run.has_fetched = true;
    fetching_microthread_ = run.frame.header.kind == FrameKind::kContinuation
                                ? std::optional(run.frame.header.spec.microthread)
                                : std::nullopt;
  } else if (status == Status::kStale) {
    if (run.has_keyed_fusion()) {
      record_fusion_failure(run);  // The history is that of all its frames.
    } else {
      run.frame.conflicts = std::make_shared<ConflictHistory>(run.transaction.take_history());
    }
    if (run.stage == Stage::kRunnable) {
      std::erase(runnable_runs_, &run);
    }
    link_.get_platform().trace.add_count("stale_run_count");
    link_.get_platform().reach_fault_point("run.stale");
    cancel_run(run);
    dispatcher_.request_dispatch();
  } else if (status == Status::kReferred) {
    follow_referral(run);
  } else if (status == Status::kFailed) {
    if (run.is_fused) {
      record_fusion_failure(run);
    } else {
      audit_failed_run(run,
                       /*has_result=*/run.stage == Stage::kCommitting && run.frame.header.kind != FrameKind::kFree);
      link_.fail_program(run.transaction.get_error());
    }
    cancel_run(run);
  } else if (run.stage == Stage::kAcquiring) {
    run.stage = Stage::kRunnable;
    run.runnable_time = link_.get_platform().loop.get_time();
    request_loans(run.frame.header.spec);
    // A frame that waited for many items must not also wait for all the deeper ones that were fetched meanwhile.
    const Run* first = runnable_runs_.empty() ? &run : runnable_runs_.front();
    const bool is_overtaken = run.id < first->id && run.frame.depth < first->frame.depth;
    is_overtaken ? runnable_runs_.push_front(&run) : runnable_runs_.push_back(&run);
  } else if (run.stage == Stage::kSuspended) {
    run.stage = Stage::kRunning;
    run.resume_time = link_.get_platform().loop.get_time();
    const ItemSnapshot& snapshot = run.requested_items.emplace_back(run.transaction.take_snapshots().at(0));
    if (has_waited) {
      run.token_prefetcher.prefetch_items(run.frame, snapshot, graph_.get_items(), link_);
    }
    dispatcher_.resume_task(*this, run.id, snapshot);
  } else {
    commit_run(run);
  }
}

void FrameRunner::request_loans(const FrameSpec& spec) {
  if (lineage_.get_derived_bytes() == 0 || std::ranges::none_of(spec.accesses, abi::is_write, &abi::Access::mode)) {
    return;
  }
  for (const abi::Access& access : spec.accesses) {
    const Item* item = is_private_read(access) ? graph_.get_items().find_item(access.item) : nullptr;
    if (item != nullptr && !item->state.is_owned && item->body_handle &&
        item->body.size() >= link_.get_platform().limits->min_lineage_bytes &&
        !lineage_.get_bodies().find_body(item->body)) {
      link_.get_shard().request_loan(item->state.owner, item->state.value.version, item->body);
    }
  }
}

void FrameRunner::cancel_run(Run& run) {
  graph_.get_ready_queue().push_frame(run.frame);
  discard_run(run);
}

void FrameRunner::discard_run(Run& run) {
  fan_out_budget_.end_task(std::exchange(run.expected_fan_out, 0));
  if (run.stage == Stage::kRunning || run.stage == Stage::kSuspended) {
    dispatcher_.cancel_task(run.id);
  }
  fetching_count_ -= run.is_fetching ? 1 : 0;
  split_blocker_count_ -= run.blocks_splits ? 1 : 0;
  return_followers(run, 0);
  if (run.has_keyed_fusion()) {
    keyed_fusion_.end_task();
  }
  if (is_batchable(run.frame.header)) {
    graph_.get_ready_queue().get_updates().unblock_group(run.frame);
  }
  runs_.erase(runs_.find(run.id));
}

void FrameRunner::cancel_runnable_runs() {
  for (; !runnable_runs_.empty(); runnable_runs_.pop_back()) {
    cancel_run(*runnable_runs_.back());
  }
}

const FrameHeader* FrameRunner::find_frame_header(TaskId task) const {
  const auto run = runs_.find(task);
  return run == runs_.end() ? nullptr : &run->second.frame.header;
}

void FrameRunner::record_queued_task(TaskId task) {
  if (const auto run = runs_.find(task); run != runs_.end()) {
    run->second.transaction.expire_pins();
  }
}

void FrameRunner::expire_runnable_runs() {
  for (Run* run : std::deque(runnable_runs_)) {
    if (run->transaction.expire_pins()) {
      advance_run(*run, Status::kStale);
    }
  }
}

void FrameRunner::release_runnable_runs() {
  const Duration start_interval = mean_run_time_.value_or(Duration()) / std::max(dispatcher_.get_worker_count(), 1U);
  for (; !runnable_runs_.empty(); runnable_runs_.pop_back()) {
    Run& run = *runnable_runs_.back();
    const Duration fetch_time = kTransfersPerFetch * link_.get_platform().estimate_transfer_time(
                                                         run.has_fetched ? count_declared_bytes(run.frame) : 0);
    // A run that has waited for long may wait for as long again.
    if (fetch_time > std::max({start_interval * std::ssize(runnable_runs_),
                               link_.get_platform().loop.get_time() - run.runnable_time, kNegligibleFetchTime})) {
      return;
    }
    cancel_run(run);
  }
}

int64_t FrameRunner::count_declared_bytes(const Frame& frame) const {
  int64_t byte_count = 0;
  for (const abi::Access& access : frame.header.spec.accesses) {
    // A thief is likely to have the shared items of the program already.
    if (const Item* item = is_shared_item(access.item) ? nullptr : graph_.get_items().find_item(access.item)) {
      byte_count += std::min(item->state.value.size, access.end - access.begin);
    }
  }
  return byte_count;
}

void FrameRunner::cancel_runs() {
  cancel_runnable_runs();
  for (const TaskId id : list_run_ids()) {
    cancel_run(runs_.at(id));
  }
  speculator_.discard_all();
  opener_.close_program();
}

void FrameRunner::give_frames(ShardId receiver, std::span<Frame* const> frames) {
  last_give_time_ = link_.get_platform().loop.get_time();
  graph_.send_frames(receiver, frames);
  on_frame_removed_();
}

void FrameRunner::give_anchors(ShardId receiver, std::span<const ItemId> anchors) {
  graph_.send_anchors(receiver, anchors);
  on_frame_removed_();
}

bool FrameRunner::prefetch_inputs(std::span<const ItemId> inputs) {
  for (const ItemId& input : inputs) {
    prefetches_.emplace_back(memory_, Accessor{}, [this](Status /*status*/) { dispatcher_.request_dispatch(); })
        .acquire_undeclared({input});
  }
  prefetches_.remove_if([](const Transaction& read) { return read.get_awaited_access() == nullptr; });
  return (dispatcher_.get_worker_count() == 0 || opener_.open_program()) && prefetches_.empty();
}

size_t FrameRunner::give_cold_items(ShardId receiver, size_t max_bytes) {
  const size_t byte_count = graph_.get_items().get_evictor().offload_cold_items(receiver, max_bytes);
  on_frame_removed_();
  return byte_count;
}

absl::flat_hash_set<ItemId> FrameRunner::list_running_anchors() const {
  absl::flat_hash_set<ItemId> anchors;
  for (const auto& [id, run] : runs_) {
    if (run.frame.header.kind == FrameKind::kKeyed && run.stage != Stage::kRunnable) {
      anchors.insert(run.frame.header.anchor);
      for (const FusedFrame& frame : run.fusion.keyed_frames) {
        anchors.insert(frame.anchor);
      }
    }
  }
  return anchors;
}

std::vector<TaskId> FrameRunner::list_run_ids() const {
  std::vector<TaskId> ids;
  ids.reserve(runs_.size());
  for (const auto& [id, run] : runs_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void FrameRunner::describe_runs(std::vector<std::string>& lines) const {
  if (const size_t count = get_backlog_count(); count > 0) {
    lines.push_back(
        fmt::format("{} ready frames wait for {}", count, opener_.is_fetching_module() ? "the module" : "a worker"));
  }
  if (graph_.has_held_frames()) {
    lines.emplace_back("ready frames wait for their anchors to reach another site");
  }
  const std::vector<TaskId> ids = list_run_ids();
  for (const TaskId id : std::span(ids).first(std::min(ids.size(), kMaxDescribedRunCount))) {
    const Run& run = runs_.at(id);
    const std::string name = link_.get_microthread_name(run.frame.header.spec.microthread);
    if (const abi::Access* access = run.transaction.get_awaited_access()) {
      lines.push_back(fmt::format("{} waits for {}{}", name, link_.get_item_description(access->item),
                                  access->mode == AccessMode::kAwait ? " to exist" : ""));
      if (const Item* item = memory_.shared_items.find_item(access->item);
          item != nullptr && item->state.value.is_lost) {
        lines.back() += "; it was lost in a recovery, if it existed: put it";
      }
    } else if (run.name_wait_timer != nullptr) {
      lines.push_back(fmt::format("{} waits for the catalog to save the names that it has looked up", name));
    } else if (run.stage == Stage::kRunning) {
      lines.push_back(fmt::format("{} {}", name, dispatcher_.get_executor().explain_task(id)));
    }
  }
}

}  // namespace neap
