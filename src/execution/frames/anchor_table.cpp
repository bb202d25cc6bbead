#include "execution/frames/anchor_table.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {

bool FiredKeys::contains(uint32_t microthread, uint64_t key) const {
  const auto next = ranges.upper_bound({microthread, key});
  return next != ranges.begin() && std::prev(next)->first.first == microthread && key <= std::prev(next)->second;
}

void FiredKeys::insert(uint32_t microthread, uint64_t key) {
  auto next = ranges.upper_bound({microthread, key});
  uint64_t last_key = key;
  if (next != ranges.end() && next->first == std::pair(microthread, key + 1)) {
    last_key = next->second;
    next = ranges.erase(next);
  }
  if (next != ranges.begin() && std::prev(next)->first.first == microthread && std::prev(next)->second + 1 == key) {
    std::prev(next)->second = last_key;
  } else {
    ranges.emplace_hint(next, std::pair(microthread, key), last_key);
  }
}

AnchorTable::AnchorTable(Shard& shard, std::string key_prefix, const RecordMap& records)
    : shard_(shard), key_prefix_(std::move(key_prefix)) {
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    Anchor& anchor = anchors_[read_key_part<ItemId>(key, key_prefix_.size())];
    anchor.attachment.fired_keys = decode<FiredKeys>(value);
    anchor.has_record = true;
  }
}

bool AnchorTable::has_fired(const ItemId& anchor, uint32_t microthread, uint64_t key) const {
  const auto found = anchors_.find(anchor);
  return found != anchors_.end() && found->second.attachment.fired_keys.contains(microthread, key);
}

size_t AnchorTable::count_key_ranges(const ItemId& anchor) const {
  const auto found = anchors_.find(anchor);
  return found == anchors_.end()
             ? 0
             : found->second.attachment.fired_keys.ranges.size() + found->second.waiting_frames.size();
}

void AnchorTable::add_waiting_frame(const ItemId& anchor, const FrameId& frame) {
  anchors_[anchor].waiting_frames.insert(frame);
}

void AnchorTable::mark_fired(const ItemId& anchor, const FrameId& frame, uint32_t microthread, uint64_t key) {
  Anchor& entry = anchors_.at(anchor);
  entry.waiting_frames.erase(frame);
  entry.attachment.fired_keys.insert(microthread, key);
  mark_changed(anchor);
}

AnchorTable::Anchor AnchorTable::take_anchor(const ItemId& anchor) {
  auto node = anchors_.extract(anchor);
  if (!node) {
    return {};
  }
  changed_ids_.erase(node.key());
  if (node.mapped().has_record) {
    erased_ids_.push_back(node.key());
    shard_.mark_changed();
  }
  return std::move(node.mapped());
}

void AnchorTable::put_attachment(const ItemId& anchor, AnchorAttachment attachment) {
  if (!attachment.fired_keys.ranges.empty()) {
    anchors_[anchor].attachment = std::move(attachment);
    mark_changed(anchor);
  }
}

void AnchorTable::add_live_frame(const ItemId& anchor) {
  LiveAnchor& live = live_anchors_[anchor];
  if (live.frame_count++ == 0) {
    const Anchor* entry = find_anchor(anchor);
    replace_load(anchor, entry, live, get_measured_load(entry));
  }
}

void AnchorTable::remove_live_frame(const ItemId& anchor) {
  const auto live = live_anchors_.find(anchor);
  if (--live->second.frame_count == 0) {
    loads_.add_sum(live->second.key, live->second.sum, -1);
    live_anchors_.erase(live);
  }
}

uint32_t AnchorTable::get_frame_count(const ItemId& anchor) const {
  const auto live = live_anchors_.find(anchor);
  return live == live_anchors_.end() ? 0 : live->second.frame_count;
}

AnchorTable::Anchor* AnchorTable::find_anchor(const ItemId& anchor) {
  const auto found = anchors_.find(anchor);
  return found == anchors_.end() ? nullptr : &found->second;
}

