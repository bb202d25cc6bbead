#include "scheduler/anchor_sharing.h"

#include <bit>

#include "scheduler/anchor_selection.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

/// A token to another shard takes two round trips, and about this much processing.
constexpr Duration kTokenProcessingTime = 200us;
/// About a second of an office link. A larger share would mostly move again, while other thieves wait for the link.
constexpr size_t kMaxPartBytes = 48'000'000;
/// A share of this many times those bytes is limited to them.
constexpr double kOversizedShareRatio = 1.5;
/// A group is at most this many times as large as a part that is cut from it.
constexpr double kMaxCutRatio = 3;
/// Loads that differ by less than one part in this many count as equal.
constexpr int kNoiseDivisor = 40;
/// Where moves cost nothing, an idle thief gets this much more than evens out the loads. A surplus anchor then wanders
/// until it finds a gap, instead of holding back all parts from one site.
constexpr double kOvershootAnchorCount = 0.7;
// The ratios of a victim's round time to a thief's above which the thief gets...
constexpr double kIdleLoadRatio = 1.3;       // whole groups, if it is idle;
constexpr double kBusyLoadRatio = 2;         // whole groups, if it is busy;
constexpr double kFirstPartLoadRatio = 2.2;  // a part;
constexpr double kFurtherPartLoadRatio = 3;  // a part beside others, through which stalls then spread.
// The ratios of a hinted load to the victim's above which it refuses to cut, for a selective thief and for any.
constexpr double kBetterVictimRatio = 1.5;
constexpr double kFarBetterVictimRatio = 8;
/// To the thief and to its backup, on office links that checkpoints and other moves share.
constexpr Duration kTransitTimePerByte = 50ns;
constexpr Duration kMoveWindow = 500ms;
/// To cut one part of a collection gains less, since the others must shrink too.
constexpr double kFurtherCutDivisor = 2;
constexpr double kMaxWindowCount = 64;
/// Between two of its windows, a move gains this many times what its stall costs.
constexpr double kStallPaybackRatio = 6;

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
      groups.back().next_round_time += anchor.run_time;
      groups.back().time += scale_time(anchor.run_time, anchor.weight);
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
      kTransitTimePerByte * static_cast<int64_t>(group.byte_count / group.anchors.size()) - load_.next_round_time;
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
  if (!is_move_due(group, gain) || (request_.follows_burst && group.byte_count > 0)) {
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
  const double weight = 1.0 * group.time / group.next_round_time;
  const std::vector<AnchorTable::Load> selection =
      quota >= group.time ? group.anchors
                          : select_anchors(group.anchors, scale_time(quota, 1 / weight), is_at_receiver);
  const Duration time = scale_time(sum_run_times(selection), weight);
  if (receiver == runner.get_link().get_shard().get_id() || selection.empty()) {
    return {};
  }
  migrator_.add_anchors(thief_, runner, receiver, selection);
  return time;
}

Duration AnchorSharing::compute_max_part_time(const Group& group) const {
  const size_t max_byte_count = kMaxPartBytes * request_.worker_count;
  return group.time /
         static_cast<int64_t>(std::max<size_t>((group.byte_count + max_byte_count / 2) / max_byte_count, 1));
}

Duration AnchorSharing::compute_overshoot(const Group& group) const {
  const auto anchor_count = std::ssize(group.anchors);
  const Duration transit_time = kTransitTimePerByte * static_cast<int64_t>(group.byte_count) / anchor_count +
                                2 * Duration(request_.round_trip_ns);
  return request_.kind == Kind::kIdle && !request_.is_congested && !load_.is_congested &&
                 transit_time < group.next_round_time / anchor_count
             ? scale_time(group.time / anchor_count, kOvershootAnchorCount)
             : Duration();
}

bool AnchorSharing::extend_part(const std::vector<Group>& groups, Duration quota) {
  // The smallest group comes first, since it may dissolve.
  return std::any_of(groups.rbegin(), groups.rend(), [&](const Group& group) {
    if (find_part_shard(group) == kNoShard) {
      return false;
    }
    const Duration limited_quota = std::min(quota + compute_overshoot(group), compute_max_part_time(group));
    return give_anchors(group, group.time * 3 / 4 <= limited_quota ? group.time : limited_quota,
                        divide_times(quota, load_.coupled_round_time * worker_count_)) > Duration();
  });
}

