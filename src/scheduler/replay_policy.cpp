#include "scheduler/replay_policy.h"

#include "parameters/scheduler.h"

namespace neap {
namespace {

bool has_far_more_cores(const AttemptLink& link, const AttemptLink& other, uint32_t worker_count) {
  return link.get_id() != other.get_id() &&
         link.get_peak_core_share() > std::max(2 * other.get_peak_core_share(), static_cast<float>(worker_count));
}

}  // namespace

bool is_backfill_replay(AttemptReplay& replay, std::span<FrameRunner* const> runners, uint32_t worker_count) {
  const TimePoint now = replay.get_link().get_platform().loop.get_time();
  return std::ranges::any_of(runners, [&](const FrameRunner* runner) {
    const FrameGraph& graph = runner->get_graph();
    const bool is_active = runner->get_backlog_count() + runner->get_run_count() > runner->get_fetching_count() ||
                           now - graph.get_last_ready_time() < parameters::replay_stall_time;
    return graph.is_coupled() && is_active && has_far_more_cores(runner->get_link(), replay.get_link(), worker_count);
  });
}

bool should_yield_to_replay(const FrameRunner& runner, std::span<AttemptReplay* const> replays, uint32_t worker_count) {
  return std::ranges::any_of(replays, [&](AttemptReplay* replay) {
    return replay->count_useful_threads() >= worker_count &&
           has_far_more_cores(replay->get_link(), runner.get_link(), worker_count);
  });
}

}  // namespace neap
