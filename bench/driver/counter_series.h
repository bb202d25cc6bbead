#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace neap::bench {

/// The counters of a site that the benchmarks use, at one time.
struct CounterSample {
  double time_s = 0;
  double task_count = 0;
  double busy_s = 0;  ///< The run time of the committed tasks.
  double daemon_cpu_s = 0;
  double message_count = 0;  ///< Sent and received.
  double sent_bytes = 0;
  double received_bytes = 0;
  double promotion_count = 0;
  double held_bytes = 0;
  double frame_count = 0;
  std::vector<double> columns = {};  ///< The whole line, unscaled.
};

/// A pointer to a member, or any other function of a sample.
using CounterField = std::function<double(const CounterSample&)>;

inline constexpr const char* kTimeColumnName = "monotonic_time_ns";

/// The contents of one site process's --counter-file.
class CounterSeries {
 public:
  /// Sample times become relative to `origin_s`. A missing file, or a truncated last line, adds no samples.
  CounterSeries(const std::filesystem::path& path, double origin_s);
  CounterSeries(std::vector<std::string> column_names, std::vector<CounterSample> samples)
      : column_names_(std::move(column_names)), samples_(std::move(samples)) {}

  const std::vector<CounterSample>& get_samples() const { return samples_; }
  const std::vector<std::string>& get_column_names() const { return column_names_; }
  /// Interpolates between samples. The value is 0 before the first, and constant after the last.
  double get_value(const CounterField& field, double time_s) const;
  double get_increase(const CounterField& field, double begin_s, double end_s) const {
    return get_value(field, end_s) - get_value(field, begin_s);
  }
  /// Returns the time of the first sample in which `field` exceeds `threshold`, or infinity.
  double find_time_above(const CounterField& field, double threshold) const;

 private:
  std::vector<std::string> column_names_;
  std::vector<CounterSample> samples_;
};

}  // namespace neap::bench
