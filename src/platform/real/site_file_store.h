#pragma once

#include "platform/real/disk_file_store.h"

namespace neap {

/// Returns the FileStore of a data directory: `bodies/` has the files with kCacheFilePrefix, and `checkpoints/` the
/// rest.
std::unique_ptr<FileStore> open_site_file_store(RealEventLoop& loop, const std::filesystem::path& data_directory);

}  // namespace neap
