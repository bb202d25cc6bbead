#pragma once

#include <absl/time/time.h>

namespace neap {

/// Returns the zone that the C library uses. Unlike absl::LocalTimeZone(), it understands a POSIX rule in TZ, such as
/// "CET-1CEST,M3.5.0,M10.5.0/3".
absl::TimeZone get_local_time_zone();

}  // namespace neap
