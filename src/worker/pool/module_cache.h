#pragma once

#include <list>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/system_call.h"

namespace neap {

class CachedModule {
 public:
  CachedModule(const Sha256Digest& digest, const Buffer& code);

  const Sha256Digest& get_digest() const { return digest_; }
  size_t get_byte_count() const { return byte_count_; }
  bool runs_commands() const { return runs_commands_; }
  /// Returns why the code was refused, or an empty string.
  const std::string& get_error() const { return error_; }
  /// Moves the code into a file on first use. Throws std::system_error, and may then be called again.
  const FileDescriptor& open_file();

 private:
  Sha256Digest digest_;
  size_t byte_count_;
  bool runs_commands_ = false;
  std::string error_;
  Buffer code_;
  FileDescriptor file_;
};

/// Keeps every module that is in use (held by a pointer from find_module()), the one added last, and the most recently
/// used others up to `max_unused_bytes` and kMaxUnusedModuleCount.
class ModuleCache {
 public:
  static constexpr size_t kMaxUnusedModuleCount = 64;

  explicit ModuleCache(uint64_t max_unused_bytes) : max_unused_bytes_(max_unused_bytes) {}

  void add_module(const Sha256Digest& digest, const Buffer& code);
  /// Returns null if the module is not cached. A refused module is returned once, since the next program may come with
  /// the right code.
  std::shared_ptr<CachedModule> find_module(const Sha256Digest& digest);
  void evict_unused_modules();

 private:
  uint64_t max_unused_bytes_;
  /// The most recently used first.
  std::list<std::shared_ptr<CachedModule>> modules_;
};

}  // namespace neap
