#include "platform/real/site_file_store.h"

#include "platform/cache_files.h"

namespace neap {
namespace {

/// The cache leaves this much free for checkpoints, spill files and the desktop's user.
constexpr uintmax_t kCacheReservedBytes = uintmax_t{10} << 30U;

class SiteFileStore final : public FileStore {
 public:
  SiteFileStore(RealEventLoop& loop, const std::filesystem::path& data_directory)
      : checkpoints_(open_disk_file_store(loop, data_directory / "checkpoints")),
        cache_(open_disk_file_store(loop, data_directory / "bodies", kCacheReservedBytes)) {}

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
};

}  // namespace

std::unique_ptr<FileStore> open_site_file_store(RealEventLoop& loop, const std::filesystem::path& data_directory) {
  return std::make_unique<SiteFileStore>(loop, data_directory);
}

}  // namespace neap
