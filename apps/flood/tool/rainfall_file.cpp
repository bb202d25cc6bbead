#include "tool/rainfall_file.h"

#include <algorithm>
#include <cmath>

#include "tool/error.h"
#include "tool/series_file.h"

namespace flood {
namespace {

/// The last row covers one more interval: the shorter of the two before it.
bool ends_early(const SeriesFile& file, double duration_s) {
  const std::vector<double>& times_s = file.get_times_s();
  if (times_s.size() == 1) {
    // One row in seconds is a constant rate.
    return file.has_timestamps();
  }
  const auto time_s = times_s.rbegin();
  const double interval_s = std::min(time_s[0] - time_s[1], times_s.size() > 2 ? time_s[1] - time_s[2] : INFINITY);
  // The margin is for rounded times.
  return time_s[0] + 1.05 * interval_s < duration_s;
}

}  // namespace

void extend_rain(std::vector<RainSample>& samples, double rate_mm_per_h, double time_s) {
  if (const RainSample last = samples.back(); time_s > last.time_s) {
    samples.push_back({time_s, last.cumulative_m + rate_mm_per_h * (time_s - last.time_s) / 3.6e6});
  }
}

std::vector<RainSample> read_rainfall(const std::filesystem::path& path, TimeAxis& axis,
                                      std::vector<std::string>& warnings) {
  const SeriesFile file(path, {"rain_mm_per_h", "rain (mm/h)"}, 0, kMaxRainMmPerH, axis, Interpolation::kConstant);
  constexpr double kMaxRateJumpMmPerH = 500;
  file.check_missing_markers(kMaxRateJumpMmPerH, kMinCertainMarker);
  const std::vector<double>& times_s = file.get_times_s();
  const std::vector<double>& rates_mm_per_h = file.get_values();
  const size_t last_index = times_s.size() - 1;
  const double end_s = times_s.back() + (last_index == 0 ? axis.duration_s : times_s.back() - times_s[last_index - 1]);
  if (!file.has_timestamps() && (times_s.front() < 0 || times_s.front() >= axis.duration_s)) {
    throw_error("{} is outside the forecast; the first time must be at least 0 and less than duration_s ({})",
                file.describe_time(0), axis.duration_s);
  }
  if (file.has_timestamps() && (times_s.front() > 0 || end_s <= 0)) {
    throw_error("{} is the {} time, so the series does not cover the start time {}; check start_time",
                file.describe_time(end_s <= 0 ? last_index : 0), end_s <= 0 ? "last" : "first",
                format_timestamp(*axis.start));
  }
  if (times_s.front() > 0) {
    warnings.push_back(
        fmt::format("{} is the first time, so no rain falls before it; start the series at 0", file.describe_time(0)));
  }
  if (ends_early(file, axis.duration_s)) {
    const bool is_dry = rates_mm_per_h.back() == 0;
    warnings.push_back(
        fmt::format("{} is the last row, so {} the remaining {} s; extend the series to the end of the forecast, with "
                    "0 where it is dry",
                    file.describe_value(last_index), is_dry ? "no rain falls in" : "it applies for",
                    axis.duration_s - times_s.back()));
  }

  std::vector<RainSample> samples = {{0, 0}};
  for (size_t index = 0; index <= last_index; ++index) {
    extend_rain(samples, index == 0 ? 0 : rates_mm_per_h[index - 1], std::min(times_s[index], axis.duration_s));
  }
  extend_rain(samples, rates_mm_per_h.back(), axis.duration_s);
  return samples;
}

}  // namespace flood
