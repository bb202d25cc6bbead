// Starts and stops a site by its schedule and by pause requests. The site is a child process, so all its memory is
// returned when it leaves. There are three modes:
//
//   working  in a period and not paused;
//   storage  otherwise, while the cluster may still need this site's replicas or vote: the child has no workers;
//   away     otherwise, and during a suspend of the machine: there is no child.
//
// Every change of mode is a graceful leave and a new start, so the protocols see nothing but leaves and restarts.
#pragma once

#include <functional>

#include "daemon/daemon.h"

namespace neap {

struct SupervisorOptions {
  std::vector<std::string> schedule_entries;  ///< See Schedule.
  std::filesystem::path control_socket;       ///< If empty, the site cannot be paused.
};

using SiteFunction = std::function<SiteExit(const DaemonOptions&)>;

/// Calls `run_child` in a forked process for each start, so the caller must have no other thread. Returns once the site
/// has left after SIGTERM or SIGINT. Throws if a child fails.
void supervise_site(const SupervisorOptions& options, const DaemonOptions& site, const SiteFunction& run_child);

}  // namespace neap
