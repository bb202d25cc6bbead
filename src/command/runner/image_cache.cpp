#include "command/runner/image_cache.h"

#include <sys/file.h>

#include <fstream>
#include <map>

#include "command/file_tree.h"

namespace neap::command {
namespace {

namespace fs = std::filesystem;

/// For the images that no runner uses.
constexpr uint64_t kMaxUnusedImageBytes = uint64_t{8} << 30;

std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

/// Returns nothing unless `image` is complete.
std::optional<uint64_t> read_image_size(const fs::path& image) {
  std::string boot_id;
  uint64_t byte_count = 0;
  const bool is_complete = std::ifstream(image / "stamp") >> boot_id >> byte_count && boot_id == read_boot_id();
  return is_complete ? std::optional(byte_count) : std::nullopt;
}

void evict_unused_images(const fs::path& cache_directory) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> images;
  for (const fs::directory_entry& image : fs::directory_iterator(cache_directory)) {
    images.emplace(image.last_write_time(), image.path());
  }
  uint64_t unused_bytes = 0;
  for (const auto& [use_time, image] : images) {
    if (lock_directory(image, LOCK_EX | LOCK_NB).is_open()) {
      const std::optional<uint64_t> byte_count = read_image_size(image);
      unused_bytes += byte_count.value_or(0);
      if (!byte_count || unused_bytes > kMaxUnusedImageBytes) {
        fs::remove(image / "stamp");
        remove_tree(image);
      }
    }
  }
}

}  // namespace

FileDescriptor lock_directory(const fs::path& directory, int operation) {
  fs::create_directories(directory);
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_CLOEXEC), directory.c_str());
  if (const int result = ::flock(lock.get_number(), operation); result != 0 && errno == EWOULDBLOCK) {
    return {};
  } else {
    check_system_call(result, "flock");
  }
  return lock;
}

CachedImage::CachedImage(const fs::path& cache_directory, const std::string& digest,
                         const std::function<uint64_t(const fs::path& tree)>& unpack_tree)
    : tree_(cache_directory / digest / "tree") {
  const fs::path image = tree_.parent_path();
  const FileDescriptor cache_lock = lock_directory(cache_directory, LOCK_EX);
  lock_ = lock_directory(image, LOCK_SH);
  if (!read_image_size(image)) {
    evict_unused_images(cache_directory);
    const uint64_t byte_count = unpack_tree(tree_);
    std::ofstream(image / "stamp") << read_boot_id() << ' ' << byte_count;
  }
  fs::last_write_time(image, fs::file_time_type::clock::now());
}

}  // namespace neap::command
