#include "driver/counter_series.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>

namespace neap::bench {
namespace {

struct Column {
  const char* name;
  double CounterSample::*field;
  double factor = 1;
};

constexpr auto kColumns = std::to_array<Column>({{kTimeColumnName, &CounterSample::time_s, 1e-9},
                                                 {"committed_frame_count", &CounterSample::task_count},
                                                 {"run_time_ns", &CounterSample::busy_s, 1e-9},
                                                 {"daemon_cpu_ns", &CounterSample::daemon_cpu_s, 1e-9},
                                                 {"network_sent_message_count", &CounterSample::message_count},
                                                 {"network_received_message_count", &CounterSample::message_count},
                                                 {"network_sent_bytes", &CounterSample::sent_bytes},
                                                 {"network_received_bytes", &CounterSample::received_bytes},
                                                 {"promotion_count", &CounterSample::promotion_count},
                                                 {"held_bytes", &CounterSample::held_bytes},
                                                 {"frame_count", &CounterSample::frame_count}});

}  // namespace

CounterSeries::CounterSeries(const std::filesystem::path& path, double origin_s) {
  std::ifstream file(path);
  std::string line;
  if (!std::getline(file, line).good()) {
    return;
  }
  column_names_ = absl::StrSplit(line, ',');
  std::vector<size_t> indexes;
  for (const Column& column : kColumns) {
    indexes.push_back(std::ranges::find(column_names_, column.name) - column_names_.begin());
    if (indexes.back() == column_names_.size()) {
      throw std::runtime_error(fmt::format("{} has no column {}", path.string(), column.name));
    }
  }
  while (std::getline(file, line).good()) {
    const std::vector<absl::string_view> cells = absl::StrSplit(line, ',');
    CounterSample& sample = samples_.emplace_back(CounterSample{.time_s = -origin_s});
    for (size_t index = 0; index < column_names_.size(); ++index) {
      sample.columns.push_back(static_cast<double>(std::strtoull(cells.at(index).data(), nullptr, 10)));
    }
    for (size_t column = 0; column < kColumns.size(); ++column) {
      sample.*kColumns[column].field += sample.columns[indexes[column]] * kColumns[column].factor;
    }
  }
}

double CounterSeries::get_value(const CounterField& field, double time_s) const {
  const auto next = std::ranges::upper_bound(samples_, time_s, {}, &CounterSample::time_s);
  if (next == samples_.begin()) {
    return 0;
  }
  const CounterSample& previous = next[-1];
  if (next == samples_.end()) {
    return field(previous);
  }
  return std::lerp(field(previous), field(*next), (time_s - previous.time_s) / (next->time_s - previous.time_s));
}

double CounterSeries::find_time_above(const CounterField& field, double threshold) const {
  const auto sample = std::ranges::upper_bound(samples_, threshold, {}, field);
  return sample == samples_.end() ? INFINITY : sample->time_s;
}

}  // namespace neap::bench
