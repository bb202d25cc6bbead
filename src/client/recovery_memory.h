#pragma once

#include <string>

#include "base/hash.h"

namespace neap {

/// Keeps the number of forced recoveries that a client has seen of each cluster, beyond the end of its process. A site
/// that knows fewer may be excluded, and have old data.
class RecoveryMemory {
 public:
  virtual ~RecoveryMemory() = default;

  virtual uint64_t load_count(const Uid& cluster_id) const = 0;
  /// Never lowers the count.
  virtual void save_count(const Uid& cluster_id, uint64_t recovery_count) = 0;
  /// Returns what an operator removes to forget the count.
  virtual std::string describe_location(const Uid& cluster_id) const = 0;
};

}  // namespace neap
