// The records of an attempt's lineage, which lineage_log.h describes.
#pragma once

#include "memory/record_key.h"
#include "repetition/repetition_group.h"

namespace neap {

// Each follows the attempt's key prefix.
inline constexpr char kBodyKeyByte = 'B';        ///< Followed by a BodyId. The value is a Buffer.
inline constexpr char kLoggedTaskKeyByte = 'T';  ///< Followed by a LogKey. The value is a TaskInputs.
inline constexpr char kReleaseKeyByte = 'R';     ///< Followed by a TaskPosition. The value is a ReleasedOutputs.

using ReleasedOutputs = std::vector<BodyId>;

/// A checkpoint omits these tables, and stores the bodies that the other records refer to.
constexpr bool is_lineage_table(char key_byte) {
  return key_byte == kBodyKeyByte || key_byte == kLoggedTaskKeyByte || key_byte == kReleaseKeyByte;
}

/// Ascends in the order in which the tasks ended.
struct LogKey {
  uint64_t generation = 0;
  /// The buffers of list_output_bodies() have consecutive ids. A task without any takes one id too.
  BodyId first_output_id = 0;
  uint64_t output_count = 0;
  uint64_t result_digest = kNoDigest;
  SiteId origin = kNoSite;  ///< It has computed the result. After a retry, it is not the primary.
  uint64_t run_time_ns = 0;
  SiteId primary = kNoSite;  ///< It has logged the task.

  auto operator<=>(const LogKey&) const = default;
};

inline Repetition make_repetition(const LogKey& key, Message record) {
  return {std::move(record), key.result_digest, key.first_output_id, key.origin, Duration(key.run_time_ns)};
}

}  // namespace neap
