#pragma once

#include <lmdb.h>

#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "base/system_call.h"
#include "platform/real/lmdb_page_check.h"
#include "platform/real/mapped_read_guard.h"
#include "platform/storage.h"

namespace neap {

/// A store of this or a later version can be opened. It then has kDiskFormatVersion, so an older build refuses it.
inline constexpr uint32_t kOldestDiskFormatVersion = 1;

/// Another process uses the data directory.
class StorageLockedError : public StorageError {
 public:
  using StorageError::StorageError;
};

/// A blocking, thread-safe key-value store in one LMDB file. A failure throws StorageError, or exits the process if it
/// raises a signal.
///
/// The record "version" holds kDiskFormatVersion in decimal. The record "d<key>" holds a message stream of one message,
/// followed by a 64-bit checksum of the key and that stream. The record "sum" holds the digest in decimal: the sum of
/// all those checksums modulo 2^64. It proves that the records are those of one commit.
class LmdbStore {
 public:
  /// Creates `data_directory` if needed and locks it.
  explicit LmdbStore(const std::filesystem::path& data_directory);

  void scan_prefix(std::string_view prefix, const Storage::Visitor& visitor);
  /// Applies `mutations` atomically and syncs them. If they change nothing, it writes to the device only if
  /// `is_write_required`. Returns whether it has written.
  bool commit_mutations(const std::vector<Mutation>& mutations, bool is_write_required = false);
  /// Reads the next few records from the device and verifies them and their index pages. Returns false at the end of a
  /// pass.
  bool scrub_records();
  /// See Storage::get_file_id().
  uint64_t read_file_id() const;

 private:
  class Transaction;
  using RecordVisitor = std::function<void(std::string_view key, Message value, uint64_t checksum)>;

  void create_file();
  void scan_records(std::string_view prefix, const RecordVisitor& visitor);
  /// Adds to `touched_bytes_`, and unmaps all pages once it is large. Pointers into the map stay valid.
  void count_touched_bytes(size_t byte_count);
  void locate_map();
  void check_status(int status, std::string_view action) const;
  [[noreturn]] void fail_corrupt(std::string_view reason) const;
  void open_environment(const std::filesystem::path& path);
  int get_descriptor() const;
  MDB_envinfo get_information() const;
  MDB_stat get_statistics() const;
  void resize_map(size_t map_bytes);
  void read_format_version();
  void verify_meta_pages() const;
  void verify_records();

  std::filesystem::path path_;
  GuardedFile file_;  ///< Its map is empty while the address is unknown.
  FileDescriptor lock_file_;
  /// Replaces LMDB's lock file, and keeps the map from moving during a scan. A visitor may start another scan.
  std::recursive_mutex mutex_;
  std::unique_ptr<MDB_env, void (*)(MDB_env*)> environment_;
  size_t touched_bytes_ = 0;  ///< An estimate of the map's resident pages.
  std::string scrub_key_;     ///< Where the pass continues.
  // The state after the last commit.
  uint32_t format_version_ = 0;  ///< 0 before the first.
  uint64_t digest_ = 0;
  uint64_t transaction_id_ = 0;
  std::array<std::string, kLmdbMetaPageCount> meta_pages_;
};

}  // namespace neap
