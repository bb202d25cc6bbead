#include "dataflow/frames/anchor_table.h"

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
    anchors_[read_key_part<ItemId>(key, key_prefix_.size())].attachment.fired_keys = decode<FiredKeys>(value);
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
  mark_changed(anchor);
  return std::move(node.mapped());
}

void AnchorTable::put_attachment(const ItemId& anchor, AnchorAttachment attachment) {
  if (!attachment.fired_keys.ranges.empty()) {
    mean_run_time_ = mean_run_time_ == Duration() ? Duration(attachment.run_time_ns) : mean_run_time_;
    anchors_[anchor].attachment = std::move(attachment);
    mark_changed(anchor);
  }
}

void AnchorTable::add_live_frame(const ItemId& anchor) {
  LiveAnchor& live = live_anchors_[anchor];
  if (live.frame_count++ == 0) {
    const auto found = anchors_.find(anchor);
    live.run_time = Duration(found == anchors_.end() ? 0 : found->second.attachment.run_time_ns);
    count_load(live, 1);
  }
}

void AnchorTable::remove_live_frame(const ItemId& anchor) {
  const auto live = live_anchors_.find(anchor);
  if (--live->second.frame_count == 0) {
    count_load(live->second, -1);
    live_anchors_.erase(live);
  }
}

uint32_t AnchorTable::get_frame_count(const ItemId& anchor) const {
  const auto live = live_anchors_.find(anchor);
  return live == live_anchors_.end() ? 0 : live->second.frame_count;
}

void AnchorTable::record_run_time(const ItemId& anchor, Duration run_time) {
  // A preempted task seems long, so one sample can raise an estimate only a little.
  const auto smooth = [run_time](Duration mean) {
    return mean == Duration() ? run_time + Duration(1) : (3 * mean + std::min(run_time, 2 * mean)) / 4 + Duration(1);
  };
  mean_run_time_ = smooth(mean_run_time_);
  LiveAnchor& live = live_anchors_.at(anchor);
  count_load(live, -1);
  live.run_time = smooth(live.run_time);
  count_load(live, 1);
  if (const auto found = anchors_.find(anchor); found != anchors_.end()) {
    found->second.attachment.run_time_ns = live.run_time.count();
  }
}

void AnchorTable::record_neighbours(const ItemId& anchor, std::span<const KeyedToken> sent_tokens) {
  const auto found = anchors_.find(anchor);
  if (found == anchors_.end()) {
    return;
  }
  std::vector<uint64_t>& indexes = found->second.attachment.neighbour_indexes;
  for (const KeyedToken& token : sent_tokens) {
    if (indexes.size() < kMaxNeighbourCount && token.anchor.low == anchor.low && token.anchor != anchor &&
        std::ranges::count(indexes, token.anchor.index) == 0) {
      indexes.push_back(token.anchor.index);
    }
  }
}

void AnchorTable::count_load(const LiveAnchor& anchor, int64_t sign) {
  measured_run_time_ += sign * anchor.run_time;
  unmeasured_count_ += anchor.run_time == Duration() ? sign : 0;
}

Duration AnchorTable::get_default_run_time() const {
  return mean_run_time_ == Duration() ? std::chrono::milliseconds(10) : mean_run_time_;
}

std::vector<AnchorTable::Load> AnchorTable::list_loads() const {
  std::vector<Load> loads;
  loads.reserve(live_anchors_.size());
  for (const auto& [id, live] : live_anchors_) {
    loads.push_back({id, live.run_time == Duration() ? get_default_run_time() : live.run_time});
    if (const auto found = anchors_.find(id); found != anchors_.end()) {
      const std::vector<uint64_t>& indexes = found->second.attachment.neighbour_indexes;
      loads.back().neighbour_indexes.assign(indexes.begin(), indexes.end());
    }
  }
  return loads;
}

void AnchorTable::append_collections(std::vector<uint64_t>& collections, size_t max_count) const {
  for (auto live = live_anchors_.begin(); live != live_anchors_.end() && collections.size() < max_count;
       live = live_anchors_.upper_bound({live->first.high, live->first.low, UINT64_MAX, ItemKind::kInput})) {
    collections.push_back(live->first.low);
  }
}

void AnchorTable::mark_changed(const ItemId& anchor) {
  changed_ids_.insert(anchor);
  shard_.mark_changed();
}

void AnchorTable::collect_changes(std::vector<Mutation>& mutations) {
  for (const ItemId& id : changed_ids_) {
    if (const auto found = anchors_.find(id); found != anchors_.end()) {
      mutations.push_back(
          {Mutation::Kind::kPut, make_record_key(key_prefix_, id), encode(found->second.attachment.fired_keys)});
    } else {
      mutations.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, id)});
    }
  }
  changed_ids_.clear();
}

}  // namespace neap
