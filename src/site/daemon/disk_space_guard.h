// Keeps a site with a full disk from joining, taking replicas and failing again at each restart.
#pragma once

#include <spdlog/logger.h>

#include <filesystem>

#include "platform/real/real_event_loop.h"

namespace neap {

/// Runs `loop` until the disk of `data_directory` has enough free space to join. Returns false once `is_stopping`
/// holds. It does not wait if no write has failed and the cluster may wait for this site's vote or replicas.
bool wait_for_disk_space(RealEventLoop& loop, spdlog::logger& logger, const std::filesystem::path& data_directory,
                         const std::function<bool()>& is_stopping);

/// Call it after a StorageError. If the disk is full, the next wait_for_disk_space() requires more free space, because
/// the exit itself frees some.
void record_full_disk(const std::filesystem::path& data_directory);

}  // namespace neap
