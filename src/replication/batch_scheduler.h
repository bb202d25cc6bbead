#pragma once

#include <functional>

#include "replication/shard.h"

namespace neap::replication {

/// Decides when a primary cuts a batch. If something waits on it, that is at the end of the loop turn, unless several
/// batches are in flight, so batches grow with the load. Otherwise it is at an age limit, when none is in flight.
class BatchScheduler {
 public:
  /// For `get_delay`, see StateMachine::get_batch_delay().
  BatchScheduler(EventLoop& loop, std::function<Duration()> get_delay, Callback cut_batch)
      : get_delay_(std::move(get_delay)),
        cut_batch_(std::move(cut_batch)),
        age_timer_(loop),
        delay_timer_(loop),
        cut_timer_(loop) {}

  void request_lazy_cut();
  void request_prompt_cut();
  /// Reports the count of unsaved batches, and whether the followers can take another.
  void update_pipeline(size_t in_flight_count, bool can_accept_batch);
  /// Adapts the age limit to the time from a batch's cut until it was saved.
  void record_save_duration(Duration duration);

 private:
  enum class Demand : uint8_t { kNone, kChanged, kAged, kAwaited };

  bool is_cut_due() const;
  void schedule_cut();
  void cut_if_due();

  std::function<Duration()> get_delay_;
  Callback cut_batch_;
  Demand demand_ = Demand::kNone;
  size_t in_flight_count_ = 0;
  bool can_accept_batch_ = false;
  Duration age_limit_ = kBatchAgeLimit;
  Timer age_timer_;
  Timer delay_timer_;
  Timer cut_timer_;
};

}  // namespace neap::replication
