// A time series in a CSV file.
#pragma once

#include <cmath>

#include "tool/csv_table.h"
#include "tool/time_axis.h"

namespace flood {

enum class Interpolation : uint8_t {
  kLinear,
  kTidal,  ///< Linear, but the series has no base flow.
  kConstant,
};

/// Returns whether `value` has only nines, as -99 and 999.9 have, with which gauges mark a missing value.
bool has_only_nines(double value);

/// No rain is measured as such a value of at least this, and no series consists of them.
inline constexpr double kMinCertainMarker = 999;

class SeriesFile {
 public:
  /// Reads the column timestamp, or else time_s, and `value_column`. Times are seconds from the start, or
  /// timestamps, of which the first becomes the start if `axis` has none. Throws with the file, the line and the cause.
  SeriesFile(const std::filesystem::path& path, const CsvTable::ColumnNames& value_column, double minimum,
             double maximum, TimeAxis& axis, Interpolation interpolation = Interpolation::kLinear);

  [[nodiscard]] const std::vector<double>& get_times_s() const { return times_s_; }
  [[nodiscard]] const std::vector<double>& get_values() const { return values_; }
  [[nodiscard]] bool has_timestamps() const { return has_timestamps_; }
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }

  /// Throws if a value such as -99 or 999.9 is further from all others than `min_distance` and than their range, or
  /// is at least `min_certain_value`.
  void check_missing_markers(double min_distance, double min_certain_value = INFINITY) const;

  /// These return the start of a message about a field.
  [[nodiscard]] std::string describe_time(size_t row_index) const;
  [[nodiscard]] std::string describe_value(size_t row_index) const;

 private:
  void detect_time_format();
  void check_time_ranges() const;
  bool accept_gap(const TimeGap& gap, Interpolation interpolation);
  [[nodiscard]] double parse_time_s(size_t row_index, const TimeAxis& axis) const;

  CsvTable table_;
  bool has_timestamps_ = false;
  DateOrder date_order_ = DateOrder::kUnknown;
  std::vector<std::string> warnings_;
  std::vector<double> times_s_;
  std::vector<double> values_;
};

}  // namespace flood
