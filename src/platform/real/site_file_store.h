#pragma once

#include <functional>

#include "platform/real/disk_file_store.h"

namespace neap {

using DiskPredicate = std::function<bool(const std::filesystem::path& data_directory)>;

/// Returns whether other files have taken half of the space that the cache leaves free.
bool is_cache_space_needed(const std::filesystem::path& data_directory);
/// Removes the cache's files if `is_space_needed` holds. Their user notices a missing file when it reads it.
void release_cache_space(const std::filesystem::path& data_directory,
                         const DiskPredicate& is_space_needed = is_cache_space_needed);

/// Returns the FileStore of a data directory: `bodies/` has the files with kCacheFilePrefix, and `checkpoints/` the
/// rest. A thread calls release_cache_space() every `check_interval`.
std::unique_ptr<FileStore> open_site_file_store(RealEventLoop& loop, const std::filesystem::path& data_directory,
                                                DiskPredicate is_space_needed = is_cache_space_needed,
                                                Duration check_interval = std::chrono::seconds(1));

}  // namespace neap
