// Tells the event history when this site left gracefully. The history follows the views, so it cannot see a leave that
// ends while the voters or its own shard are down, as when all sites stop together. Each leave is therefore stored on
// the local disk, and reported by the next process of the site.
#pragma once

#include "membership/membership_service.h"
#include "scheduler/engine.h"

namespace neap {

class LeaveReporter {
 public:
  struct Leave {
    Address address;
    int64_t start_unix_ms = 0;
    int64_t end_unix_ms = 0;
    AppendedField<uint64_t> incarnation;
  };

  LeaveReporter(Platform& platform, MembershipService& membership, Engine& engine);

  void start_leave();
  /// Stores the leave that start_leave() began, if the site was a member then.
  void save_leave(Callback on_saved);

 private:
  void await_admission();
  void send_leaves();

  Platform& platform_;
  MembershipService& membership_;
  Engine& engine_;
  std::map<std::string, Leave> stored_leaves_;  ///< Of earlier processes, by key.
  int64_t start_unix_ms_ = 0;
  Timer send_timer_;
};

}  // namespace neap
