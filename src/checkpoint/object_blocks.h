// How an object is divided into blocks.
//
// A large buffer is cut into slices, whose ids follow from the checksums that it already has. So equal buffers give
// equal blocks on every site, at no cost for each byte. Small buffers are copied into shared blocks.
#pragma once

#include <map>

#include "base/message.h"
#include "checkpoint/stored_object.h"

namespace neap::checkpoint {

using BlockMap = std::map<BlockId, Buffer>;

/// The contents of an object's root block.
struct ObjectIndex {
  std::vector<uint64_t> buffer_sizes;  ///< Of the header, and then of each attachment.
  std::vector<BlockId> blocks;         ///< The slices of the large buffers, and then the blocks of the small ones.
};

/// `block` has checksums.
BlockId compute_block_id(const Buffer& block);
uint64_t count_block_bytes(const BlockMap& blocks);
/// Returns the blocks of a large buffer, or none for a small one.
std::vector<Buffer> slice_buffer(Buffer buffer);
/// Adds the blocks of `object` to `blocks`, and returns the root.
BlockId split_object(const Message& object, BlockMap& blocks);
ObjectIndex decode_index(const Buffer& root_block);
/// `blocks` has all those of `index`.
Message join_object(const ObjectIndex& index, const BlockMap& blocks);

}  // namespace neap::checkpoint
