#include "scheduler/idle_account.h"

#include "execution/frames/frame_runner.h"

namespace neap {
namespace {

constexpr std::string_view kTokenCause = "idle_awaiting_tokens_ns";

std::string_view find_idle_cause(size_t task_count, std::span<FrameRunner* const> runners) {
  const auto has_runner = [runners](auto predicate) { return std::ranges::any_of(runners, predicate); };
  if (has_runner([](const FrameRunner* runner) { return runner->get_fetching_count() > 0; })) {
    return "idle_awaiting_items_ns";
  }
  if (has_runner([=](const FrameRunner* runner) {
        return runner->get_backlog_count() > 0 && (task_count == 0 || runner->get_link().is_throttled());
      })) {
    return "idle_throttled_ns";
  }
  if (task_count > 0) {
    return "idle_too_few_tasks_ns";
  }
  return has_runner([](const FrameRunner* runner) { return runner->get_graph().get_frame_count() > 0; })
             ? kTokenCause
             : "idle_without_frames_ns";
}

}  // namespace

void IdleAccount::record_state(uint32_t worker_count, size_t task_count, std::span<FrameRunner* const> runners,
                               bool is_replaying) {
  const TimePoint now = platform_.loop.get_time();
  charge_time(now);
  state_time_ = now;
  occupied_count_ = static_cast<int64_t>(std::min<size_t>(task_count, worker_count));
  idle_count_ = worker_count - static_cast<int64_t>(task_count);
  if (idle_count_ > 0) {
    cause_ = is_replaying ? "idle_in_replay_ns" : find_idle_cause(task_count, runners);
  }
}

void IdleAccount::update_counters() const {
  if (const TimePoint now = platform_.loop.get_time();
      cause_ != kTokenCause || idle_count_ <= 0 || now - state_time_ >= kMinStallTime) {
    charge_time(now);
  }
}

void IdleAccount::charge_time(TimePoint now) const {
  const Duration time = now - std::exchange(charged_time_, now);
  if (occupied_count_ > 0) {
    platform_.trace.add_time("occupied_worker_ns", time * occupied_count_);
  }
  if (idle_count_ > 0) {
    platform_.trace.add_time(cause_ == kTokenCause && now - state_time_ >= kMinStallTime ? "idle_stalled_ns" : cause_,
                             time * idle_count_);
  }
}

}  // namespace neap
