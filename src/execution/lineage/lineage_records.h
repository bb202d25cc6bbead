// The records of an attempt's lineage, which lineage_log.h describes.
#pragma once

#include <optional>

#include "base/codec.h"
#include "memory/record_key.h"
#include "task/task.h"

namespace neap {

/// Identifies a large buffer within one attempt's part of a shard. It is never 0.
using BodyId = uint64_t;

// Each follows the attempt's key prefix.
inline constexpr char kBodyKeyByte = 'B';        ///< Followed by a BodyId. The value is a Buffer.
inline constexpr char kLoggedTaskKeyByte = 'T';  ///< Followed by a LogKey. The value is a LoggedTask.

/// A checkpoint omits these tables, and stores the bodies that the other records refer to.
constexpr bool is_lineage_table(char key_byte) { return key_byte == kBodyKeyByte || key_byte == kLoggedTaskKeyByte; }

/// Ascends in the order in which the tasks ended.
struct LogKey {
  uint64_t generation = 0;
  /// The buffers of list_output_bodies() have consecutive ids.
  BodyId first_output_id = 0;
  uint64_t output_count = 0;
  uint64_t output_checksum = 0;

  auto operator<=>(const LogKey&) const = default;
};

/// The inputs of a task.
struct LoggedTask {
  FrameId frame;
  uint32_t microthread = 0;
  Buffer arguments;
  std::vector<Buffer> slots;
  std::vector<ItemSnapshot> declared_items;
  std::vector<ItemSnapshot> requested_items;  ///< In the order of the task's requests.
};

/// Returns the buffers of `result` that records hold as attachments.
std::vector<Buffer*> list_output_bodies(TaskResult& result);
uint64_t count_body_bytes(std::span<Buffer* const> bodies);

/// Returns the attachment that stands for body `id` in a record. It is shorter than any real attachment.
Buffer make_body_reference(BodyId id);
std::optional<BodyId> parse_body_reference(const Buffer& attachment);

}  // namespace neap
