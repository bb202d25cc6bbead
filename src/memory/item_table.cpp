#include "memory/item_table.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

constexpr size_t kMaxStaleIdCount = 8000;

std::optional<Message> encode_part(const Item& item, ItemTable::Part part) {
  if (part == ItemTable::kState) {
    return encode(item.state);
  }
  if (part == ItemTable::kBody) {
    const bool is_replicated = item.state.is_owned || item.body.size() <= kMaxSmallBodyBytes;
    return is_replicated && !item.body.empty() ? std::optional(encode(item.body)) : std::nullopt;
  }
  if (part == ItemTable::kIdentity) {
    return item.identity ? std::optional(encode(*item.identity)) : std::nullopt;
  }
  return item.deltas.empty() ? std::nullopt : std::optional(encode(item.deltas));
}

void collect_parked_messages(Item& item, const std::string& key_prefix, std::vector<Mutation>& mutations) {
  if ((item.saved_parts & ItemTable::kParked) != 0) {
    mutations.push_back({Mutation::Kind::kErasePrefix, make_record_key(key_prefix, item.id, ItemTable::kParked)});
    item.saved_parts ^= ItemTable::kParked;
  }
  for (size_t index = 0; index < item.parked_messages.size(); ++index) {
    // Every key ends with its part.
    mutations.push_back({Mutation::Kind::kPut,
                         make_record_key(key_prefix, item.id, ItemTable::kParked, index, ItemTable::kParked),
                         encode(item.parked_messages[index])});
    item.saved_parts |= ItemTable::kParked;
  }
}

}  // namespace

ItemTable::ItemTable(Shard& shard, std::string key_prefix, const RecordMap& records)
    : shard_(shard), key_prefix_(std::move(key_prefix)) {
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    Item& item = insert_item(read_key_part<ItemId>(key, key_prefix_.size()));
    const auto part = static_cast<Part>(key.back());
    item.saved_parts |= part;
    if (part == kState) {
      item.state = decode<ItemState>(value);
      index_named_item(item);
    } else if (part == kIdentity) {
      item.identity = std::make_unique<BodyIdentity>(decode<BodyIdentity>(value));
    } else if (part == kBody) {
      item.body = decode<Buffer>(value);
    } else if (part == kParked) {
      const auto index = read_key_part<size_t>(key, key_prefix_.size() + sizeof(ItemId) + sizeof part);
      item.parked_messages.resize(std::max(item.parked_messages.size(), index + 1));
      item.parked_messages[index] = decode<OwnerMessage>(value);
    } else {
      item.deltas = decode<DeltaSet>(value);
    }
  }
}

Item* ItemTable::find_item(const ItemId& id) {
  const auto found = items_.find(id);
  return found == items_.end() ? nullptr : &found->second;
}

Item& ItemTable::insert_item(const ItemId& id) {
  Item& item = items_[id];
  item.id = id;
  if (id.kind == ItemKind::kInput) {
    input_ids_.insert(id);
  }
  return item;
}

void ItemTable::erase_item(Item& item) {
  if (item.saved_parts != 0) {
    erased_ids_.push_back(item.id);
    shard_.mark_changed();
  }
  if (is_shared_item(item.id)) {
    input_ids_.erase(item.id);
    marked_named_ids_.erase(item.id);
    remote_named_ids_.erase(item.id);
  }
  items_.erase(items_.find(item.id));
  // Items come and go while a shard has no backup and cuts no batch.
  if (changed_ids_.size() > 2 * items_.size() + kMaxStaleIdCount) {
    std::erase_if(changed_ids_, [this](const ItemId& id) { return !items_.contains(id); });
    std::ranges::sort(changed_ids_);
    changed_ids_.erase(std::ranges::unique(changed_ids_).begin(), changed_ids_.end());
  }
}

std::vector<ItemId> ItemTable::list_ids() const {
  std::vector<ItemId> ids;
  ids.reserve(items_.size());
  for (const auto& [id, item] : items_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void ItemTable::index_named_item(const Item& item) {
  if (item.id.kind != ItemKind::kNamed) {
    return;
  }
  const auto set_membership = [&item](std::set<ItemId>& ids, bool is_member) {
    if (is_member) {
      ids.insert(item.id);
    } else {
      ids.erase(item.id);
    }
  };
  set_membership(marked_named_ids_, !item.state.marks.empty());
  set_membership(remote_named_ids_, !item.state.is_owned);
}

std::vector<ItemId> ItemTable::add_changed_named_ids(const std::set<ItemId>& ids) const {
  std::vector<ItemId> all_ids(ids.begin(), ids.end());
  std::ranges::copy_if(changed_ids_, std::back_inserter(all_ids),
                       [this](const ItemId& id) { return id.kind == ItemKind::kNamed && items_.contains(id); });
  return all_ids;
}

void ItemTable::mark_changed(Item& item, uint8_t parts) {
  if (item.changed_parts == 0) {
    changed_ids_.push_back(item.id);
    shard_.mark_changed();
  }
  item.changed_parts |= parts;
}

void ItemTable::collect_changes(std::vector<Mutation>& mutations) {
  for (const ItemId& id : std::exchange(erased_ids_, {})) {
    mutations.push_back({Mutation::Kind::kErasePrefix, make_record_key(key_prefix_, id)});
  }
  for (const ItemId& id : std::exchange(changed_ids_, {})) {
    Item* item = find_item(id);
    if (item == nullptr) {
      continue;
    }
    index_named_item(*item);
    for (const Part part : {kState, kBody, kDeltas, kIdentity}) {
      if ((item->changed_parts & part) == 0) {
        continue;
      }
      if (auto value = item->is_freed ? std::nullopt : encode_part(*item, part)) {
        mutations.push_back({Mutation::Kind::kPut, make_record_key(key_prefix_, id, part), std::move(*value)});
        item->saved_parts |= part;
      } else if ((item->saved_parts & part) != 0) {
        mutations.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, id, part)});
        item->saved_parts ^= part;
      }
    }
    if ((item->changed_parts & kParked) != 0) {
      collect_parked_messages(*item, key_prefix_, mutations);
    }
    item->changed_parts = 0;
  }
}

}  // namespace neap
