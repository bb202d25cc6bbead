#include "replication/value_parts.h"

#include "base/assert.h"
#include "base/codec.h"

namespace neap {

Buffer PartAssembler::place_part(const ValuePart& part) {
  const uint64_t end = part.offset + part.data.size();
  NEAP_ASSERT(part.offset < end && end <= part.value.byte_count);
  if (allocations_.size() > 2 * pruned_count_) {
    std::erase_if(allocations_, [](const auto& entry) { return entry.second.expired(); });
    pruned_count_ = allocations_.size();
  }
  std::shared_ptr<Allocation> allocation = allocations_[part.value].lock();
  if (!allocation) {
    allocations_[part.value] = allocation = std::make_shared<Allocation>();
    allocation->buffer = Buffer::allocate(part.value.byte_count);
  }
  std::byte* target = allocation->buffer.get_mutable_data() + part.offset;
  Buffer slice({allocation, target}, part.data.size());
  slice.set_checksums(part.data.get_checksums());
  if (auto next = allocation->part_ends.lower_bound(end);
      next != allocation->part_ends.begin() && (--next)->second > part.offset) {
    // Placed bytes never change, even for a client that contradicts itself.
    const bool is_placed =
        next->first == part.offset && next->second == end && (part.data.data() == target || part.data == slice);
    return is_placed ? slice : part.data;
  }
  std::copy_n(part.data.data(), part.data.size(), target);
  allocation->part_ends.emplace(part.offset, end);
  return slice;
}

void PartAssembler::place_record(std::string_view key, Message& value) {
  // A small part is in the header, and the value of a record that has yet to arrive is empty.
  if (!value.attachments.empty() && key.starts_with(kValuePartKeyPrefix)) {
    value.attachments.front() = place_part(decode<ValuePart>(value));
  }
}

}  // namespace neap
