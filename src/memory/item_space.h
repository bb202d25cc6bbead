// Attraction memory: one shard's part in the coherence of a set of items.
//
// Each item has one owner shard. The owner either has it to itself, or shares one permission (read, or one delta mode)
// with a set of holders. It serves requests in order of arrival, its own included:
//   - the shared permission is granted at once;
//   - any other first revokes the holders; their releases bring back depth marks and deltas;
//   - a write permission is ownership: the item moves to the requester, together with the rest of the queue.
// So no copy outlives its value, and a read sees every committed delta. The owner of a contended item may instead refer
// the requester's frames to it; see contention_tracker.h.
//
// Of the delta permissions, a named item has only those for accumulations, since depths do not order the range writes
// of different programs. Only durable work shards grant and hold them, so a delta is saved with its frame's commit.
//
// A holder can grant its permission in turn, as a relay. It then revokes its own holders and merges their releases
// before it sends its own. An owner with many holders of a private item redirects further requests to each requester's
// parent in the PermissionTree, and requesters that predict this go there directly. A relay that lacks the permission
// asks its own parent.
//
// Each grant is answered by exactly one release, which may also come before any revocation: when a copy is evicted,
// when the RoundPredictor expects no further delta, or when a repeated request has been granted twice. A release of
// deltas can subscribe to the next value, whose copies then go down the same tree as soon as any shard reads it.
// In a large pool, a hot item that takes deltas moves to the root of its tree, so a collection has many owners. A root
// pushes the copies as soon as the last release has arrived.
//
// A message for the owner goes to the sender's hint, or else to the item's directory shard. A shard that is not the
// owner passes it to the directory, which forwards it to the registered owner. If it comes back, the item has moved,
// and the directory parks it until the new owner registers. There are no forwarding chains: only the first receiver of
// a payload tries a hint of its own. An item that has never been written is owned by its directory shard, and creating
// an item takes no message.
//
// Channels are exactly-once and this state commits with them, so the protocol has no timeouts or retries. A pin delays
// other requests while a frame runs or collects its permissions; transaction.h explains why that cannot deadlock. Two
// requests overtake the queue of a named item: the commit of the task that has reserved it, and a read by its
// directory, which serves the clients.
#pragma once

#include "memory/item_evictor.h"
#include "memory/item_reclaimer.h"
#include "memory/item_salvager.h"

namespace neap {

/// Waiters are called only from handle_message(), serve_scheduled_items() and a timer, so the other functions are safe
/// to call from a waiter. An Item reference stays valid while it has a pin, a waiter or an observer, and otherwise
/// until one of those calls.
class ItemSpace {
 public:
  ItemSpace(MemoryServices& services, Shard& shard, ItemSpaceHost& host, std::string key_prefix,
            const RecordMap& records);

  void handle_message(ShardId sender, ItemMessage message);
  /// Does the deferred work now. Afterwards the space sends nothing until it is called or a waiter's body arrives.
  void serve_scheduled_items();
  /// Makes the event loop call serve_scheduled_items().
  void schedule_service() { entries_.schedule_service(); }

  Platform& get_platform() const { return context_.services.platform; }
  ItemEvictor& get_evictor() { return evictor_; }
  ItemReclaimer& get_reclaimer() { return reclaimer_; }
  ItemSalvager& get_salvager() { return salvager_; }
  ContentionTracker& get_contention() { return router_.get_contention(); }

  // What the layers above may call of the other parts, which state the contracts.

  Item& get_item(const ItemId& id) { return entries_.get_item(id); }
  Item* find_item(const ItemId& id) { return entries_.find_item(id); }
  bool is_owned(const ItemId& id) { return entries_.is_owned(id); }
  Item& create_item(const ItemId& id) { return entries_.create_item(id); }
  size_t get_item_count() const { return entries_.size(); }
  void visit_items(const std::invocable<const Item&> auto& visitor) const { entries_.visit_items(visitor); }
  void collect_changes(std::vector<Mutation>& mutations) { entries_.collect_changes(mutations); }

  bool try_permission(Item& item, Permission permission, ByteRange range = {}) {
    return access_.try_permission(item, permission, range);
  }
  bool try_pinnable_permission(Item& item, Permission permission, ByteRange range) {
    return access_.try_pinnable_permission(item, permission, range);
  }
  void add_waiter(Item& item, const Item::Wait& wait) { access_.add_waiter(item, wait); }
  void remove_waiter(Item& item, const ItemWaiter& waiter) { access_.remove_waiter(item, waiter); }
  void pin_item(Item& item, Permission permission) { access_.pin_item(item, permission); }
  void unpin_item(Item& item, Permission permission) { access_.unpin_item(item, permission); }
  void remove_observer(Item& item) { access_.remove_observer(item); }
  void set_value(Item& item, std::optional<Buffer> body, bool is_manifest = false) {
    access_.set_value(item, std::move(body), is_manifest);
  }
  void seal_item(Item& item) { access_.seal_item(item); }
  void identify_body(Item& item) { access_.identify_body(item); }
  void add_delta(Item& item, const ItemDelta& delta, const Accessor& accessor) {
    access_.add_delta(item, delta, accessor);
  }
  void record_access(Item& item, uint64_t program_tag, const abi::Access& access, const Accessor& accessor) {
    access_.record_access(item, program_tag, access, accessor);
  }

  ShardId find_directory(const ItemId& id) const { return context_.host.find_directory(id); }
  bool is_directory(const ItemId& id) const { return context_.is_directory(id); }
  void request_permission(Item& item, Permission permission, Mobility mobility = Mobility::kNone) {
    router_.request_permission(item, permission, mobility);
  }
  void send_to_owner(const ItemId& id, Message payload) { router_.send_to_owner(id, std::move(payload)); }
  void count_request(const ItemId& id, std::string_view name) { router_.count_request(id, name); }
  ShardId get_probable_owner(const ItemId& id) { return router_.get_probable_owner(id); }
  void set_hint(const ItemId& id, ShardId owner) { router_.set_hint(id, owner); }

  void offer_ownership(const ItemId& id, ShardId receiver) { ownership_.offer_ownership(id, receiver); }
  /// Grants `receiver` a copy that it is about to request, if that needs no other message.
  void offer_copy(const ItemId& id, ShardId receiver);
  void set_idle(bool is_idle) { rounds_.set_idle(is_idle); }

 private:
  void serve_item(Item& item);

  // Each part depends only on those before it.
  ItemSpaceContext context_;
  PermissionTree tree_;
  ItemEntries entries_;
  ItemRouter router_;
  RoundOptimizer rounds_;
  LocalAccess access_;
  PermissionSharing sharing_;
  ItemOwnership ownership_;
  ItemEvictor evictor_;
  ItemReclaimer reclaimer_;
  ItemSalvager salvager_;
};

}  // namespace neap
