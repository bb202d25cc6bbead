#pragma once

#include "memory/item_router.h"
#include "memory/round_optimizer.h"

namespace neap {

/// The use of an item within the shard: permissions, waiters, pins, and changes of the value.
class LocalAccess {
 public:
  LocalAccess(const ItemSpaceContext& context, ItemEntries& entries, ItemRouter& router, RoundOptimizer& rounds)
      : context_(context), entries_(entries), router_(router), rounds_(rounds) {}

  /// Returns whether `permission` can be used right now, switching to it if that takes no message. After a read of a
  /// `range`, only make_snapshot() may find its bytes.
  bool try_permission(Item& item, Permission permission, ByteRange range = {});
  /// As try_permission(), but false if a pin would overtake a waiting request.
  bool try_pinnable_permission(Item& item, Permission permission, ByteRange range = {});
  /// At an owner with no holders and no pins. It applies the deltas of the previous permission.
  void switch_permission(Item& item, Permission permission);

  void add_waiter(Item& item, const Item::Wait& wait);
  void remove_waiter(Item& item, const ItemWaiter& waiter);
  void wake_waiters(Item& item, Permission permission);
  void pin_item(Item& item, Permission permission);
  void unpin_item(Item& item, Permission permission);
  /// Decrements Item::observer_count.
  void remove_observer(Item& item);

  /// Replaces the value, or with nullopt frees it. This and seal_item() need the write permission.
  void set_value(Item& item, std::optional<Buffer> body, bool is_manifest = false);
  void seal_item(Item& item);
  /// At the owner of a shared item with a large body: computes Item::identity, perhaps later. Values that a task may
  /// soon replace are not worth that, so the callers are those that expect a long life.
  void identify_body(Item& item);
  /// Needs the delta's permission or the write permission.
  void add_delta(Item& item, const ItemDelta& delta, const Accessor& accessor);
  void record_access(Item& item, uint64_t program_tag, const abi::Access& access, const Accessor& accessor);

  /// Returns whether the copy has `range`. If not, the item is scheduled when that has arrived.
  bool load_copy_range(Item& item, ByteRange range);
  /// Starts the downloads of a copy that has just been granted.
  void prefetch_copy(Item& item, const BodySources& sources);
  /// Requires that try_permission() has just succeeded for `access`.
  static ItemSnapshot make_snapshot(Item& item, const abi::Access& access);
  /// Lets other sites fetch the body, if it is shared for reading and too large for a grant.
  void offer_body(Item& item);

 private:
  bool load_copy_body(Item& item, const BodySources& sources);
  /// Returns nothing if the whole body is to be used instead, and null while the slice is on its way.
  std::optional<const Buffer*> load_slice(Item& item, ByteRange range);
  Callback make_damage_reporter(const ItemId& id);
  /// If this shard creates the elements of its own collection in order, requests those that follow `created`.
  void prefetch_next_elements(const ItemId& created);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  ItemRouter& router_;
  RoundOptimizer& rounds_;
  ItemId next_created_id_{};  ///< Follows the last `created_run_length_` elements that were created here.
  uint64_t created_run_length_ = 0;
  uint64_t prefetch_end_index_ = 0;
};

}  // namespace neap
