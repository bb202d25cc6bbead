// The rows of `neap exec --each`. A malformed file or argument throws CommandError with ExitCode::kUsage.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace neap::cli {

/// Returns `arguments` for each row of the CSV file, with that row's text for each {column}. {{name}} gives {name}.
/// The delimiter is the comma, semicolon or tab of the header. Empty rows are skipped.
std::vector<std::vector<std::string>> expand_arguments(const std::filesystem::path& csv_path,
                                                       const std::vector<std::string>& arguments);

}  // namespace neap::cli
