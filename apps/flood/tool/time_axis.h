// The common time axis of a scenario's input series.
#pragma once

#include <absl/time/time.h>

#include <chrono>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "tool/date_text.h"

namespace flood {

struct Timestamp {
  absl::Time time;  ///< As if in UTC, when there is no offset.
  bool has_offset = false;
};

/// Returns whether a time zone may have `offset`.
bool is_utc_offset(absl::Duration offset);

/// Accepts ISO 8601 dates and times, and the forms of convert_to_iso_8601.
std::optional<Timestamp> parse_timestamp(const std::string& text, DateOrder order = DateOrder::kUnknown);
std::string format_timestamp(const Timestamp& start, double elapsed_s = 0);

using Deadline = std::chrono::system_clock::time_point;

/// Accepts a timestamp, or a time of day, which means its next occurrence. Without an offset, both are local times.
std::optional<Deadline> parse_deadline(const std::string& text);
inline constexpr std::string_view kDeadlineSyntax = "a time of day such as \"06:30\", or an ISO 8601 timestamp";

/// An interval that is over 1.5 times as long as most intervals of its series.
struct TimeGap {
  size_t end_index = 0;
  size_t usual_interval_count = 0;
};

struct TimeAxis {
  double duration_s = 0;
  std::optional<Timestamp> start;  ///< The scenario's `start_time`, or else the first timestamp that was read.
  double max_gap_s = 0;            ///< If 0, a series is checked against its own usual interval.

  /// Throws if `times_s` do not increase, or have a gap within the forecast. `describe_time` starts the message.
  /// `accept_gap` may exempt a gap, unless `max_gap_s` is set.
  void check_times(std::span<const double> times_s, const std::function<std::string(size_t index)>& describe_time,
                   const std::function<bool(const TimeGap& gap)>& accept_gap) const;
};

}  // namespace flood
