#include "execution/frames/fusion_planner.h"

#include <absl/container/flat_hash_set.h>

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMaxSeriesLength = 1U << 20U;
/// A task with deltas gains the most, and is rarely the root of longer ones.
constexpr uint32_t kAccumulationWeight = 8;
constexpr Duration kMaxPreemptionTime = 30ms;
constexpr uint32_t kMaxCallCount = 8192;
constexpr size_t kMinSiblingLimit = 64;
constexpr size_t kMaxSiblingCount = 512;
constexpr size_t kMaxSiblingBytes = size_t{1} << 20U;
constexpr size_t kMaxRecentReadCount = 32;
/// A body that has been spilled to disk is copied to the worker, even if no call reads it.
constexpr size_t kMaxOptionalBodyBytes = size_t{256} << 10U;
/// For the same reason, this bounds the bodies that only siblings read.
constexpr size_t kMaxSiblingBodyBytes = size_t{8} << 20U;
/// A byte crosses an office link about four times: as a source, twice to the backup, and to the owner.
constexpr Duration kCostPerDeltaByte = 32ns;
constexpr Duration kMaxSharingCost = 20ms;
constexpr Duration kCostLifetime = 200ms;

bool has_fusible_header(const FrameHeader& header) {
  return header.kind == FrameKind::kContinuation && std::ranges::all_of(header.spec.accesses, is_fusible_access);
}

bool has_fusible_effects(const FrameHeader& header, const TaskResult& result) {
  const auto is_fusible_delta = [&header](const ItemDelta& delta) {
    return is_fusible_access({delta.item, delta.mode}) &&
           std::ranges::none_of(header.spec.accesses, [&delta](const abi::Access& access) {
             return access.mode == AccessMode::kRead && access.item == delta.item;
           });
  };
  return result.writes.empty() && result.keyed_tokens.empty() && result.outputs.empty() &&
         result.resolved_names.empty() && result.log.lines.empty() &&
         std::ranges::all_of(result.deltas, is_fusible_delta);
}

}  // namespace

bool FusionPlanner::is_fusible(const Frame& frame) const {
  // The descendants of a frame with a pool interval are for other sites.
  return (fusible_microthreads_ & get_microthread_bit(frame.header.spec.microthread)) != 0 &&
         frame.header.pool_interval.length == 0 && has_fusible_header(frame.header);
}

void FusionPlanner::record_reads(const Frame& frame) {
  for (const abi::Access& access : frame.header.spec.accesses) {
    if (frame.header.kind == FrameKind::kContinuation && access.mode == AccessMode::kRead &&
        is_fusible_access(access)) {
      record_read(access.item);
    }
  }
}

void FusionPlanner::record_read(const ItemId& item) {
  if (std::erase(recent_reads_, item) == 0 && recent_reads_.size() == kMaxRecentReadCount) {
    recent_reads_.erase(recent_reads_.begin());
  }
  recent_reads_.push_back(item);
}

std::vector<Frame*> FusionPlanner::plan_task(const Frame& leader, size_t worker_count, ReadyQueue& queue,
                                             Transaction& transaction, Task& task) {
  FusionPlan plan{fusible_microthreads_, max_call_ns_, max_call_count_};
  absl::flat_hash_set<ItemId> offered_ids;
  const auto add_item = [&](const ItemId& item, size_t max_bytes) {
    return offered_ids.contains(item) ||
           (transaction.offer_read(item, max_bytes, plan.items) && offered_ids.insert(item).second);
  };
  size_t remaining_body_bytes = SIZE_MAX;
  const auto add_reads = [&](const Frame& frame) {
    return std::ranges::all_of(frame.header.spec.accesses, [&](const abi::Access& access) {
      const size_t item_count = plan.items.size();
      const bool is_available = access.mode != AccessMode::kRead || add_item(access.item, remaining_body_bytes);
      remaining_body_bytes -= plan.items.size() > item_count ? plan.items.back().body.size() : 0;
      return is_available;
    });
  };
  if (!add_reads(leader)) {
    return {};
  }
  for (const ItemId& item : recent_reads_) {
    add_item(item, kMaxOptionalBodyBytes);
  }
  const size_t recent_count = plan.items.size();
  remaining_body_bytes = kMaxSiblingBodyBytes;
  // The other workers get their share of the frames too.
  const size_t max_count = std::min({kMinSiblingLimit + 2 * last_sibling_count_, kMaxSiblingCount,
                                     size_t{max_call_count_} - 1, queue.size() / worker_count});
  std::vector<Frame*> siblings;
  for (size_t byte_count = 0; siblings.size() < max_count && byte_count < kMaxSiblingBytes;) {
    Frame* frame = queue.take_newest_spawned_frame(
        [&](const Frame& next) { return next.depth == leader.depth && is_fusible(next) && add_reads(next); });
    if (frame == nullptr) {
      break;
    }
    siblings.push_back(frame);
    plan.siblings.push_back({frame->header.id, frame->header.spec});
    byte_count += frame->byte_count;
  }
  for (const ItemSnapshot& item : std::span(plan.items).subspan(recent_count)) {
    record_read(item.access.item);
  }
  task.items.clear();
  task.fusion = std::move(plan);
  return siblings;
}

void FusionPlanner::record_result(const Frame& frame, const TaskResult& result, bool has_requested_access,
                                  TimePoint now) {
  const uint32_t microthread = frame.header.spec.microthread;
  const uint64_t bit = get_microthread_bit(microthread);
  if (result.is_fused()) {
    // A single slow call has most likely been preempted.
    const uint64_t slow = result.fusion.slow_microthreads;
    const uint64_t previously_slow = std::exchange(slow_microthreads_, slow);
    restart_series(Duration(result.run_time_ns) > kMaxPreemptionTime ? slow : slow & previously_slow, false);
    max_call_count_ = std::min(2 * max_call_count_, kMaxCallCount);
    last_sibling_count_ = std::max<size_t>(result.fusion.sibling_count, last_sibling_count_ * 3 / 4);
    Duration cost{};
    for (const ItemDelta& delta : result.deltas) {
      cost += kCostPerDeltaByte * static_cast<int64_t>(delta.data.size());
    }
    if (cost > Duration()) {
      sharing_cost_ = std::clamp(cost, get_sharing_cost(now) * 15 / 16, kMaxSharingCost);
      cost_expiry_time_ = now + kCostLifetime;
    }
  } else if (bit == 0 || !has_fusible_header(frame.header)) {
    return;
  } else if (has_requested_access || !has_fusible_effects(frame.header, result)) {
    restart_series(bit, true);
  } else if (result.run_time_ns > max_call_ns_) {
    restart_series(bit, false);
  } else {
    Series& series = series_.at(microthread);
    series.length += result.deltas.empty() ? 1 : kAccumulationWeight;
    fusible_microthreads_ |= series.length >= series.required_length ? bit : 0;
  }
}

void FusionPlanner::record_failure() {
  restart_series(fusible_microthreads_, true);
  max_call_count_ = kInitialCallCount;
}

void FusionPlanner::restart_series(uint64_t microthreads, bool is_doubled) {
  fusible_microthreads_ &= ~microthreads;
  for (; microthreads != 0; microthreads &= microthreads - 1) {
    Series& series = series_.at(std::countr_zero(microthreads));
    series = {0, std::min(series.required_length * (is_doubled ? 2 : 1), kMaxSeriesLength)};
  }
}

}  // namespace neap
