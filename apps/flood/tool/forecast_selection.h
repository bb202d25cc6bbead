// Finds the programs that the arguments of `neap-flood collect` refer to.
#pragma once

#include <neap/client.h>

#include <string>
#include <vector>

namespace flood {

struct SelectedForecast {
  std::string name;
  std::string program_id;
  std::string error;        ///< If not empty, why the name has no forecast that may be published.
  bool is_removed = false;  ///< The latest attempt is recent, but its program has been removed. `error` says so.
};

/// An argument is a program id, or a name, which selects its latest attempt unless that failed or is older than
/// `max_age_hours`. Without arguments, it selects every name.
std::vector<SelectedForecast> select_forecasts(neap::Client& client, const std::vector<std::string>& arguments,
                                               double max_age_hours);

std::string format_submit_time(const neap::ProgramInfo& program);

}  // namespace flood
