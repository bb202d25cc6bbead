#include "scheduler/steal_policy.h"

#include "execution/frames/site_handoff.h"
#include "parameters/scheduler.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

/// A moved leaf is saved, sent and has its items fetched, and its token comes back.
constexpr int kLeafMoveRoundTripCount = 4;
/// A distant thief takes half of a backlog, and its tokens may also wait for a backup beyond the distance.
constexpr int kDistantMoveRoundTripCount = 4 * kLeafMoveRoundTripCount;
/// A dilated site gives leaves only if it has this many times the thief's load. Its run times vary so much that leaves
/// would move back and forth.
constexpr int kDilatedImbalanceRatio = 3;
/// For this long after frames were sent to their items, a thief may be about to get its own.
constexpr Duration kHomeArrivalTime = 20ms;

bool has_homed_frames(const FrameRunner& runner) {
  const Frame* newest = runner.get_graph().get_ready_queue().get_newest_spawned_frame();
  return newest != nullptr && newest->is_at_home;
}

bool has_new_homed_frames(const FrameRunner& runner, TimePoint now) {
  const Frame* oldest = runner.get_graph().get_ready_queue().get_oldest_continuation();
  return (oldest == nullptr || oldest->is_at_home) &&
         now < (oldest != nullptr ? oldest->ready_time : runner.get_graph().get_last_homing_time()) + kHomeArrivalTime;
}

/// The site that has passed a frame on is often idle, and would take it back only to pass it on again.
bool keeps_passed_frame(const FrameRunner& runner, SiteId thief, TimePoint now) {
  const Frame* oldest = runner.get_graph().get_ready_queue().get_oldest_continuation();
  const SiteId previous_site = find_previous_site(oldest);
  return previous_site == thief || (previous_site != kNoSite && now < oldest->ready_time + kHandoffWaitTime);
}

/// Returns the shard in which the thief of `request` takes frames of `runner`, or kNoShard.
ShardId get_receiver(const FrameRunner& runner, const StealRequest& request) {
  const Shard& shard = runner.get_link().get_shard();
  const ShardId receiver = shard.get_kind() == ShardKind::kDurable ? request.durable_shard : request.recomputable_shard;
  return receiver == shard.get_id() || runner.get_link().has_failed() ? kNoShard : receiver;
}

/// Returns whether the program of `runner` should displace the one that a busy thief runs.
bool has_precedence(const FrameRunner& runner, const StealRequest& request) {
  const Urgency urgency = runner.get_link().get_urgency();
  const ShareGroup& group = runner.get_link().get_share_group();
  // Each group has a share of every site.
  const bool is_group_absent = !request.groups.empty() && !request.groups.contains(group) &&
                               urgency.deadline_unix_ms <= request.urgency.deadline_unix_ms;
  return request.kind == Kind::kBusy && urgency.program_tag != request.urgency.program_tag && !group.is_superseded &&
         (is_group_absent || Urgency{urgency.deadline_unix_ms, urgency.core_share * parameters::unfair_share_ratio,
                                     UINT64_MAX} < request.urgency);
}

bool share_continuations(FrameRunner& runner, const StealRequest& request, TimePoint now, uint32_t worker_count) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  if (queue.size() <= runner.get_runnable_count()) {
    runner.release_runnable_runs();
  }
  if (!has_continuation_surplus(runner, now, worker_count) ||
      (request.follows_burst && is_oldest_frame_a_writer(runner))) {
    return false;
  }
  runner.give_frames(get_receiver(runner, request), queue.take_continuation_share());
  return true;
}

/// Gives as many leaves as make both sites run out at the same time.
bool share_leaves(FrameRunner& runner, const StealRequest& request, const SiteLoad& load) {
  const Duration thief_leaf_time(request.leaf_ns);
  const Duration running_time = request.kind == Kind::kBusy ? thief_leaf_time / 2 : Duration();
  const Duration thief_end =
      std::max(Duration(request.load_ns) + running_time, kLeafMoveRoundTripCount * Duration(request.round_trip_ns));
  // The last leaf that moves must end on the thief before it would have ended here.
  const int64_t count = (load.time + load.leaf_time * 5 / 4 - thief_end) / (load.leaf_time + thief_leaf_time);
  const bool is_noise =
      runner.get_link().get_platform().time_dilation > 1 && load.time < kDilatedImbalanceRatio * thief_end;
  if (count <= 0 || is_noise) {
    return false;
  }
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  if (std::cmp_less(queue.size(), count)) {
    runner.release_runnable_runs();
  }
  const std::vector<Frame*> leaves = queue.take_leaves(count);
  if (!leaves.empty()) {
    runner.give_frames(get_receiver(runner, request), leaves);
    runner.get_link().get_platform().reach_fault_point("steal.leaves_balanced");
  }
  return !leaves.empty();
}

