// Attraction memory: one shard's part in the coherence of a set of items.
//
// Each item has one owner shard. The owner either has it to itself, or shares one permission (read, or one delta mode)
// with a set of holders. It serves requests in order of arrival, its own included:
//   - the shared permission is granted at once;
//   - any other first revokes the holders; their releases bring back depth marks and deltas;
//   - a write permission is ownership: the item moves to the requester, together with the rest of the queue.
// So no copy outlives its value, and a read sees every committed delta.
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
// other requests while a frame runs or collects its permissions. Frames wait for pins in ascending order of item id,
// which rules out deadlock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "memory/hot_item_tracker.h"
#include "memory/item_table.h"
#include "memory/permission_tree.h"

namespace neap {

struct MemoryCounters {
  uint64_t migrated_item_count = 0;
  uint64_t copied_item_count = 0;
  uint64_t invalidation_count = 0;
  HotItemTracker hot_items;
};

/// What all item spaces of a site share.
struct MemoryServices {
  Platform& platform;
  const Membership& membership;
  BodyExchange body_exchange;
  MemoryCounters counters;
};

/// All that the directory's entry of an absent, unused collection element holds.
struct AbsentElement {
  WriteMark mark;
  uint64_t move_count = 0;  ///< Outlives the entry, since the registration of a former owner may still arrive.
};

/// The layer above an ItemSpace.
class ItemSpaceHost {
 public:
  virtual ~ItemSpaceHost() = default;

  virtual void send_item_message(ShardId receiver, ItemMessage message) = 0;
  /// The result is the same in every shard, and does not change while an attempt uses the item.
  virtual ShardId find_directory(const ItemId& item) const { return item.directory_shard; }
  /// Receives, at the item's owner, a payload of ItemSpace::send_to_owner().
  virtual void handle_payload(const ItemId& /*item*/, const Message& /*payload*/) {}
  /// A payload was addressed to a freed item.
  virtual void handle_undeliverable_payload(const ItemId& /*item*/, const Message& /*payload*/) {}
  /// Removes and returns the state that moves with `item`, and appends payloads that follow it to the new owner.
  virtual Message export_attachment(const ItemId& /*item*/, std::vector<Message>& /*payloads*/) { return {}; }
  virtual void import_attachment(const ItemId& /*item*/, const Message& /*attachment*/) {}
  /// Returns whether frames are anchored on `item`, so that moving it would move work.
  virtual bool has_frames(const ItemId& /*item*/) const { return false; }
  /// Returns whether the program with this tag (see DepthMarks) is known to have ended.
  virtual bool has_program_ended(uint64_t /*program_tag*/) const { return false; }
  /// ItemSpace::release_element() would succeed now.
  virtual void handle_absent_element(const ItemId& /*element*/) {}
  /// Returns, once, what ItemSpace::release_element() returned for `element`.
  virtual std::optional<AbsentElement> restore_element(const ItemId& /*element*/) { return std::nullopt; }
  /// The scheduled items have been served, and no Item reference is in use.
  virtual void handle_service_end() {}
  /// Deltas from different shards conflict.
  virtual void handle_race(const ItemId& /*item*/, const Race& /*race*/) {}
  /// Deltas from different shards together exceed DeltaSet::kMaxRangeCount.
  virtual void handle_delta_overflow(const ItemId& /*item*/) {}
};

/// Waiters are called only from handle_message(), serve_scheduled_items() and a timer, so the other functions are safe
/// to call from a waiter. An Item reference stays valid while it has a pin or a waiter, and otherwise until one of
/// those calls.
class ItemSpace {
 public:
  ItemSpace(MemoryServices& services, Shard& shard, ItemSpaceHost& host, std::string key_prefix,
            const RecordMap& records);

  // Local access (item_space.cpp).

