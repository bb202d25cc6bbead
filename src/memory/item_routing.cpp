// How messages find the owner of an item: hints and the directory.
#include "memory/item_space.h"

namespace neap {
namespace {

constexpr size_t kMaxHintCount = 65536;

}  // namespace

void ItemSpace::send_to_owner(const ItemId& id, Message payload) {
  send_routed({.item = id, .origin = shard_id_, .content = std::move(payload)});
}

void ItemSpace::count_request(const ItemId& id, std::string_view name) {
  services_.counters.hot_items.record_request(id, services_.platform.loop.get_time(), name);
}

ShardId ItemSpace::get_probable_owner(const ItemId& id) {
  if (is_owned(id)) {
    return shard_id_;
  }
  if (const Item* item = is_directory(id) ? find_item(id) : nullptr) {
    return item->state.registered_owner;
  }
  const auto hint = owner_hints_.find(id);
  return hint == owner_hints_.end() ? find_directory(id) : hint->second;
}

void ItemSpace::send_routed(OwnerMessage message) {
  if (const auto hint = owner_hints_.find(message.item); hint != owner_hints_.end()) {
    host_.send_item_message(hint->second, std::move(message));
  } else {
    route_message(std::move(message));
  }
}

void ItemSpace::receive(ShardId sender, OwnerMessage& message) {
  message.is_forwarded = sender != message.origin;
  if (const auto hint = owner_hints_.find(message.item); hint != owner_hints_.end() && !message.is_forwarded &&
                                                         std::holds_alternative<Message>(message.content) &&
                                                         !is_shared_item(message.item) && !is_owned(message.item)) {
    services_.platform.reach_fault_point("directory.bypassed");
    host_.send_item_message(hint->second, std::move(message));
    return;
  }
  route_message(std::move(message));
}

void ItemSpace::route_message(OwnerMessage message) {
  const ItemId id = message.item;
  Item* item = is_directory(id) ? &get_item(id) : find_item(id);
  if (item != nullptr && item->state.is_owned) {
    accept_message(*item, message);
  } else if (item == nullptr || !is_directory(id)) {
    services_.platform.reach_fault_point("directory.consulted");
    host_.send_item_message(find_directory(id), std::move(message));
  } else if (item->is_freed) {
    reject_message(message);
  } else if (message.min_move_count > item->state.move_count || item->awaits_salvage()) {
    services_.platform.reach_fault_point("directory.parked");
    item->parked_messages.push_back(std::move(message));
    table_.mark_changed(*item, ItemTable::kParked);
  } else {
    services_.platform.reach_fault_point("directory.forwarded");
    message.min_move_count = item->state.move_count + 1;
    host_.send_item_message(item->state.registered_owner, std::move(message));
  }
}

void ItemSpace::accept_message(Item& item, const OwnerMessage& message) {
  if (message.origin != shard_id_) {
    count_request(item.id);
  }
  if (const auto* permission = std::get_if<Permission>(&message.content)) {
    if (const PermissionRequest request{message.origin, *permission}; !redirect_request(item, request)) {
      queue_request(item, request);
    }
    return;
  }
  if (message.is_forwarded && message.origin != shard_id_) {
    host_.send_item_message(message.origin, OwnerNotice{item.id, item.state.move_count});
  }
  host_.handle_payload(item.id, std::get<Message>(message.content));
}

void ItemSpace::reject_message(const OwnerMessage& message) {
  if (const auto* payload = std::get_if<Message>(&message.content)) {
    host_.handle_undeliverable_payload(message.item, *payload);
  } else if (message.origin != shard_id_) {
    // Not an error yet: the request may be a prefetch, or a duplicate from before a failover.
    host_.send_item_message(message.origin, FreeNotice{message.item});
  }
}

void ItemSpace::receive(ShardId sender, OwnerNotice& notice) {
  Item* item = find_item(notice.item);
  if (!is_directory(notice.item)) {
    if (item == nullptr || !item->state.is_owned) {
      set_hint(notice.item, sender);
    }
  } else if (item != nullptr && !item->is_freed && notice.move_count > item->state.move_count) {
    services_.platform.reach_fault_point("directory.registered");
    record_owner(*item, sender, notice.move_count);
  }
}

void ItemSpace::record_owner(Item& item, ShardId owner, uint64_t move_count) {
  item.state.is_owned = owner == shard_id_;
  item.state.move_count = move_count;
  table_.mark_changed(item, ItemTable::kState);
  if (!is_directory(item.id)) {
    set_hint(item.id, owner);
    return;
  }
  item.state.registered_owner = owner;
  table_.mark_changed(item, ItemTable::kParked);
  for (OwnerMessage& message : std::exchange(item.parked_messages, {})) {
    route_message(std::move(message));
  }
}

void ItemSpace::set_hint(const ItemId& id, ShardId owner) {
  if (owner == shard_id_ || owner == find_directory(id) || is_directory(id)) {
    owner_hints_.erase(id);
    return;
  }
  if (owner_hints_.size() >= kMaxHintCount) {
    owner_hints_.clear();
  }
  owner_hints_[id] = owner;
}

void ItemSpace::receive(ShardId /*sender*/, FreeNotice& notice) {
  if (Item* item = find_item(notice.item)) {
    mark_freed(*item);
  }
}

void ItemSpace::mark_freed(Item& item) {
  const ItemState state = std::exchange(item.state, {});
  item.is_freed = true;
  services_.platform.reach_fault_point("item.freed");
  owner_hints_.erase(item.id);
  table_.mark_changed(item, ItemTable::kAllParts);
  schedule_item(item);
  std::vector<Message> payloads;
  host_.export_attachment(item.id, payloads);
  for (const Message& payload : payloads) {
    host_.handle_undeliverable_payload(item.id, payload);
  }
  for (const OwnerMessage& message : std::exchange(item.parked_messages, {})) {
    reject_message(message);
  }
  for (const PermissionRequest& request : state.queue) {
    reject_message({.item = item.id, .origin = request.requester, .content = request.permission});
  }
}

}  // namespace neap
