#include "execution/frames/anchor_placement.h"

namespace neap {
namespace {

constexpr size_t kMinLargeAnchorCount = 8;
/// An anchor with more frames consumes a backlog, which its producers must not lengthen.
constexpr uint32_t kMaxStepFrameCount = 4;

ItemId get_sibling(ItemId anchor, uint64_t index) {
  anchor.index = index;
  return anchor;
}

}  // namespace

size_t AnchorPlacement::get_body_size(const ItemId& anchor) const {
  const Item* item = items_.find_item(anchor);
  return item != nullptr ? item->state.value.size : 0;
}

bool AnchorPlacement::is_resident(const ItemId& anchor) const {
  return anchors_.count_first_firings(anchor) > 1 && !anchors_.is_stranded(anchor);
}

void AnchorPlacement::record_sent_tokens(const ItemId& anchor, std::span<const KeyedToken> tokens) {
  ++frame_count_;
  for (const uint64_t index : anchors_.record_neighbours(anchor, tokens)) {
    if (const ItemId neighbour = get_sibling(anchor, index); !items_.is_owned(neighbour)) {
      peer_frame_counts_[items_.get_probable_owner(neighbour)] = frame_count_;
    }
  }
}

void AnchorPlacement::record_received_token(Frame& frame, const KeyedSlotToken& token) {
  if (token.neighbour_shard != kNoShard && token.slot.value.size() >= frame.neighbour_token_bytes) {
    frame.neighbour_shard = token.neighbour_shard;
    frame.neighbour_token_bytes = token.slot.value.size();
  }
}

void AnchorPlacement::place_frame(Frame& frame, ShardId local_shard) {
  const ItemId& anchor = frame.header.anchor;
  frame.is_interior = anchors_.is_interior(anchor);
  frame.is_step = anchors_.count_first_firings(anchor) > 1 && anchors_.get_frame_count(anchor) <= kMaxStepFrameCount;
  if (frame.neighbour_shard == kNoShard || frame.neighbour_shard == local_shard) {
    return;
  }
  if (get_body_size(anchor) == 0 &&
      ((items_.is_directory(anchor) && anchors_.count_first_firings(anchor) == 1) || anchors_.is_stranded(anchor))) {
    moves_.push_back({anchor, frame.neighbour_shard});
  }
}

std::vector<std::vector<ItemId>> AnchorPlacement::take_surplus_collections(ShardId local_shard) {
  if (anchors_.get_live_count() < std::exchange(last_live_count_, anchors_.get_live_count()) + kMinLargeAnchorCount) {
    return {};
  }
  std::map<uint64_t, std::vector<ItemId>> collections;
  for (const AnchorTable::Load& anchor : anchors_.list_loads()) {
    collections[anchor.id.low].push_back(anchor.id);
  }
  std::erase_if(collections, [](const auto& entry) { return entry.second.size() < kMinLargeAnchorCount; });
  const auto is_new = [&](const ItemId& anchor) {
    return anchor.directory_shard == local_shard && get_body_size(anchor) == 0;
  };
  std::vector<std::vector<ItemId>> surplus;
  for (auto& [collection, anchors] : collections) {
    if (surplus.size() + 1 < collections.size() && std::ranges::all_of(anchors, is_new)) {
      surplus.push_back(std::move(anchors));
    }
  }
  return surplus;
}

std::vector<ShardId> AnchorPlacement::list_peer_shards() {
  std::erase_if(peer_frame_counts_,
                [this](const auto& peer) { return frame_count_ - peer.second >= 2 * anchors_.get_live_count(); });
  const auto shards = std::views::keys(peer_frame_counts_);
  return {shards.begin(), shards.end()};
}

MovedAnchor AnchorPlacement::export_anchor(ItemId anchor, AnchorAttachment attachment) {
  MovedAnchor moved{std::move(attachment)};
  for (const uint64_t index : moved.attachment.neighbour_indexes) {
    moved.neighbour_shards.push_back(items_.get_probable_owner(get_sibling(anchor, index)));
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
  anchors_.put_attachment(anchor, std::move(moved.attachment));
}

}  // namespace neap