  /// Returns the entry for `id`, creating one if needed.
  Item& get_item(const ItemId& id);
  Item* find_item(const ItemId& id) { return table_.find_item(id); }
  bool is_owned(const ItemId& id);
  /// Adds a kSingle item, absent and owned by this shard.
  Item& create_item(const ItemId& id);
  /// Returns whether `permission` can be used right now, switching to it if that takes no message.
  bool try_permission(Item& item, Permission permission);
  /// As try_permission(), but false if a pin would overtake a waiting request.
  bool try_pinnable_permission(Item& item, Permission permission);
  /// Starts to obtain `permission`, unless a request is under way.
  void request_permission(Item& item, Permission permission);
  void add_waiter(Item& item, const Item::Wait& wait);
  void remove_waiter(Item& item, const ItemWaiter& waiter);
  void pin_item(Item& item, Permission permission);
  void unpin_item(Item& item, Permission permission);

  /// Replaces the value, or with nullopt frees it. This and seal_item() need the write permission.
  void set_value(Item& item, std::optional<Buffer> body, bool is_manifest = false);
  void seal_item(Item& item);
  /// Needs the delta's permission or the write permission.
  void add_delta(Item& item, const ItemDelta& delta, const Accessor& accessor);
  void record_access(Item& item, uint64_t program_tag, const abi::Access& access, const Accessor& accessor);

  // Routing (item_routing.cpp).

  ShardId find_directory(const ItemId& id) const { return host_.find_directory(id); }
  bool is_directory(const ItemId& id) const { return find_directory(id) == shard_id_; }
  void send_to_owner(const ItemId& id, Message payload);
  /// Counts a request towards the site's hot items.
  void count_request(const ItemId& id, std::string_view name = {});
  /// Returns the shard to which a message for the owner of `id` would go first.
  ShardId get_probable_owner(const ItemId& id);
  /// `owner` is a guess: a wrong one costs a hop.
  void set_hint(const ItemId& id, ShardId owner);

  // Coherence (item_coherence.cpp and item_sharing.cpp).

  /// Moves an owned item to `receiver`, once the requests before it are served.
  void offer_ownership(const ItemId& id, ShardId receiver);
  void handle_message(ShardId sender, ItemMessage message);
  /// Tells whether the shard has no ready or running frame that uses this space.
  void set_idle(bool is_idle);
  /// Does the deferred work now. Afterwards the space sends nothing until it is called or a waiter's body arrives.
  void serve_scheduled_items();
  /// Makes the event loop call serve_scheduled_items().
  void schedule_service();

  // Reclamation of collection elements (item_reclamation.cpp).

  bool owns_absent_element(const ItemId& id);
  /// If this shard owns `id` as an absent, unused element, moves it to its directory. At the directory, erases the
  /// entry instead and returns its state.
  std::optional<AbsentElement> release_element(const ItemId& id);

  // Memory pressure (item_reclamation.cpp).

  /// Returns whether there are owned items that are worth moving away. It may evict copies.
  bool find_cold_items();
  /// Moves a batch of those items to `receiver`, and returns its size, which is at most `max_bytes`.
  size_t offload_cold_items(ShardId receiver, size_t max_bytes);

  // Reclamation of shared items (item_reclamation.cpp).

  /// Voids the copies and requests of shards that the view has declared lost.
  void forget_lost_shards();
  /// Drops the inputs and depth marks of a program that has ended here, and evicts unused copies of named items.
  void forget_program(const ProgramUid& program);
  /// A work shard with no program gives back each named item or copy that it has, or that it receives late.
  void set_has_programs(bool has_programs);
  /// Returns whether a request waits for `holder` to release its copy.
  bool is_blocked_by(ShardId holder);
  /// Returns the other shards that own an item whose directory is this shard.
  std::set<ShardId> list_registered_owners();

  // Recovery of shared items (item_salvage.cpp).

  /// After a shard reset, and before any other call: voids all permissions and requests, and sends the owned items to
  /// their directories. A directory holds back requests for the others until a SalvagedItem or SalvageEnd arrives.
  void reset_coherence();

  size_t get_item_count() const { return table_.size(); }
  void collect_changes(std::vector<Mutation>& mutations) { table_.collect_changes(mutations); }

 private:
  static constexpr uint32_t get_permission_bit(Permission permission) {
    return 1U << static_cast<uint32_t>(permission);
  }

