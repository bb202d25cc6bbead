#pragma once

#include <filesystem>
#include <memory>

#include "platform/real/real_event_loop.h"
#include "platform/storage.h"

namespace neap {

/// Opens or creates the store in `data_directory`, and locks the directory until the result is destroyed.
///
/// Throws StorageError if the directory is locked, cannot be written, is corrupt or has another kDiskFormatVersion. A
/// later write failure is thrown out of RealEventLoop::run_loop(). The destructor syncs the pending batches without
/// calling their callbacks. All records are verified again `scrub_pause` after each pass, and damage is thrown like a
/// write failure.
std::unique_ptr<Storage> open_disk_storage(RealEventLoop& loop, const std::filesystem::path& data_directory,
                                           Duration scrub_pause = std::chrono::hours(6));

}  // namespace neap
