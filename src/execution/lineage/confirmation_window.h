#pragma once

#include <deque>

#include "execution/lineage/confirmation.h"

namespace neap {

class LagThrottle;

/// The primary's account of how far the followers have repeated one attempt's log (see confirmation.h).
class ConfirmationWindow {
 public:
  explicit ConfirmationWindow(LagThrottle& throttle);
  ConfirmationWindow(const ConfirmationWindow&) = delete;
  ConfirmationWindow& operator=(const ConfirmationWindow&) = delete;
  ~ConfirmationWindow();

  /// Tasks are added in the order of their positions. `byte_count` is what the log retains for the task.
  void add_task(const LogKey& key, uint64_t byte_count);
  /// Takes the positions of the fastest and of the slowest follower.
  void set_positions(TaskPosition fastest, TaskPosition slowest);
  /// Forgets the tasks up to `position`, which all followers have repeated.
  void erase_tasks(TaskPosition position);

  TaskPosition get_last_position() const { return last_position_; }
  /// Returns whether a second site has reproduced all tasks up to `position`.
  bool is_confirmed(TaskPosition position) const { return position <= confirmed_position_; }
  /// Returns whether each present follower has repeated them, and so holds their outputs.
  bool is_repeated_by_all(TaskPosition position) const {
    return repeated_count_ == tasks_.size() || position < tasks_[repeated_count_].position;
  }
  /// Returns the number of tasks that the slowest follower has yet to repeat.
  size_t get_unrepeated_count() const { return tasks_.size() - repeated_count_; }
  /// A follower's lag is the time that the tasks which it has yet to repeat take on `worker_count` workers, less that
  /// of the oldest, which may be running.
  Duration compute_min_lag(uint32_t worker_count) const { return compute_lag(max_repeated_count_, worker_count); }
  Duration compute_max_lag(uint32_t worker_count) const { return compute_lag(repeated_count_, worker_count); }
  /// See LagThrottle.
  bool is_throttled() const;
  uint64_t get_log_bytes() const { return log_bytes_; }

 private:
  struct LoggedTask {
    TaskPosition position;
    Duration run_time{};
    Duration earlier_run_time{};  ///< The sum over all tasks that were added before.
    uint64_t byte_count = 0;
  };

  Duration compute_lag(size_t repeated_count, uint32_t worker_count) const;

  LagThrottle& throttle_;
  std::deque<LoggedTask> tasks_;
  size_t repeated_count_ = 0;      ///< The prefix of `tasks_` that the slowest follower has repeated.
  size_t max_repeated_count_ = 0;  ///< The same for the fastest one.
  TaskPosition last_position_;
  TaskPosition confirmed_position_;
  Duration total_run_time_{};
  uint64_t log_bytes_ = 0;
};

}  // namespace neap
