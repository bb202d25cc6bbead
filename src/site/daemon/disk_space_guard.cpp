#include "daemon/disk_space_guard.h"

#include <fcntl.h>

#include "base/system_call.h"
#include "membership/site_record.h"
#include "platform/real/disk_space.h"
#include "platform/real/disk_storage.h"
#include "platform/real/site_file_store.h"

namespace neap {
namespace {

constexpr uint64_t kMinFreeBytes = uint64_t{64} << 20;
constexpr uint64_t kMinFreeBytesAfterFailure = uint64_t{1} << 30;
constexpr const char* kMarkerFileName = "disk-was-full";
constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr uint64_t kChecksPerWarning = 600;

std::filesystem::path find_existing_ancestor(const std::filesystem::path& path) {
  std::filesystem::path ancestor = std::filesystem::absolute(path);
  for (std::error_code error; !std::filesystem::exists(ancestor, error) && ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

bool may_be_awaited(RealEventLoop& loop, const std::filesystem::path& data_directory) try {
  if (std::error_code error; std::filesystem::is_empty(data_directory, error) || error) {
    return false;
  }
  const std::optional<SiteRecord> record = read_site_record(*open_disk_storage(loop, data_directory));
  return record && (record->view.is_voter(record->site) ||
                    std::ranges::any_of(record->view.shards,
                                        [&](const auto& entry) { return entry.second.depends_on(record->site); }));
} catch (const StorageError&) {
  return false;  // The start reports it, if it persists.
}

}  // namespace

bool wait_for_disk_space(RealEventLoop& loop, spdlog::logger& logger, const std::filesystem::path& data_directory,
                         const std::function<bool()>& is_stopping) {
  const std::filesystem::path marker = data_directory / kMarkerFileName;
  std::error_code ignored;  // Opening the store reports an inaccessible directory.
  for (uint64_t check_count = 0;; ++check_count) {
    const bool has_failed = std::filesystem::exists(marker, ignored);
    const uint64_t required_bytes = has_failed ? kMinFreeBytesAfterFailure : kMinFreeBytes;
    release_cache_space(data_directory, [required_bytes](const std::filesystem::path& path) {
      return is_cache_space_needed(path) || is_disk_full(path, required_bytes);
    });
    if (!is_disk_full(find_existing_ancestor(data_directory), required_bytes)) {
      std::filesystem::remove(marker, ignored);
      return true;
    }
    if (check_count == 0 && !has_failed && may_be_awaited(loop, data_directory)) {
      logger.warn("the disk of data directory {} is nearly full, but the cluster may need this site to resume",
                  data_directory.string());
      return true;
    }
    if (check_count % kChecksPerWarning == 0) {
      logger.warn(
          "the disk of data directory {} is full: the site joins once {} MiB, or a quarter of its space, are free",
          data_directory.string(), required_bytes >> 20);
    }
    if (loop.run_until(is_stopping, kCheckInterval)) {
      return false;
    }
  }
}

void record_full_disk(const std::filesystem::path& data_directory) {
  if (is_disk_full(data_directory, kMinFreeBytes)) {
    const FileDescriptor marker(data_directory / kMarkerFileName, O_WRONLY | O_CREAT);  // It needs no data block.
  }
}

}  // namespace neap
