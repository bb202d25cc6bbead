// `neap status`, `history`, `leave` and `readmit`.
#pragma once

#include "cli/client_options.h"
#include "monitor/status_report.h"

namespace neap::cli {

/// Unless `shows_all_sites`, the table of a large cluster has only its voters and the sites that are not active.
std::string format_status(const StatusReport& report, bool shows_all_sites);
void print_status(const ClientOptions& options, bool shows_all_sites);
/// Prints the events and the programs of the last `hour_count` hours.
void print_history(const ClientOptions& options, uint32_t hour_count);
/// Returns once the site at `address` has begun to leave.
void request_leave(const ClientOptions& options, const std::string& address);
void readmit_site(const ClientOptions& options, const std::string& address);

}  // namespace neap::cli
