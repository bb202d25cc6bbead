#include "platform/real/disk_file_store.h"

#include <fmt/format.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "platform/real/file_recycler.h"
#include "platform/real/file_system.h"

namespace neap {
namespace {

namespace fs = std::filesystem;

/// Files are padded to a multiple of this, which direct writes require. Those of disk format 2 are not padded.
constexpr size_t kSectorBytes = 4096;
constexpr size_t kMaxPieceSectorCount = 1024;
constexpr Duration kSpareFileTimeout = std::chrono::seconds(10);
/// Consecutive writes are started together, so that they share the file system's journal commits.
constexpr size_t kMaxGroupSize = 32;

/// Calls read() or write() until all of `bytes` is transferred.
template <class Byte>
void transfer_bytes(auto system_call, const char* call_name, const FileDescriptor& file, std::span<Byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(system_call(file.get_number(), bytes.data(), bytes.size()));
    if (check_system_call(count, call_name) == 0) {
      throw std::system_error(EIO, std::generic_category(), call_name);
    }
    bytes = bytes.subspan(count);
  }
}

struct alignas(kSectorBytes) Sector {
  std::array<std::byte, kSectorBytes> bytes;
};

/// A file has the size of its contents, their checksums, and the contents.
size_t count_file_bytes(size_t size) { return (1 + count_checksum_chunks(size)) * sizeof(uint64_t) + size; }
size_t count_sectors(size_t byte_count) { return (byte_count + kSectorBytes - 1) / kSectorBytes; }

/// Bypasses the page cache if the file system can: the file is rarely read, and the cache belongs to the desktop's
/// user.
void write_sectors(const FileDescriptor& file, std::span<const std::byte> bytes) {
  if (::fcntl(file.get_number(), F_SETFL, O_DIRECT) == 0) {
    bytes = bytes.subspan(std::max<ssize_t>(::write(file.get_number(), bytes.data(), bytes.size()), 0));
  }
  if (!bytes.empty()) {
    ::fcntl(file.get_number(), F_SETFL, 0);
    transfer_bytes(::write, "write", file, bytes);
    ::sync_file_range(file.get_number(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
}

std::optional<Buffer> read_contents(const fs::path& path) try {
  const FileDescriptor file(path, O_RDONLY);
  const uintmax_t file_bytes = fs::file_size(path);
  uint64_t size = 0;
  transfer_bytes(::read, "read", file, std::as_writable_bytes(std::span(&size, 1)));
  if (size > file_bytes || count_sectors(count_file_bytes(size)) != count_sectors(file_bytes)) {
    return std::nullopt;
  }
  Buffer contents = Buffer::allocate(size);
  transfer_bytes(::read, "read", file, std::as_writable_bytes(contents.allocate_checksums()));
  transfer_bytes(::read, "read", file, std::span(contents.get_mutable_data(), size));
  return contents.is_intact() ? std::optional(contents) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

class DiskFileStore final : public FileStore {
 public:
  DiskFileStore(RealEventLoop& loop, fs::path directory, uintmax_t reserved_bytes)
      : loop_(loop), directory_(std::move(directory)), reserved_bytes_(reserved_bytes) {}

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    std::error_code error;  // The directory may not exist yet.
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
      if (entry.path().extension() == FileRecycler::kPartialExtension) {
        fs::remove(entry.path(), error);
      } else {
        names.push_back(entry.path().filename());
      }
    }
    return names;
  }

  void write_file(std::string name, Buffer contents, WriteHandler on_written) override {
    add_operation({Operation::Kind::kWrite, std::move(name), std::move(contents)},
                  [on_written = std::move(on_written)](const Operation& write) mutable { on_written(write.error); });
  }

  void read_file(std::string name, ReadHandler on_read) override {
    add_operation({Operation::Kind::kRead, std::move(name)},
                  [on_read = std::move(on_read)](const Operation& read) mutable { on_read(read.contents); });
  }

  void remove_file(std::string name) override {
    add_operation({Operation::Kind::kRemove, std::move(name)}, [](const Operation& /*removal*/) {});
  }

 private:
  struct Operation {
    enum class Kind : uint8_t { kWrite, kRead, kRemove };

    Kind kind = Kind::kWrite;
    std::string name;
    std::optional<Buffer> contents;
    std::string error;
  };
  using Completion = absl::AnyInvocable<void(const Operation& operation)>;

  void add_operation(Operation operation, Completion on_complete) {
    if (!thread_.joinable()) {
      thread_ = std::jthread([this](const std::stop_token& stop) { run_operations(stop); });
    }
    completions_->push_back(std::move(on_complete));
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(operation));
    queue_changed_.notify_one();
  }

  /// Returns consecutive operations of one kind, or none once `stop` is requested.
  std::vector<Operation> take_group(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const auto has_operation = [this] { return !queue_.empty(); };
    if (!queue_changed_.wait_for(lock, stop, kSpareFileTimeout, has_operation)) {
      lock.unlock();
      recycler_.delete_spare_files();
      sectors_ = std::vector<Sector>();
      lock.lock();
      queue_changed_.wait(lock, stop, has_operation);
    }
    std::vector<Operation> group;
    while (!stop.stop_requested() && !queue_.empty() && group.size() < kMaxGroupSize &&
           (group.empty() || queue_.front().kind == group.front().kind)) {
      group.push_back(std::move(queue_.front()));
      queue_.pop_front();
    }
    return group;
  }

  void run_operations(const std::stop_token& stop) {
    for (auto group = take_group(stop); !group.empty(); group = take_group(stop)) {
      const std::string error = group.front().kind == Operation::Kind::kWrite ? write_group(group) : "";
      std::vector<std::string> removed_names;
      for (Operation& operation : group) {
        operation.error = error;
        if (operation.kind == Operation::Kind::kRead) {
          operation.contents = read_contents(directory_ / operation.name);
        } else if (operation.kind == Operation::Kind::kRemove) {
          removed_names.push_back(operation.name);
        }
      }
      if (!removed_names.empty()) {
        recycler_.remove_files(removed_names);
      }
      loop_.post_callback([weak = std::weak_ptr(completions_), group] {
        // A callback may destroy the store.
        for (size_t index = 0; index < group.size() && !weak.expired(); ++index) {
          Completion on_complete = std::move(weak.lock()->front());
          weak.lock()->pop_front();
          on_complete(group[index]);
        }
      });
    }
  }

  /// Writes the file for `contents` in pieces, since `sectors_` is memory that cannot spill.
  void write_contents(const FileDescriptor& file, const Buffer& contents) {
    const uint64_t size = contents.size();
    sectors_.resize(std::max(sectors_.size(), std::min(count_sectors(count_file_bytes(size)), kMaxPieceSectorCount)));
    const auto piece = std::as_writable_bytes(std::span(sectors_));
    size_t filled_bytes = 0;
    for (auto bytes :
         {std::as_bytes(std::span(&size, 1)), std::as_bytes(contents.get_checksums()), contents.as_span()}) {
      while (!bytes.empty()) {
        if (filled_bytes == piece.size()) {
          write_sectors(file, piece);
          filled_bytes = 0;
        }
        const size_t byte_count = std::min(bytes.size(), piece.size() - filled_bytes);
        std::copy_n(bytes.data(), byte_count, piece.data() + filled_bytes);
        filled_bytes += byte_count;
        bytes = bytes.subspan(byte_count);
      }
    }
    const auto last_piece = piece.first(count_sectors(filled_bytes) * kSectorBytes);
    std::ranges::fill(last_piece.subspan(filled_bytes), std::byte{});
    write_sectors(file, last_piece);
    if (!contents.is_intact()) {
      throw std::runtime_error("checksum mismatch in memory");
    }
  }

  void check_free_space(const std::vector<Operation>& group) const {
    uintmax_t byte_count = 0;
    for (const Operation& write : group) {
      byte_count += write.contents.value_or(Buffer()).size();
    }
    if (const fs::space_info space = fs::space(directory_);
        space.available < byte_count + std::min(reserved_bytes_, space.capacity / 4)) {
      throw std::runtime_error(fmt::format("only {} bytes of disk space are free", space.available));
    }
  }

  /// Returns an empty string if all files are synced.
  std::string write_group(const std::vector<Operation>& group) {
    std::vector<fs::path> paths;
    try {
      if (!fs::exists(directory_)) {
        create_synced_directories(directory_);
      }
      check_free_space(group);
      std::vector<FileDescriptor> files;
      for (const Operation& write : group) {
        const Buffer contents = write.contents.value_or(Buffer());
        const auto file_bytes = static_cast<off_t>(count_sectors(count_file_bytes(contents.size())) * kSectorBytes);
        const FileDescriptor& file =
            files.emplace_back(paths.emplace_back(recycler_.take_path(file_bytes)), O_WRONLY | O_CREAT);
        check_system_call(file.get_number(), "open");
        write_contents(file, contents);
        if (::lseek(file.get_number(), 0, SEEK_END) != file_bytes) {
          check_system_call(::ftruncate(file.get_number(), file_bytes), "ftruncate");
        }
      }
      for (const FileDescriptor& file : files) {
        check_system_call(::fdatasync(file.get_number()), "fdatasync");
        ::posix_fadvise(file.get_number(), 0, 0, POSIX_FADV_DONTNEED);
      }
      for (size_t index = 0; index < group.size(); ++index) {
        fs::rename(paths[index], directory_ / group[index].name);
      }
      check_system_call(sync_directory(directory_) ? 0 : -1, "fsync");
      return "";
    } catch (const std::runtime_error& error) {
      for (const fs::path& path : paths) {
        ::unlink(path.c_str());
      }
      recycler_.delete_spare_files();
      return fmt::format("cannot write to {}: {}", directory_.string(), error.what());
    }
  }

  RealEventLoop& loop_;
  const fs::path directory_;
  const uintmax_t reserved_bytes_;
  /// One for each unfinished operation. Only the loop's thread runs or destroys them.
  const std::shared_ptr<std::deque<Completion>> completions_ = std::make_shared<std::deque<Completion>>();
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<Operation> queue_;
  // Only `thread_` uses these two.
  FileRecycler recycler_{directory_};
  std::vector<Sector> sectors_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<FileStore> open_disk_file_store(RealEventLoop& loop, const fs::path& directory,
                                                uintmax_t reserved_bytes) {
  return std::make_unique<DiskFileStore>(loop, directory, reserved_bytes);
}

}  // namespace neap
