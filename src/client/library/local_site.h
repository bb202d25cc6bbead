// The single-machine runtime: the engine and the client service of a site, with no replication, sockets or disk.
#pragma once

#include <neap/client.h>
#include <spdlog/logger.h>

#include "platform/network.h"
#include "platform/real/real_event_loop.h"

namespace neap {

inline constexpr const char* kLocalSiteAddress = "local";

/// Starts the runtime on `loop`, and returns the client's end of an in-memory link to it, which owns the runtime.
/// `options.worker_count` is not 0. Throws std::runtime_error if the worker executable is missing.
std::unique_ptr<Network> start_local_site(RealEventLoop& loop, spdlog::logger& logger, const LocalOptions& options);

}  // namespace neap