bool AnchorSharing::start_parts(const std::vector<Group>& groups, Duration whole_quota, Duration cut_quota) {
  const size_t max_byte_count = kMaxPartBytes * request_.worker_count;
  size_t total_byte_count = 0;
  for (const Group& group : groups) {
    total_byte_count += group.byte_count;
  }
  if (divide_times(whole_quota, load_.round_time * worker_count_) * static_cast<double>(total_byte_count) >
      kOversizedShareRatio * static_cast<double>(max_byte_count)) {
    return give_limited_share(groups, whole_quota);
  }
  const Group& largest = groups.front();
  // A site with a part keeps one independent group, which fills its waits.
  ptrdiff_t spare_count = std::ranges::count(groups, false, &Group::is_coupled) - (load_.is_coupled ? 1 : 0);
  // And it keeps one part: to move that would stall its collection, and not shorten its round.
  ptrdiff_t spare_part_count = std::ranges::count(groups, true, &Group::is_coupled) - 1;
  Duration given_time{};
  // The smallest group is first, since it occupies the thief after the fewest bytes.
  for (const Group& group : std::views::reverse(groups)) {
    const bool is_negligible = group.time < kMinBacklogTime && kMaxCutRatio * group.time < largest.time;
    if (group.time * 3 / 4 <= whole_quota - given_time && !is_negligible &&
        (group.is_coupled() ? cut_quota > Duration() && spare_part_count-- > 0 : spare_count-- > 0)) {
      given_time += give_anchors(group, group.time, divide_times(whole_quota, load_.round_time * worker_count_));
      cut_quota = &group == &largest ? Duration() : cut_quota;
    }
  }
  return (2 * given_time < cut_quota && cut_group(largest, cut_quota - given_time)) || given_time > Duration();
}

bool AnchorSharing::give_limited_share(const std::vector<Group>& groups, Duration quota) {
  if (request_.is_coupled) {
    return false;
  }
  const size_t max_byte_count = kMaxPartBytes * request_.worker_count;
  const auto coupled = std::ranges::find(groups, true, &Group::is_coupled);
  const Group& urgent = coupled != groups.end() && coupled->byte_count > 0 ? *coupled : groups.front();
  Duration given_time{};
  const auto filler = std::ranges::find_if(std::views::reverse(groups), [&](const Group& group) {
    return &group != &urgent && !group.is_coupled() && group.time >= kMinBacklogTime &&
           group.byte_count <= max_byte_count;
  });
  if (request_.round_ns == 0 && filler != groups.rend()) {
    given_time += give_anchors(*filler, filler->time, 1);
  }
  return given_time + give_anchors(urgent, std::min(quota, compute_max_part_time(urgent)), 1) > Duration();
}

bool AnchorSharing::cut_group(const Group& group, Duration quota) {
  // Each half must have work for as long as a token takes to cross the cut.
  const Duration token_latency = 2 * Duration(request_.round_trip_ns) + kTokenProcessingTime;
  return group.next_round_time >= 2 * token_latency && group.time * 3 / 4 > quota &&
         kMaxCutRatio * quota * std::max(worker_count_ / request_.worker_count, 1U) >= group.time &&
         give_anchors(group, quota,
                      divide_times(quota, load_.round_time * worker_count_) /
                          (group.is_coupled() ? kFurtherCutDivisor : 1)) > Duration();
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
  return extend_part(groups, quota) || (!groups.empty() && start_parts(groups, quota, may_cut ? quota : Duration()));
}

bool AnchorSharing::balance_loads(std::span<FrameRunner* const> runners) {
  const std::vector<Group> groups = list_groups(runners);
  if (groups.empty()) {
    return false;
  }
  const bool is_thief_busy = request_.kind == Kind::kBusy;
  if (!request_.is_receiving) {
    const Duration thief_coupled_time(request_.coupled_round_ns);
    if (extend_part(groups, compute_quota(load_.coupled_round_time - load_.coupled_round_time / kNoiseDivisor,
                                          thief_coupled_time))) {
      return true;
    }
    const bool is_weighted = groups.front().runner->get_graph().is_coupled();
    const Duration victim_time = is_weighted ? load_.coupled_round_time : load_.round_time;
    const Duration thief_time = is_weighted ? thief_coupled_time : Duration(request_.round_ns);
    const bool has_better_victim =
        groups.front().byte_count > 0 &&
        Duration(request_.hints.front().load_ns) >
            (request_.is_selective ? kBetterVictimRatio : kFarBetterVictimRatio) * load_.time;
    const bool may_cut = !has_better_victim &&
                         victim_time > thief_time * (request_.is_coupled ? kFurtherPartLoadRatio : kFirstPartLoadRatio);
    const Duration thief_round_time(request_.round_ns);
    const bool may_give_whole = load_.round_time > thief_round_time * (is_thief_busy ? kBusyLoadRatio : kIdleLoadRatio);
    if (start_parts(groups, may_give_whole ? compute_quota(load_.round_time, thief_round_time) : Duration(),
                    may_cut ? compute_quota(victim_time, thief_time) : Duration())) {
      return true;
    }
  }
  return !is_thief_busy && give_independent_group(groups);
}

}  // namespace neap
