#pragma once

#include <spdlog/logger.h>

#include "platform/event_loop.h"

namespace neap {

/// Returns a logger that stamps lines with the time of `clock` and with `name`. NEAP_SIMULATION_LOG sets its level.
spdlog::logger create_simulated_logger(const EventLoop& clock, const std::string& name);

}  // namespace neap
