#include "dataflow/anchor_table.h"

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
    anchors_[read_key_part<ItemId>(key, key_prefix_.size())].fired_keys = decode<FiredKeys>(value);
  }
}

bool AnchorTable::has_fired(const ItemId& anchor, uint32_t microthread, uint64_t key) const {
  const auto found = anchors_.find(anchor);
  return found != anchors_.end() && found->second.fired_keys.contains(microthread, key);
}

void AnchorTable::add_waiting_frame(const ItemId& anchor, const FrameId& frame) {
  auto& waiting_frames = anchors_[anchor].waiting_frames;
  waiting_anchor_count_ += waiting_frames.empty() ? 1 : 0;
  waiting_frames.insert(frame);
}

void AnchorTable::mark_fired(const ItemId& anchor, const FrameId& frame, uint32_t microthread, uint64_t key) {
  Anchor& entry = anchors_.at(anchor);
  entry.waiting_frames.erase(frame);
  waiting_anchor_count_ -= entry.waiting_frames.empty() ? 1 : 0;
  entry.fired_keys.insert(microthread, key);
  mark_changed(anchor);
}

AnchorTable::Anchor AnchorTable::take_anchor(const ItemId& anchor) {
  auto node = anchors_.extract(anchor);
  if (!node) {
    return {};
  }
  waiting_anchor_count_ -= node.mapped().waiting_frames.empty() ? 0 : 1;
  mark_changed(anchor);
  return std::move(node.mapped());
}

void AnchorTable::put_fired_keys(const ItemId& anchor, FiredKeys fired_keys) {
  if (!fired_keys.ranges.empty()) {
    anchors_[anchor].fired_keys = std::move(fired_keys);
    mark_changed(anchor);
  }
}

std::vector<ItemId> AnchorTable::list_waiting_anchors(const ItemId& member) const {
  std::vector<ItemId> ids;
  for (auto entry = anchors_.lower_bound({member.high, member.low});
       entry != anchors_.end() && entry->first.high == member.high && entry->first.low == member.low; ++entry) {
    if (!entry->second.waiting_frames.empty()) {
      ids.push_back(entry->first);
    }
  }
  return ids;
}

void AnchorTable::mark_changed(const ItemId& anchor) {
  changed_ids_.insert(anchor);
  shard_.mark_changed();
}

void AnchorTable::collect_changes(std::vector<Mutation>& mutations) {
  for (const ItemId& id : changed_ids_) {
    if (const auto found = anchors_.find(id); found != anchors_.end()) {
      mutations.push_back({Mutation::Kind::kPut, make_record_key(key_prefix_, id), encode(found->second.fired_keys)});
    } else {
      mutations.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, id)});
    }
  }
  changed_ids_.clear();
}

}  // namespace neap
