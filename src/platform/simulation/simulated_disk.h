#pragma once

#include <map>

#include "platform/storage.h"

namespace neap {

/// The synced contents of a host's disk. It is a value whose copies share the stored bytes: copy it for a snapshot, and
/// assign the snapshot (an old disk) or `{}` (an empty disk) while the host has no process.
struct SimulatedDisk {
  std::map<std::string, Message, std::less<>> records;
  std::map<std::string, Buffer> files;  ///< Those of the FileStore.
  /// See Storage::get_file_id(). A snapshot that keeps it is a copy of the whole device.
  uint64_t file_id = 1;
  /// While set, a batch that contains a kPut ends the process.
  bool is_full = false;
  /// While set, scan_prefix() throws StorageError at the first record. Inside a callback, that ends the process.
  bool is_corrupt = false;

  /// Applies all of `mutations`, or returns false and applies none if the disk is full.
  bool apply_batch(const std::vector<Mutation>& mutations);
};

}  // namespace neap
