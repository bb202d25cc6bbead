// A contended item stays in one shard, its home, and the frames that need it go there.
//
// A request of a frame that could run elsewhere is a MobileRequest. If the item has changed or moved often lately, its
// owner answers with an ItemReferral instead of a permission. That names the home: the last writer in the queue, or
// else the owner itself. The requester sends the waiting frames there, and for a while also those that follow.
//
// A frame with one contended item follows any referral. One with several, or whose successor needs another, could
// travel between two homes for ever. So it follows only a referral to a shard with a lower id, and otherwise fetches
// the item. The items that such frames share thus collect in one shard.
//
// A referral grants nothing, and the frame acquires the item at the home like any other. So all of this is soft state,
// and a wrong referral costs a hop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "memory/item_messages.h"
#include "platform/event_loop.h"
#include "replication/shard.h"

namespace neap {

/// What one ItemSpace knows about contention.
class ContentionTracker {
 public:
  ContentionTracker(EventLoop& loop, const Shard& shard) : loop_(loop), shard_(shard) {}

  // At the owner.

  /// Returns whether `item` is saturated: it changes more often than it could move.
  bool record_change(const ItemId& item);
  /// `item` has arrived with its `move_count`-th move.
  void record_arrival(const ItemId& item, uint64_t move_count, size_t queue_length);
  bool is_contended(const ItemId& item, size_t queue_length) const;
  void record_sent_referral() { last_referral_time_ = loop_.get_time(); }
  /// Returns whether this shard has lately answered a request with a referral.
  bool has_sent_referral() const;

  // At a requester.

  void set_home(const ItemId& item, ShardId home);
  /// Returns kNoShard unless a recent referral has named the home of `item`.
  ShardId find_home(const ItemId& item) const;

 private:
  /// It outlives the item's stay, so that the shard sees how often the item has moved when it returns.
  struct ChangeRate {
    double change_count = 0;  ///< Decays exponentially from `time`.
    TimePoint time;
    uint64_t move_count = 0;
  };

  struct Home {
    ShardId shard = kNoShard;
    TimePoint expiry_time;
  };

  ChangeRate& get_rate(const ItemId& item);
  double compute_change_count(const ChangeRate& rate) const;
  void add_changes(ChangeRate& rate, double count) const;

  EventLoop& loop_;
  const Shard& shard_;
  absl::flat_hash_map<ItemId, ChangeRate> rates_;
  absl::flat_hash_map<ItemId, Home> homes_;
  TimePoint last_referral_time_ = TimePoint::min();
};

}  // namespace neap
