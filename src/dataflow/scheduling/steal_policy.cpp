#include "dataflow/scheduling/steal_policy.h"

#include "dataflow/scheduling/anchor_selection.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

/// Frames that will run here within this time are not worth the messages of a steal.
constexpr Duration kMinBacklogTime = 1ms;
/// A token to another shard takes two round trips, and about this much processing.
constexpr Duration kTokenProcessingTime = 200us;
/// Longer than any failover: in a stall, the sites of a stencil must not take each other for empty.
constexpr Duration kDormantTime = 30s;
constexpr Duration kNewAnchorDormantTime = 500ms;
constexpr Duration kFreshHintAge = 100ms;
constexpr int kBetterVictimRatio = 8;
constexpr int kLargerProgramRatio = 3;
constexpr size_t kMaxListedCollectionCount = 32;
/// A program takes over busy sites from one that has this many times as many cores.
constexpr float kUnfairShareRatio = 1.25F;
/// Cutting a collection costs throughput, so that needs a larger ratio.
constexpr float kStarvedShareRatio = 16;

/// The anchors of one collection that have a frame.
struct AnchorGroup {
  FrameRunner* runner = nullptr;
  uint64_t collection = 0;
  std::vector<AnchorTable::Load> anchors;  ///< Those that can move now, in index order.
  bool is_running = false;
  Duration time{};
};

ShardId get_receiver(const FrameRunner& runner, const StealRequest& request) {
  const Shard& shard = runner.get_link().get_shard();
  const ShardId receiver = shard.get_kind() == ShardKind::kDurable ? request.durable_shard : request.recomputable_shard;
  return receiver == shard.get_id() || runner.get_link().has_failed() ? kNoShard : receiver;
}

Duration estimate_run_time(const FrameRunner& runner, size_t frame_count) {
  return runner.get_mean_run_time().value_or(kMinBacklogTime) * static_cast<int64_t>(frame_count);
}

/// Returns whether the frames of `runner` wait for something other than their next round, and so are no load.
bool is_dormant(const FrameRunner& runner, TimePoint now) {
  const FrameGraph& graph = runner.get_graph();
  const Duration limit = graph.get_anchors().has_measured_anchor() ? kDormantTime : kNewAnchorDormantTime;
  return runner.get_backlog_count() + runner.get_run_count() == 0 && now - graph.get_last_ready_time() > limit;
}

/// Returns whether the program of `runner` should displace the one that a busy thief runs.
bool has_precedence(const FrameRunner& runner, const StealRequest& request, float share_ratio) {
  const Urgency urgency = runner.get_link().get_urgency();
  // Among stencils, equal loads are fair enough: moving tiles for an equal number of cores would scatter them all.
  if (!request.collections.empty() && runner.get_graph().get_anchors().get_live_count() > 0 &&
      runner.get_graph().get_ready_queue().get_continuation_count() == 0) {
    return request.kind == Kind::kBusy && urgency.deadline_unix_ms < request.urgency.deadline_unix_ms;
  }
  return request.kind == Kind::kBusy && urgency.program_tag != request.urgency.program_tag &&
         Urgency{urgency.deadline_unix_ms, urgency.core_share * share_ratio, UINT64_MAX} < request.urgency;
}

bool share_continuations(FrameRunner& runner, const StealRequest& request, TimePoint now, uint32_t worker_count) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  if (queue.empty()) {
    runner.cancel_runnable_runs();
  }
  const Frame* oldest = queue.get_oldest_continuation();
  if (oldest == nullptr ||
      (now - oldest->ready_time < kMinBacklogTime &&
       estimate_run_time(runner, queue.get_continuation_count()) < kMinBacklogTime * worker_count)) {
    return false;
  }
  runner.give_frames(get_receiver(runner, request), queue.take_continuation_share());
  return true;
}

/// Gives items away together with the updates that wait for them.
bool share_updates(FrameRunner& runner, const StealRequest& request, uint32_t worker_count) {
  FrameGraph& graph = runner.get_graph();
  if (estimate_run_time(runner, graph.get_ready_queue().get_updates().size()) < kMinBacklogTime * worker_count) {
    return false;
  }
  const std::vector<Frame*> share = graph.take_update_share();
  if (!share.empty()) {
    runner.give_frames(get_receiver(runner, request), share);
  }
  return !share.empty();
}

