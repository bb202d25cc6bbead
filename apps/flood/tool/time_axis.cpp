#include "tool/time_axis.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <vector>

#include "tool/error.h"

namespace flood {
namespace {

struct UsualInterval {
  double length_s = INFINITY;
  size_t count = 0;
};

/// Returns the interval that most of the series has, within a logger's jitter, if there is one.
UsualInterval find_usual_interval(std::span<const double> times_s) {
  std::vector<double> intervals_s;
  for (size_t index = 1; index < times_s.size(); ++index) {
    intervals_s.push_back(times_s[index] - times_s[index - 1]);
  }
  if (intervals_s.empty()) {
    return {};
  }
  std::ranges::sort(intervals_s);
  const double median_s = intervals_s[intervals_s.size() / 2];
  const size_t usual_count = std::ranges::count_if(
      intervals_s, [&](double interval_s) { return std::abs(interval_s - median_s) < 0.05 * median_s; });
  return 2 * usual_count > intervals_s.size() ? UsualInterval{median_s, usual_count} : UsualInterval{};
}

std::optional<Timestamp> parse_iso_8601(const std::string& text) {
  for (const char* format :
       {"%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    for (const bool has_offset : {false, true}) {
      absl::Time time;
      // The year check rejects day-first dates such as 01-02-24.
      if (text.find('-') == 4 &&
          absl::ParseTime(std::string(format) + (has_offset ? "%Ez" : ""), text, &time, nullptr)) {
        absl::Time local_time = time;
        if (has_offset) {
          absl::ParseTime(format, text.substr(0, text.find_last_of("+-Zz")), &local_time, nullptr);
        }
        return is_utc_offset(local_time - time) ? std::optional(Timestamp{time, has_offset}) : std::nullopt;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_utc_offset(absl::Duration offset) {
  return offset >= absl::Hours(-12) && offset <= absl::Hours(14) && offset % absl::Minutes(15) == absl::ZeroDuration();
}

std::optional<Timestamp> parse_timestamp(const std::string& text, DateOrder order) {
  const std::optional<Timestamp> timestamp = parse_iso_8601(text);
  return timestamp ? timestamp : parse_iso_8601(convert_to_iso_8601(text, order).value_or(""));
}

std::string format_timestamp(const Timestamp& start, double elapsed_s) {
  return absl::FormatTime(start.has_offset ? "%Y-%m-%dT%H:%M:%E*SZ" : "%Y-%m-%dT%H:%M:%E*S",
                          start.time + absl::Seconds(elapsed_s), absl::UTCTimeZone());
}

std::optional<Deadline> parse_deadline(const std::string& text) {
  const auto convert_to_deadline = [](const Timestamp& timestamp) {
    // Unlike absl::LocalTimeZone(), the C library understands a POSIX rule in TZ.
    std::tm local_time = absl::ToTM(timestamp.time, absl::UTCTimeZone());
    local_time.tm_isdst = -1;
    return absl::ToChronoTime(timestamp.has_offset ? timestamp.time : absl::FromTimeT(std::mktime(&local_time)));
  };
  if (const std::optional<Timestamp> timestamp = parse_timestamp(text)) {
    return convert_to_deadline(*timestamp);
  }
  for (const int day_offset : {-1, 0, 1, 2}) {
    const absl::CivilDay day = absl::ToCivilDay(absl::Now(), absl::UTCTimeZone()) + day_offset;
    const std::optional<Timestamp> timestamp = parse_iso_8601(absl::FormatCivilTime(day) + "T" + text);
    if (timestamp && convert_to_deadline(*timestamp) > Deadline::clock::now()) {
      return convert_to_deadline(*timestamp);
    }
  }
  return std::nullopt;
}

void TimeAxis::check_times(std::span<const double> times_s,
                           const std::function<std::string(size_t index)>& describe_time,
                           const std::function<bool(const TimeGap& gap)>& accept_gap) const {
  if (const auto time = std::ranges::adjacent_find(times_s, std::greater_equal()); time != times_s.end()) {
    throw_error("{} is not after the previous time; times must increase", describe_time(time - times_s.begin() + 1));
  }
  const UsualInterval usual = find_usual_interval(times_s);
  const double limit_s = max_gap_s > 0 ? max_gap_s : 1.5 * usual.length_s;
  for (size_t index = 1; index < times_s.size() && times_s[index - 1] < duration_s; ++index) {
    if (const double interval_s = times_s[index] - times_s[index - 1];
        interval_s > limit_s && times_s[index] > 0 && (max_gap_s > 0 || !accept_gap({index, usual.count}))) {
      throw_error(
          "{} follows a gap of {} s, but {} is {} s; supply the missing values, or set max_gap_s = {} in the scenario",
          describe_time(index), interval_s, max_gap_s > 0 ? "max_gap_s" : "the usual interval",
          max_gap_s > 0 ? max_gap_s : usual.length_s, interval_s);
    }
  }
}

}  // namespace flood
