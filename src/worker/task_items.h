#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "worker/task_deltas.h"

namespace neap {

/// The items as one task sees them: the snapshots that it was given, overlaid with its own buffered changes. The
/// functions implement those of abi::Host with the same names, and throw TaskError for an illegal call.
///
/// A snapshot for either write mode covers every access, except the read of a named item. A read through one yields
/// an ItemWrite with no body, to which the site applies the depth rule. Replacing an item after a commutative write is
/// part of that write, so that a commutative update can create or resize its item.
class TaskItems {
 public:
  using RequestFunction = absl::FunctionRef<ItemSnapshot(const abi::Access&)>;

  /// With `are_bodies_private`, nothing else uses the bodies of the snapshots, so a write does not copy them.
  TaskItems(std::span<const ItemSnapshot> declared_snapshots, EffectBudget& budget, bool are_bodies_private = false);

  /// The first value that the task gives to an item of `blocks` is stored in its block.
  void set_output_blocks(std::span<const OutputBlock> blocks);

  /// Calls `request_snapshot` if nothing that the task holds covers `access`.
  abi::ItemView access_item(const abi::Access& access, RequestFunction request_snapshot);
  void create_item(const ItemId& id);
  abi::ItemView replace_item(const ItemId& id, size_t size);
  abi::ItemView allocate_item(const ItemId& id, size_t size);
  void truncate_item(const ItemId& id, size_t size);
  void apply_delta(const ItemId& id, AccessMode mode, size_t offset, std::span<const std::byte> data);
  void seal_item(const ItemId& id);
  void free_item(const ItemId& id);

  /// Moves the changes into `result`, ordered by the declaration or first use of their items.
  void move_changes(TaskResult& result);

 private:
  struct Item {
    ItemId id;
    absl::InlinedVector<ItemSnapshot, 1> snapshots;
    std::optional<ItemWrite> write;
    /// Whether `write` holds the item's value. With no body, the item is absent.
    bool has_own_value = false;
    std::optional<TaskDeltas> deltas;
    const OutputBlock* output_block = nullptr;
    bool has_used_block = false;
    size_t named_read_count = 0;
  };

  Buffer allocate_body(Item& item, size_t size);
  Item& get_item(const ItemId& id);
  ItemWrite& record_write(Item& item, AccessMode mode);
  void set_value(Item& item, std::optional<Buffer> body);
  abi::ItemView set_uninitialized_value(Item& item, size_t size);
  ItemSnapshot& get_snapshot(Item& item, const abi::Access& access, RequestFunction request_snapshot);

  EffectBudget& budget_;
  bool are_bodies_private_;
  const OutputBlock* spare_block_ = nullptr;
  bool has_requested_named_item_ = false;
  std::vector<Item> items_;
  absl::flat_hash_map<ItemId, size_t> item_indexes_;
  /// By the address and size of a misaligned body, which many snapshots may share.
  absl::flat_hash_map<std::pair<const std::byte*, size_t>, Buffer> aligned_copies_;
  absl::flat_hash_set<Uid> created_collections_;
};

}  // namespace neap
