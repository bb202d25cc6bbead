#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "execution/lineage/lineage_records.h"

namespace neap {

/// The reference-counted bodies of one attempt in one shard, and their records. A derived body has no record: a
/// failover recomputes it.
class BodyTable {
 public:
  enum class State : uint8_t { kDerived, kUncollected, kCollected };

  explicit BodyTable(std::string key_prefix) : key_prefix_(std::move(key_prefix)) {}

  /// Looks `body` up by its tag, and then by its address.
  std::optional<BodyId> find_body(const Buffer& body) const;
  const Buffer& get_body(BodyId id) const { return entries_.at(id).body; }
  bool has_body(BodyId id) const { return entries_.contains(id); }
  State get_state(BodyId id) const { return entries_.at(id).state; }
  /// Adds a reference to body `id`, which is inserted in `initial_state` if it is new.
  void retain_body(BodyId id, const Buffer& body, State initial_state);
  void release_bodies(std::span<const BodyId> ids);

  /// Adds a reference to each derived body, and returns their ids.
  std::vector<BodyId> retain_derived_bodies();
  uint64_t get_derived_bytes() const { return derived_bytes_; }
  /// Returns the derived bodies that have lost their last reference since the previous call.
  std::vector<BodyId> take_dropped_ids() { return std::exchange(dropped_ids_, {}); }
  /// Gives a record to those of `ids` that are still derived.
  void save_bodies(std::span<const BodyId> ids);

  const std::string& get_key_prefix() const { return key_prefix_; }
  Mutation make_mutation(BodyId id) const;
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  using Address = std::pair<const std::byte*, size_t>;

  struct Entry {
    Buffer body;
    State state = State::kDerived;
    uint64_t reference_count = 0;
  };

  std::string key_prefix_;
  absl::flat_hash_map<BodyId, Entry> entries_;
  /// Of the bodies whose tag is not their id.
  absl::flat_hash_map<Address, BodyId> ids_by_address_;
  absl::btree_set<BodyId> derived_ids_;
  uint64_t derived_bytes_ = 0;
  std::vector<BodyId> uncollected_ids_;
  std::vector<BodyId> erased_ids_;
  std::vector<BodyId> dropped_ids_;
};

}  // namespace neap
