// The order in which one command loads and uploads its forecasts (journal/flood-start-and-tail.md).
//
// A few small forecasts go first, because they give every site work within a second. The others follow by decreasing
// size, because the largest determine the makespan. An upload starts once the earlier ones have little left to send,
// because each waits for several round trips to busy sites. The wait for the third copy of a forecast's inputs needs no
// link, so it delays no other forecast.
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
  void wait_to_load(size_t index);
  void wait_to_upload(size_t index);
  /// For when the cluster has saved the forecast's inputs.
  void finish_upload(size_t index);
  /// Call it at least once for each forecast, when it has been submitted or has failed.
  void remove_forecast(size_t index);

 private:
  /// Returns whether the uploads before that of `index` are small, or are at most `max_count`. Requires `mutex_`.
  [[nodiscard]] bool has_few_predecessors(size_t index, size_t max_count) const;

  std::vector<size_t> cell_counts_;
  size_t load_ahead_count_;
  std::mutex mutex_;
  std::condition_variable removal_;
  std::vector<size_t> indexes_;           ///< Of the forecasts whose upload has not finished, in order.
  std::vector<size_t> uploaded_indexes_;  ///< Of those whose upload has, until they are removed.
};

}  // namespace flood
