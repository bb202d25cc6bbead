// The cluster's history. The contracts are those of the functions of the same name in <neap/client.h>.
#pragma once

#include <neap/history.h>

#include "client/request_channel.h"

namespace neap {

using UnixClock = std::function<int64_t()>;

/// `since_unix_ms` and the times of the result are by `get_unix_ms`, even if a site's date is wrong. If it is empty,
/// they are by the sites' clocks.
ClusterHistory get_history(RequestChannel& channel, int64_t since_unix_ms, const UnixClock& get_unix_ms = {});
/// `program` is a random id.
void report_failure(RequestChannel& channel, const ProgramUid& program, std::string_view name, std::string_view error);

}  // namespace neap