AnchorLoads::Sum AnchorTable::get_measured_load(const Anchor* anchor) {
  if (anchor == nullptr || anchor->attachment.run_time_ns == 0) {
    return {};
  }
  const Duration run_time(anchor->attachment.run_time_ns);
  return {.anchor_count = 1, .run_time = run_time, .remaining_time = scale_time(run_time, anchor->attachment.weight)};
}

void AnchorTable::replace_load(const ItemId& id, const Anchor* anchor, LiveAnchor& live, const AnchorLoads::Sum& sum) {
  const CollectionKey key = anchor != nullptr && anchor->profile.is_coupled ? loads_.find_key(id) : kIndependentAnchors;
  loads_.add_sum(key, sum, 1);
  loads_.add_sum(std::exchange(live.key, key), live.sum, -1);
  live.sum = sum;
}

void AnchorTable::set_load(const ItemId& anchor, const AnchorLoads::Sum& sum) {
  replace_load(anchor, find_anchor(anchor), live_anchors_.at(anchor), sum);
}

void AnchorTable::update_load(const ItemId& anchor) {
  if (const auto live = live_anchors_.find(anchor); live != live_anchors_.end()) {
    const Anchor* entry = find_anchor(anchor);
    replace_load(anchor, entry, live->second, get_measured_load(entry));
  }
}

void AnchorTable::couple_collection(const ItemId& anchor) {
  for (auto live = live_anchors_.lower_bound({.low = anchor.low});
       live != live_anchors_.end() && live->first.low == anchor.low; ++live) {
    if (Anchor* entry = find_anchor(live->first)) {
      entry->profile.is_coupled = true;
      replace_load(live->first, entry, live->second, live->second.sum);
    }
  }
}

void AnchorTable::join_collections(const ItemId& anchor, CollectionKey key) {
  const CollectionKey other_key = loads_.find_key({.low = key});
  if (other_key == loads_.find_key(anchor)) {
    return;
  }
  loads_.join_collections(loads_.find_key(anchor), other_key);
  for (auto& [id, live] : live_anchors_) {
    if (Anchor* entry = loads_.find_key(id) == loads_.find_key(anchor) ? find_anchor(id) : nullptr) {
      entry->profile.is_coupled = true;
      replace_load(id, entry, live, live.sum);
    }
  }
}

bool AnchorTable::is_interior(const ItemId& anchor) const {
  const auto found = anchors_.find(anchor);
  return found != anchors_.end() && found->second.is_interior;
}

uint64_t AnchorTable::count_first_firings(const ItemId& anchor) const {
  const auto found = anchors_.find(anchor);
  if (found == anchors_.end() || found->second.attachment.fired_keys.ranges.empty()) {
    return 0;
  }
  const auto& ranges = found->second.attachment.fired_keys.ranges;
  return ranges.size() == 1 && ranges.begin()->first.second == ranges.begin()->second ? 1 : 2;
}

std::vector<ItemId> AnchorTable::list_loaded_anchors(CollectionKey key, size_t max_count) const {
  const auto collection = loads_.get_collections().find(key);
  max_count =
      collection == loads_.get_collections().end() ? 0 : std::min<size_t>(max_count, collection->second.anchor_count);
  std::vector<ItemId> ids;
  for (auto live = live_anchors_.lower_bound({.low = key}); ids.size() < max_count; ++live) {
    NEAP_ASSERT(live != live_anchors_.end());
    if (live->second.key == key && live->second.sum.anchor_count > 0) {
      ids.push_back(live->first);
    }
  }
  return ids;
}

void AnchorTable::mark_changed(const ItemId& anchor) {
  changed_ids_.insert(anchor);
  shard_.mark_changed();
}

void AnchorTable::collect_changes(std::vector<Mutation>& mutations) {
  for (const ItemId& id : std::exchange(erased_ids_, {})) {
    mutations.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, id)});
  }
  for (const ItemId& id : changed_ids_) {
    Anchor& anchor = anchors_.at(id);
    anchor.has_record = true;
    mutations.push_back({Mutation::Kind::kPut, make_record_key(key_prefix_, id), encode(anchor.attachment.fired_keys)});
  }
  changed_ids_.clear();
}

}  // namespace neap
