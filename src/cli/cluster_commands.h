// `neap cluster up` and `down`: site processes on this machine.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>

#include "cli/site_config.h"

namespace neap::cli {

struct ClusterOptions {
  std::filesystem::path directory;
  std::chrono::milliseconds timeout = std::chrono::seconds(120);
  bool is_json = false;
  // The remaining fields are those of `up`.
  std::optional<size_t> site_count;  ///< By default, as many as the directory has.
  std::string host = "127.0.0.1";
  std::filesystem::path key_file;  ///< Copied into the directory. By default, a new cluster gets a new key.
  OptionValues site_options;       ///< They replace the same options of earlier `up` commands.
};

/// Starts the sites of the directory that are not running, and adds sites up to `site_count`. Returns once all have
/// joined and the shards are as well replicated as the number of sites allows. A failure stops the sites it started.
void start_cluster(const ClusterOptions& options);

/// Makes the running sites of the directory leave, and returns once they have exited. Their data stays.
void stop_cluster(const ClusterOptions& options);

}  // namespace neap::cli
