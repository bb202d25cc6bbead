#pragma once

#include "memory/item_messages.h"

namespace neap {

/// Returns the messages that carry `release`, in order. Its marks fit in one channel message, and so do its deltas, but
/// not always both.
inline std::vector<ItemMessage> split_release(PermissionRelease release) {
  constexpr size_t kMaxUnsplitRangeCount = 4096;
  std::vector<ItemMessage> messages;
  if (release.deltas.get_range_count() > kMaxUnsplitRangeCount) {
    messages.emplace_back(ReleasedMarks{release.item, std::exchange(release.marks, {})});
  }
  messages.emplace_back(std::move(release));
  return messages;
}

}  // namespace neap
