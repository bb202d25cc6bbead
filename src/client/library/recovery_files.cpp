#include "client/library/recovery_files.h"

#include <absl/strings/numbers.h>

#include "platform/real/file_system.h"

namespace neap {
namespace {

/// Each count is the name of an empty file, so concurrent clients need no lock.
class RecoveryFiles final : public RecoveryMemory {
 public:
  explicit RecoveryFiles(const std::filesystem::path& state_directory)
      : directory_(state_directory / "neap" / "recoveries") {}

  uint64_t load_count(const Uid& cluster_id) const override {
    uint64_t max_count = 0;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(describe_location(cluster_id), error), end; !error && entry != end;
         entry.increment(error)) {
      if (uint64_t count = 0; absl::SimpleAtoi(entry->path().filename().string(), &count)) {
        max_count = std::max(max_count, count);
      }
    }
    return max_count;
  }

  void save_count(const Uid& cluster_id, uint64_t recovery_count) override {
    const std::filesystem::path directory = describe_location(cluster_id);
    try {
      create_synced_directories(directory);
    } catch (const std::system_error&) {
      return;  // A client with no writable home directory remembers the count only while it runs.
    }
    const FileDescriptor file(directory / std::to_string(recovery_count), O_WRONLY | O_CREAT);
    sync_directory(directory);
  }

  std::string describe_location(const Uid& cluster_id) const override { return directory_ / format_uid(cluster_id); }

 private:
  std::filesystem::path directory_;
};

}  // namespace

std::shared_ptr<RecoveryMemory> open_recovery_files() {
  if (const char* directory = std::getenv("XDG_STATE_HOME"); directory != nullptr && *directory == '/') {
    return std::make_shared<RecoveryFiles>(directory);
  }
  if (const char* home = std::getenv("HOME"); home != nullptr && *home == '/') {
    return std::make_shared<RecoveryFiles>(std::filesystem::path(home) / ".local" / "state");
  }
  return nullptr;
}

}  // namespace neap
