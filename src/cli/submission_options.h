// The values of `neap submit` options. A malformed one throws CommandError with ExitCode::kUsage.
#pragma once

#include <absl/time/time.h>
#include <neap/client.h>

namespace neap::cli {

/// Accepts seconds ("90") or a duration ("1h30m") from `now`, an RFC 3339 time, or "2027-01-31T06:00" in `time_zone`.
absl::Time parse_deadline(const std::string& text, absl::Time now, absl::TimeZone time_zone);

/// Accepts "KEY=FILE". The file must exist, and is read during the upload.
SubmissionInput parse_input(const std::string& text);

/// Accepts "NAME" and "NAME=DIR".
DataSetBinding parse_data_set(const std::string& text);

}  // namespace neap::cli
