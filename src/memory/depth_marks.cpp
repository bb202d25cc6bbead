#include "memory/depth_marks.h"

#include <fmt/core.h>

#include <utility>

#include <numeric>

namespace neap {
namespace {

/// The marks of an item must fit in one record, also together with its body or its deltas.
constexpr size_t kMaxMarkCount = size_t{2} << 20U;
/// The microthread of a mark that limit_mark_count() has made from others.
constexpr uint32_t kMergedMicrothread = UINT32_MAX;
/// This offset, past every body, stands for the existence of the item, which even a read of no bytes observes.
constexpr uint32_t kExistenceOffset = abi::kMaxItemBytes;
/// An encoded mark begins with this, or else with its length.
constexpr uint8_t kLongForm = 0;

std::string_view describe_mode(AccessMode mode) {
  switch (mode) {
    case AccessMode::kRead:
      return "read";
    case AccessMode::kWrite:
      return "write";
    case AccessMode::kCommutativeWrite:
      return "commutative write";
    case AccessMode::kWriteRange:
      return "range write";
    default:
      return "accumulation";
  }
}

}  // namespace

bool is_conflict(AccessMode first, AccessMode second) {
  return first != second || first == AccessMode::kWrite || first == AccessMode::kWriteRange;
}

abi::Access normalize_access(const abi::Access& access) {
  if (is_write(access.mode)) {
    return {access.item, access.mode, 0, kExistenceOffset + 1};
  }
  const AccessMode mode = access.mode == AccessMode::kAwait ? AccessMode::kRead : access.mode;
  if (access.begin >= std::min(access.end, kExistenceOffset)) {
    return {access.item, mode, kExistenceOffset, kExistenceOffset + 1};
  }
  return {access.item, mode, access.begin, access.end};
}

DepthMarks::DepthMarks(const WriteMark& mark) {
  if (mark.writer.depth > 0) {
    record_access(mark.program_tag, {{}, AccessMode::kWrite}, mark.writer);
  }
}

void DepthMarks::save(Encoder& encoder) const {
  encoder(static_cast<uint32_t>(layers_.size()));
  for (const Layer& layer : layers_) {
    encoder(layer.program_tag, layer.mode, static_cast<uint32_t>(layer.accessors.segments.size()));
    IntervalMap<Accessor>::Segment previous;
    for (const auto& [begin, segment] : layer.accessors.segments) {
      if (segment.value == previous.value && segment.end - previous.end <= UINT8_MAX) {
        encoder(static_cast<uint8_t>(segment.end - begin), static_cast<uint8_t>(begin - previous.end));
      } else {
        encoder(kLongForm, begin, segment);
      }
      previous = segment;
    }
  }
}

void DepthMarks::load(Decoder& decoder) {
  layers_.assign(decoder.read_count(), {});
  for (Layer& layer : layers_) {
    decoder(layer.program_tag, layer.mode);
    IntervalMap<Accessor>::Segment segment;
    for (uint32_t count = decoder.read_count(); count > 0; --count) {
      uint8_t length = 0;
      uint32_t begin = 0;
      decoder(length);
      if (length == kLongForm) {
        decoder(begin, segment);
      } else {
        uint8_t gap = 0;
        decoder(gap);
        begin = segment.end + gap;
        segment.end = begin + length;
      }
      layer.accessors.segments.emplace_hint(layer.accessors.segments.end(), begin, segment);
    }
  }
}

std::optional<WriteMark> DepthMarks::get_sole_write() const {
  if (layers_.empty()) {
    return WriteMark{};
  }
  const Layer& layer = layers_.front();
  if (layers_.size() > 1 || layer.mode != AccessMode::kWrite || layer.accessors.segments.size() != 1) {
    return std::nullopt;
  }
  Accessor writer = layer.accessors.segments.begin()->second.value;
  writer.frame_tag = Accessor::kSeveralFrames;
  return WriteMark{layer.program_tag, writer};
}

std::optional<Race> DepthMarks::find_race(uint64_t program_tag, const abi::Access& access,
                                          const Accessor& accessor) const {
  const auto [item, mode, begin, end] = normalize_access(access);
  for (const Layer& layer : layers_) {
    if (layer.program_tag != program_tag || !is_conflict(layer.mode, mode)) {
      continue;
    }
    for (const auto& [start, segment] : layer.accessors.find_overlaps(begin, end)) {
      const Accessor& earlier = segment.value;
      if (earlier.depth >= accessor.depth && earlier.frame_tag != accessor.frame_tag) {
        return Race{earlier, layer.mode, accessor, mode};
      }
    }
  }
  return std::nullopt;
}

bool DepthMarks::record_access(uint64_t program_tag, const abi::Access& access, const Accessor& accessor) {
  const abi::Access range = normalize_access(access);
  if (range.mode == AccessMode::kWrite) {
    // This mark conflicts with everything and is the deepest, so the others can never matter again.
    std::erase_if(layers_, [&](const Layer& old) { return old.program_tag == program_tag && old.mode != range.mode; });
  }
  auto layer = std::ranges::find_if(
      layers_, [&](const Layer& old) { return old.program_tag == program_tag && old.mode == range.mode; });
  if (layer == layers_.end()) {
    layer = layers_.insert(layer, Layer{program_tag, range.mode});
  }
  const size_t segment_count = layer->accessors.segments.size();
  bool is_changed = false;
  // A delta is marked when its frame commits, so that frame makes no further access and needs no tag.
  const Accessor marked{accessor.depth, is_delta(range.mode) ? Accessor::kSeveralFrames : accessor.frame_tag,
                        accessor.microthread};
  layer->accessors.overlay_value(range.begin, range.end, marked, [&](Accessor& mark, const Accessor& added) {
    if (added.depth > mark.depth) {
      mark = added;
      is_changed = true;
    } else if (added.depth == mark.depth && added.frame_tag != mark.frame_tag) {
      is_changed |= std::exchange(mark.frame_tag, Accessor::kSeveralFrames) != Accessor::kSeveralFrames;
    }
  });
  if (layer->accessors.segments.size() == segment_count) {
    return is_changed;
  }
  limit_mark_count();
  return true;
}

void DepthMarks::limit_mark_count() {
  const auto count_marks = [](const Layer& layer) { return layer.accessors.segments.size(); };
  if (std::transform_reduce(layers_.begin(), layers_.end(), size_t{0}, std::plus(), count_marks) <= kMaxMarkCount) {
    return;
  }
  auto& segments = std::ranges::max_element(layers_, {}, count_marks)->accessors.segments;
  Accessor deepest =
      std::ranges::max_element(segments, {}, [](const auto& entry) { return entry.second.value.depth; })->second.value;
  deepest.frame_tag = Accessor::kSeveralFrames;
  deepest.microthread = kMergedMicrothread;
  segments = {{segments.begin()->first, {segments.rbegin()->second.end, deepest}}};
}

DepthMarks DepthMarks::select_conflicting(AccessMode mode) const {
  DepthMarks selection;
  std::ranges::copy_if(layers_, std::back_inserter(selection.layers_),
                       [mode](const Layer& layer) { return is_conflict(layer.mode, mode); });
  return selection;
}

void DepthMarks::merge_mode(const DepthMarks& other, AccessMode mode) {
  for (const Layer& layer : other.layers_) {
    if (layer.mode == mode) {
      for (const auto& [begin, segment] : layer.accessors.segments) {
        record_access(layer.program_tag, {{}, mode, begin, segment.end}, segment.value);
      }
    }
  }
}

bool DepthMarks::erase_programs(const std::function<bool(uint64_t program_tag)>& is_erased) {
  return std::erase_if(layers_, [&is_erased](const Layer& layer) { return is_erased(layer.program_tag); }) > 0;
}

std::string get_microthread_name(const std::vector<std::string>& names, uint32_t microthread) {
  if (microthread < names.size()) {
    return names[microthread];
  }
  return microthread == abi::kEntryMicrothread ? "the entry microthread" : fmt::format("microthread {}", microthread);
}

std::string describe_race(const Race& race, const ItemId& item, const std::vector<std::string>& microthread_names) {
  const auto describe_access = [&](const Accessor& accessor, AccessMode mode) {
    return fmt::format("the {} by {} (depth {})", describe_mode(mode),
                       get_microthread_name(microthread_names, accessor.microthread), accessor.depth);
  };
  if (race.first.microthread == kMergedMicrothread) {
    return fmt::format("{} exceeds the limit of {} separately accessed ranges, so {} cannot be checked for a data race",
                       describe_item(item), kMaxMarkCount, describe_access(race.second, race.second_mode));
  }
  return fmt::format("data race on {}: no chain of tokens orders {} and {}", describe_item(item),
                     describe_access(race.first, race.first_mode), describe_access(race.second, race.second_mode));
}

}  // namespace neap
