// `neap recover`.
#pragma once

#include "cli/client_options.h"

namespace neap::cli {

/// Prints the recovery plan and its code. Executes the plan only if `confirmation_code` is that code.
void recover_cluster(const ClientOptions& options, const std::string& confirmation_code, bool accepts_stale_data);

}  // namespace neap::cli
