// The verdict on each running or recent program that the dashboard and the command line show.
#pragma once

#include <neap/history.h>

namespace neap {

/// From the most urgent to the least.
enum class Outlook : uint8_t {
  kFailed,
  kStalled,
  kLate,    ///< It ended after its deadline, or even its earliest estimate does.
  kAtRisk,  ///< Its deadline lies between the two ends of its estimate.
  kCancelled,
  kUnavailable,  ///< The sites that hold its record do not answer.
  kQueued,       ///< Programs with earlier deadlines have the cores.
  kTooEarlyToTell,
  kOnTrack,
  kRunning,  ///< It has no deadline, or reports no progress.
  kSucceeded,
};

struct ProgramProgress {
  ProgramInfo program;
  Outlook outlook = Outlook::kRunning;
  // All three are 0 unless the program is running and has an estimate.
  int64_t earliest_finish_unix_ms = 0;
  int64_t expected_finish_unix_ms = 0;
  int64_t latest_finish_unix_ms = 0;
  bool is_late = false;  ///< It has missed its deadline, or is expected to.
  std::string note;      ///< The reason for the outlook, and the last restart.
};

std::string_view get_outlook_name(Outlook outlook);

/// Returns the open programs and those whose end is in `history`, by outlook and then by priority.
std::vector<ProgramProgress> assess_programs(ClusterHistory history, const ClusterStatus& status, int64_t unix_ms);

/// Adds the programs of `earlier` that an incomplete history has omitted from `programs`.
void add_unavailable_programs(const std::vector<ProgramProgress>& earlier, std::vector<ProgramProgress>& programs);

/// Returns a sentence such as "desk7:7400 left".
std::string format_event(const ClusterEvent& event);

}  // namespace neap
