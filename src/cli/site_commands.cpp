#include "cli/site_commands.h"

#include <iostream>

#include "cli/exit_code.h"
#include "daemon/stop_signals.h"
#include "platform/real/cluster_key.h"
#include "supervisor/control_socket.h"

namespace neap::cli {

void run_site_command(const DaemonOptions& site, const SupervisorOptions& supervisor, const HttpOptions& http) try {
  // They stay pending until they have a handler, and the threads of the HTTP service never receive them.
  mask_stop_signals(SIG_BLOCK);
  const auto run_with_http = [&http](const DaemonOptions& options) {
    std::shared_ptr<void> http_service;
    if (!http.listen_address.empty()) {
      http_service = start_http_service(http, options.listen_address, options.key_file);
    }
    return run_site(options);
  };
  if (supervisor.schedule_entries.empty() && supervisor.control_socket.empty()) {
    run_with_http(site);
    return;
  }
  // Mistakes are reported now, not when the next period starts.
  load_key_file(site.key_file);
  check_key_file_permissions(site.key_file);
  check_join_options(site);
  if (!http.listen_address.empty()) {
    check_http_options(http);
  }
  supervise_site(supervisor, site, run_with_http);
} catch (const SiteConflictError& error) {
  throw CommandError(ExitCode::kUsage, error.what());
}

void run_control_command(const std::filesystem::path& control_socket, std::string_view request) {
  std::cout << send_control_request(control_socket, request) << '\n';
}

}  // namespace neap::cli