/// Gives frames whose items are here only if they will end sooner on the thief, in spite of the transfers.
bool share_homed_frames(FrameRunner& runner, const StealRequest& request, uint32_t worker_count) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Duration frame_time = estimate_run_time(runner, 1) / worker_count + 1ns;
  // A transfer takes time on the link, and again on the cores of the two sites.
  const Duration transfer_time = 2 * runner.get_graph().get_home_transfer_time();
  const Duration surplus_time =
      frame_time * static_cast<int64_t>(queue.get_continuation_count() + runner.get_run_count()) -
      Duration(request.load_ns) - kLeafMoveRoundTripCount * Duration(request.round_trip_ns);
  // One frame in each round may move at a loss, since all further rounds gain.
  const bool may_rebalance =
      runner.get_last_give_time() < runner.get_graph().get_last_homing_time() && surplus_time > 3 * frame_time / 2;
  const std::vector<Frame*> frames =
      queue.take_leaves(std::max<int64_t>(surplus_time / (2 * frame_time + transfer_time), may_rebalance ? 1 : 0));
  if (!frames.empty()) {
    runner.give_frames(get_receiver(runner, request), frames);
  }
  return !frames.empty();
}

/// Gives items away together with the updates that wait for them.
bool share_updates(FrameRunner& runner, const StealRequest& request, uint32_t worker_count) {
  FrameGraph& graph = runner.get_graph();
  if (estimate_run_time(runner, graph.get_ready_queue().get_updates().size()) < kMinBacklogTime * worker_count) {
    return false;
  }
  const std::vector<Frame*> share = runner.take_update_share();
  if (!share.empty()) {
    runner.give_frames(get_receiver(runner, request), share);
  }
  return !share.empty();
}

}  // namespace

Duration get_min_victim_load(const StealRequest& request) {
  // A busy thief gains nothing at once, so it only relieves a site that would otherwise finish long after the rest.
  return request.kind == Kind::kBusy && !request.is_running_low ? 4 * Duration(request.load_ns) + 100ms
                                                                : Duration(request.load_ns);
}

bool outlasts_distant_move(const FrameRunner& runner, Duration round_trip, TimePoint now, uint32_t worker_count) {
  const Duration move_time = kDistantMoveRoundTripCount * round_trip;
  // The oldest frame of a recursion stands for about as much work as has run since it became ready.
  const ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Frame* oldest = queue.get_oldest_continuation();
  return (oldest != nullptr && queue.get_leaf_time() == Duration() && now - oldest->ready_time >= move_time) ||
         estimate_run_time(runner, runner.get_backlog_count()) >= move_time * worker_count;
}

bool forward_frame(FrameRunner& runner, SiteId thief, const StealRequest& request, Duration saved_time) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Frame* oldest = queue.get_oldest_continuation();
  // The moves of a longer queue are left to bursts and steals.
  if (oldest == nullptr || oldest->is_at_home || is_oldest_frame_a_writer(runner) || queue.has_burst() ||
      find_previous_site(oldest) != kNoSite || get_receiver(runner, request) == kNoShard ||
      !runner.get_link().may_run_on(thief) ||
      saved_time <=
          (oldest->header.spec.accesses.empty() ? 1 : kLeafMoveRoundTripCount) * Duration(request.round_trip_ns)) {
    return false;
  }
  runner.give_frames(get_receiver(runner, request), queue.take_continuation_share());
  runner.get_link().get_platform().reach_fault_point("steal.forwarded");
  return true;
}

bool share_frames(const Dispatcher& dispatcher, SiteId thief, const StealRequest& request, TimePoint now) {
  std::vector<FrameRunner*> candidates;
  std::ranges::copy_if(dispatcher.get_runners(), std::back_inserter(candidates), [&](const FrameRunner* runner) {
    return get_receiver(*runner, request) != kNoShard && runner->get_graph().get_frame_count() > 0 &&
           runner->get_link().may_run_on(thief) && !has_new_homed_frames(*runner, now) && !is_dormant(*runner, now) &&
           !keeps_passed_frame(*runner, thief, now) &&
           (request.kind != Kind::kBusy ||
            runner->get_link().get_urgency().deadline_unix_ms <= request.urgency.deadline_unix_ms);
  });
  std::ranges::stable_sort(candidates, {}, [](const FrameRunner* runner) { return runner->get_link().get_urgency(); });
  const uint32_t worker_count = std::max(dispatcher.get_worker_count(), 1U);
  const SiteLoad load = measure_load(dispatcher, now);
  if (dispatcher.get_runners().size() == 1 && !candidates.empty() && has_homed_frames(*candidates.front()) &&
      !has_precedence(*candidates.front(), request)) {
    return (request.kind != Kind::kBusy ||
            load.surplus_time > 4 * Duration(request.load_ns) + parameters::min_busy_steal_time) &&
           share_homed_frames(*candidates.front(), request, worker_count);
  }
  if (load.leaf_time > Duration() && !candidates.empty() &&
      (request.kind != Kind::kBusy ||
       candidates.front()->get_link().get_urgency().program_tag == request.urgency.program_tag)) {
    if (request.leaf_ns > 0) {
      return share_leaves(*candidates.front(), request, load);
    }
    // A thief that has yet to finish a leaf may be slow, so it gets none that is next to run here.
    if (request.kind == Kind::kBusy && load.time <= load.leaf_time * worker_count) {
      return false;
    }
  }
  const bool is_overloaded = load.surplus_time > get_min_victim_load(request);
  // An idle thief whose frames wait for items is about to be as busy as its load says.
  const bool needs_frames =
      request.kind == Kind::kBusy ? is_overloaded : 2 * Duration(request.load_ns - request.round_ns) <= load.time;
  return std::ranges::any_of(candidates, [&](FrameRunner* runner) {
    return (needs_frames || has_precedence(*runner, request)) &&
           (share_continuations(*runner, request, now, worker_count) || share_updates(*runner, request, worker_count));
  });
}

}  // namespace neap
