#pragma once

#include "scheduler/migrator.h"
#include "scheduler/planner.h"

namespace neap {

/// A site's share in the placement of anchors: it decides when the site's parts are planned, and takes part in the
/// plans of other sites. See plan_messages.h.
class Balancer {
 public:
  Balancer(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
           ShardSelector select_shard);

  placement::Site describe_site() const { return parts_.describe_site(); }
  /// Sends the anchors that are due to move. It must be called before frames are dispatched.
  void place_anchors();
  /// Makes the thief of `request` a candidate for new parts, and brings plans forward if it has much less load.
  void record_thief(SiteId thief, const StealRequest& request);
  /// Makes no plan for `duration`, except for anchors that have no body yet.
  void postpone_plans(Duration duration) { postponement_end_time_ = platform_.loop.get_time() + duration; }
  /// Plans all parts soon. Call it when the site has got a further shard.
  void restart_plans();
  /// Call it when the workers have stopped for good. A shard moves to its backup, which would then have two sites'
  /// load, so the anchors leave ahead of it.
  void begin_leave();

  void handle_message(SiteId sender, const SnapshotRequest& request);
  void handle_message(SiteId sender, const SnapshotReply& reply) { planner_.handle_reply(sender, reply); }
  void handle_message(SiteId sender, TransferOrder order);
  void handle_message(SiteId sender, const PrefetchEnd& end) { prefetcher_.handle_end(sender, end); }
  void handle_message(SiteId sender, const TransferStart& start);
  void handle_message(SiteId sender, const TransferEnd& end);
  void handle_message(SiteId sender, const SpeedReport& report);

 private:
  struct Schedule {
    Duration interval{};
    TimePoint next_time;
    TimePoint early_time;  ///< Replaces `next_time` when a light thief appears.
  };

  /// Keeps a collection on this site from being in two plans.
  struct Lock {
    explicit Lock(EventLoop& loop) : timer(loop) {}

    uint64_t plan_id = 0;
    bool is_candidate = false;           ///< The site has no part, and no order yet.
    std::optional<TransferOrder> order;  ///< Its `senders` include kNoSite if this site sends.
    bool is_started = false;
    std::set<SiteId> ended_senders;
    Timer timer;
  };

  /// Returns false if the collection is locked already.
  bool lock_collection(const CollectionId& collection, uint64_t plan_id, bool is_candidate);
  /// Returns null unless `plan_id` has the lock.
  Lock* find_lock(const CollectionId& collection, uint64_t plan_id);
  void unlock_after(const CollectionId& collection, Duration delay);
  void unlock_collection(const CollectionId& collection);
  /// `order` is that of the last plan.
  void schedule_plan(const CollectionId& collection, const TransferOrder& order);
  void schedule_check(TimePoint time);
  void start_due_plan();
  /// Adds a transfer that joins the parts that the site has in different shards, if that is cheap.
  void add_merge(TransferOrder& order);
  void update_speed(bool has_anchors);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  Dispatcher& dispatcher_;
  ShardSelector select_shard_;
  const placement::Parameters& parameters_ = get_placement_parameters(platform_);
  LocalParts parts_{platform_, membership_, dispatcher_};
  CandidateTable candidates_{platform_.loop};
  Prefetcher prefetcher_{platform_, messenger_, dispatcher_, parts_};
  Planner planner_;
  Migrator migrator_;
  std::map<CollectionId, Schedule> schedules_;
  std::map<CollectionId, Lock> locks_;
  size_t last_absent_count_ = 0;
  TimePoint postponement_end_time_;
  TimePoint speed_update_time_ = platform_.loop.get_time();
  TimePoint check_time_;
  Timer check_timer_{platform_.loop};
  Timer evacuation_timer_{platform_.loop};
};

}  // namespace neap
