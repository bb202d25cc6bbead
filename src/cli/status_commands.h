// `neap status` and `leave`.
#pragma once

#include "cli/client_options.h"

namespace neap::cli {

void print_status(const ClientOptions& options);
/// Returns once the site at `address` has begun to leave.
void request_leave(const ClientOptions& options, const std::string& address);

}  // namespace neap::cli
