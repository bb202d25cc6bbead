#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"

namespace neap {

/// The checksums of those chunks of its large items that a running task has released. They are computed while the
/// bytes are in a core's cache, which saves a pass over memory when the task ends.
class ChunkHashes {
 public:
  /// Makes release_bytes() consider `body`, unless it is small or known.
  void add_body(std::span<const std::byte> body);
  /// Must be called when the storage of a body may be freed.
  void remove_bodies() { bodies_.clear(); }
  /// Hashes the whole chunks of `bytes`, from the last one back to one that is hashed already. Several threads may call
  /// it at once.
  void release_bytes(std::span<const std::byte> bytes);

  /// As the functions of Buffer.
  bool is_range_intact(const Buffer& value, size_t begin, size_t end) const;
  void add_checksums(Buffer& value) const;

 private:
  struct Body {
    std::span<const std::byte> bytes;
    std::vector<uint64_t> checksums;  ///< Of its whole chunks. 0 stands for one that is not hashed.
  };

  const Body* find_body(const Buffer& value) const;
  static uint64_t get_checksum(const Body& body, const Buffer& value, size_t chunk_index);

  std::vector<Body> bodies_;
};

}  // namespace neap