  void schedule_item(Item& item);
  void switch_permission(Item& item, Permission permission);
  bool load_copy_body(Item& item, const BodySources& sources = {});
  Callback make_damage_reporter(const ItemId& id);

  void send_routed(OwnerMessage message);
  void route_message(OwnerMessage message);
  void accept_message(Item& item, const OwnerMessage& message);
  void reject_message(const OwnerMessage& message);
  void record_owner(Item& item, ShardId owner, uint64_t move_count);
  void mark_freed(Item& item);
  void mark_lost(Item& item);
  /// At the directory: returns ValueHeader::is_lost for an item with no entry.
  bool is_lost_by_default(const ItemId& id) const;

  void serve_item(Item& item);
  void serve_queue(Item& item);
  void serve_holder(Item& item);
  void wake_waiters(Item& item, Permission permission);
  bool is_redundant(const Item& item) const;
  static bool is_releasable_element(const Item& item);
  /// Returns false if the requester has no parent other than this shard.
  bool send_to_relay(const ItemId& id, const PermissionRequest& request);
  /// At the owner: passes `request` to a relay if the item is hot, and returns whether it did.
  bool redirect_request(const Item& item, const PermissionRequest& request);
  void queue_request(Item& item, const PermissionRequest& request);
  void relay_permission(Item& item, Permission permission);
  void grant_permission(Item& item, const PermissionRequest& request);
  /// Returns whether to answer a request for a delta permission with ownership.
  bool should_move_to_root(const Item& item, const PermissionRequest& request);
  /// At the owner: pushes copies if all holders have released their deltas, and the shard is idle.
  void merge_early(Item& item);
  /// If this shard creates the elements of its own collection in order, requests one ahead of `created`.
  void prefetch_next_element(const ItemId& created);
  /// Queues a read request for each subscriber of `item`.
  void push_copies(Item& item);
  void mark_used(Item& item);
  void offer_body(Item& item);
  void transfer_ownership(Item& item, ShardId receiver);
  void revoke_holders(Item& item);
  void start_release(Item& item);
  void schedule_idle_releases();
  void clear_value(Item& item);
  /// Releases the copy of a named item, if this shard holds one on which nothing waits.
  void evict_unused_copy(Item& item);
  /// Moves an owned item to its directory, unless a program in another shard still uses it.
  void return_unused_item(Item& item);
  /// Under memory pressure, finds the items that have not been used since the previous scan, and evicts the copies.
  void scan_cold_items();
  /// Marks that were under way when their program ended escape forget_program().
  void erase_ended_marks(DepthMarks& marks) const;

  void receive(ShardId sender, OwnerMessage& message);
  void receive(ShardId sender, OwnerNotice& notice);
  void receive(ShardId sender, FreeNotice& notice);
  void receive(ShardId sender, RelayRequest& relayed);
  void receive(ShardId sender, PermissionGrant& grant);
  void receive(ShardId sender, OwnershipTransfer& transfer);
  void receive(ShardId sender, Revocation& revocation);
  void receive(ShardId sender, PermissionRelease& release);
  void receive(ShardId sender, SalvagedItem& salvaged);
  void receive(ShardId sender, SalvageEnd& end);

  MemoryServices& services_;
  Shard& shard_;
  ShardId shard_id_;
  ItemSpaceHost& host_;
  ItemTable table_;
  PermissionTree tree_;
  RoundPredictor round_predictor_;
  ItemId next_created_id_{};  ///< Follows the last `created_run_length_` elements that were created here.
  uint64_t created_run_length_ = 0;
  std::set<ItemId> releasable_ids_;  ///< The items whose deltas are released or merged when the shard is idle.
  bool has_programs_ = true;
  uint32_t idle_count_ = 0;  ///< How often the shard has run out of ready frames.
  bool is_idle_ = true;
  bool has_become_idle_ = false;
  absl::flat_hash_map<ItemId, ShardId> owner_hints_;
  std::deque<ItemId> scheduled_ids_;
  std::vector<ItemId> cold_ids_;
  TimePoint next_eviction_time_ = TimePoint::min();
  Timer service_timer_;
};

}  // namespace neap
