#include "dataflow/scheduling/anchor_sharing.h"

#include <bit>

#include "dataflow/scheduling/anchor_selection.h"
#include "dataflow/scheduling/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

/// A token to another shard takes two round trips, and about this much processing.
constexpr Duration kTokenProcessingTime = 200us;
/// About a second of an office link. A larger share would mostly move again, while other thieves wait for the link.
constexpr size_t kMaxPartBytes = 48'000'000;
/// A group is at most this many times as large as a part that is cut from it.
constexpr double kMaxCutRatio = 3;
// The ratios of a victim's round time to a thief's above which the thief gets...
constexpr double kIdleLoadRatio = 1.3;       // whole groups, if it is idle;
constexpr double kBusyLoadRatio = 2;         // whole groups, if it is busy;
constexpr double kFirstPartLoadRatio = 2.2;  // a part;
constexpr double kFurtherPartLoadRatio = 3;  // a part beside others, through which stalls then spread.
// The ratios of a hinted load to the victim's above which it refuses to cut, for a selective thief and for any.
constexpr double kBetterVictimRatio = 1.5;
constexpr double kFarBetterVictimRatio = 8;
/// To the victim's backup, to the thief and to its backup, on shared office links.
constexpr Duration kTransitTimePerByte = 50ns;
constexpr Duration kMoveWindow = 500ms;
constexpr double kMaxWindowCount = 64;
/// Between two of its windows, a move gains this many times what its stall costs.
constexpr double kStallPaybackRatio = 3;

double divide_times(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count() + 1);
}

}  // namespace

std::vector<AnchorSharing::Group> AnchorSharing::list_groups(std::span<FrameRunner* const> runners) {
  std::vector<Group> groups;
  for (FrameRunner* runner : runners) {
    for (const AnchorTable::Load& anchor : runner->get_graph().get_anchors().list_loads()) {
      if (groups.empty() || groups.back().runner != runner || groups.back().anchors.back().id.low != anchor.id.low) {
        groups.push_back({runner});
      }
      groups.back().anchors.push_back(anchor);
      groups.back().time += anchor.run_time;
      groups.back().byte_count += runner->get_graph().get_placement().get_body_size(anchor.id);
    }
  }
  std::ranges::stable_sort(groups, std::greater(), &Group::time);
  return groups;
}

Duration AnchorSharing::compute_quota(Duration victim_load, Duration thief_load) const {
  return (victim_load - thief_load) * worker_count_ * request_.worker_count / (worker_count_ + request_.worker_count);
}

ShardId AnchorSharing::find_part_shard(const Group& group) const {
  const auto part = std::ranges::find_if(request_.parts, [&](const CollectionPart& candidate) {
    return candidate.collection == group.anchors.front().id.low &&
           candidate.program_tag == group.runner->get_link().get_urgency().program_tag;
  });
  return part == request_.parts.end() ? kNoShard : part->shard;
}

bool AnchorSharing::is_move_due(const Group& group, double gain) const {
  const Duration stall =
      kTransitTimePerByte * static_cast<int64_t>(group.byte_count / group.anchors.size()) - load_.round_time;
  if (stall <= Duration() || (!load_.is_coupled && !request_.is_coupled)) {
    return true;
  }
  const auto window_count =
      static_cast<uint64_t>(std::min(stall * kStallPaybackRatio / std::max(gain, 0.01) / kMoveWindow, kMaxWindowCount));
  return static_cast<uint64_t>(std::chrono::milliseconds(loop_.get_unix_time_ms()) / kMoveWindow) %
             std::bit_ceil(window_count) ==
         0;
}

Duration AnchorSharing::give_anchors(const Group& group, Duration quota, double gain) {
  if (!is_move_due(group, gain)) {
    return {};
  }
  FrameRunner& runner = *group.runner;
  const ShardId part_shard = find_part_shard(group);
  const ShardId receiver = part_shard != kNoShard ? part_shard : get_receiver(runner, request_);
  const auto is_at_receiver = [&](uint64_t index) {
    ItemId id = group.anchors.front().id;
    id.index = index;
    return runner.get_graph().get_items().get_probable_owner(id) == receiver;
  };
  const std::vector<AnchorTable::Load> selection = select_anchors(group.anchors, quota, is_at_receiver);
  const Duration time = sum_run_times(selection);
  if (receiver == runner.get_link().get_shard().get_id() || selection.empty()) {
    return {};
  }
  migrator_.add_anchors(thief_, runner, receiver, selection);
  return time;
}

bool AnchorSharing::extend_part(const std::vector<Group>& groups, Duration quota) {
  // The smallest group comes first, since it may dissolve.
  return std::any_of(groups.rbegin(), groups.rend(), [&](const Group& group) {
    return find_part_shard(group) != kNoShard &&
           give_anchors(group, group.time * 3 / 4 <= quota ? group.time : quota,
                        divide_times(quota, load_.coupled_round_time * worker_count_)) > Duration();
  });
}

