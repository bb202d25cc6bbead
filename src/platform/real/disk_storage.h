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
/// write failure. After `probe_interval` with no write to the device, even an empty batch causes one, so that it proves
/// that the device works.
std::unique_ptr<Storage> open_disk_storage(RealEventLoop& loop, const std::filesystem::path& data_directory,
                                           Duration scrub_pause = std::chrono::hours(6),
                                           Duration probe_interval = std::chrono::seconds(30));

}  // namespace neap
