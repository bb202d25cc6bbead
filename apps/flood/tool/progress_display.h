// A progress bar on stderr for a batch of forecasts. It is drawn only on a terminal. All functions are thread-safe.
#pragma once

#include <chrono>
#include <cstdio>
#include <mutex>
#include <string_view>

namespace flood {

class ProgressDisplay {
 public:
  explicit ProgressDisplay(size_t forecast_count);
  ~ProgressDisplay() { erase_bar(); }

  /// `fraction` is of one forecast.
  void add_progress(double fraction);
  /// Prints a line without mixing it with the bar.
  void print_line(std::FILE* stream, std::string_view line);

 private:
  using Clock = std::chrono::steady_clock;

  void erase_bar() const;

  const size_t forecast_count_;
  const bool is_terminal_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  double completed_fraction_ = 0;
  Clock::time_point draw_time_;
};

}  // namespace flood
