#include "dataflow/frames/accumulation_batch.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The site commits one batch while the worker runs the next, which a larger one would prevent.
constexpr size_t kMaxFollowerCount = 127;
/// A byte crosses an office link about four times: as a source, twice to the backup, and to the owner.
constexpr Duration kCostPerDeltaByte = 32ns;
constexpr Duration kMaxSharingCost = 20ms;
constexpr Duration kCostLifetime = 200ms;

}  // namespace

std::vector<Buffer> list_slot_values(const Frame& frame) {
  std::vector<Buffer> values;
  values.reserve(frame.slots.size());
  for (const SlotValue& slot : frame.slots) {
    values.push_back(slot.value);
  }
  return values;
}

bool is_accumulating(const FrameHeader& header) {
  const auto is_permitted = [](const abi::Access& access) {
    return access.item.kind != ItemKind::kNamed && (access.mode == AccessMode::kRead || is_accumulation(access.mode));
  };
  return header.kind == FrameKind::kContinuation && header.spec.slot_count == 0 &&
         std::ranges::any_of(header.spec.accesses, is_accumulation, &abi::Access::mode) &&
         std::ranges::all_of(header.spec.accesses, is_permitted);
}

bool is_mergeable(const FrameHeader& header, const TaskResult& result) {
  const auto reads_changed_item = [&result](const abi::Access& access) {
    return access.mode == AccessMode::kRead && std::ranges::count(result.deltas, access.item, &ItemDelta::item) > 0;
  };
  return result.writes.empty() && std::ranges::all_of(result.deltas, is_accumulation, &ItemDelta::mode) &&
         std::ranges::none_of(header.spec.accesses, reads_changed_item);
}

std::vector<Frame*> take_accumulating_followers(const Frame& leader, size_t max_count, ReadyQueue& queue,
                                                const ProgramMemory& memory, Task& task) {
  std::vector<Frame*> followers;
  max_count = std::min({max_count, kMaxFollowerCount, queue.size()});
  task.followers.reserve(max_count);
  for (size_t byte_count = leader.byte_count; followers.size() < max_count && byte_count < kMaxBatchBytes;) {
    Frame& frame = queue.pop_frame();
    const FrameHeader& header = frame.header;
    Transaction transaction(memory, get_accessor(frame), nullptr);
    if (frame.depth != leader.depth || header.spec.microthread != task.microthread || !is_accumulating(header) ||
        transaction.acquire_declared(header.spec.accesses) != Transaction::Status::kDone) {
      queue.push_frame(frame);
      break;
    }
    followers.push_back(&frame);
    task.followers.push_back({header.id, header.spec.arguments, {}, transaction.take_snapshots()});
    byte_count += frame.byte_count;
  }
  return followers;
}

void SharingCostEstimator::record_batch(const TaskResult& result, TimePoint now) {
  Duration cost{};
  for (const ItemDelta& delta : result.deltas) {
    cost += kCostPerDeltaByte * static_cast<int64_t>(delta.data.size());
  }
  cost_ = std::clamp(cost, get_cost(now) * 15 / 16, kMaxSharingCost);
  expiry_time_ = now + kCostLifetime;
}

}  // namespace neap
