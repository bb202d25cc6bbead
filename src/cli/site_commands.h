// `neap site`, `pause` and `resume`.
#pragma once

#include "monitor/http_service.h"
#include "supervisor/supervisor.h"

namespace neap::cli {

/// Runs a site, under a supervisor if it has a schedule or a control socket.
void run_site_command(const DaemonOptions& site, const SupervisorOptions& supervisor, const HttpOptions& http);
void run_control_command(const std::filesystem::path& control_socket, std::string_view request);

}  // namespace neap::cli
