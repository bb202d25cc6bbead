#include "execution/lineage/confirmation_window.h"

#include "execution/lineage/lag_throttle.h"

namespace neap {

ConfirmationWindow::ConfirmationWindow(LagThrottle& throttle) : throttle_(throttle) { throttle_.add_window(*this); }

ConfirmationWindow::~ConfirmationWindow() { throttle_.remove_window(*this); }

bool ConfirmationWindow::is_throttled() const { return throttle_.is_throttled(*this); }

void ConfirmationWindow::add_task(const LogKey& key, uint64_t byte_count) {
  NEAP_ASSERT(last_position_ < get_task_position(key));
  last_position_ = get_task_position(key);
  const Duration run_time(key.run_time_ns);
  tasks_.push_back({last_position_, run_time, total_run_time_, byte_count});
  total_run_time_ += run_time;
  log_bytes_ += byte_count;
}

void ConfirmationWindow::set_positions(TaskPosition fastest, TaskPosition slowest) {
  NEAP_ASSERT(slowest <= fastest && fastest <= last_position_);
  confirmed_position_ = std::max(confirmed_position_, fastest);
  repeated_count_ = std::ranges::upper_bound(tasks_, slowest, {}, &LoggedTask::position) - tasks_.begin();
  max_repeated_count_ = std::ranges::upper_bound(tasks_, fastest, {}, &LoggedTask::position) - tasks_.begin();
}

void ConfirmationWindow::erase_tasks(TaskPosition position) {
  for (; !tasks_.empty() && tasks_.front().position <= position; tasks_.pop_front()) {
    log_bytes_ -= tasks_.front().byte_count;
    repeated_count_ -= repeated_count_ > 0 ? 1 : 0;
    max_repeated_count_ -= max_repeated_count_ > 0 ? 1 : 0;
  }
}

Duration ConfirmationWindow::compute_lag(size_t repeated_count, uint32_t worker_count) const {
  if (repeated_count == tasks_.size()) {
    return {};
  }
  const LoggedTask& oldest = tasks_[repeated_count];
  return std::max((total_run_time_ - oldest.earlier_run_time) / worker_count - oldest.run_time, Duration());
}

}  // namespace neap
