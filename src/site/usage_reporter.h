// Sends the time of this site's workers to the usage history: see catalog/usage_history.h.
#pragma once

#include "membership/membership_service.h"
#include "platform/time_account.h"
#include "scheduler/engine.h"

namespace neap {

class UsageReporter {
 public:
  UsageReporter(Platform& platform, Membership& membership, Engine& engine);

  /// Sends what has not been reported, if the workers have had a task, and unless a report is in flight.
  void send_report();

 private:
  void schedule_report();

  Platform& platform_;
  Membership& membership_;
  Engine& engine_;
  WorkerTime reported_time_;
  TimePoint last_report_time_;
  TimePoint busy_start_time_;  ///< No unreported busy time precedes it.
  uint64_t sequence_number_ = 0;
  bool is_report_in_flight_ = false;
  Timer timer_;
};

}  // namespace neap
