#include "tool/series_file.h"

#include <array>

#include "tool/error.h"

namespace flood {
namespace {

constexpr size_t kTimeColumn = 0;
constexpr size_t kValueColumn = 1;
constexpr size_t kMaxRowCount = 1'000'000;
constexpr double kMinSerialDate = 10'000;  // The year 1927.

}  // namespace

SeriesFile::SeriesFile(const std::filesystem::path& path, const CsvTable::ColumnNames& value_column, double minimum,
                       double maximum, TimeAxis& axis)
    : table_(path, std::array{CsvTable::ColumnNames{"time_s", "timestamp"}, value_column}) {
  const std::vector<CsvTable::Row>& rows = table_.get_rows();
  if (rows.size() > kMaxRowCount) {
    throw_error("{}: the file has {} rows, but the limit is {}", path.string(), rows.size(), kMaxRowCount);
  }
  const std::optional<Timestamp> first_timestamp = parse_timestamp(rows.front().fields[kTimeColumn]);
  has_timestamps_ = first_timestamp.has_value();
  if (!axis.start) {
    axis.start = first_timestamp;
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    times_s_.push_back(parse_time_s(index, axis));
    const double value = values_.emplace_back(table_.parse_number(rows[index], kValueColumn));
    if (value < minimum || value > maximum) {
      throw_error("{} is {}; it must be between {} and {}", describe_value(index),
                  value > maximum ? "too large"
                  : minimum == 0  ? "negative"
                                  : "too small",
                  minimum, maximum);
    }
  }
  axis.check_times(times_s_, [this](size_t index) { return describe_time(index); });
  if (!has_timestamps_ && rows.size() > 1 && times_s_[1] > kMinSerialDate && times_s_[1] - times_s_[0] <= 1) {
    throw_error("{} appears to be a spreadsheet's day number; write seconds or ISO 8601 timestamps", describe_time(1));
  }
}

std::string SeriesFile::describe_time(size_t row_index) const {
  return table_.describe_field(table_.get_rows()[row_index], kTimeColumn);
}

std::string SeriesFile::describe_value(size_t row_index) const {
  return table_.describe_field(table_.get_rows()[row_index], kValueColumn);
}

double SeriesFile::parse_time_s(size_t row_index, const TimeAxis& axis) const {
  const CsvTable::Row& row = table_.get_rows()[row_index];
  if (!has_timestamps_) {
    if (row.fields[kTimeColumn].find_first_of(":/") != std::string::npos) {
      throw_error("{} is not a number; write all times as seconds, or all as ISO 8601 (2024-05-31T18:00:00)",
                  describe_time(row_index));
    }
    return table_.parse_number(row, kTimeColumn);
  }
  const std::optional<Timestamp> timestamp = parse_timestamp(row.fields[kTimeColumn]);
  if (!timestamp || timestamp->has_offset != axis.start->has_offset) {
    throw_error("{} is not an ISO 8601 timestamp {} a UTC offset, as the start time {} is", describe_time(row_index),
                axis.start->has_offset ? "with" : "without", format_timestamp(*axis.start));
  }
  return absl::ToDoubleSeconds(timestamp->time - axis.start->time);
}

}  // namespace flood