/// Returns the groups in `runners`, largest first.
std::vector<AnchorGroup> list_groups(std::span<FrameRunner* const> runners) {
  std::vector<AnchorGroup> groups;
  for (FrameRunner* runner : runners) {
    const absl::flat_hash_set<ItemId> running_anchors = runner->list_running_anchors();
    for (const AnchorTable::Load& anchor : runner->get_graph().get_anchors().list_loads()) {
      if (groups.empty() || groups.back().runner != runner || groups.back().collection != anchor.id.low) {
        groups.push_back({runner, anchor.id.low});
      }
      if (running_anchors.contains(anchor.id)) {
        groups.back().is_running = true;
      } else {
        groups.back().anchors.push_back(anchor);
      }
      groups.back().time += anchor.run_time;
    }
  }
  std::ranges::stable_sort(groups, std::greater(), &AnchorGroup::time);
  return groups;
}

/// Gives anchors of `group` for as long as that brings the time given closer to `quota`.
Duration give_anchors(const AnchorGroup& group, Duration quota, const StealRequest& request) {
  if (!request.accepts_anchors) {
    return {};
  }
  FrameRunner& runner = *group.runner;
  const ShardId receiver = get_receiver(runner, request);
  runner.cancel_runnable_runs();
  std::vector<ItemId> anchors;
  Duration time{};
  const auto is_at_receiver = [&](uint64_t index) {
    ItemId id = group.anchors.front().id;
    id.index = index;
    return runner.get_graph().get_items().get_probable_owner(id) == receiver;
  };
  for (const AnchorTable::Load& anchor : select_anchors(group.anchors, quota, is_at_receiver)) {
    anchors.push_back(anchor.id);
    time += anchor.run_time;
  }
  if (!anchors.empty()) {
    runner.give_anchors(receiver, anchors);
  }
  return time;
}

/// Returns whether to start a new part of `group` on the thief. All its parts then wait for each other in every round,
/// so a new one must be large, and come from one of the largest groups in the pool.
bool is_worth_cutting(const AnchorGroup& group, Duration quota, const StealRequest& request) {
  const LoadHint& hint = request.hint;
  // While one collection spreads, its hints are outdated within milliseconds.
  const bool has_better_victim =
      hint.program_tag == group.runner->get_link().get_urgency().program_tag
          ? Duration(hint.age_ns) < kFreshHintAge && Duration(hint.load_ns) > kBetterVictimRatio * group.time
          : hint.program_tag != 0 && Duration(hint.load_ns) > kLargerProgramRatio * group.time;
  // Each half must have work for as long as a token takes to cross the cut.
  const Duration token_latency = 2 * Duration(request.round_trip_ns) + kTokenProcessingTime;
  return 3 * quota >= group.time && group.time >= 2 * token_latency &&
         (!has_better_victim || has_precedence(*group.runner, request, kStarvedShareRatio));
}

bool share_groups(std::span<FrameRunner* const> runners, Duration quota, bool may_cut, const StealRequest& request) {
  const std::vector<AnchorGroup> groups = list_groups(runners);
  // Adding to a part that the thief has makes no new one, and may dissolve the smallest part here.
  for (auto group = groups.rbegin(); group != groups.rend(); ++group) {
    if (std::ranges::count(request.collections, group->collection) > 0 &&
        give_anchors(*group, quota, request) > Duration()) {
      return true;
    }
  }
  Duration given_time{};
  for (const AnchorGroup& group : groups) {
    if (group.time * 3 / 4 <= quota - given_time && !group.is_running) {
      given_time += give_anchors(group, group.time, request);
    }
  }
  if (may_cut && given_time == Duration() && !groups.empty() && is_worth_cutting(groups.front(), quota, request)) {
    given_time = give_anchors(groups.front(), quota, request);
  }
  return given_time > Duration();
}

/// A collection that waits for no other shard keeps a worker busy by itself, so a further one is of more use to an idle
/// thief, whatever the loads are.
bool share_independent_group(std::vector<FrameRunner*> runners, const StealRequest& request, uint32_t worker_count) {
  std::erase_if(runners, [](const FrameRunner* runner) {
    return runner->get_graph().is_coupled() || runner->get_backlog_count() == 0;
  });
  std::vector<AnchorGroup> groups = list_groups(runners);
  std::erase_if(groups, [](const AnchorGroup& group) {
    return !group.runner->get_graph().get_ready_queue().has_keyed_frame(group.collection);
  });
  const auto smallest = std::ranges::find(groups.rbegin(), groups.rend(), false, &AnchorGroup::is_running);
  return groups.size() > worker_count && smallest != groups.rend() &&
         give_anchors(*smallest, smallest->time, request) > Duration();
}

}  // namespace

