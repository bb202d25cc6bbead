#include "scheduler/site_load.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Longer than any failover: in a stall, the sites of a stencil must not take each other for empty.
constexpr Duration kDormantTime = 30s;
constexpr Duration kNewAnchorDormantTime = 500ms;
/// An independent stencil runs mostly while the others wait, so it delays them by only a part of its time.
constexpr int kIndependentLoadDivisor = 3;
constexpr size_t kMaxListedPartCount = 32;

}  // namespace

Duration estimate_run_time(const FrameRunner& runner, size_t frame_count) {
  return runner.get_mean_run_time().value_or(kMinBacklogTime) * static_cast<int64_t>(frame_count);
}

bool has_continuation_surplus(const FrameRunner& runner, TimePoint now, uint32_t worker_count) {
  const ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Frame* oldest = queue.get_oldest_continuation();
  const Duration min_time = std::max(kMinBacklogTime, runner.get_sharing_cost(now));
  return oldest != nullptr && (now - oldest->ready_time >= min_time ||
                               estimate_run_time(runner, queue.get_continuation_count()) >= min_time * worker_count);
}

bool is_oldest_frame_a_writer(const FrameRunner& runner) {
  const Frame* oldest = runner.get_graph().get_ready_queue().get_oldest_continuation();
  return oldest != nullptr &&
         std::ranges::count(oldest->header.spec.accesses, AccessMode::kWrite, &abi::Access::mode) > 0;
}

bool is_dormant(const FrameRunner& runner, TimePoint now) {
  const FrameGraph& graph = runner.get_graph();
  const Duration limit = graph.get_anchors().has_measured_anchor() ? kDormantTime : kNewAnchorDormantTime;
  return runner.get_backlog_count() + runner.get_run_count() == 0 && now - graph.get_last_ready_time() > limit;
}

SiteLoad measure_load(const Dispatcher& dispatcher, TimePoint now) {
  const uint32_t worker_count = std::max(dispatcher.get_worker_count(), 1U);
  SiteLoad load;
  int64_t anchor_count = 0;
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    FrameGraph& graph = runner->get_graph();
    const Duration run_time = is_dormant(*runner, now) ? Duration() : graph.get_anchors().get_total_run_time();
    const Duration round_time = scale_time(run_time, graph.get_anchors().get_weight());
    load.next_round_time += run_time / worker_count;
    load.round_time += round_time / worker_count;
    load.coupled_round_time += round_time / worker_count / (graph.is_coupled() ? 1 : kIndependentLoadDivisor);
    const size_t started_count = runner->get_fetching_count() + runner->get_runnable_count();
    load.time +=
        (std::max(round_time, scale_time(estimate_run_time(*runner, started_count), graph.get_anchors().get_weight())) +
         estimate_run_time(*runner, graph.get_ready_queue().get_continuation_count())) /
        worker_count;
    load.is_coupled |= round_time > Duration() && graph.is_coupled();
    load.is_congested |= graph.get_congestion_meter().is_congested();
    load.independent_count += round_time > Duration() && !graph.is_coupled() ? 1 : 0;
    anchor_count += round_time > Duration() ? static_cast<int64_t>(graph.get_anchors().get_live_count()) : 0;
  }
  if (dispatcher.get_runners().size() == 1 && load.round_time == Duration()) {
    const FrameRunner& runner = *dispatcher.get_runners().front();
    const ReadyQueue& queue = runner.get_graph().get_ready_queue();
    load.leaf_time = queue.get_leaf_time() / worker_count;
    if (load.leaf_time > Duration()) {
      load.time = load.leaf_time * static_cast<int64_t>(runner.get_fetching_count() + runner.get_runnable_count() +
                                                        queue.get_continuation_count());
    }
  }
  const Duration frame_time = load.round_time / std::max<int64_t>(anchor_count, 1);
  load.surplus_time = std::max(load.time - frame_time * 3 / 2, Duration());
  return load;
}

LoadHint make_load_hint(SiteId local_site, const Dispatcher& dispatcher, TimePoint now) {
  const SiteLoad load = measure_load(dispatcher, now);
  LoadHint hint{local_site, load.surplus_time.count(),
                (load.surplus_time + load.next_round_time - load.round_time).count()};
  hint.has_spare_stencil = load.independent_count > dispatcher.get_worker_count();
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    if (runner->get_backlog_count() > 0) {
      hint.deadline_unix_ms = std::min(hint.deadline_unix_ms, runner->get_link().get_urgency().deadline_unix_ms);
    }
  }
  hint.is_transient = load.round_time == Duration() && hint.deadline_unix_ms == INT64_MAX;
  return hint;
}

std::vector<CollectionPart> list_parts(std::span<FrameRunner* const> runners) {
  std::vector<CollectionPart> parts;
  for (const FrameRunner* runner : runners) {
    for (const uint64_t collection :
         runner->get_graph().get_anchors().list_collections(kMaxListedPartCount - parts.size())) {
      parts.push_back(
          {runner->get_link().get_urgency().program_tag, collection, runner->get_link().get_shard().get_id()});
    }
  }
  return parts;
}

Urgency find_highest_urgency(std::span<FrameRunner* const> runners) {
  Urgency highest;
  for (const FrameRunner* runner : runners) {
    if (runner->get_backlog_count() + runner->get_run_count() > 0) {
      highest = std::min(highest, runner->get_link().get_urgency());
    }
  }
  return highest;
}

}  // namespace neap
