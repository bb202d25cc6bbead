#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "platform/event_loop.h"

namespace neap {

/// Returns `now + delay`, with a negative delay taken as zero and a huge one limited so that the sum cannot overflow.
inline TimePoint compute_deadline(TimePoint now, Duration delay) {
  constexpr Duration kMaxDelay = std::chrono::years(10);
  return now + std::clamp(delay, Duration::zero(), kMaxDelay);
}

/// Callbacks ordered by deadline, then by insertion. Cancellation takes amortized constant time.
class TimerQueue {
 public:
  TimerQueue() = default;
  TimerQueue(const TimerQueue&) = delete;
  TimerQueue& operator=(const TimerQueue&) = delete;
  ~TimerQueue();

  /// The returned id is never 0.
  EventLoop::TimerId add_timer(TimePoint deadline, Callback callback);
  /// Does nothing if the timer was taken or cancelled.
  void cancel_timer(EventLoop::TimerId id);
  std::optional<TimePoint> find_next_deadline();
  /// Removes and returns the first callback whose deadline is at most `now`, or returns an empty one.
  Callback take_expired_callback(TimePoint now);
  size_t get_timer_count() const { return slots_.size() - free_slots_.size(); }

 private:
  struct Slot {
    Callback callback;
    uint32_t generation = 1;
  };
  struct Entry {
    TimePoint deadline;
    uint64_t sequence = 0;
    EventLoop::TimerId id = 0;

    bool operator>(const Entry& other) const {
      return deadline != other.deadline ? deadline > other.deadline : sequence > other.sequence;
    }
  };

  bool is_pending(EventLoop::TimerId id) const;
  Callback release_slot(uint32_t index);

  std::vector<Entry> heap_;  ///< Includes cancelled timers.
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_sequence_ = 0;
};

}  // namespace neap
