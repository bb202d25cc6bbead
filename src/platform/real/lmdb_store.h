#pragma once

#include <lmdb.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "base/system_call.h"
#include "platform/storage.h"

namespace neap {

/// A blocking, thread-safe key-value store in one LMDB file. Every failure throws StorageError.
///
/// The record "version" holds kDiskFormatVersion in decimal. The record "d<key>" holds a message stream of one message,
/// followed by a 64-bit checksum of the key and that stream.
class LmdbStore {
 public:
  /// Creates `data_directory` if needed and locks it.
  explicit LmdbStore(const std::filesystem::path& data_directory);

  void scan_prefix(std::string_view prefix, const Storage::Visitor& visitor);
  /// Applies `mutations` atomically and syncs them.
  void commit_mutations(const std::vector<Mutation>& mutations);

 private:
  class Transaction;

  /// Returns the key at which to continue, if the scan has touched too many pages.
  std::optional<std::string> scan_records(std::string_view data_prefix, std::string_view first_key,
                                          const Storage::Visitor& visitor);
  void unmap_touched_pages();
  void check_status(int status, std::string_view action) const;
  void open_environment();
  MDB_envinfo get_information() const;
  MDB_stat get_statistics() const;
  void resize_map(size_t map_bytes);
  void check_format_version();
  void verify_records();

  std::filesystem::path path_;
  FileDescriptor lock_file_;
  /// Replaces LMDB's lock file, and keeps the map from moving during a scan. A visitor may start another scan.
  std::recursive_mutex mutex_;
  std::unique_ptr<MDB_env, void (*)(MDB_env*)> environment_;
  size_t transaction_count_ = 0;  ///< A visitor may start a nested scan.
  size_t touched_bytes_ = 0;      ///< An estimate of the map's resident pages.
};

}  // namespace neap
