#include "scheduler/replay_policy.h"

#include "parameters/scheduler.h"

namespace neap {
namespace {

bool has_far_more_cores(float core_share, float other_core_share, uint32_t worker_count) {
  return core_share > std::max(2 * other_core_share, static_cast<float>(worker_count));
}

}  // namespace

bool is_backfill_replay(const RepetitionGroup& replay, std::span<FrameRunner* const> runners, uint32_t worker_count) {
  return std::ranges::any_of(runners, [&](const FrameRunner* runner) {
    AttemptLink& link = runner->get_link();
    const TimePoint now = link.get_platform().loop.get_time();
    const FrameGraph& graph = runner->get_graph();
    const bool is_active = runner->get_backlog_count() + runner->get_run_count() > runner->get_fetching_count() ||
                           now - graph.get_last_ready_time() < parameters::replay_stall_time;
    return graph.is_coupled() && is_active && link.get_id() != replay.get_settings().attempt &&
           has_far_more_cores(link.get_peak_core_share(), replay.get_settings().core_share, worker_count);
  });
}

bool should_yield_to_replay(const FrameRunner& runner, std::span<RepetitionGroup* const> replays,
                            uint32_t worker_count) {
  return std::ranges::any_of(replays, [&](const RepetitionGroup* replay) {
    return replay->count_useful_threads() >= worker_count &&
           replay->get_settings().attempt != runner.get_link().get_id() &&
           has_far_more_cores(replay->get_settings().core_share, runner.get_link().get_peak_core_share(), worker_count);
  });
}

}  // namespace neap
