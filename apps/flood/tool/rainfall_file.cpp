#include "tool/rainfall_file.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>

#include "tool/csv_table.h"
#include "tool/error.h"

namespace flood {
namespace {

constexpr size_t kTimeColumn = 0;
constexpr size_t kRateColumn = 1;
constexpr size_t kMaxRowCount = 1'000'000;
constexpr double kMaxRainMmPerH = 2500;
constexpr double kMinSerialDate = 10'000;  // The year 1927.

struct Timestamp {
  absl::Time time;
  bool has_offset = false;
};

std::optional<Timestamp> parse_timestamp(const std::string& text) {
  for (const char* format :
       {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    for (const bool has_offset : {false, true}) {
      absl::Time time;
      // The year check rejects day-first dates such as 01-02-24.
      if (text.find('-') == 4 &&
          absl::ParseTime(std::string(format) + (has_offset ? "%Ez" : ""), text, &time, nullptr)) {
        return Timestamp{time, has_offset};
      }
    }
  }
  return std::nullopt;
}

double parse_time_s(const CsvTable& table, const CsvTable::Row& row, const std::optional<Timestamp>& start) {
  const std::string& text = row.fields[kTimeColumn];
  if (!start) {
    if (text.find_first_of(":/") != std::string::npos) {
      throw_error("{} is not a number; write all times as seconds, or all as ISO 8601 (2024-05-31T18:00:00)",
                  table.describe_field(row, kTimeColumn));
    }
    return table.parse_number(row, kTimeColumn);
  }
  const std::optional<Timestamp> timestamp = parse_timestamp(text);
  if (!timestamp || timestamp->has_offset != start->has_offset) {
    throw_error("{} is not an ISO 8601 timestamp {} a UTC offset, as the first row is",
                table.describe_field(row, kTimeColumn), start->has_offset ? "with" : "without");
  }
  return absl::ToDoubleSeconds(timestamp->time - start->time);
}

}  // namespace

std::vector<RainSample> read_rainfall(const std::filesystem::path& path, double duration_s,
                                      std::vector<std::string>& warnings) {
  const std::array columns = {CsvTable::ColumnNames{"time_s", "timestamp"},
                              CsvTable::ColumnNames{"rain_mm_per_h", "rain (mm/h)"}};
  const CsvTable table(path, columns);
  const std::vector<CsvTable::Row>& rows = table.get_rows();
  if (rows.size() > kMaxRowCount) {
    throw_error("{}: the file has {} rows, but the limit is {}", path.string(), rows.size(), kMaxRowCount);
  }
  const std::optional<Timestamp> start = parse_timestamp(rows.front().fields[kTimeColumn]);

  std::vector<RainSample> samples = {{0, 0}};
  double rate_mm_per_h = 0;
  const auto extend_series = [&](double time_s) {
    if (const RainSample last = samples.back(); time_s > last.time_s) {
      samples.push_back({time_s, last.cumulative_m + rate_mm_per_h * (time_s - last.time_s) / 3.6e6});
    }
  };
  std::optional<double> previous_time_s;
  double last_interval_s = duration_s;
  for (const CsvTable::Row& row : rows) {
    const double time_s = parse_time_s(table, row, start);
    if (!previous_time_s && (time_s < 0 || time_s >= duration_s)) {
      throw_error("{} is outside the forecast; the first time must be at least 0 and less than duration_s ({})",
                  table.describe_field(row, kTimeColumn), duration_s);
    }
    if (previous_time_s) {
      last_interval_s = time_s - *previous_time_s;
    }
    if (last_interval_s <= 0) {
      throw_error("{} is not after the previous row's time; times must increase",
                  table.describe_field(row, kTimeColumn));
    }
    if (&row == rows.data() + 1 && time_s > kMinSerialDate && last_interval_s <= 1) {
      throw_error("{} appears to be a spreadsheet's day number; write seconds or ISO 8601 timestamps",
                  table.describe_field(row, kTimeColumn));
    }
    previous_time_s = time_s;
    extend_series(std::min(time_s, duration_s));
    rate_mm_per_h = table.parse_number(row, kRateColumn);
    if (rate_mm_per_h < 0 || rate_mm_per_h > kMaxRainMmPerH) {
      throw_error("{} is {}; it must be between 0 and {}", table.describe_field(row, kRateColumn),
                  rate_mm_per_h < 0 ? "negative" : "too large", kMaxRainMmPerH);
    }
  }
  if (rate_mm_per_h > 0 && *previous_time_s + last_interval_s < duration_s) {
    warnings.push_back(
        fmt::format("{} is the last row, so it applies for the remaining {} s; add a row with 0 to end "
                    "the rain",
                    table.describe_field(rows.back(), kRateColumn), duration_s - *previous_time_s));
  }
  extend_series(duration_s);
  return samples;
}

}  // namespace flood
