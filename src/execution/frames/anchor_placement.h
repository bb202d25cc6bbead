// Keeps the anchors of a collection next to those with which they exchange tokens.
//
// An element that has never been written is owned by its directory shard, even if all of its collection has been stolen
// since. So an anchor with no body moves to the shard that sent the largest token of a frame, in two cases: the frame
// is its first, or the anchor is stranded (see AnchorTable). Only tokens from a resident anchor count, one that has
// fired before: a chain of anchors that each fire once would otherwise cross the network twice for every frame.
#pragma once

#include <map>

#include "execution/frames/anchor_table.h"
#include "memory/item_space.h"
#include "program/shard_messages.h"

namespace neap {

struct MovedAnchor {
  AnchorAttachment attachment;
  /// For each neighbour index, so that the first tokens from the new owner need not pass through the directory.
  std::vector<ShardId> neighbour_shards;
};

/// The soft state of one attempt in one shard.
class AnchorPlacement {
 public:
  struct Move {
    ItemId anchor;
    ShardId receiver = kNoShard;
  };

  AnchorPlacement(AnchorTable& anchors, ItemSpace& items) : anchors_(anchors), items_(items) {}

  size_t get_body_size(const ItemId& anchor) const;
  bool is_resident(const ItemId& anchor) const;
  void record_sent_tokens(const ItemId& anchor, std::span<const KeyedToken> tokens);
  static void record_received_token(Frame& frame, const KeyedSlotToken& token);
  /// `frame` is keyed and has just fired.
  void place_frame(Frame& frame, ShardId local_shard);
  /// Returns the anchors that should move before their ready frames run.
  std::vector<Move> take_moves() { return std::exchange(moves_, {}); }
  /// Returns the anchors of each large collection that has just been started here beside another, and has no body yet.
  /// Later, all their bodies would have to leave through this site's link.
  std::vector<std::vector<ItemId>> take_surplus_collections(ShardId local_shard);
  /// Returns the shards of the neighbours that have been sent tokens in the last two rounds.
  std::vector<ShardId> list_peer_shards();

  MovedAnchor export_anchor(ItemId anchor, AnchorAttachment attachment);
  void import_anchor(const ItemId& anchor, MovedAnchor moved);

 private:
  AnchorTable& anchors_;
  ItemSpace& items_;
  std::vector<Move> moves_;
  /// For each peer, the value of `frame_count_` at the last token for it.
  std::map<ShardId, uint64_t> peer_frame_counts_;
  uint64_t frame_count_ = 0;
  size_t last_live_count_ = 0;
};

}  // namespace neap