bool AnchorSharing::start_parts(const std::vector<Group>& groups, Duration quota, bool may_cut) {
  if (groups.empty()) {
    return false;
  }
  const double gain = divide_times(quota, load_.round_time * worker_count_);
  const Group& largest = groups.front();
  const size_t max_byte_count = kMaxPartBytes * request_.worker_count;
  // Each half of such a group would be halved again, so the thief gets one part of the final size instead.
  const bool is_oversized = largest.byte_count > 2 * max_byte_count;
  auto independent_count =
      std::ranges::count_if(groups, [](const Group& group) { return !group.runner->get_graph().is_coupled(); });
  Duration given_time{};
  size_t byte_count = 0;
  // The smallest group is first, since it occupies the thief after the fewest bytes.
  for (const Group& group : std::views::reverse(groups)) {
    const bool is_coupled = group.runner->get_graph().is_coupled();
    if (group.time * 3 / 4 > quota - given_time || (group.time < 1ms && 8 * group.time < largest.time) ||
        (is_coupled ? !may_cut || is_oversized : load_.is_coupled && --independent_count == 0)) {
      continue;
    }
    byte_count += group.byte_count;
    if (is_oversized ? given_time > Duration() || request_.round_ns > 0 || byte_count > max_byte_count
                     : given_time > Duration() && byte_count > max_byte_count) {
      break;
    }
    given_time += give_anchors(group, group.time, gain);
  }
  if (may_cut && is_oversized) {
    const Duration part_time = std::chrono::duration_cast<Duration>(
        largest.time * (static_cast<double>(max_byte_count) / static_cast<double>(largest.byte_count)));
    return given_time + give_anchors(largest, std::min(quota - given_time, part_time), gain) > Duration();
  }
  // Each half of a cut must have work for as long as a token takes to cross it.
  const Duration token_latency = 2 * Duration(request_.round_trip_ns) + kTokenProcessingTime;
  if (may_cut && byte_count <= max_byte_count && 2 * given_time < quota && largest.time * 3 / 4 > quota &&
      largest.time >= 2 * token_latency &&
      kMaxCutRatio * (quota - given_time) * std::max(worker_count_ / request_.worker_count, 1U) >= largest.time) {
    given_time += give_anchors(largest, quota - given_time, gain);
  }
  return given_time > Duration();
}

/// A collection that waits for no other shard keeps a worker busy by itself, so a further one is of more use to an idle
/// thief, whatever the loads are.
bool AnchorSharing::give_independent_group(std::vector<Group> groups) {
  std::erase_if(groups, [](const Group& group) {
    FrameGraph& graph = group.runner->get_graph();
    const auto is_of_group = [&](const ItemId& anchor) { return anchor.low == group.anchors.front().id.low; };
    return graph.is_coupled() || !(graph.get_ready_queue().has_keyed_frame(group.anchors.front().id.low) ||
                                   std::ranges::any_of(group.runner->list_running_anchors(), is_of_group));
  });
  return groups.size() > worker_count_ && give_anchors(groups.back(), groups.back().time, 1) > Duration();
}

bool AnchorSharing::share_half(FrameRunner& runner, bool may_cut) {
  const std::vector<Group> groups = list_groups(std::array{&runner});
  const Duration quota = runner.get_graph().get_anchors().get_total_run_time() / 2;
  return extend_part(groups, quota) || start_parts(groups, quota, may_cut);
}

bool AnchorSharing::balance_loads(std::span<FrameRunner* const> runners) {
  const bool is_thief_busy = request_.kind == Kind::kBusy;
  const Duration thief_round_time(request_.round_ns);
  const Duration thief_coupled_time(request_.coupled_round_ns);
  const bool may_extend = !request_.is_receiving && !request_.parts.empty();
  const bool may_start =
      !request_.is_receiving && load_.round_time > thief_round_time * (is_thief_busy ? kBusyLoadRatio : kIdleLoadRatio);
  if (is_thief_busy && !may_extend && !may_start) {
    return false;
  }
  const std::vector<Group> groups = list_groups(runners);
  if (may_extend && extend_part(groups, compute_quota(load_.coupled_round_time * 39 / 40, thief_coupled_time))) {
    return true;
  }
  const bool has_better_victim =
      Duration(request_.hints.front().load_ns) >
          (request_.is_selective ? kBetterVictimRatio : kFarBetterVictimRatio) * load_.time &&
      !groups.empty() && groups.front().byte_count > 0;
  if (may_start && start_parts(groups, compute_quota(load_.round_time, thief_round_time),
                               !has_better_victim &&
                                   load_.round_time > thief_round_time * (request_.is_coupled ? kFurtherPartLoadRatio
                                                                                              : kFirstPartLoadRatio))) {
    return true;
  }
  return !is_thief_busy && give_independent_group(groups);
}

}  // namespace neap
