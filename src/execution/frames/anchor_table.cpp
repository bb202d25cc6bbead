#include "execution/frames/anchor_table.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

/// A token this many times smaller than the largest of its frame costs too little to decide where an anchor is placed.
constexpr size_t kMinorTokenRatio = 8;
/// The neighbours, and a coordinator or two.
constexpr size_t kMaxStencilReceiverCount = kMaxNeighbourCount + 2;
constexpr Duration kMaxStrandedRunTime = std::chrono::milliseconds(1);
constexpr Duration kDefaultRunTime = std::chrono::milliseconds(10);
constexpr float kMinWeight = 1e-3F;
constexpr int kMaxScannedAnchorCount = 64;

}  // namespace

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
    mean_run_time_ = mean_run_time_ == Duration() ? Duration(attachment.run_time_ns) : mean_run_time_;
    anchors_[anchor].attachment = std::move(attachment);
    mark_changed(anchor);
  }
}

void AnchorTable::add_live_frame(const ItemId& anchor) {
  LiveAnchor& live = live_anchors_[anchor];
  if (live.frame_count++ == 0) {
    if (const auto found = anchors_.find(anchor); found != anchors_.end()) {
      live.run_time = Duration(found->second.attachment.run_time_ns);
      live.weight = found->second.attachment.weight;
    }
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

void AnchorTable::record_run_time(const ItemId& anchor, Duration run_time, float progress) {
  // A preempted task seems long, so one sample can raise an estimate only a little.
  const auto smooth = [run_time](Duration mean) {
    return mean == Duration() ? run_time + Duration(1) : (3 * mean + std::min(run_time, 2 * mean)) / 4 + Duration(1);
  };
  mean_run_time_ = smooth(mean_run_time_);
  ++frame_count_;
  LiveAnchor& live = live_anchors_.at(anchor);
  count_load(live, -1);
  const auto found = anchors_.find(anchor);
  // An estimate from another site reflects the speed of that site.
  const bool is_imported =
      found != anchors_.end() && !std::exchange(found->second.has_run_here, true) && live.run_time > Duration();
  live.run_time = is_imported ? std::clamp(run_time, Duration(1), 2 * live.run_time) : smooth(live.run_time);
  live.weight = progress > 0 ? std::max(1 - progress, kMinWeight) : 1;
  count_load(live, 1);
  if (found != anchors_.end()) {
    found->second.attachment.run_time_ns = live.run_time.count();
    found->second.attachment.weight = live.weight;
  }
}

NeighbourIndexes AnchorTable::record_neighbours(const ItemId& anchor, std::span<const KeyedToken> sent_tokens) {
  const auto found = anchors_.find(anchor);
  if (found == anchors_.end()) {
    return {};
  }
  const auto is_sibling = [&](const KeyedToken& token) {
    return token.anchor.low == anchor.low && token.anchor != anchor;
  };
  size_t max_byte_count = 0;
  for (const KeyedToken& token : sent_tokens) {
    max_byte_count = std::max(max_byte_count, is_sibling(token) ? token.value.size() : 0);
  }
  std::vector<uint64_t>& indexes = found->second.attachment.neighbour_indexes;
  indexes.clear();
  found->second.attachment.token_bytes = max_byte_count;
  NeighbourIndexes remote_indexes;
  size_t receiver_count = 0;
  for (const KeyedToken& token : sent_tokens) {
    if (!is_sibling(token) || token.value.size() * kMinorTokenRatio < max_byte_count ||
        std::ranges::count(indexes, token.anchor.index) > 0) {
      continue;
    }
    if (++receiver_count > kMaxStencilReceiverCount) {
      indexes.clear();  // An anchor that feeds so many is next to none of them.
      found->second.is_interior = false;
      return {};
    }
    if (indexes.size() == kMaxNeighbourCount) {
      continue;
    }
    indexes.push_back(token.anchor.index);
    if (!anchors_.contains(token.anchor)) {
      remote_indexes.push_back(token.anchor.index);
    }
  }
  found->second.is_interior = remote_indexes.empty();
  return remote_indexes;
}

void AnchorTable::begin_departure(const Load& anchor) {
  departing_anchors_.emplace(anchor.id, anchor.run_time);
  departing_run_time_ += anchor.run_time;
}

void AnchorTable::end_departure(const ItemId& anchor) {
  if (const auto node = departing_anchors_.extract(anchor)) {
    departing_run_time_ -= node.mapped();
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

bool AnchorTable::is_stranded(const ItemId& anchor) const {
  const auto live = live_anchors_.find(anchor);
  return live != live_anchors_.end() && live->second.run_time > Duration() &&
         live->second.run_time < kMaxStrandedRunTime &&
         (live == live_anchors_.begin() || std::prev(live)->first.low != anchor.low) &&
         (std::next(live) == live_anchors_.end() || std::next(live)->first.low != anchor.low);
}

Duration AnchorTable::get_total_run_time() const {
  return std::max(measured_run_time_ + get_default_run_time() * unmeasured_count_ - departing_run_time_, Duration());
}

double AnchorTable::get_weight() const {
  return has_measured_anchor() ? 1.0 * weighted_run_time_ / measured_run_time_ : 1;
}

void AnchorTable::count_load(const LiveAnchor& anchor, int64_t sign) {
  measured_run_time_ += sign * anchor.run_time;
  weighted_run_time_ += sign * scale_time(anchor.run_time, anchor.weight);
  unmeasured_count_ += anchor.run_time == Duration() ? sign : 0;
}

Duration AnchorTable::get_default_run_time() const {
  const int64_t measured_count = std::ssize(live_anchors_) - unmeasured_count_;
  const Duration mean_run_time = measured_count > 0 ? measured_run_time_ / measured_count : mean_run_time_;
  // The first few frames of a program are often unlike the many that they start.
  return frame_count_ < unmeasured_count_ || mean_run_time == Duration() ? std::max(mean_run_time, kDefaultRunTime)
                                                                         : mean_run_time;
}

std::vector<AnchorTable::Load> AnchorTable::list_loads() const {
  std::vector<Load> loads;
  loads.reserve(live_anchors_.size());
  for (const auto& [id, live] : live_anchors_) {
    if (departing_anchors_.contains(id)) {
      continue;
    }
    loads.emplace_back().id = id;
    loads.back().run_time = live.run_time == Duration() ? get_default_run_time() : live.run_time;
    loads.back().weight = live.run_time == Duration() ? static_cast<float>(get_weight()) : live.weight;
    if (const auto found = anchors_.find(id); found != anchors_.end()) {
      const std::vector<uint64_t>& indexes = found->second.attachment.neighbour_indexes;
      loads.back().neighbour_indexes.assign(indexes.begin(), indexes.end());
      loads.back().token_bytes = found->second.attachment.token_bytes;
    }
  }
  return loads;
}

std::vector<uint64_t> AnchorTable::list_collections(size_t max_count) const {
  std::vector<uint64_t> collections;
  auto live = live_anchors_.begin();
  for (int count = 0; count < kMaxScannedAnchorCount && live != live_anchors_.end() && collections.size() < max_count;
       ++count) {
    if (live->second.run_time == Duration() || departing_anchors_.contains(live->first)) {
      ++live;
    } else {
      collections.push_back(live->first.low);
      live = live_anchors_.upper_bound({live->first.high, live->first.low, UINT64_MAX, ItemKind::kInput});
    }
  }
  return collections;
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
