#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "memory/deferred_read.h"
#include "memory/observed_versions.h"
#include "memory/pin_set.h"
#include "task/snapshot_bodies.h"

namespace neap {

/// The memory that the frames of one program attempt see in one shard.
struct ProgramMemory {
  ItemSpace& private_items;
  ItemSpace& shared_items;
  ProgramUid program;
  bool is_durable = false;
  const std::vector<std::string>& microthread_names;
  uint64_t program_tag = make_program_tag(program, 1);
  /// The low word of a private item's version is its compute_item_checksum().
  bool has_item_checksums = false;
};

/// Returns the snapshots that Transaction::acquire_declared() would find for `accesses`, or nullopt unless all of those
/// items are here and have a body. It has no effect on them.
std::optional<std::vector<ItemSnapshot>> predict_snapshots(const ProgramMemory& memory,
                                                           std::span<const abi::Access> accesses);

/// The accesses of one run of one frame: it acquires their permissions, applies the depth rule and commits the writes.
///
/// Transactions are serializable. The depth rule orders all accesses but the concurrent ones (is_concurrent_access),
/// whose values can select any other item. So the task gets a further value only if all that it has seen is still
/// current: it never computes on, or fails because of, values that did not exist together. A commit that changes a
/// named item checks them again. Reads that follow a concurrent value leave no mark before the commit (DeferredRead).
///
/// A first run pins the items that it writes, but not those that it reads. After kStale, the next run pins all items of
/// the ConflictHistory before its task starts, and pins further reads of named items.
///
/// Pins are taken in ascending order of id, and those for a commit's deltas and reads of private items last. In a
/// race-free program, only those can delay an access that is not concurrent, so such a wait is in no cycle. An
/// undeclared concurrent access out of order could be, so it releases the pins at once, or after a short timeout that
/// grows linearly. Any other wait, for an item or for a worker, releases contended pins after a timeout, which then
/// doubles. A running task keeps contended read pins for twice as long as its longest stale run.
class Transaction : private ItemWaiter {
 public:
  enum class Status : uint8_t {
    kDone,
    kWaiting,   ///< `on_finished` will report the outcome.
    kFailed,    ///< The program is at fault; see get_error().
    kStale,     ///< Another frame has changed an item that this one used, so it must run again.
    kReferred,  ///< The frame is to run in another shard; see get_referral().
  };

  struct ReferredAccess {
    abi::Access access;
    ShardId home = kNoShard;
  };

  using MobilitySource = absl::AnyInvocable<Mobility(const abi::Access&) const>;

  Transaction(const ProgramMemory& memory, const Accessor& accessor, absl::AnyInvocable<void(Status)> on_finished,
              ConflictHistory history = {});
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  /// It may be destroyed inside `on_finished`.
  ~Transaction() override;

  Status acquire_declared(std::span<const abi::Access> accesses);
  Status acquire_undeclared(const abi::Access& access);
  /// Returns the values that the last acquisition found, with which the task now starts or resumes. They omit
  /// repeated bodies; see SnapshotBodies.
  std::vector<ItemSnapshot> take_snapshots();
  /// Call it periodically while the run waits for anything but an item. Releases the pins, and returns true, if they
  /// are contended and the wait has timed out. Before the first take_snapshots(), the run is then stale.
  bool expire_pins();

  /// For a fused task: appends the value of `id` to `items` if it is here now, and has at most `max_bytes`. A read of
  /// it takes effect with the commit, which is kStale if the value is no longer current.
  bool offer_read(const ItemId& id, size_t max_bytes, std::vector<ItemSnapshot>& items);
  /// For a task that fuses keyed frames: acquires the private item `id` for writing and appends its value to `items`,
  /// unless that would have to wait.
  bool offer_write(const ItemId& id, std::vector<ItemSnapshot>& items);

  /// Applies the writes and deltas of `result`, all or none, at the moment of kDone. `result` must live until then.
  Status commit_result(const TaskResult& result);

  const std::string& get_error() const { return error_; }
  /// Returns the access that the transaction waits for, if any.
  const abi::Access* get_awaited_access() const {
    return awaited_item_ != nullptr ? &steps_[next_step_].access : nullptr;
  }
  /// Returns whether other transactions wait for the same item.
  bool is_wait_shared() const { return awaited_item_ != nullptr && awaited_item_->waits.size() > 1; }
  /// Returns whether the commit depends on the version of `id` that the task saw.
  bool has_acquired_for_write(const ItemId& id) const { return seen_versions_.contains(id); }
  /// Returns whether the task has seen a concurrent value, so that another run might make other accesses.
  bool has_concurrent_view() const { return !observed_versions_.empty(); }
  bool has_read_named_item() const { return has_read_named_item_; }
  /// With ProgramMemory::has_item_checksums: returns the sum of the checksums that the whole bodies of the snapshots
  /// should have.
  uint64_t get_snapshot_checksum() const { return snapshot_checksum_; }

  /// After kStale: returns the history for the frame's next run.
  ConflictHistory take_history();

  /// `source` is asked before each wait. Without one, the transaction is never referred.
  void set_mobility_source(MobilitySource source) { get_mobility_ = std::move(source); }
  /// After kReferred.
  ReferredAccess get_referral() const { return {get_mobility_access(steps_[next_step_]), home_}; }
  /// After the commit; see ContentionTracker::record_change().
  bool has_changed_saturated_item() const { return has_changed_saturated_item_; }

