#pragma once

#include <absl/time/time.h>

#include <bitset>
#include <string>
#include <vector>

namespace neap {

/// Weekly periods in local time. It keeps no state, so its answers are right after a clock jump or a suspend. A
/// boundary that daylight saving skips takes effect at the transition, and a repeated one at its first occurrence.
class Schedule {
 public:
  /// An entry is "18:00-07:00", "Sat-Sun" or "Fri 12:00-24:00". Without entries, the schedule always applies. Throws
  /// std::invalid_argument for a malformed entry.
  Schedule(const std::vector<std::string>& entries, absl::TimeZone time_zone);

  bool contains_time(absl::Time time) const;
  /// Returns the first start of a period after `time`, or absl::InfiniteFuture() if there are no entries.
  absl::Time find_next_start(absl::Time time) const;
  /// Returns the first time from `time` on that is in no period, or absl::InfiniteFuture() if there is none.
  absl::Time find_next_end(absl::Time time) const;

 private:
  struct Entry {
    std::bitset<7> start_days;  ///< Indexed by absl::Weekday.
    int start_minute = 0;
    int end_minute = 0;  ///< From the midnight before the start.
  };

  static Entry parse_entry(const std::string& text);
  /// Returns the start and the end of each period that starts from the day before `time` to a week after it.
  std::vector<std::pair<absl::Time, absl::Time>> list_periods(absl::Time time) const;

  std::vector<Entry> entries_;
  absl::TimeZone time_zone_;
};

}  // namespace neap
