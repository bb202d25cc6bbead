#pragma once

#include "checkpoint/stored_object.h"
#include "platform/network.h"

namespace neap::checkpoint {

/// Returns the stream of a block's reply. A checkpoint needs several round trips for roots and manifests, and on a slow
/// link each would wait for seconds behind one message of a catch-up. So small blocks travel with the tokens.
inline Priority get_block_priority(const BlockId& block) {
  constexpr uint64_t kMaxPromptBytes = uint64_t{32} << 10U;
  return block.byte_count <= kMaxPromptBytes ? Priority::kBulk : Priority::kBackground;
}

}  // namespace neap::checkpoint