SiteLoad measure_load(std::span<FrameRunner* const> runners, TimePoint now) {
  SiteLoad load;
  Duration frame_time{};
  for (const FrameRunner* runner : runners) {
    const AnchorTable& anchors = runner->get_graph().get_anchors();
    const size_t frame_count = runner->get_graph().get_ready_queue().get_continuation_count();
    const Duration anchor_time = is_dormant(*runner, now) ? Duration() : anchors.get_total_run_time();
    const Duration time = std::max(anchor_time, estimate_run_time(*runner, runner->get_fetching_count())) +
                          estimate_run_time(*runner, frame_count);
    load.time += time;
    if (anchor_time > Duration()) {
      frame_time = std::max(frame_time, anchor_time / static_cast<int64_t>(anchors.get_live_count()));
    }
  }
  load.surplus_time = std::max(load.time - frame_time * 3 / 2, Duration());
  return load;
}

LoadHint make_load_hint(SiteId local_site, const Dispatcher& dispatcher, TimePoint now) {
  const Duration surplus_time = measure_load(dispatcher.get_runners(), now).surplus_time;
  LoadHint hint{local_site, surplus_time.count() / std::max(dispatcher.get_worker_count(), 1U)};
  Duration largest_time{};
  for (const FrameRunner* runner : dispatcher.get_runners()) {
    if (const Duration time = runner->get_graph().get_anchors().get_total_run_time(); time > largest_time) {
      largest_time = time;
      hint.program_tag = runner->get_link().get_urgency().program_tag;
    }
    if (runner->get_backlog_count() > 0) {
      hint.deadline_unix_ms = std::min(hint.deadline_unix_ms, runner->get_link().get_urgency().deadline_unix_ms);
    }
  }
  return hint;
}

std::vector<uint64_t> list_collections(std::span<FrameRunner* const> runners) {
  std::vector<uint64_t> collections;
  for (const FrameRunner* runner : runners) {
    runner->get_graph().get_anchors().append_collections(collections, kMaxListedCollectionCount);
  }
  return collections;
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

Duration get_min_victim_load(const StealRequest& request) {
  // A busy thief gains nothing at once, so it only relieves a site that would otherwise finish long after the rest.
  return request.kind == Kind::kBusy ? 4 * Duration(request.load_ns) + 100ms : Duration(request.load_ns);
}

bool share_frames(std::span<FrameRunner* const> runners, const StealRequest& request, TimePoint now,
                  uint32_t worker_count) {
  std::vector<FrameRunner*> candidates;
  std::ranges::copy_if(runners, std::back_inserter(candidates), [&](const FrameRunner* runner) {
    return get_receiver(*runner, request) != kNoShard && runner->get_graph().get_frame_count() > 0 &&
           !is_dormant(*runner, now) &&
           (request.kind != Kind::kBusy ||
            runner->get_link().get_urgency().deadline_unix_ms <= request.urgency.deadline_unix_ms);
  });
  std::ranges::stable_sort(candidates, {}, [](const FrameRunner* runner) { return runner->get_link().get_urgency(); });
  const SiteLoad load = measure_load(runners, now);
  const bool is_overloaded = load.surplus_time / worker_count > get_min_victim_load(request);
  for (FrameRunner* runner : candidates) {
    const bool is_entitled = has_precedence(*runner, request, kUnfairShareRatio);
    if ((request.kind != Kind::kBusy || is_overloaded || is_entitled) &&
        (share_continuations(*runner, request, now, worker_count) || share_updates(*runner, request, worker_count))) {
      return true;
    }
    if (is_entitled && share_groups(std::span(&runner, 1), runner->get_graph().get_anchors().get_total_run_time() / 2,
                                    has_precedence(*runner, request, kStarvedShareRatio), request)) {
      return true;
    }
  }
  if (!is_overloaded) {
    return request.kind != Kind::kBusy && share_independent_group(candidates, request, worker_count);
  }
  return share_groups(candidates, (load.time - Duration(request.load_ns) * worker_count) / 2, true, request);
}

ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random) {
  std::vector<ShardId> candidates;
  for (const auto& [id, config] : view.shards) {
    const auto site = config.kind == kind ? view.sites.find(config.primary.site) : view.sites.end();
    if (site != view.sites.end() && site->second.process == config.primary && is_working_site(site->second)) {
      candidates.push_back(id);
    }
  }
  return candidates.empty() ? kNoShard : candidates[random % candidates.size()];
}

}  // namespace neap
