#include "checkpoint/object_blocks.h"

#include "base/codec.h"

namespace neap::checkpoint {
namespace {

// Both are part of the disk format.
constexpr size_t kMinSlicedBytes = size_t{64} << 10U;
constexpr size_t kBlockBytes = size_t{1} << 20U;
static_assert(kBlockBytes % kChecksumChunkBytes == 0);

}  // namespace

BlockId compute_block_id(const Buffer& block) {
  return {hash_bytes(std::as_bytes(block.get_checksums())), block.size()};
}

uint64_t count_block_bytes(const BlockMap& blocks) {
  uint64_t byte_count = 0;
  for (const auto& [block, contents] : blocks) {
    byte_count += block.byte_count;
  }
  return byte_count;
}

std::vector<Buffer> slice_buffer(Buffer buffer) {
  std::vector<Buffer> slices;
  if (buffer.size() >= kMinSlicedBytes) {
    buffer.add_checksums();
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockBytes) {
      slices.push_back(buffer.get_slice(offset, std::min(kBlockBytes, buffer.size() - offset)));
    }
  }
  return slices;
}

BlockId split_object(const Message& object, BlockMap& blocks) {
  ObjectIndex index;
  const auto add_block = [&blocks](const Buffer& block) {
    return blocks.emplace(compute_block_id(block), block).first->first;
  };
  std::vector<std::vector<Buffer>> groups;
  size_t group_bytes = kBlockBytes;
  Message(object).visit_parts([&](Buffer& buffer) {
    index.buffer_sizes.push_back(buffer.size());
    std::ranges::transform(slice_buffer(buffer), std::back_inserter(index.blocks), add_block);
    if (!buffer.empty() && buffer.size() < kMinSlicedBytes) {
      if (group_bytes + buffer.size() > kBlockBytes) {
        groups.emplace_back();
        group_bytes = 0;
      }
      group_bytes += buffer.size();
      buffer.add_checksums();
      groups.back().push_back(buffer);
    }
  });
  for (const std::vector<Buffer>& group : groups) {
    index.blocks.push_back(add_block(Buffer::join_parts(group)));
  }
  return add_block(encode(index).header);
}

ObjectIndex decode_index(const Buffer& root_block) { return decode<ObjectIndex>({root_block}); }

Message join_object(const ObjectIndex& index, const BlockMap& blocks) {
  const std::vector<uint64_t>& sizes = index.buffer_sizes;
  std::vector<Buffer> buffers(sizes.size());
  size_t block_index = 0;
  const auto take_block = [&]() -> const Buffer& { return blocks.at(index.blocks.at(block_index++)); };
  for (size_t buffer_index = 0; buffer_index < sizes.size(); ++buffer_index) {
    if (sizes[buffer_index] >= kMinSlicedBytes) {
      std::vector<Buffer> slices((sizes[buffer_index] + kBlockBytes - 1) / kBlockBytes);
      std::ranges::generate(slices, take_block);
      buffers[buffer_index] = Buffer::join_parts(slices);
    }
  }
  Buffer group;
  size_t offset = 0;
  for (size_t buffer_index = 0; buffer_index < sizes.size(); ++buffer_index) {
    if (const size_t size = sizes[buffer_index]; size > 0 && size < kMinSlicedBytes) {
      if (offset == group.size()) {
        group = take_block();
        offset = 0;
      }
      buffers[buffer_index] = group.get_slice(std::exchange(offset, offset + size), size).clone_storage();
    }
  }
  return {buffers.at(0), {buffers.begin() + 1, buffers.end()}};
}

}  // namespace neap::checkpoint
