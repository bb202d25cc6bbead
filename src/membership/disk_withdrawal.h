// A site whose disk has stalled *withdraws*: it asks to be listed as suspect, so that its shards and its vote fail
// over.
//
// 1. The site announces kSuspect, again and again. If it is the leader, it steps down first, once it has seen
//    that the disks of the other voters work.
// 2. The leader syncs its own disk, and accepts an announcement that arrives well after that. So a stall that all sites
//    share, as on one host, moves nothing.
// 3. The view lists the site as suspect only if may_withdraw() holds.
//    The leader decides that for one site at a time, so two replicas
//    of a shard never both withdraw.
// 4. The other sites treat it like any suspect site. It keeps each copy until the shard has two others, and still
//    forwards the requests of its clients.
// 5. Once a sync completes, it refutes the suspicion. If it has withdrawn before, it waits first.
#pragma once

#include "membership/view_replica.h"

namespace neap {

/// Returns whether `site` is live, and the voters and all its shards can continue without it.
bool may_withdraw(const View& view, SiteId site);

/// Returns whether `site` is suspect because it has withdrawn.
bool has_withdrawn(const View& view, SiteId site);

/// Step 1, on the leader. If all disks are slow, an election would outlast its timeout again and again. So the leader
/// appends an empty entry, and steps down only if the other voters commit that promptly.
class StalledLeaderGuard {
 public:
  StalledLeaderGuard(EventLoop& loop, ViewReplica& replica) : loop_(loop), replica_(replica) {}

  void set_disk_stalled(bool is_stalled);

 private:
  struct Probe {
    uint64_t view_number = 0;  ///< Of the empty entry.
    TimePoint deadline;
  };

  void poll_voters();

  EventLoop& loop_;
  ViewReplica& replica_;
  std::optional<Probe> probe_;
  Timer poll_timer_{loop_};
};

/// Step 2, on the leader.
class WithdrawalFilter {
 public:
  WithdrawalFilter(EventLoop& loop, ViewReplica& replica) : loop_(loop), replica_(replica) {}

  /// Returns whether a site that announces a stall now has had it while the local disk worked. Starts a sync if needed.
  bool confirm_stall();

 private:
  EventLoop& loop_;
  ViewReplica& replica_;
  /// When the last sync ended. It is null before the first, and empty during one.
  std::shared_ptr<std::optional<TimePoint>> sync_time_;
};

/// Step 5. A disk that is slow again and again would otherwise move its replicas away and back every few seconds.
class WithdrawalBackoff {
 public:
  /// `on_result` learns whether the site should be suspect.
  WithdrawalBackoff(EventLoop& loop, const ViewReplica& replica, std::function<void(bool is_withdrawing)> on_result)
      : loop_(loop), replica_(replica), on_result_(std::move(on_result)) {}

  void set_disk_stalled(bool is_stalled);

 private:
  /// Returns whether the site has withdrawn, and neither a shard nor the pool needs it.
  bool may_stay_withdrawn() const;
  void poll_return();

  EventLoop& loop_;
  const ViewReplica& replica_;
  std::function<void(bool is_withdrawing)> on_result_;
  bool is_stalled_ = false;
  Duration next_delay_{};
  TimePoint return_time_ = TimePoint::min();
  Timer poll_timer_{loop_};
};

}  // namespace neap
