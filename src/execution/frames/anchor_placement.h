// Measures the anchors for their plans, and creates a new one next to those with which it exchanges tokens.
//
// An element that has never been written is owned by its directory shard, even if all of its collection has moved
// since. So an anchor with no body moves to the shard that sent the largest token of its first frame.
// Only tokens from a resident anchor count, one that has
// fired before: a chain of anchors that each fire once would otherwise cross the network twice for every frame.
//
// Two collections are joined, and so planned as one, once anchors of one have sent large tokens to the same anchors of
// the other in consecutive frames. It takes several receivers, so that a common coordinator joins nothing.
#pragma once

#include <map>
#include <set>

#include "execution/frames/anchor_table.h"
#include "execution/frames/congestion_meter.h"
#include "memory/item_space.h"
#include "program/shard_messages.h"

namespace neap {

struct MovedAnchor {
  AnchorAttachment attachment;
  /// For each neighbour index, so that the first tokens from the new owner need not pass through the directory.
  std::vector<ShardId> neighbour_shards;
  AppendedField<std::optional<AnchorProfile>> profile = {};
  AppendedField<std::optional<CollectionKey>> joined_key = {};
  AppendedField<RecentItems> recent_items = {};
};

/// The frames on one anchor that one task has run.
struct AnchorRun {
  uint32_t frame_count = 1;
  Duration run_time{};  ///< Of all of them, as is the time in `sample`.
  AnchorSample sample;
  uint8_t thread_count = 1;
  std::span<const KeyedTokenSize> keyed_tokens;  ///< Of the last one.
};

/// The soft state of one attempt in one shard.
class AnchorPlacement {
 public:
  struct Move {
    ItemId anchor;
    ShardId receiver = kNoShard;
  };

  AnchorPlacement(Platform& platform, const Shard& shard, AnchorTable& anchors, ItemSpace& items)
      : platform_(platform), shard_(shard), anchors_(anchors), items_(items) {}

  size_t get_body_size(const ItemId& anchor) const;
  bool is_resident(const ItemId& anchor) const;
  /// `is_awaited` says whether other shards wait for the frames of this one.
  void record_run(const ItemId& id, const AnchorRun& run, bool is_awaited);
  void record_reads(const ItemId& anchor, std::span<const ItemSnapshot> items);
  static void record_received_token(Frame& frame, const KeyedSlotToken& token);
  /// `frame` is keyed, and has just fired or arrived.
  void place_frame(Frame& frame);
  /// Returns the anchors that should move before their ready frames run.
  std::vector<Move> take_moves() { return std::exchange(moves_, {}); }

  AnchorLoads& get_loads() { return anchors_.get_loads(); }
  CongestionMeter& get_congestion_meter() { return congestion_; }
  std::vector<AnchorLoad> list_loads(CollectionKey key, size_t max_count) const;
  /// Returns the other shards to which the collection's anchors have sent each other tokens in the last two rounds.
  std::vector<ShardId> list_peer_shards(CollectionKey key) const;

  MovedAnchor export_anchor(const ItemId& id, AnchorTable::Anchor anchor);
  void import_anchor(const ItemId& anchor, MovedAnchor moved);

 private:
  /// Returns whether `other` is another anchor of the same collection, or of one that is joined with it.
  bool is_sibling(const ItemId& anchor, const ItemId& other) const;
  std::vector<ItemId> list_joined_neighbours(const ItemId& id, const AnchorTable::Anchor& anchor) const;
  void record_private_items(const ItemId& id, RecentItems& recent, std::span<const ItemSnapshot> items);
  void record_foreign_tokens(const ItemId& id, AnchorTable::Anchor& anchor, std::span<const KeyedTokenSize> tokens);
  void record_tokens(const ItemId& id, AnchorTable::Anchor& anchor, std::span<const KeyedTokenSize> tokens);
  void record_peers(const ItemId& id, std::span<const KeyedTokenSize> tokens);
  void record_run_time(AnchorTable::Anchor& anchor, Duration run_time);
  bool is_recent(uint64_t frame_count) const;

  Platform& platform_;
  const Shard& shard_;
  AnchorTable& anchors_;
  ItemSpace& items_;
  const placement::Parameters& parameters_ = get_placement_parameters(platform_);
  CongestionMeter congestion_;
  std::vector<Move> moves_;
  /// For each collection and peer, the value of `frame_count_` at the last token for it.
  absl::btree_map<std::pair<CollectionKey, ShardId>, uint64_t> peer_frame_counts_;
  /// By the keys of two collections that are not joined: the anchors of the second that the first has fed repeatedly.
  std::map<std::pair<CollectionKey, CollectionKey>, std::set<ItemId>> repeated_receivers_;
  uint64_t frame_count_ = 0;
  CollectionKey last_coupled_key_ = kIndependentAnchors;
};

}  // namespace neap
