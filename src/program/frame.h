#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "memory/conflict_history.h"
#include "platform/event_loop.h"
#include "program/pool_interval.h"
#include "task/task.h"

namespace neap {

enum class FrameKind : uint8_t {
  kContinuation,  ///< Waits in the shard that created it.
  kKeyed,         ///< Waits at the owner of its anchor.
  kUpdate,        ///< Runs at the owner of its anchor, and goes there once its slots are filled.
  kFree,  ///< Frees its anchor at the owner, on behalf of a frame that has committed elsewhere. It runs no task.
};

/// The part of a frame that is fixed when it is created.
struct FrameHeader {
  FrameId id;
  FrameSpec spec;
  uint64_t initial_depth = 0;
  FrameKind kind = FrameKind::kContinuation;
  ItemId anchor;
  /// For a continuation frame: the shard that created it, or 0 until it has left that shard.
  uint64_t key = 0;
  PoolInterval pool_interval;  ///< Unlike the rest, a hint that may change.
};

struct SlotValue {
  uint64_t depth = 0;  ///< The sender's depth + 1, or 0 while the slot is empty.
  Buffer value;
};

/// One future call of a microthread.
struct Frame {
  static constexpr size_t kUnchanged = SIZE_MAX;

  FrameHeader header;
  std::vector<SlotValue> slots;
  uint64_t depth = 0;
  uint32_t empty_slot_count = 0;
  size_t byte_count = 0;  ///< Of the arguments and the slots.
  TimePoint ready_time;
  bool is_at_home = false;                           ///< It was placed here for its items; see item_affinity.h.
  std::shared_ptr<const ConflictHistory> conflicts;  ///< Null unless a run in this shard was stale.

  // Bookkeeping of the AnchorPlacement, for a keyed frame.
  bool is_interior = false;  ///< No other shard is expected to wait for it.
  bool is_step = false;  ///< It is one of a series on its anchor that has no backlog, and has not yet been overtaken.
  ShardId neighbour_shard = kNoShard;  ///< Of the largest token that names one.
  size_t neighbour_token_bytes = 0;

  // Bookkeeping of the FrameTable.
  bool is_saved = false;
  std::vector<uint32_t> unsaved_slots;
  size_t changed_index = kUnchanged;
};

}  // namespace neap
