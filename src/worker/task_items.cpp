#include "worker/task_items.h"

#include <algorithm>

namespace neap {
namespace {

constexpr size_t kViewAlignment = 16;

abi::ItemView make_view(const Buffer& body) {
  alignas(kViewAlignment) static constexpr std::byte kEmptyBody{};
  return {const_cast<std::byte*>(body.empty() ? &kEmptyBody : body.data()), body.size(), true};
}

abi::ItemView make_view(const ItemSnapshot& snapshot) {
  // The address is that of the item's start, even if the body is a slice from further on.
  const uintptr_t address = reinterpret_cast<uintptr_t>(make_view(snapshot.body).data) - snapshot.body_offset;
  return {std::bit_cast<void*>(address), snapshot.get_item_size(), true};
}

bool covers_access(const ItemSnapshot& snapshot, const abi::Access& access) {
  if (abi::is_write(access.mode)) {
    return abi::is_write(snapshot.access.mode);
  }
  if (access.item.kind == ItemKind::kNamed && abi::is_write(snapshot.access.mode)) {
    return false;
  }
  const size_t end = std::min<size_t>(access.end, snapshot.get_item_size());
  return abi::is_write(snapshot.access.mode) || access.begin >= end ||
         (snapshot.access.begin <= access.begin && end <= snapshot.access.end);
}

void check_not_sealed(const ItemWrite& write) {
  if (write.is_sealed) {
    throw TaskError("cannot write {}: this task has sealed it", describe_item(write.item));
  }
}

[[noreturn]] void fail_mixed_change(const ItemId& id) {
  throw TaskError("a task cannot both write {} and apply a delta to it", describe_item(id));
}

}  // namespace

TaskItems::TaskItems(std::span<const ItemSnapshot> declared_snapshots, EffectBudget& budget, bool are_bodies_private)
    : budget_(budget), are_bodies_private_(are_bodies_private) {
  items_.reserve(declared_snapshots.size());
  item_indexes_.reserve(declared_snapshots.size());
  for (const ItemSnapshot& snapshot : declared_snapshots) {
    get_item(snapshot.access.item).snapshots.push_back(snapshot);
  }
}

void TaskItems::set_output_blocks(std::span<const OutputBlock> blocks) {
  for (const OutputBlock& block : blocks) {
    (block.item == ItemId() ? spare_block_ : get_item(block.item).output_block) = &block;
  }
}

Buffer TaskItems::allocate_body(Item& item, size_t size) {
  if (item.output_block == nullptr && spare_block_ != nullptr && 2 * size > spare_block_->expected_size &&
      !is_shared_item(item.id)) {
    item.output_block = std::exchange(spare_block_, nullptr);
  }
  return item.output_block != nullptr && !std::exchange(item.has_used_block, true)
             ? item.output_block->storage.get_slice(0, size)
             : Buffer::allocate(size);
}

TaskItems::Item& TaskItems::get_item(const ItemId& id) {
  const auto [entry, is_new] = item_indexes_.try_emplace(id, items_.size());
  if (is_new) {
    items_.push_back({.id = id});
  }
  Item& item = items_[entry->second];
  if (id.kind == ItemKind::kSingle && item.write && item.write->is_freed) {
    throw TaskError("cannot use {}: this task has freed it", describe_item(id));
  }
  return item;
}

ItemWrite& TaskItems::record_write(Item& item, AccessMode mode) {
  check_writable_item(item.id);
  if (item.deltas) {
    fail_mixed_change(item.id);
  }
  if (!item.write) {
    budget_.add_effect(0);
    item.write = ItemWrite{.item = item.id, .mode = mode};
  } else if (mode == AccessMode::kWrite) {
    item.write->mode = mode;
  }
  return *item.write;
}

void TaskItems::set_value(Item& item, std::optional<Buffer> body) {
  if (item.write->body) {
    budget_.remove_effect(item.write->body->size());
  }
  if (body) {
    budget_.add_effect(body->size());
  }
  item.write->body = std::move(body);
  item.has_own_value = true;
}

ItemSnapshot& TaskItems::get_snapshot(Item& item, const abi::Access& access, RequestFunction request_snapshot) {
  // The declared reads of named items took effect when the task started. So they serve no repeated read, and none that
  // follows a later access to any named item.
  const bool is_named = item.id.kind == ItemKind::kNamed;
  const bool are_snapshots_current = !is_named || abi::is_write(access.mode) ||
                                     (!has_requested_named_item_ && item.named_read_count++ < item.snapshots.size());
  for (ItemSnapshot& snapshot : item.snapshots) {
    if (are_snapshots_current && covers_access(snapshot, access)) {
      return snapshot;
    }
  }
  if (created_collections_.contains(Uid{item.id.high, item.id.low})) {
    return item.snapshots.emplace_back(ItemSnapshot{.access = {item.id, access.mode}});
  }
  has_requested_named_item_ |= is_named;
  const abi::Access request = abi::is_write(access.mode) ? abi::Access{access.item, access.mode} : access;
  return item.snapshots.emplace_back(request_snapshot(request));
}

abi::ItemView TaskItems::access_item(const abi::Access& access, RequestFunction request_snapshot) {
  check_direct_access(access);
  Item& item = get_item(access.item);
  if (abi::is_write(access.mode)) {
    check_not_sealed(record_write(item, access.mode));
    if (!item.has_own_value) {
      const ItemSnapshot& snapshot = get_snapshot(item, access, request_snapshot);
      Buffer body = are_bodies_private_ ? snapshot.body : allocate_body(item, snapshot.body.size());
      if (!are_bodies_private_) {
        std::copy_n(snapshot.body.data(), body.size(), body.get_mutable_data());
      }
      set_value(item, snapshot.exists ? std::optional(std::move(body)) : std::nullopt);
    }
  }
  if (item.has_own_value) {
    return item.write->body ? make_view(*item.write->body) : abi::ItemView{};
  }
  if (item.deltas && item.deltas->overlaps_range(access.begin, access.end)) {
    throw TaskError("cannot read a range of {} that this task has changed by a delta", describe_item(item.id));
  }
  ItemSnapshot& snapshot = get_snapshot(item, access, request_snapshot);
  if (abi::is_write(snapshot.access.mode)) {
    record_write(item, AccessMode::kWrite);
  }
  if (reinterpret_cast<uintptr_t>(snapshot.body.data()) % kViewAlignment != 0) {
    Buffer& copy = aligned_copies_[{snapshot.body.data(), snapshot.body.size()}];
    if (copy.empty()) {
      copy = Buffer::copy_from(snapshot.body.as_span());
    }
    snapshot.body = copy;
  }
  return snapshot.exists ? make_view(snapshot) : abi::ItemView{};
}

void TaskItems::create_item(const ItemId& id) {
  if (id.kind == ItemKind::kElement) {
    budget_.add_effect(0);
    created_collections_.insert({id.high, id.low});
  } else if (id.kind == ItemKind::kSingle) {
    Item& item = get_item(id);
    record_write(item, AccessMode::kWrite).is_created = true;
    set_value(item, Buffer());
  } else {
    throw TaskError("cannot create an item of kind {}", static_cast<uint32_t>(id.kind));
  }
}

abi::ItemView TaskItems::set_uninitialized_value(Item& item, size_t size) {
  check_limit("item size", size, abi::kMaxItemBytes);
  ItemWrite& write = record_write(item, item.write ? item.write->mode : AccessMode::kWrite);
  check_not_sealed(write);
  set_value(item, allocate_body(item, size));
  write.is_freed = false;
  return make_view(*write.body);
}

abi::ItemView TaskItems::replace_item(const ItemId& id, size_t size) {
  const abi::ItemView view = set_uninitialized_value(get_item(id), size);
  std::fill_n(static_cast<std::byte*>(view.data), size, std::byte{0});
  return view;
}

abi::ItemView TaskItems::allocate_item(const ItemId& id, size_t size) {
  Item& item = get_item(id);
  if (item.has_own_value) {
    throw TaskError("cannot rewrite {}: this task has already written it", describe_item(id));
  }
  return set_uninitialized_value(item, size);
}

void TaskItems::truncate_item(const ItemId& id, size_t size) {
  Item& item = get_item(id);
  if (!item.write || !item.write->body || item.write->body->size() < size) {
    throw TaskError("cannot truncate {} to {} bytes: this task has not written as many", describe_item(id), size);
  }
  check_not_sealed(*item.write);
  set_value(item, item.write->body->get_slice(0, size));
}

void TaskItems::apply_delta(const ItemId& id, AccessMode mode, size_t offset, std::span<const std::byte> data) {
  check_delta(id, mode, offset, data.size());
  Item& item = get_item(id);
  if (item.write) {
    fail_mixed_change(id);
  }
  if (!item.deltas) {
    item.deltas.emplace(mode);
  } else if (item.deltas->get_mode() != mode) {
    throw TaskError("a task cannot apply deltas of two modes ({} and {}) to {}",
                    static_cast<uint32_t>(item.deltas->get_mode()), static_cast<uint32_t>(mode), describe_item(id));
  }
  item.deltas->add_delta(offset, data, budget_);
}

void TaskItems::seal_item(const ItemId& id) {
  Item& item = get_item(id);
  ItemWrite& write = record_write(item, AccessMode::kWrite);
  if (item.has_own_value && !write.body) {
    throw TaskError("cannot seal {}: it does not exist", describe_item(id));
  }
  write.is_sealed = true;
}

void TaskItems::free_item(const ItemId& id) {
  Item& item = get_item(id);
  ItemWrite& write = record_write(item, AccessMode::kWrite);
  set_value(item, std::nullopt);
  write.is_sealed = false;
  write.is_freed = true;
}

void TaskItems::move_changes(TaskResult& result) {
  for (Item& item : items_) {
    if (item.write) {
      result.writes.push_back(std::move(*item.write));
    } else if (item.deltas) {
      item.deltas->append_deltas(item.id, result.deltas);
    }
  }
}

}  // namespace neap
