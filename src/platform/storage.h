#pragma once

#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/message.h"
#include "platform/event_loop.h"
#include "platform/file_store.h"

namespace neap {

inline constexpr uint32_t kDiskFormatVersion = 8;
inline constexpr size_t kMaxKeyBytes = 400;
inline constexpr size_t kMaxValueBytes = size_t{192} << 20;

/// A disk failure. scan_prefix() throws it to its caller; a failed write throws it out of the event loop.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One change to an ordered key-value map.
struct Mutation {
  enum class Kind : uint8_t { kPut, kErase, kErasePrefix };

  Kind kind = Kind::kPut;
  std::string key;
  Message value;  ///< Used by kPut only.

  bool affects_key(std::string_view other_key) const {
    return kind == Kind::kErasePrefix ? other_key.starts_with(key) : other_key == key;
  }
  /// Storage::write_batch() asserts this. Only kErasePrefix may have an empty key.
  bool is_within_limits() const {
    return (!key.empty() || kind == Kind::kErasePrefix) && key.size() <= kMaxKeyBytes &&
           value.get_byte_count() <= kMaxValueBytes;
  }
};

/// A site's disk: an ordered key-value map. Each layer keeps its keys under a prefix of its own.
///
/// The disk is fail-stop: a failed write or a checksum mismatch ends the site with an error that names the cause.
class Storage {
 public:
  using Visitor = std::function<void(std::string_view key, Message value)>;

  virtual ~Storage() = default;

  /// Visits the synced records under `prefix` in key order. It blocks, so it is meant for start-up.
  virtual void scan_prefix(std::string_view prefix, const Visitor& visitor) = 0;
  /// Applies `mutations` in order and atomically, after all earlier batches. `on_synced` runs on the event loop once
  /// they would survive a power loss. Concurrent batches share one fsync.
  virtual void write_batch(std::vector<Mutation> mutations, Callback on_synced) = 0;
  /// Identifies the file of the records, so that a copy of that file has another id. It is 0 if there is no such file.
  virtual uint64_t get_file_id() const { return 0; }
  virtual FileStore& get_file_store() = 0;
};

}  // namespace neap
