#include "execution/frames/element_ranges.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

ItemId add_to_index(ItemId id, uint64_t offset) {
  id.index += offset;
  return id;
}

}  // namespace

ElementRanges::ElementRanges(Shard& shard, std::string key_prefix, const RecordMap& records)
    : shard_(shard), key_prefix_(std::move(key_prefix)) {
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    ranges_[read_key_part<ItemId>(key, key_prefix_.size())] = decode<Range>(value);
  }
}

bool ElementRanges::contains(const ItemId& id) const {
  const auto next = ranges_.upper_bound(id);
  if (next == ranges_.begin()) {
    return false;
  }
  const auto& [start, range] = *std::prev(next);
  const uint64_t offset = id.index - start.index;
  return offset < range.element_count && add_to_index(start, offset) == id;
}

void ElementRanges::insert_element(const ItemId& id, Element element) {
  NEAP_ASSERT(!contains(id));
  put_range(id, {std::move(element)});
  merge_with_predecessor(add_to_index(id, 1));
  merge_with_predecessor(id);
}

void ElementRanges::merge_with_predecessor(const ItemId& start) {
  const auto found = ranges_.find(start);
  if (found == ranges_.end() || found == ranges_.begin()) {
    return;
  }
  const Range& right = found->second;
  auto& [left_start, left] = *std::prev(found);
  const Accessor& left_writer = left.first.state.mark.writer;
  const Accessor& right_writer = right.first.state.mark.writer;
  const uint64_t step = right_writer.depth - (left_writer.depth + (left.element_count - 1) * left.depth_step);
  const auto has_step = [step](const Range& range) { return range.element_count == 1 || range.depth_step == step; };
  if (add_to_index(left_start, left.element_count) != start || !has_step(left) || !has_step(right) ||
      left_writer.microthread != right_writer.microthread ||
      left.first.state.mark.program_tag != right.first.state.mark.program_tag ||
      left.first.fired_keys.ranges != right.first.fired_keys.ranges) {
    return;
  }
  left.element_count += right.element_count;
  left.depth_step = step;
  left.first.state.move_count = std::max(left.first.state.move_count, right.first.state.move_count);
  changed_starts_.try_emplace(left_start, true);
  erase_range(start);
}

ElementRanges::Element ElementRanges::take_element(const ItemId& id) {
  NEAP_ASSERT(contains(id));
  auto [start, range] = *std::prev(ranges_.upper_bound(id));
  const uint64_t offset = id.index - start.index;
  if (offset == 0) {
    erase_range(start);
  } else {
    put_range(start, {range.first, offset, range.depth_step});
  }
  range.first.state.mark.writer.depth += offset * range.depth_step;
  if (offset + 1 < range.element_count) {
    Range rest{range.first, range.element_count - offset - 1, range.depth_step};
    rest.first.state.mark.writer.depth += range.depth_step;
    put_range(add_to_index(id, 1), std::move(rest));
  }
  return std::move(range.first);
}

void ElementRanges::put_range(const ItemId& start, Range range) {
  changed_starts_.try_emplace(start, !ranges_.insert_or_assign(start, std::move(range)).second);
  shard_.mark_changed();
}

void ElementRanges::erase_range(const ItemId& start) {
  if (const auto change = changed_starts_.try_emplace(start, true).first; !change->second) {
    changed_starts_.erase(change);
  }
  ranges_.erase(start);
  shard_.mark_changed();
}

void ElementRanges::collect_changes(std::vector<Mutation>& mutations) {
  for (const auto& [start, has_record] : std::exchange(changed_starts_, {})) {
    const auto range = ranges_.find(start);
    const bool is_erased = range == ranges_.end();
    mutations.push_back({is_erased ? Mutation::Kind::kErase : Mutation::Kind::kPut, make_record_key(key_prefix_, start),
                         is_erased ? Message() : encode(range->second)});
  }
}

}  // namespace neap
