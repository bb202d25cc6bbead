#include "execution/frames/anchor_placement.h"

#include "placement/estimators.h"

namespace neap {
namespace {

/// A token this many times smaller than the largest of its frame costs too little to decide where an anchor is placed.
constexpr size_t kMinorTokenRatio = 8;
/// The neighbours, and a coordinator or two.
constexpr size_t kMaxStencilReceiverCount = kMaxNeighbourCount + 2;
constexpr size_t kMinReadItemBytes = size_t{16} << 10U;
constexpr float kMinWeight = 1e-3F;
/// A first run on a site that is shorter than this consists too much of page faults to be compared.
constexpr Duration kMinFirstRunTime = std::chrono::milliseconds(400);
/// After a transfer, runs are several times as slow until the site's workers and their output blocks have their pages.
/// They would make every receiver seem slow, and every sender fast.
constexpr uint32_t kColdRunCount = 8;
constexpr uint32_t kComparedRunCount = 16;
/// An anchor with more frames consumes a backlog, which its producers must not lengthen.
constexpr uint32_t kMaxStepFrameCount = 4;
constexpr size_t kMaxRecentItemCount = 32;
constexpr size_t kMinJoiningReceiverCount = 3;
constexpr size_t kMaxUnjoinedPairCount = 4096;

}  // namespace

bool AnchorPlacement::is_sibling(const ItemId& anchor, const ItemId& other) const {
  const AnchorLoads& loads = anchors_.get_loads();
  return other.low == anchor.low ? other != anchor : loads.find_key(other) == loads.find_key(anchor);
}

size_t AnchorPlacement::get_body_size(const ItemId& anchor) const {
  const Item* item = items_.find_item(anchor);
  return item != nullptr ? item->state.value.size : 0;
}

bool AnchorPlacement::is_resident(const ItemId& anchor) const { return anchors_.count_first_firings(anchor) > 1; }

void AnchorPlacement::record_run(const ItemId& id, const AnchorRun& run, bool is_awaited) {
  ++frame_count_;
  congestion_.record_frame(run.run_time, shard_.get_congested_time(), is_awaited);
  AnchorTable::Anchor* anchor = anchors_.find_anchor(id);
  if (anchor == nullptr) {
    return;
  }
  record_foreign_tokens(id, *anchor, run.keyed_tokens);
  record_peers(id, run.keyed_tokens);
  record_tokens(id, *anchor, run.keyed_tokens);
  const Duration run_time = run.sample.steady_time_ns > 0 ? Duration(run.sample.steady_time_ns) : run.run_time;
  record_run_time(*anchor, std::max(run_time / run.frame_count, Duration(1)));
  const float weight = run.sample.progress > 0 ? std::max(1 - run.sample.progress, kMinWeight) : 1;
  if (const float step = std::exchange(anchor->attachment.weight, weight) - weight;
      step > 0 && anchor->local_run_count > 1) {
    anchor->profile.progress_step = step / static_cast<float>(run.frame_count);
  }
  anchor->profile.thread_count = std::max<uint8_t>(run.thread_count, 1);
  anchors_.update_load(id);
}

void AnchorPlacement::record_reads(const ItemId& anchor, std::span<const ItemSnapshot> items) {
  std::optional<ReadItem> largest;
  for (const ItemSnapshot& item : items) {
    if (const ItemId& id = item.access.item;
        id != anchor && item.body.size() > (largest ? largest->byte_count : kMinReadItemBytes)) {
      largest = {id, static_cast<uint32_t>(item.body.size())};
    }
  }
  if (AnchorTable::Anchor* entry = anchors_.find_anchor(anchor)) {
    entry->profile.read_item = largest;
    record_private_items(anchor, entry->recent_items, items);
  }
}

void AnchorPlacement::record_private_items(const ItemId& id, RecentItems& recent, std::span<const ItemSnapshot> items) {
  recent.new_bytes = 0;
  for (const ItemSnapshot& snapshot : items.first(items.size() <= kMaxRecentItemCount ? items.size() : 0)) {
    const ItemId& item_id = snapshot.access.item;
    const Item* item = item_id != id && !is_shared_item(item_id) && snapshot.body.size() >= kMinReadItemBytes
                           ? items_.find_item(item_id)
                           : nullptr;
    if (item == nullptr) {
      continue;
    }
    const bool is_read = snapshot.access.mode == AccessMode::kRead;
    RecentItems::Entry entry{hash_item_id(item_id),
                             is_read ? static_cast<uint32_t>(item->state.value.version.high) | 1U : 0};
    bool is_new = is_read;
    if (const auto old = std::ranges::find(recent.entries, entry.item_hash, &RecentItems::Entry::item_hash);
        old != recent.entries.end()) {
      // An item that the anchor also writes is here already.
      entry.version_hash = old->version_hash == 0 ? 0 : entry.version_hash;
      is_new = is_read && entry.version_hash != old->version_hash;
      recent.entries.erase(old);
    } else if (recent.entries.size() == kMaxRecentItemCount) {
      recent.entries.erase(recent.entries.begin());
    }
    recent.entries.push_back(entry);
    recent.new_bytes +=
        is_new ? std::min<size_t>(snapshot.body.size(), snapshot.access.end - snapshot.access.begin) : 0;
  }
}

void AnchorPlacement::record_run_time(AnchorTable::Anchor& anchor, Duration run_time) {
  const TimePoint now = platform_.loop.get_time();
  const Duration interval = now - std::exchange(anchor.last_run_time, now);
  AnchorProfile& profile = anchor.profile;
  if (anchor.local_run_count++ < kColdRunCount && profile.source_shard != kNoShard && run_time < kMinFirstRunTime) {
    return;
  }
  anchor.sample_count += anchor.sample_count < UINT32_MAX ? 1 : 0;
  const double mean_s = placement::smooth_work_s(convert_to_seconds(Duration(anchor.attachment.run_time_ns)),
                                                 convert_to_seconds(run_time), anchor.sample_count,
                                                 convert_to_seconds(interval), parameters_);
  anchor.attachment.run_time_ns = convert_to_duration(mean_s).count();
  if (profile.source_shard != kNoShard && (anchor.sample_count >= kComparedRunCount ||
                                           convert_to_duration(mean_s) * anchor.sample_count >= kMinFirstRunTime)) {
    get_loads().compare_run_times(std::exchange(profile.source_shard, kNoShard), profile.source_speed,
                                  Duration(profile.source_run_time_ns), convert_to_duration(mean_s));
  }
}

void AnchorPlacement::record_peers(const ItemId& id, std::span<const KeyedTokenSize> tokens) {
  const size_t peer_count = peer_frame_counts_.size();
  for (const KeyedTokenSize& token : tokens) {
    if (is_sibling(id, token.anchor) && !items_.is_owned(token.anchor)) {
      peer_frame_counts_[{get_loads().find_key(id), items_.get_probable_owner(token.anchor)}] = frame_count_;
    }
  }
  if (peer_frame_counts_.size() > peer_count) {
    absl::erase_if(peer_frame_counts_, [this](const auto& peer) { return !is_recent(peer.second); });
  }
}

void AnchorPlacement::record_foreign_tokens(const ItemId& id, AnchorTable::Anchor& anchor,
                                            std::span<const KeyedTokenSize> tokens) {
  size_t max_byte_count = 0;
  for (const KeyedTokenSize& token : tokens) {
    max_byte_count = std::max<size_t>(max_byte_count, token.anchor != id ? token.byte_count : 0);
  }
  const std::vector<ItemId> old_receivers = std::exchange(anchor.foreign_receivers, {});
  for (const KeyedTokenSize& token : tokens) {
    if (token.anchor.low != id.low && token.anchor.kind == ItemKind::kElement &&
        token.byte_count * kMinorTokenRatio >= max_byte_count &&
        std::ranges::count(anchor.foreign_receivers, token.anchor) == 0) {
      anchor.foreign_receivers.push_back(token.anchor);
    }
    if (anchor.foreign_receivers.size() > kMaxStencilReceiverCount) {
      return anchor.foreign_receivers.clear();
    }
  }
  for (const ItemId& receiver : anchor.foreign_receivers) {
    if (is_sibling(id, receiver) || std::ranges::count(old_receivers, receiver) == 0) {
      continue;
    }
    if (repeated_receivers_.size() >= kMaxUnjoinedPairCount) {
      repeated_receivers_.clear();
    }
    const std::pair keys(get_loads().find_key(id), get_loads().find_key(receiver));
    std::set<ItemId>& receivers = repeated_receivers_[keys];
    if (receivers.insert(receiver); receivers.size() >= kMinJoiningReceiverCount) {
      repeated_receivers_.erase(keys);
      anchors_.join_collections(id, keys.second);
      platform_.reach_fault_point("anchor.collections_joined");
    }
  }
}

void AnchorPlacement::record_tokens(const ItemId& id, AnchorTable::Anchor& anchor,
                                    std::span<const KeyedTokenSize> tokens) {
  size_t max_byte_count = 0;
  for (const KeyedTokenSize& token : tokens) {
    max_byte_count = std::max(max_byte_count, is_sibling(id, token.anchor) ? token.byte_count : 0);
  }
  std::vector<uint64_t>& indexes = anchor.attachment.neighbour_indexes;
  indexes.clear();
  anchor.is_interior = true;
  size_t byte_count = 0;
  for (const KeyedTokenSize& token : tokens) {
    if (is_sibling(id, token.anchor) && token.byte_count * kMinorTokenRatio >= max_byte_count &&
        indexes.size() <= kMaxStencilReceiverCount) {
      byte_count += token.byte_count;
      if (token.anchor.low == id.low && std::ranges::count(indexes, token.anchor.index) == 0) {
        indexes.push_back(token.anchor.index);
      }
      anchor.is_interior = anchor.is_interior && anchors_.find_anchor(token.anchor) != nullptr;
    }
  }
  const size_t neighbour_count = indexes.size() + list_joined_neighbours(id, anchor).size();
  if (neighbour_count == 0) {
    return;
  }
  anchor.attachment.token_bytes = byte_count / neighbour_count;
  // Anchors that fire once have no rounds in which to wait for each other.
  if (anchor.profile.is_coupled) {
    last_coupled_key_ = id.low;
  } else if (is_resident(id) || anchors_.get_frame_count(id) > 1 ||
             std::ranges::count(tokens, id, &KeyedTokenSize::anchor) > 0) {
    last_coupled_key_ = id.low;
    anchors_.couple_collection(id);
  }
  if (indexes.size() > kMaxStencilReceiverCount) {
    indexes.clear();  // An anchor that feeds so many is next to none of them.
    anchor.is_interior = false;
  }
}

std::vector<ItemId> AnchorPlacement::list_joined_neighbours(const ItemId& id, const AnchorTable::Anchor& anchor) const {
  std::vector<ItemId> neighbours;
  std::ranges::copy_if(anchor.foreign_receivers, std::back_inserter(neighbours),
                       [&](const ItemId& receiver) { return is_sibling(id, receiver); });
  return neighbours;
}

void AnchorPlacement::record_received_token(Frame& frame, const KeyedSlotToken& token) {
  if (token.neighbour_shard != kNoShard && token.slot.value.size() >= frame.neighbour_token_bytes) {
    frame.neighbour_shard = token.neighbour_shard;
    frame.neighbour_token_bytes = token.slot.value.size();
  }
}

void AnchorPlacement::place_frame(Frame& frame) {
  const ItemId& anchor = frame.header.anchor;
  if (AnchorTable::Anchor* entry = anchors_.find_anchor(anchor);
      entry != nullptr && entry->attachment.run_time_ns == 0 && anchors_.count_first_firings(anchor) == 1) {
    entry->profile.is_coupled |= frame.neighbour_shard != kNoShard || anchor.low == last_coupled_key_ ||
                                 get_loads().get_collections().contains(get_loads().find_key(anchor));
    const Duration time = convert_to_duration(parameters_.default_work_s / get_loads().get_speed());
    anchors_.set_load(anchor, {1, get_body_size(anchor) == 0 ? 1 : 0, time, time});
  }
  frame.is_interior = anchors_.is_interior(anchor);
  frame.is_step = anchors_.count_first_firings(anchor) > 1 && anchors_.get_frame_count(anchor) <= kMaxStepFrameCount;
  if (frame.neighbour_shard == kNoShard || frame.neighbour_shard == shard_.get_id()) {
    return;
  }
  if (get_body_size(anchor) == 0 && items_.is_directory(anchor) && anchors_.count_first_firings(anchor) == 1) {
    moves_.push_back({anchor, frame.neighbour_shard});
  }
}

std::vector<AnchorLoad> AnchorPlacement::list_loads(CollectionKey key, size_t max_count) const {
  std::vector<AnchorLoad> loads;
  for (const ItemId& id : anchors_.list_loaded_anchors(key, max_count)) {
    if (const AnchorTable::Anchor* anchor = anchors_.find_anchor(id)) {
      const AnchorAttachment& attachment = anchor->attachment;
      const double work_s = convert_to_seconds(Duration(attachment.run_time_ns)) * anchors_.get_loads().get_speed();
      loads.push_back({id, static_cast<float>(work_s), attachment.weight, anchor->profile.progress_step,
                       anchor->profile.thread_count, static_cast<uint32_t>(get_body_size(id)),
                       anchor->profile.read_item, static_cast<uint32_t>(attachment.token_bytes),
                       attachment.neighbour_indexes, list_joined_neighbours(id, *anchor),
                       anchor->recent_items.new_bytes > 0 ? anchor->recent_items : RecentItems()});
    }
  }
  return loads;
}

bool AnchorPlacement::is_recent(uint64_t frame_count) const {
  return frame_count_ - frame_count < 2 * anchors_.get_live_count();
}

std::vector<ShardId> AnchorPlacement::list_peer_shards(CollectionKey key) const {
  std::vector<ShardId> shards;
  for (auto peer = peer_frame_counts_.lower_bound({key, kNoShard});
       peer != peer_frame_counts_.end() && peer->first.first == key; ++peer) {
    if (is_recent(peer->second)) {
      shards.push_back(peer->first.second);
    }
  }
  return shards;
}

MovedAnchor AnchorPlacement::export_anchor(const ItemId& id, AnchorTable::Anchor anchor) {
  MovedAnchor moved{std::move(anchor.attachment)};
  for (const uint64_t index : moved.attachment.neighbour_indexes) {
    moved.neighbour_shards.push_back(items_.get_probable_owner(get_sibling(id, index)));
  }
  if (const CollectionKey key = get_loads().find_key(id); key != id.low) {
    *moved.joined_key = key;
  }
  *moved.recent_items = std::move(anchor.recent_items);
  AnchorProfile& profile = moved.profile->emplace(anchor.profile);
  if (anchor.sample_count > 0) {
    profile.source_shard = shard_.get_id();
    profile.source_speed = static_cast<float>(get_loads().get_speed());
    profile.source_run_time_ns = moved.attachment.run_time_ns;
  }
  return moved;
}

void AnchorPlacement::import_anchor(const ItemId& anchor, MovedAnchor moved) {
  for (size_t position = 0; position < moved.neighbour_shards.size(); ++position) {
    const ItemId neighbour = get_sibling(anchor, moved.attachment.neighbour_indexes.at(position));
    if (items_.get_probable_owner(neighbour) == items_.find_directory(neighbour)) {
      items_.set_hint(neighbour, moved.neighbour_shards[position]);
    }
  }
  if (const std::optional<CollectionKey> key = *moved.joined_key) {
    anchors_.join_collections(anchor, *key);
  }
  anchors_.put_attachment(anchor, std::move(moved.attachment));
  if (AnchorTable::Anchor* entry = anchors_.find_anchor(anchor); entry != nullptr && *moved.profile) {
    entry->profile = **moved.profile;
    entry->recent_items = std::move(*moved.recent_items);
    entry->attachment.run_time_ns =
        scale_time(Duration(entry->profile.source_run_time_ns), entry->profile.source_speed / get_loads().get_speed())
            .count();
    anchors_.update_load(anchor);
  }
}

}  // namespace neap
