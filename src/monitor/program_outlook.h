// The verdict on each running or recent program that the dashboard and the command line show.
#pragma once

#include <neap/history.h>

namespace neap {

/// From the most urgent to the least.
enum class Outlook : uint8_t {
  kFailed,
  kStalled,
  kLate,    ///< It ended after its deadline, or would even with all the cores that the pool has now.
  kAtRisk,  ///< The late end of its range is after its deadline.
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
  bool is_late = false;            ///< It has missed its deadline, or is expected to.
  std::string note;                ///< The reason for the outlook, and the last restart.
  int64_t min_finish_unix_ms = 0;  ///< A lower bound unless sites join, or 0 if there is none.
  int64_t start_unix_ms = 0;       ///< Of its first task, or 0 if it has had none.
  int64_t duration_ms = 0;         ///< From that start to its end, or to now.
  int64_t queue_ms = 0;            ///< From its submission to that start, to its end or to now.
  int64_t stall_ms = 0;            ///< As in ProgramTiming.
};

std::string_view get_outlook_name(Outlook outlook);

/// Returns the open programs and those whose end is in `history`, by outlook and then by priority. Of the
/// failures that clients have reported for one name, it has only the last, and none if that name was submitted since.
std::vector<ProgramProgress> assess_programs(ClusterHistory history, const ClusterStatus& status, int64_t unix_ms);

/// Adds the programs of `earlier` that an incomplete history has omitted from `programs`.
void add_unavailable_programs(const std::vector<ProgramProgress>& earlier, std::vector<ProgramProgress>& programs);

/// Returns a sentence such as "desk7:7400 left".
std::string format_event(const ClusterEvent& event);

}  // namespace neap
