#include "execution/frames/speculator.h"

#include "execution/task_dispatcher.h"
#include "parameters/execution.h"

namespace neap {
namespace {

constexpr uint32_t kMaxBackoffCount = 255;
constexpr size_t kMaxShortTaskCountPerWorker = 32;

bool has_same_inputs(const Task& left, const Task& right) {
  const auto is_same_value = [](const Buffer& first, const Buffer& second) {
    return first.size() == second.size() && (first.data() == second.data() || first == second);
  };
  // Both tasks hold their bodies, so one address is one value.
  const auto identify_item = [](const ItemSnapshot& item) {
    return std::tuple(item.access, item.exists, item.body.data(), item.body.size(), item.body_offset,
                      item.omitted_tail_bytes);
  };
  return left.must_copy_outputs == right.must_copy_outputs && is_same_value(left.arguments, right.arguments) &&
         std::ranges::equal(left.slots, right.slots, is_same_value) &&
         std::ranges::equal(left.items, right.items, {}, identify_item, identify_item);
}

}  // namespace

Task make_frame_task(TaskId id, const FrameHeader& header, AttemptLink& link) {
  const Shard& shard = link.get_shard();
  Task task{id, link.get_id().program, header.id, shard.get_id(), header.spec.microthread, header.spec.arguments};
  task.is_recomputable = shard.get_kind() != ShardKind::kDurable;
  task.must_copy_outputs = shard.has_recent_damage();
  return task;
}

size_t Speculator::get_max_count() const {
  // The saved tokens of a broadcast follow their previews after two saves.
  const auto count = static_cast<size_t>(2 * link_.get_shard().get_save_time() / (mean_run_time_ + Duration(1)));
  return std::max(std::min(count, kMaxShortTaskCountPerWorker), parameters::max_speculation_count_per_worker) *
         dispatcher_.get_worker_count();
}

void Speculator::record_result(Speculation& speculation, TaskResult result) {
  if (!result.writes.empty()) {
    const Duration run_time(result.run_time_ns);
    mean_run_time_ = std::min((3 * mean_run_time_ + run_time) / 4, 4 * run_time);
  } else if (result.error.empty()) {
    graph_.preview_tokens(speculation.anchor, result.keyed_tokens);
  }
  speculation.result = std::move(result);
}

std::optional<Task> Speculator::start_speculation() {
  TokenPreviews& previews = graph_.get_previews();
  while (previews.has_queued_frame()) {
    const FrameId id = previews.pop_frame();
    const Frame* frame = graph_.find_frame(id);
    Frame empty_frame;
    if (const FrameHeader* header = frame == nullptr ? graph_.find_previewed_header(id) : nullptr) {
      const FrameSpec& spec = header->spec;
      frame = &(
          empty_frame = {*header, std::vector<SlotValue>(spec.slot_count), 0, spec.slot_count, spec.arguments.size()});
    }
    if (frame == nullptr || speculations_.size() >= get_max_count()) {
      continue;
    }
    std::optional<std::vector<Buffer>> slots = previews.predict_slots(*frame);
    auto items = slots ? predict_snapshots(memory_, frame->header.spec.accesses) : std::nullopt;
    if (!slots || !items || skipped_count_++ < backoff_count_) {
      continue;
    }
    skipped_count_ = 0;
    Task task = make_frame_task(dispatcher_.allocate_task_id(), frame->header, link_);
    task.slots = *std::move(slots);
    task.items = *std::move(items);
    speculations_.emplace(task.id, Speculation{task, frame->header.anchor});
    link_.get_platform().trace.add_count("speculative_task_count");
    return task;
  }
  return std::nullopt;
}

Speculator::Speculation* Speculator::find_speculation(TaskId task) {
  const auto found = speculations_.find(task);
  return found == speculations_.end() ? nullptr : &found->second;
}

std::optional<std::pair<Frame*, TaskId>> Speculator::take_ready_frame() {
  for (auto next = speculations_.begin(); next != speculations_.end();) {
    const TaskId id = next->first;
    Frame* frame = graph_.find_frame(next->second.task.frame);
    if (frame != nullptr ? frame->empty_slot_count > 0
                         : graph_.find_previewed_header(next->second.task.frame) != nullptr) {
      ++next;
    } else if (frame != nullptr && graph_.get_ready_queue().take_keyed_frame(*frame)) {
      return std::pair(frame, id);
    } else {
      discard_speculation(id);
      next = speculations_.upper_bound(id);
    }
  }
  return std::nullopt;
}

std::optional<Speculator::Speculation> Speculator::confirm_speculation(const Task& task) {
  if (!has_same_inputs(task, get_task(task.id))) {
    link_.get_platform().reach_fault_point("speculation.refuted");
    discard_speculation(task.id);
    return std::nullopt;
  }
  backoff_count_ /= 2;
  link_.get_platform().reach_fault_point("speculation.confirmed");
  return std::move(speculations_.extract(task.id).mapped());
}

void Speculator::discard_speculation(TaskId task) {
  if (!speculations_.extract(task).mapped().result) {
    dispatcher_.cancel_task(task);
  }
  backoff_count_ = std::min(2 * backoff_count_ + 1, kMaxBackoffCount);
  link_.get_platform().trace.add_count("discarded_speculation_count");
}

void Speculator::discard_all() {
  while (!speculations_.empty()) {
    discard_speculation(speculations_.begin()->first);
  }
}

}  // namespace neap
