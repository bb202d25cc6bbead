#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace neap {

/// Bounds the frames that the tasks in the workers are expected to create.
///
/// A worker holds hundreds of tiny tasks. If all are forks, depth-first order leaves all their children in the ready
/// queue at every level of a recursion, so memory grows with its depth (journal/memory-cap.md).
class FanOutBudget {
 public:
  /// Returns the expected fan-out less the task's own frame, for end_task() when the task leaves its worker.
  uint32_t start_task(uint32_t microthread) {
    const uint32_t fan_out = std::max(scaled_means_[microthread % scaled_means_.size()] / kAverageLength, 1U) - 1;
    expected_frame_count_ += fan_out;
    producer_count_ += fan_out > 0 ? 1 : 0;
    return fan_out;
  }

  void end_task(uint32_t expected_fan_out) {
    expected_frame_count_ -= expected_fan_out;
    producer_count_ -= expected_fan_out > 0 ? 1 : 0;
  }

  void record_fan_out(uint32_t microthread, size_t frame_count) {
    uint32_t& scaled_mean = scaled_means_[microthread % scaled_means_.size()];
    scaled_mean += frame_count - scaled_mean / kAverageLength;
  }

  bool is_exhausted(size_t worker_count) const {
    return expected_frame_count_ > kMaxFrameCount && producer_count_ > kMinProducersPerWorker * worker_count;
  }

 private:
  static constexpr size_t kMaxFrameCount = 192;
  static constexpr uint32_t kAverageLength = 8;
  static constexpr size_t kMinProducersPerWorker = 4;

  /// Moving averages of the fan-out, times kAverageLength, by microthread modulo the size.
  std::array<uint32_t, 64> scaled_means_{};
  size_t expected_frame_count_ = 0;
  size_t producer_count_ = 0;
};

}  // namespace neap
