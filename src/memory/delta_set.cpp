#include "memory/delta_set.h"

#include "base/assert.h"
#include "task/delta_operator.h"

namespace neap {
namespace {

/// A multiple of every element size.
constexpr uint32_t kChunkBytes = 512;

}  // namespace

void DeltaSet::add_delta(const ItemDelta& delta, const Accessor& accessor) {
  if (delta.mode == AccessMode::kWriteRange) {
    ranges_.overlay_value(delta.offset, delta.offset + delta.data.size(), {delta.offset, delta.data, accessor},
                          [](RangeWrite& existing, const RangeWrite& added) { existing = added; });
  } else {
    accumulate_bytes(delta.mode, delta.offset, delta.data.as_span());
  }
}

void DeltaSet::accumulate_bytes(AccessMode mode, uint32_t offset, std::span<const std::byte> operand) {
  for (auto entry = chunks_.lower_bound(offset - offset % kChunkBytes); !operand.empty(); ++entry) {
    const uint32_t chunk_offset = offset - offset % kChunkBytes;
    const bool is_new = entry == chunks_.end() || entry->first != chunk_offset;
    if (is_new) {
      entry = chunks_.try_emplace(entry, chunk_offset, kChunkBytes);
    }
    const auto chunk = std::as_writable_bytes(std::span(entry->second));
    if (is_new) {
      fill_identity(mode, chunk);
    }
    const size_t length = std::min<size_t>(operand.size(), kChunkBytes - offset % kChunkBytes);
    combine_elements(mode, chunk.subspan(offset % kChunkBytes, length), operand.first(length));
    operand = operand.subspan(length);
    offset += length;
  }
}

std::optional<Race> DeltaSet::merge_set(const DeltaSet& other, AccessMode mode) {
  std::optional<Race> race;
  for (const auto& [begin, segment] : other.ranges_.segments) {
    ranges_.overlay_value(begin, segment.end, segment.value, [&](RangeWrite& existing, const RangeWrite& added) {
      if (added.accessor.depth > existing.accessor.depth) {
        existing = added;
      } else if (added.accessor.depth == existing.accessor.depth) {
        race = Race{existing.accessor, mode, added.accessor, mode};
      }
    });
  }
  for (const auto& [offset, chunk] : other.chunks_) {
    accumulate_bytes(mode, offset, std::as_bytes(std::span(chunk)));
  }
  return race;
}

void DeltaSet::save(Encoder& encoder) const {
  encoder(chunks_, static_cast<uint32_t>(get_range_count()));
  for (const auto& [begin, segment] : ranges_.segments) {
    const RangeWrite& write = segment.value;
    encoder(begin, write.data.get_slice(begin - write.offset, segment.end - begin), write.accessor);
  }
}

void DeltaSet::load(Decoder& decoder) {
  decoder(chunks_);
  for (uint32_t count = decoder.read_count(); count > 0; --count) {
    RangeWrite write;
    decoder(write.offset, write.data, write.accessor);
    const auto end = static_cast<uint32_t>(write.offset + write.data.size());
    ranges_.segments.insert(ranges_.segments.end(), {write.offset, {end, write}});
  }
}

Buffer DeltaSet::apply_to(const Buffer& body, AccessMode mode) const {
  Buffer result = Buffer::copy_from(body.as_span());
  const std::span target(result.get_mutable_data(), result.size());
  for (const auto& [begin, segment] : ranges_.segments) {
    NEAP_ASSERT(segment.end <= target.size());
    const RangeWrite& write = segment.value;
    std::ranges::copy(write.data.as_span().subspan(begin - write.offset, segment.end - begin), &target[begin]);
  }
  for (const auto& [offset, chunk] : chunks_) {
    NEAP_ASSERT(offset < target.size());
    size_t length = std::min<size_t>(kChunkBytes, target.size() - offset);
    length -= length % get_element_size(mode);
    combine_elements(mode, target.subspan(offset, length), std::as_bytes(std::span(chunk)).first(length));
  }
  return result;
}

}  // namespace neap
