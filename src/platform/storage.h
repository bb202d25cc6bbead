#pragma once

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/message.h"
#include "platform/event_loop.h"
#include "platform/file_store.h"

namespace neap {

inline constexpr uint32_t kDiskFormatVersion = 10;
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
  using ReadHandler = absl::AnyInvocable<void(std::optional<Message> value)>;

  virtual ~Storage() = default;

  /// Visits the synced records under `prefix` in key order. It blocks, so it is meant for start-up.
  virtual void scan_prefix(std::string_view prefix, const Visitor& visitor) = 0;
  /// Applies `mutations` in order and atomically, after all earlier batches. `on_synced` runs on the event loop once
  /// they would survive a power loss. Concurrent batches share one fsync.
  virtual void write_batch(std::vector<Mutation> mutations, Callback on_synced) = 0;
  /// Reads `key` without blocking. `on_read` runs on the event loop, after the callbacks of all earlier batches. Its
  /// value is empty if there is no such record, and may be that of a later batch.
  virtual void read_record(std::string key, ReadHandler on_read) = 0;
  /// Counts the batches whose callbacks are due or have run, so that a long queue can be told from a stalled disk.
  virtual uint64_t get_synced_batch_count() const { return 0; }
  /// Identifies the file of the records, so that a copy of that file has another id. It is 0 if there is no such file.
  virtual uint64_t get_file_id() const { return 0; }
  virtual FileStore& get_file_store() = 0;
};

/// Returns the value of `key` in `store`, by its blocking scan_prefix().
std::optional<Message> find_record(auto& store, std::string_view key) {
  std::optional<Message> record;
  store.scan_prefix(key, [&](std::string_view found_key, Message value) {
    if (found_key == key) {
      record = std::move(value);
    }
  });
  return record;
}

}  // namespace neap
