// The order in which one command loads and uploads its forecasts (journal/flood-start-and-tail.md).
//
// A few small forecasts go first, because they give every site work within a second. The others follow by decreasing
// size, because the largest determine the makespan. A large upload has the link to itself, while the next forecasts
// load. Small uploads overlap, since they wait mostly for round trips.
#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

namespace flood {

/// Any thread may call its functions. A forecast is identified by its index in `cell_counts`.
class SubmissionQueue {
 public:
  SubmissionQueue(std::vector<size_t> cell_counts, unsigned core_count);

  /// These block until the forecast may be loaded, and until it may be uploaded.
  void wait_to_load(size_t index) { wait_for_predecessors(index, load_ahead_count_); }
  void wait_to_upload(size_t index) { wait_for_predecessors(index, 0); }
  /// Call it at least once for each forecast, when it has been submitted or has failed.
  void remove_forecast(size_t index);

 private:
  /// Blocks until the forecasts before `index` are small, or are at most `max_count`.
  void wait_for_predecessors(size_t index, size_t max_count);

  std::vector<size_t> cell_counts_;
  size_t load_ahead_count_;
  std::mutex mutex_;
  std::condition_variable removal_;
  std::vector<size_t> indexes_;
};

}  // namespace flood
