// The faults of --slow-sites and --broken-sites. They affect a site's workers, and not its daemon.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <stop_token>

#include "driver/options.h"

namespace neap::bench {

enum class WorkerFault : uint8_t { kNone, kSlow, kKilled, kStopped };

/// The fraction of the time in which the workers of a slow site run.
inline constexpr double kSlowSiteSpeed = 0.1;

/// The faulty sites have evenly spaced indexes, and the slow ones come first.
WorkerFault get_worker_fault(const Options& options, uint32_t site);

/// Signals the children of `daemon` until a stop is requested.
void inject_worker_fault(const std::stop_token& stop_token, pid_t daemon, const std::filesystem::path& counter_file,
                         WorkerFault fault);

}  // namespace neap::bench