  /// `handler` is called once commit_result() has all permissions, before it applies the result.
  void set_commit_handler(Callback handler) { on_commit_ = std::move(handler); }
  /// `is_current` is called at that moment too. If it returns false, the commit is kStale.
  void set_commit_condition(absl::AnyInvocable<bool()> is_current) { commit_condition_ = std::move(is_current); }

 private:
  enum class Phase : uint8_t { kDeclared, kUndeclared, kCommit };

  struct Step {
    abi::Access access;
    bool is_from_history = false;  ///< It only pins the item, which this run may never use.
    bool is_pinned_last = false;
  };

  EventLoop& get_loop() const { return memory_.shared_items.get_platform().loop; }
  bool needs_pin(const Step& step) const;
  /// Returns the access of `step` in a mode that shows whether it is concurrent.
  abi::Access get_mobility_access(const Step& step) const;
  Mobility get_mobility(const Step& step) const;
  ItemSpace& get_space(const ItemId& id) const;
  /// Adds the steps that `deferred_reads_` need to those of the commit.
  void add_deferred_read_steps();
  Status start_phase(Phase phase);
  /// Returns whether `result_` has commutative writes, and all of their items are still pinned.
  bool has_all_commutative_pins() const;
  /// Requests the items of the steps after the awaited one, and observes them, so that absent ones are not sent back.
  void prefetch_items();
  void release_prefetched_items();
  bool try_all_steps();
  Status advance();
  /// Returns whether the permission of the next step is usable, and pinned if need be. If not, starts to wait for it.
  bool try_step(Item& item);
  /// Limits how long the pins are kept while the transaction waits for `access`.
  void start_wait_timer(const abi::Access& access);
  void pin_step(Item& item);
  Status perform_step(Item* item);
  /// Applies the depth rule to a read, and appends the snapshot for `access`. Returns false for a race.
  bool observe_item(Item& item, const abi::Access& access);
  /// Returns kStale if the error may be due to a value that has changed, and otherwise kFailed.
  Status classify_failure() const { return observed_versions_.are_current() ? Status::kFailed : Status::kStale; }
  /// Makes the declared reads of named items all at one moment, so that they are linearizable in any order. The task
  /// asks for those whose copies are gone again.
  void read_named_items();
  void handle_permission(Item* item) override;
  void handle_referral(ShardId home) override;
  Duration compute_wait_timeout() const;
  /// Calls `handler` once `timeout` has passed and a pin is contended.
  void start_pin_timer(Timer& timer, Duration timeout, void (Transaction::*handler)());
  void record_pin_timeout();
  void handle_wait_timeout();
  void handle_read_timeout();

  bool check_handle(const abi::Access& access);
  /// Returns false if tasks cannot use the value of `item`.
  bool check_value(const Item& item, std::string_view action);
  bool check_depth(const Item& item, const abi::Access& access);
  bool check_write(const ItemWrite& write);
  bool check_delta(const ItemDelta& delta);
  bool needs_marks(const ItemId& id) const;
  void record_access(Item& item, const abi::Access& access);
  /// Counts a write or a delta in `mode` towards the contention for `item`.
  void count_change(const Item& item, AccessMode mode);
  /// Makes `accessor_` the call of a fused task that `origin` names.
  void select_call(const CallOrigin& origin);
  /// The same for the first or the last call that has made `write`, if the task fuses keyed frames.
  void select_writer(const ItemWrite& write, uint32_t FusedAnchor::*depth_offset);
  abi::Access select_read(const FusedRead& read);
  Status check_fused_reads();
  Status check_deferred_reads();
  Status apply_result();
  bool fail_access(const ItemId& id, std::string_view action, std::string_view reason);

  const ProgramMemory& memory_;
  Accessor accessor_;
  uint64_t frame_depth_ = accessor_.depth;
  absl::AnyInvocable<void(Status)> on_finished_;
  Callback on_commit_;
  absl::AnyInvocable<bool()> commit_condition_;
  MobilitySource get_mobility_;
  ShardId home_ = kNoShard;
  Phase phase_ = Phase::kDeclared;
  std::vector<Step> steps_;
  size_t next_step_ = 0;
  Item* awaited_item_ = nullptr;
  bool must_repeat_steps_ = false;  ///< The earlier steps of this phase have lost their pins.
  ConflictHistory history_;
  PinSet pins_;
  ObservedVersions observed_versions_;
  Timer wait_timer_{get_loop()};
  Timer read_timer_{get_loop()};
  std::optional<TimePoint> task_start_time_;
  std::optional<TimePoint> worker_wait_start_time_;  ///< Of the first expire_pins() since take_snapshots().
  std::vector<abi::Access> declared_named_reads_;
  absl::flat_hash_set<ItemId> required_ids_;  ///< Of the kAwait accesses.
  std::vector<Item*> prefetched_items_;       ///< Of the later steps of this phase.
  std::vector<ItemSnapshot> snapshots_;
  uint64_t snapshot_checksum_ = 0;
  std::vector<DeferredRead> deferred_reads_;
  SnapshotBodies snapshot_bodies_;
  absl::flat_hash_map<ItemId, Uid> seen_versions_;  ///< Of the items acquired for writing.
  std::vector<std::pair<ItemId, Uid>> offered_versions_;
  const TaskResult* result_ = nullptr;
  bool changes_named_item_ = false;  ///< Whether `result_` does.
  std::string error_;
  bool has_read_named_item_ = false;
  bool has_changed_saturated_item_ = false;
};

}  // namespace neap
