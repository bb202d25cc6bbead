#pragma once

#include "membership/membership.h"
#include "memory/hot_item_tracker.h"
#include "memory/item.h"
#include "replication/shard.h"

namespace neap {

struct MemoryCounters {
  uint64_t migrated_item_count = 0;
  uint64_t copied_item_count = 0;
  uint64_t invalidation_count = 0;
  HotItemTracker hot_items;
};

/// What all item spaces of a site share.
struct MemoryServices {
  Platform& platform;
  const Membership& membership;
  BodyStore& body_store;
  BodyExchange body_exchange;
  MemoryCounters counters;
};

/// All that the directory's entry of an absent, unused collection element holds.
struct AbsentElement {
  WriteMark mark;
  uint64_t move_count = 0;  ///< Outlives the entry, since the registration of a former owner may still arrive.
};

/// The layer above an ItemSpace.
class ItemSpaceHost {
 public:
  virtual ~ItemSpaceHost() = default;

  virtual void send_item_message(ShardId receiver, ItemMessage message) = 0;
  /// The result is the same in every shard, and does not change while an attempt uses the item.
  virtual ShardId find_directory(const ItemId& item) const { return item.directory_shard; }
  /// Receives, at the item's owner, a payload of ItemSpace::send_to_owner().
  virtual void handle_payload(const ItemId& /*item*/, const Message& /*payload*/) {}
  /// A payload was addressed to a freed item.
  virtual void handle_undeliverable_payload(const ItemId& /*item*/, const Message& /*payload*/) {}
  /// Removes and returns the state that moves with `item`, and appends payloads that follow it to the new owner.
  virtual Message export_attachment(const ItemId& /*item*/, std::vector<Message>& /*payloads*/) { return {}; }
  virtual void import_attachment(const ItemId& /*item*/, const Message& /*attachment*/) {}
  /// Returns whether frames are anchored on `item`, so that moving it would move work.
  virtual bool has_frames(const ItemId& /*item*/) const { return false; }
  /// Returns whether the program with this tag (see DepthMarks) is known to have ended.
  virtual bool has_program_ended(uint64_t /*program_tag*/) const { return false; }
  /// ItemReclaimer::release_element() would succeed now.
  virtual void handle_absent_element(const ItemId& /*element*/) {}
  /// Returns, once, what ItemReclaimer::release_element() returned for `element`.
  virtual std::optional<AbsentElement> restore_element(const ItemId& /*element*/) { return std::nullopt; }
  /// The owner has set or freed the value of `item`. The host may replace the low word of the new version.
  virtual void handle_value_change(Item& /*item*/, const std::optional<Buffer>& /*previous_body*/) {}
  /// The owner is about to set the value of `item` to `merged_body`, which includes its deltas.
  virtual void handle_merge(const Item& /*item*/, const Buffer& /*merged_body*/, AccessMode /*mode*/) {}
  /// The scheduled items have been served, and no Item reference is in use.
  virtual void handle_service_end() {}
  /// Deltas from different shards conflict.
  virtual void handle_race(const ItemId& /*item*/, const Race& /*race*/) {}
  /// Deltas from different shards together exceed DeltaSet::kMaxRangeCount.
  virtual void handle_delta_overflow(const ItemId& /*item*/) {}
};

/// What the parts of one ItemSpace use outside it.
struct ItemSpaceContext {
  bool is_directory(const ItemId& id) const { return host.find_directory(id) == shard_id; }
  /// Marks that were under way when their program ended escape ItemReclaimer::forget_program().
  void erase_ended_marks(DepthMarks& marks) const {
    marks.erase_programs([this](uint64_t tag) { return host.has_program_ended(tag); });
  }

  MemoryServices& services;
  Shard& shard;
  ShardId shard_id;
  ItemSpaceHost& host;
};

}  // namespace neap
