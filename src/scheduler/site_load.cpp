#include "scheduler/site_load.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Longer than any failover: in a stall, the sites of a stencil must not take each other for empty.
constexpr Duration kDormantTime = 30s;
/// A moved frame, the requests for its items, their grants and its token are saved one after the other.
constexpr int kSaveCountPerMove = 4;

/// Returns the time for which a moved frame of `runner` would wait for disks.
Duration estimate_sync_time(const FrameRunner& runner) {
  const Shard& shard = runner.get_link().get_shard();
  return shard.get_kind() == ShardKind::kDurable ? kSaveCountPerMove * shard.get_save_time() : Duration();
}

}  // namespace

Duration estimate_run_time(const FrameRunner& runner, size_t frame_count) {
  return runner.get_mean_run_time().value_or(kMinBacklogTime) * static_cast<int64_t>(frame_count);
}

bool has_continuation_surplus(const FrameRunner& runner, TimePoint now, uint32_t worker_count) {
  const ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Frame* oldest = queue.get_oldest_continuation();
  const Duration min_time = std::max({kMinBacklogTime, runner.get_sharing_cost(now), estimate_sync_time(runner)});
  return oldest != nullptr && (now - oldest->ready_time >= min_time ||
                               estimate_run_time(runner, queue.get_continuation_count()) >= min_time * worker_count);
}

bool is_oldest_frame_a_writer(const FrameRunner& runner) {
  const Frame* oldest = runner.get_graph().get_ready_queue().get_oldest_continuation();
  return oldest != nullptr &&
         std::ranges::count(oldest->header.spec.accesses, AccessMode::kWrite, &abi::Access::mode) > 0;
}

bool is_dormant(const FrameRunner& runner, TimePoint now) {
  return runner.get_backlog_count() + runner.get_run_count() == 0 &&
         now - runner.get_graph().get_last_ready_time() > kDormantTime;
}

SiteLoad measure_load(const Dispatcher& dispatcher, TimePoint now) {
  const uint32_t worker_count = std::max(dispatcher.get_worker_count(), 1U);
  SiteLoad load;
  int64_t anchor_count = 0;
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    FrameGraph& graph = runner->get_graph();
    const AnchorLoads::Sum anchors =
        is_dormant(*runner, now) ? AnchorLoads::Sum() : graph.get_anchors().get_loads().get_total();
    const double weight = anchors.anchor_count > 0 ? 1.0 * anchors.remaining_time / anchors.run_time : 1;
    load.next_round_time += anchors.run_time / worker_count;
    load.round_time += anchors.remaining_time / worker_count;
    const size_t started_count = runner->get_fetching_count() + runner->get_runnable_count();
    load.time += (std::max(anchors.remaining_time, scale_time(estimate_run_time(*runner, started_count), weight)) +
                  estimate_run_time(*runner, graph.get_ready_queue().get_continuation_count())) /
                 worker_count;
    anchor_count += anchors.anchor_count;
  }
  if (dispatcher.get_runners().size() == 1 && load.round_time == Duration()) {
    const FrameRunner& runner = *dispatcher.get_runners().front();
    const ReadyQueue& queue = runner.get_graph().get_ready_queue();
    // Frames that were placed for their items cost too much to be exchanged between busy sites.
    const Frame* newest = queue.get_newest_spawned_frame();
    const bool is_homed =
        newest != nullptr ? newest->is_at_home : runner.get_graph().get_home_transfer_time() > Duration();
    load.leaf_time = is_homed ? Duration() : queue.get_leaf_time() / worker_count;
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
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    if (runner->get_backlog_count() > 0) {
      hint.deadline_unix_ms = std::min(hint.deadline_unix_ms, runner->get_link().get_urgency().deadline_unix_ms);
    }
  }
  hint.is_transient = load.round_time == Duration() && hint.deadline_unix_ms == INT64_MAX;
  return hint;
}

std::set<ShareGroup> list_active_groups(std::span<FrameRunner* const> runners, TimePoint now) {
  std::set<ShareGroup> groups;
  for (const FrameRunner* runner : runners) {
    if (runner->get_backlog_count() + runner->get_fetching_count() > 0 ||
        (!is_dormant(*runner, now) && runner->get_graph().get_anchors().get_loads().get_total().anchor_count > 0)) {
      groups.insert(runner->get_link().get_share_group());
    }
  }
  return groups;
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
