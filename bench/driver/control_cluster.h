#pragma once

#include "driver/site_launcher.h"

namespace neap::bench {

/// With --control, starts on host 0 the two sites through which the hosts communicate. They are of this executable's
/// version, whereas the sites of --installation may speak another protocol. Otherwise, it starts nothing.
std::vector<std::unique_ptr<ChildProcess>> start_control_cluster(const Options& options, const RunDirectory& directory);

}  // namespace neap::bench
