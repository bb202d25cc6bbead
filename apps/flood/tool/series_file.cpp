#include "tool/series_file.h"

#include <algorithm>
#include <array>
#include <regex>

#include "tool/error.h"

namespace flood {
namespace {

constexpr size_t kTimeColumn = 0;
constexpr size_t kValueColumn = 1;
constexpr size_t kMaxRowCount = 1'000'000;
constexpr double kMinSerialDate = 10'000;  // The year 1927.
/// A series with fewer equal intervals is not taken to be a record at a fixed interval.
constexpr size_t kMinRecordIntervalCount = 6;

/// `timestamp` has priority over `time_s`, unless it holds numbers or times of day instead of dates.
CsvTable read_table(const std::filesystem::path& path, const CsvTable::ColumnNames& value_column) {
  static const std::regex kUndatedPattern(R"([-+]?\d+([.,]\d*)?|\d+:[\d:.]+ ?([AP]M)?)", std::regex::icase);
  CsvTable table(path, std::array{CsvTable::ColumnNames{"timestamp", "time_s"}, value_column});
  if (const std::string& text = table.get_rows().front().fields.front();
      std::regex_match(text, kUndatedPattern) && !parse_timestamp(text, {})) {
    return {path, std::array{CsvTable::ColumnNames{"time_s", "timestamp"}, value_column}};
  }
  return table;
}

}  // namespace

bool has_only_nines(double value) {
  std::string digits = fmt::format("{:.6g}", std::abs(value));
  const size_t point_count = std::erase(digits, '.');
  return digits.size() >= 2 + point_count && digits.find_first_not_of('9') == std::string::npos;
}

SeriesFile::SeriesFile(const std::filesystem::path& path, const CsvTable::ColumnNames& value_column, double minimum,
                       double maximum, TimeAxis& axis, Interpolation interpolation)
    : table_(read_table(path, value_column)) {
  table_.check_single_column(value_column);
  const std::vector<CsvTable::Row>& rows = table_.get_rows();
  if (rows.size() > kMaxRowCount) {
    throw_error("{}: the file has {} rows, but the limit is {}", path.string(), rows.size(), kMaxRowCount);
  }
  detect_time_format();
  check_time_ranges();
  if (!axis.start) {
    axis.start = parse_timestamp(rows.front().fields[kTimeColumn], date_order_);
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
  axis.check_times(
      times_s_, [this](size_t index) { return describe_time(index); },
      [&](const TimeGap& gap) { return accept_gap(gap, interpolation); });
  if (!has_timestamps_ && rows.size() > 1 && times_s_[1] > kMinSerialDate && times_s_[1] - times_s_[0] <= 1) {
    throw_error("{} appears to be a spreadsheet's day number; write seconds or ISO 8601 timestamps", describe_time(1));
  }
}

void SeriesFile::detect_time_format() {
  const std::vector<CsvTable::Row>& rows = table_.get_rows();
  const auto parse_row_time = [&](size_t index, DateOrder order) {
    return parse_timestamp(rows[index].fields[kTimeColumn], order);
  };
  has_timestamps_ = parse_row_time(0, DateOrder::kDayFirst) || parse_row_time(0, DateOrder::kMonthFirst);
  for (size_t index = 0; has_timestamps_ && date_order_ == DateOrder::kUnknown && index < rows.size(); ++index) {
    date_order_ = detect_date_order(rows[index].fields[kTimeColumn]);
  }
}

/// The end of a range such as 06:00-07:00 is also a valid UTC offset, but an offset does not advance with the time.
void SeriesFile::check_time_ranges() const {
  static const std::regex kPattern(R"([ Tt](\d\d?)[:.]?(\d\d)(?::00)? ?-(\d\d):?(\d\d)(?::00)?$)");
  std::optional<std::pair<int, int>> previous_minutes;
  for (size_t index = 0; has_timestamps_ && index < table_.get_rows().size(); ++index) {
    std::smatch match;
    if (!std::regex_search(table_.get_rows()[index].fields[kTimeColumn], match, kPattern)) {
      return;
    }
    const int start = 60 * std::stoi(match[1]) + std::stoi(match[2]);
    const int end = 60 * std::stoi(match[3]) + std::stoi(match[4]);
    if (previous_minutes && end > start && end > previous_minutes->second &&
        (start == previous_minutes->second || end - start == previous_minutes->second - previous_minutes->first)) {
      throw_error("{} appears to be a range of times; write only its start", describe_time(index));
    }
    previous_minutes = {start, end};
  }
}

void SeriesFile::check_missing_markers(double min_distance, double min_certain_value) const {
  std::vector<double> others = values_;
  if (std::erase_if(others, has_only_nines) == 0) {
    return;
  }
  for (size_t index = 0; index < values_.size(); ++index) {
    if (values_[index] >= (others.empty() ? kMinCertainMarker : min_certain_value) && has_only_nines(values_[index])) {
      throw_error("{} appears to mark a missing value; supply the value, or change its last digit if it is correct",
                  describe_value(index));
    }
  }
  if (others.empty()) {
    return;
  }
  const auto [minimum, maximum] = std::ranges::minmax(others);
  for (size_t index = 0; index < values_.size(); ++index) {
    if (std::max(minimum - values_[index], values_[index] - maximum) > std::max(min_distance, maximum - minimum)) {
      throw_error(
          "{} appears to mark a missing value, because the others are between {} and {}; supply the value, or change "
          "its last digit if it is correct",
          describe_value(index), minimum, maximum);
    }
  }
}

bool SeriesFile::accept_gap(const TimeGap& gap, Interpolation interpolation) {
  const size_t index = gap.end_index;
  const bool is_last = index + 1 == values_.size();
  const bool is_constant = values_[index - 1] == values_[index];
  if (interpolation == Interpolation::kConstant) {
    // A final row of 0 states how long it stays dry.
    return is_last && is_constant && values_[index] == 0;
  }
  const bool is_outermost = index == 1 || is_last;
  // Base flow before, between or after floods. A gap between two equal low waters of a tide is not.
  if (is_constant && (is_outermost || (interpolation != Interpolation::kTidal &&
                                       std::min(values_[index - 2], values_[index + 1]) >= values_[index]))) {
    return true;
  }
  // A record with missing rows, unlike a series of break points, has a fixed interval on both sides of the gap.
  if (!is_outermost && gap.usual_interval_count >= kMinRecordIntervalCount &&
      4 * gap.usual_interval_count >= 3 * (values_.size() - 1)) {
    return false;
  }
  if (warnings_.empty() && gap.usual_interval_count >= kMinRecordIntervalCount / 2) {
    warnings_.push_back(
        fmt::format("{} is {} s after the previous row, which is longer than usual; the series is linear in between, "
                    "so check that no rows are missing",
                    describe_time(index), times_s_[index] - times_s_[index - 1]));
  }
  return true;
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
      throw_error(
          "{} is not a number, or a date with a four-digit year; write all times as seconds, or all as ISO 8601 "
          "(2024-05-31T18:00:00)",
          describe_time(row_index));
    }
    return table_.parse_number(row, kTimeColumn);
  }
  const std::optional<Timestamp> timestamp = parse_timestamp(row.fields[kTimeColumn], date_order_);
  if (!timestamp) {
    const bool is_valid_in_some_order = parse_timestamp(row.fields[kTimeColumn], DateOrder::kDayFirst) ||
                                        parse_timestamp(row.fields[kTimeColumn], DateOrder::kMonthFirst);
    throw_error("{} {}; write ISO 8601 (2024-05-31T18:00:00)", describe_time(row_index),
                !is_valid_in_some_order ? "is not a valid timestamp"
                : date_order_ == DateOrder::kUnknown
                    ? "is ambiguous: no row shows whether the day or the month is first"
                    : "has the day and the month in another order than other rows");
  }
  if (timestamp->has_offset != axis.start->has_offset) {
    throw_error("{} is not a timestamp {} a UTC offset, as the start time {} is", describe_time(row_index),
                axis.start->has_offset ? "with" : "without", format_timestamp(*axis.start));
  }
  return absl::ToDoubleSeconds(timestamp->time - axis.start->time);
}

}  // namespace flood
