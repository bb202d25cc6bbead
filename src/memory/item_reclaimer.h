#pragma once

#include <set>

#include "memory/item_ownership.h"

namespace neap {

/// Reclaims the entries of shared items and absent elements. The others go with their program attempt.
class ItemReclaimer {
 public:
  ItemReclaimer(const ItemSpaceContext& context, ItemEntries& entries, PermissionSharing& sharing,
                ItemOwnership& ownership)
      : context_(context), entries_(entries), sharing_(sharing), ownership_(ownership) {}

  // Collection elements.

  bool owns_absent_element(const ItemId& id);
  static bool is_releasable_element(const Item& item);
  /// If this shard owns `id` as an absent, unused element, moves it to its directory. At the directory, erases the
  /// entry instead and returns its state.
  std::optional<AbsentElement> release_element(const ItemId& id);

  // Shared items.

  /// Voids the copies and requests of shards that the view has declared lost.
  void forget_lost_shards();
  /// Drops the inputs and depth marks of a program that has ended here.
  void forget_program(const ProgramUid& program);
  std::set<ProgramUid> list_input_programs();
  /// A work shard with no program gives back each named item or copy that it has, or that it receives late.
  void set_has_programs(bool has_programs);
  /// Gives back a scheduled item or copy if the shard has no program.
  void release_if_unused(Item& item);
  /// Returns whether a request waits for `holder` to release its copy.
  bool is_blocked_by(ShardId holder);
  /// Returns the other shards that own an item whose directory is this shard.
  std::set<ShardId> list_registered_owners();

 private:
  /// Releases the copy of a named item, if this shard holds one on which nothing waits.
  void evict_unused_copy(Item& item);
  /// Moves an owned item to its directory, unless a program in another shard still uses it.
  void return_unused_item(Item& item);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  PermissionSharing& sharing_;
  ItemOwnership& ownership_;
  bool has_programs_ = true;
};

}  // namespace neap
