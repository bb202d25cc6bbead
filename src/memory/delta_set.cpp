#include "memory/delta_set.h"

#include "base/assert.h"
#include "base/injected_defect.h"
#include "task/delta_operator.h"

namespace neap {
namespace {

/// A multiple of every element size.
constexpr uint32_t kChunkBytes = 512;

/// Returns `operand` after `leading_bytes` of the identity element, and padded with it to whole chunks.
Buffer pad_to_chunks(AccessMode mode, size_t leading_bytes, const Buffer& operand) {
  const size_t size = (leading_bytes + operand.size() + kChunkBytes - 1) / kChunkBytes * kChunkBytes;
  if (size == operand.size()) {
    return operand;
  }
  Buffer padded = Buffer::allocate(size);
  fill_identity(mode, {padded.get_mutable_data(), size});
  std::copy_n(operand.data(), operand.size(), padded.get_mutable_data() + leading_bytes);
  padded.add_checksums(operand.is_intact());
  return padded;
}

}  // namespace

void DeltaSet::add_delta(const ItemDelta& delta, const Accessor& accessor) {
  if (delta.mode == AccessMode::kWriteRange) {
    ranges_.overlay_value(delta.offset, delta.offset + delta.data.size(), {delta.offset, delta.data, accessor},
                          [](RangeWrite& existing, const RangeWrite& added) { existing = added; });
  } else {
    accumulate_bytes(delta.mode, delta.offset, delta.data);
  }
}

void DeltaSet::accumulate_bytes(AccessMode mode, uint32_t offset, const Buffer& operand) {
  const size_t end = offset + operand.size();
  auto run = runs_.upper_bound(offset);
  if (run != runs_.begin() && std::prev(run)->first + std::prev(run)->second.data.size() > offset) {
    --run;
  }
  for (size_t begin = offset; begin < end; ++run) {
    const bool is_gap = run == runs_.end() || run->first > begin;
    const size_t limit = run == runs_.end() ? end : run->first + (is_gap ? 0 : run->second.data.size());
    const Buffer part = operand.get_slice(begin - offset, std::min(end, limit) - begin);
    if (is_gap) {
      run = runs_.try_emplace(run, begin - begin % kChunkBytes, Run{pad_to_chunks(mode, begin % kChunkBytes, part)});
    } else {
      Buffer& data = run->second.data;
      if (!std::exchange(run->second.is_private, true)) {
        data = data.clone_storage();
      }
      const size_t run_offset = begin - run->first;
      const bool was_intact = data.is_range_intact(run_offset, run_offset + part.size());
      combine_elements(mode, {data.get_mutable_data() + run_offset, part.size()}, part.as_span());
      data.update_checksums(run_offset, run_offset + part.size(), was_intact && part.is_intact());
      NEAP_DEFECT_FALSIFIES("wrong_sum", data);
    }
    begin += part.size();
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
  for (const auto& [offset, run] : other.runs_) {
    run.is_private = false;
    accumulate_bytes(mode, offset, run.data);
  }
  return race;
}

void DeltaSet::save(Encoder& encoder) const {
  encoder(static_cast<uint32_t>(runs_.size()));
  for (const auto& [offset, run] : runs_) {
    run.is_private = false;
    encoder(offset, run.data);
  }
  encoder(static_cast<uint32_t>(get_range_count()));
  for (const auto& [begin, segment] : ranges_.segments) {
    const RangeWrite& write = segment.value;
    encoder(begin, write.data.get_slice(begin - write.offset, segment.end - begin), write.accessor);
  }
}

void DeltaSet::load(Decoder& decoder) {
  for (uint32_t count = decoder.read_count(); count > 0; --count) {
    uint32_t offset = 0;
    decoder(offset);
    decoder(runs_[offset].data);
  }
  for (uint32_t count = decoder.read_count(); count > 0; --count) {
    RangeWrite write;
    decoder(write.offset, write.data, write.accessor);
    const auto end = static_cast<uint32_t>(write.offset + write.data.size());
    ranges_.segments.insert(ranges_.segments.end(), {write.offset, {end, write}});
  }
}

Buffer DeltaSet::apply_to(const Buffer& body, AccessMode mode) const {
  Buffer result = body.clone_storage();
  const std::span target(result.get_mutable_data(), result.size());
  size_t changed_begin = target.size();
  size_t changed_end = 0;
  bool are_deltas_intact = true;
  const auto record_change = [&](size_t offset, size_t length, const Buffer& source, size_t source_offset) {
    changed_begin = std::min(changed_begin, offset);
    changed_end = std::max(changed_end, offset + length);
    are_deltas_intact = are_deltas_intact && source.is_range_intact(source_offset, source_offset + length);
  };
  for (const auto& [begin, segment] : ranges_.segments) {
    NEAP_ASSERT(segment.end <= target.size());
    const RangeWrite& write = segment.value;
    std::ranges::copy(write.data.as_span().subspan(begin - write.offset, segment.end - begin), &target[begin]);
    record_change(begin, segment.end - begin, write.data, begin - write.offset);
  }
  for (const auto& [offset, run] : runs_) {
    NEAP_ASSERT(offset < target.size());
    size_t length = std::min(run.data.size(), target.size() - offset);
    length -= length % get_element_size(mode);
    combine_elements(mode, target.subspan(offset, length), run.data.as_span().first(length));
    record_change(offset, length, run.data, 0);
  }
  if (changed_begin < changed_end) {
    result.update_checksums(changed_begin, changed_end,
                            are_deltas_intact && body.is_range_intact(changed_begin, changed_end));
  }
  return result;
}

}  // namespace neap
