#include "platform/real/site_file_store.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "platform/cache_files.h"
#include "platform/real/disk_space.h"

namespace neap {
namespace {

/// The cache leaves this much free for checkpoints, spill files and the desktop's user.
constexpr uintmax_t kCacheReservedBytes = uintmax_t{10} << 30U;
constexpr const char* kCacheDirectoryName = "bodies";

class SiteFileStore final : public FileStore {
 public:
  SiteFileStore(RealEventLoop& loop, const std::filesystem::path& data_directory, DiskPredicate is_space_needed,
                Duration check_interval)
      : checkpoints_(open_disk_file_store(loop, data_directory / "checkpoints")),
        cache_(open_disk_file_store(loop, data_directory / kCacheDirectoryName, kCacheReservedBytes)),
        space_monitor_([=, is_space_needed = std::move(is_space_needed)](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any stopped;
          while (!stopped.wait_for(lock, stop, check_interval, [&stop] { return stop.stop_requested(); })) {
            release_cache_space(data_directory, is_space_needed);
          }
        }) {}

  std::vector<std::string> list_files() override {
    std::vector<std::string> names = checkpoints_->list_files();
    for (const std::string& name : cache_->list_files()) {
      names.push_back(std::string(kCacheFilePrefix) + name);
    }
    return names;
  }

  void write_file(std::string name, Buffer contents, WriteHandler on_written) override {
    FileStore& store = resolve_name(name);
    store.write_file(std::move(name), std::move(contents), std::move(on_written));
  }

  void read_file(std::string name, ReadHandler on_read) override {
    FileStore& store = resolve_name(name);
    store.read_file(std::move(name), std::move(on_read));
  }

  void remove_file(std::string name) override {
    FileStore& store = resolve_name(name);
    store.remove_file(std::move(name));
  }

 private:
  /// Returns the store of `name`, and replaces `name` by the one that the file has there.
  FileStore& resolve_name(std::string& name) {
    if (!name.starts_with(kCacheFilePrefix)) {
      return *checkpoints_;
    }
    name.erase(0, kCacheFilePrefix.size());
    return *cache_;
  }

  std::unique_ptr<FileStore> checkpoints_;
  std::unique_ptr<FileStore> cache_;
  std::jthread space_monitor_;
};

}  // namespace

bool is_cache_space_needed(const std::filesystem::path& data_directory) {
  std::error_code error;
  const uintmax_t capacity_bytes = std::filesystem::space(data_directory, error).capacity;
  return !error && is_disk_full(data_directory, std::min(kCacheReservedBytes, capacity_bytes / 4) / 2);
}

void release_cache_space(const std::filesystem::path& data_directory, const DiskPredicate& is_space_needed) {
  const std::filesystem::path directory = data_directory / kCacheDirectoryName;
  if (std::error_code error; std::filesystem::exists(directory, error) && is_space_needed(data_directory)) {
    std::filesystem::remove_all(directory, error);
  }
}

std::unique_ptr<FileStore> open_site_file_store(RealEventLoop& loop, const std::filesystem::path& data_directory,
                                                DiskPredicate is_space_needed, Duration check_interval) {
  return std::make_unique<SiteFileStore>(loop, data_directory, std::move(is_space_needed), check_interval);
}

}  // namespace neap
