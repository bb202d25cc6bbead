#include "tool/submission_queue.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace flood {
namespace {

// A group of forecasts within both limits is small: packed, it crosses a link of 1 Gbit/s in about half a second.
constexpr size_t kMaxSmallForecastCount = 16;
constexpr size_t kMaxSmallCellCount = 48'000'000;
/// Bounds the memory of the forecasts that wait for their third copy.
constexpr size_t kMaxUploadedCellCount = 256'000'000;
/// The group that goes first is smaller, because it delays the largest forecast.
constexpr size_t kMaxFirstCellCount = 6'000'000;

/// Returns the length of the longest prefix of `indexes` that is small, with at most `max_cell_count` cells.
size_t count_small_prefix(std::span<const size_t> indexes, std::span<const size_t> cell_counts,
                          size_t max_cell_count = kMaxSmallCellCount) {
  size_t count = 0;
  for (size_t cell_count = 0; count < std::min(indexes.size(), kMaxSmallForecastCount); ++count) {
    cell_count += cell_counts[indexes[count]];
    if (cell_count > max_cell_count) {
      break;
    }
  }
  return count;
}

}  // namespace

SubmissionQueue::SubmissionQueue(std::vector<size_t> cell_counts, unsigned core_count)
    : cell_counts_(std::move(cell_counts)),
      load_ahead_count_(std::max(2U, core_count / 2)),
      indexes_(cell_counts_.size()) {
  std::iota(indexes_.begin(), indexes_.end(), 0);
  std::ranges::stable_sort(indexes_, {}, [this](size_t index) { return cell_counts_[index]; });
  std::ranges::reverse(std::span(indexes_).subspan(count_small_prefix(indexes_, cell_counts_, kMaxFirstCellCount)));
}

bool SubmissionQueue::has_few_predecessors(size_t index, size_t max_count) const {
  const size_t position = std::ranges::find(indexes_, index) - indexes_.begin();
  return position <= std::max(count_small_prefix(indexes_, cell_counts_), max_count);
}

void SubmissionQueue::wait_to_load(size_t index) {
  std::unique_lock lock(mutex_);
  removal_.wait(lock, [&] {
    const size_t uploaded_cell_count =
        std::transform_reduce(uploaded_indexes_.begin(), uploaded_indexes_.end(), size_t{0}, std::plus(),
                              [this](size_t uploaded_index) { return cell_counts_[uploaded_index]; });
    return uploaded_cell_count <= kMaxUploadedCellCount && has_few_predecessors(index, load_ahead_count_);
  });
}

void SubmissionQueue::wait_to_upload(size_t index) {
  std::unique_lock lock(mutex_);
  removal_.wait(lock, [&] { return has_few_predecessors(index, 0); });
}

void SubmissionQueue::finish_upload(size_t index) {
  const std::lock_guard lock(mutex_);
  std::erase(indexes_, index);
  uploaded_indexes_.push_back(index);
  removal_.notify_all();
}

void SubmissionQueue::remove_forecast(size_t index) {
  const std::lock_guard lock(mutex_);
  std::erase(indexes_, index);
  std::erase(uploaded_indexes_, index);
  removal_.notify_all();
}

}  // namespace flood
