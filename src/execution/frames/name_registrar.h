#pragma once

#include <absl/container/flat_hash_set.h>

#include "execution/attempt_link.h"

namespace neap {

/// Registers the names that the tasks of a durable program resolve, before those tasks commit. Every write of a named
/// item follows such a commit, so the catalog can list each item that exists.
class NameRegistrar {
 public:
  /// Destroying it cancels its callback.
  struct Wait {
    size_t pending_count = 0;
    Callback on_registered;
  };

  explicit NameRegistrar(AttemptLink& link) : link_(link) {}

  /// Returns null if `names` need no registration. Otherwise calls `on_registered` once the catalog has saved them.
  std::shared_ptr<Wait> register_names(std::span<const std::string> names, Callback on_registered);

 private:
  AttemptLink& link_;
  absl::flat_hash_set<std::string> registered_names_;  ///< A cache.
};

}  // namespace neap
