#include "replication/batch_scheduler.h"

#include <algorithm>

#include "parameters/batches.h"

namespace neap::replication {

void BatchScheduler::request_lazy_cut() {
  if (demand_ == Demand::kNone) {
    demand_ = Demand::kChanged;
    age_timer_.start(age_limit_, [this] {
      demand_ = std::max(demand_, Demand::kAged);
      schedule_cut();
    });
  }
}

void BatchScheduler::request_prompt_cut() {
  demand_ = Demand::kAwaited;
  schedule_cut();
}

void BatchScheduler::update_pipeline(size_t in_flight_count, bool can_accept_batch) {
  in_flight_count_ = in_flight_count;
  can_accept_batch_ = can_accept_batch;
  schedule_cut();
}

void BatchScheduler::record_save_duration(Duration duration) {
  // Batches on which nothing waits then occupy the link for about half of the time.
  age_limit_ = std::clamp(2 * duration, kBatchAgeLimit, parameters::max_batch_age);
}

bool BatchScheduler::is_cut_due() const {
  return can_accept_batch_ && ((demand_ == Demand::kAwaited && in_flight_count_ < parameters::max_batches_in_flight) ||
                               (demand_ == Demand::kAged && in_flight_count_ == 0));
}

void BatchScheduler::schedule_cut() {
  if (!cut_timer_.is_pending() && is_cut_due()) {
    cut_timer_.start(Duration::zero(), [this] { cut_if_due(); });
  }
}

void BatchScheduler::cut_if_due() {
  if (!is_cut_due()) {
    return;
  }
  if (const Duration delay = get_delay_(); delay > Duration::zero()) {
    delay_timer_.start(delay, [this] { cut_if_due(); });
    return;
  }
  demand_ = Demand::kNone;
  age_timer_.cancel();
  delay_timer_.cancel();
  cut_batch_();
}

}  // namespace neap::replication
