#pragma once

#include <spdlog/logger.h>

namespace neap {

/// Returns a logger that writes to stderr. With the format "json", each line is an object with the keys time (UTC),
/// level and message. Throws std::runtime_error for an unknown `level_name`.
spdlog::logger create_logger(const std::string& level_name, const std::string& format_name);

}  // namespace neap
