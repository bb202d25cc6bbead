// Finds the programs that the arguments of `neap-flood collect` refer to.
#pragma once

#include <absl/time/time.h>
#include <neap/client.h>

#include <optional>
#include <string>
#include <vector>

#include "tool/pending_attempts.h"

namespace flood {

struct SelectedForecast {
  std::string name;
  std::string program_id;
  std::string error;        ///< If not empty, why the name has no forecast that may be published.
  bool is_removed = false;  ///< The latest attempt is recent, but its program has been removed. `error` says so.
  std::optional<absl::Time> submit_time;  ///< By the submitter's clock, if it was selected by name.
  std::string source;  ///< Likewise, from describe_scenario_source. It is empty for a release before 0.8.0.
  std::vector<std::string> superseded_program_ids;  ///< Likewise.
};

/// An argument is a program id, or a name, which selects its latest attempt unless that failed or is older than
/// `max_age_hours`. Without arguments, it selects every name of `project`.
std::vector<SelectedForecast> select_forecasts(neap::Client& client, const PendingAttempts& pending,
                                               const std::string& project, const std::vector<std::string>& arguments,
                                               double max_age_hours);

std::string format_whole_seconds(absl::Time time);

}  // namespace flood
