// The unpacked images of a site, which its runners share.
//
// DIRECTORY/DIGEST has the files in `tree`, and is complete once it has `stamp`. Nothing is synced, so the stamp names
// the boot in which it was written, and an image from an earlier boot is unpacked again. A runner holds a shared lock
// on the image that it uses. Unpacking and eviction happen under an exclusive lock on DIRECTORY.
#pragma once

#include <functional>

#include "base/system_call.h"

namespace neap::command {

class CachedImage {
 public:
  /// Calls `unpack_tree` with a path unless the image is there already. It returns the image's size in bytes.
  CachedImage(const std::filesystem::path& cache_directory, const std::string& digest,
              const std::function<uint64_t(const std::filesystem::path& tree)>& unpack_tree);

  const std::filesystem::path& get_tree() const { return tree_; }

 private:
  std::filesystem::path tree_;
  FileDescriptor lock_;
};

/// Creates `directory` if necessary, and calls flock on it. With LOCK_NB, the result is closed if it is locked already.
FileDescriptor lock_directory(const std::filesystem::path& directory, int operation);

}  // namespace neap::command
