#pragma once

#include <filesystem>
#include <memory>

#include "platform/file_store.h"
#include "platform/real/real_event_loop.h"

namespace neap {

/// Returns a store whose files are in `directory`, which the first write creates. One thread does all its I/O.
///
/// A file holds its size as a u64, the u64 checksum of each chunk, and then its contents.
///
/// A write fails unless it leaves `reserved_bytes` free, or a quarter of a small disk. The default is for the site's
/// Storage, which cannot survive a full disk.
std::unique_ptr<FileStore> open_disk_file_store(RealEventLoop& loop, const std::filesystem::path& directory,
                                                uintmax_t reserved_bytes = uintmax_t{1} << 30U);

}  // namespace neap
