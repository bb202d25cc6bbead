#pragma once

#include "memory/item_messages.h"

namespace neap {

struct FragmentValue {
  ValueHeader header;
  Buffer body;
  /// kRead marks the directory's read copy, which is current because each write awaits its release.
  Permission delta_mode = Permission::kWrite;
  std::vector<ShardId> delta_holders;
};

/// The dropped packet that contained a fragment. The fragment counts only if the packet was never delivered.
struct FragmentPacket {
  ShardId receiver = kNoShard;
  uint64_t index = 0;
};

/// A part of a named item that no single shard had at a shard reset: its value, or deltas.
struct ItemFragment {
  ItemId item;
  std::variant<FragmentValue, DeltaSet> content;
  std::optional<FragmentPacket> packet;
};

}  // namespace neap
