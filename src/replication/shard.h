// What the layers above see of replication: shards that can be slow and, rarely, lost.
//
// A shard's replicated state is an ordered map of opaque records. On the primary, a StateMachine keeps that state in
// its own data structures and remembers what it changed. Between two event loop callbacks, replication cuts a batch:
// the net changes since the last cut, the messages sent and the count of messages received. A batch is saved
// atomically and in order. After a failover, a new StateMachine is restored from a prefix of the batches that includes
// every saved one, and the messages that this prefix had not consumed are delivered again.
//
// A sent message is part of the state until its receiver has saved it. A StateMachine that can restore the message from
// its own records gives the channel a small stub to replicate instead.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "membership/view.h"
#include "platform/storage.h"
#include "replication/value_parts.h"

namespace neap {

inline constexpr size_t kMaxRecordKeyBytes = 360;
/// Keys that begin with this byte hold the channels. A StateMachine never sees them, and its keys and erased prefixes
/// must be non-empty and begin with another byte.
inline constexpr char kReservedKeyByte = '\xff';
/// How long a change on which nothing waits stays out of a batch, if the link to the backup keeps up.
inline constexpr Duration kBatchAgeLimit = std::chrono::milliseconds(100);
/// The largest record value and the largest channel message. The margin is for their encoding on disk. A batch has no
/// size limit.
inline constexpr size_t kMaxRecordBytes = kMaxValueBytes - (size_t{2} << 20);

using RecordMap = absl::btree_map<std::string, Message>;

/// Returns whether the parts of `value` that are interpreted are intact: its header, and attachments that stand for
/// bodies. Whoever uses a body verifies it.
bool is_decodable(const Message& value);

class FollowedShard;
class FollowerMachine;

/// What the primary knows of one follower's machine (see follower_machine.h).
struct FollowerReport {
  SiteId site = kNoSite;
  bool is_copy_complete = false;
  std::optional<Message> confirmation;  ///< The last one of the follower's present stream.
};

/// The handle of a Shard::stage_changes() call. Destroy it inside the collect_changes() call that reports the
/// mutations, or at any other time to cancel. The staged buffers are released after the current event loop callback. It
/// must not outlive the StateMachine.
class StagedChanges {
 public:
  virtual ~StagedChanges() = default;
};

/// The primary's handle on its shard. It outlives the StateMachine, and never calls it from inside these functions.
class Shard {
 public:
  virtual ~Shard() = default;

  virtual ShardId get_id() const = 0;
  virtual ShardKind get_kind() const = 0;

  /// Notes that collect_changes() has something to report. If nothing waits on it, the batch is cut at an age limit.
  /// It is cheap enough to call for every change.
  virtual void mark_changed() = 0;
  /// Sends on the FIFO, exactly-once channel to `receiver` (which may be this shard) once the current batch is saved.
  /// Messages to a lost shard are discarded.
  virtual void send_message(ShardId receiver, Message message) = 0;
  /// Shows `messages` to StateMachine::handle_preview() of `receiver` at once, if the link has room. They may be lost.
  virtual void send_previews(ShardId /*receiver*/, const std::vector<Message>& /*messages*/) {}
  /// Returns whether the unacknowledged messages for `receiver` exceed SiteLimits::max_channel_bytes. Sending still
  /// works, but producers should pause.
  virtual bool is_channel_full(ShardId /*receiver*/) const { return false; }
  /// Calls `on_acknowledged` once `receiver` has saved its messages of the current batch. It is dropped if `receiver`
  /// is lost or the StateMachine is destroyed.
  virtual void call_when_acknowledged(ShardId /*receiver*/, Callback on_acknowledged) {
    call_when_saved(std::move(on_acknowledged));
  }
  /// Sends `body` to `receiver` in the background, so that a message that follows `on_ended` at once need not carry it.
  /// This is only an optimization. `on_ended` is called even if it fails, unless the StateMachine is destroyed.
  virtual void push_body(ShardId /*receiver*/, const Buffer& /*body*/, Callback on_ended) {
    call_when_saved(std::move(on_ended));
  }
  /// Returns the stubs that have not been released, including those of earlier primaries.
  virtual std::vector<Message> list_stubs() const { return {}; }
  /// Notes that StateMachine::can_handle_message() or restore_message() may now succeed.
  virtual void resume_channels() {}
  /// Calls `on_saved` once a batch cut after this call is saved, even an empty one: this also proves that the site was
  /// still the primary at the time of the call. Callbacks run in order, and never after the StateMachine is destroyed.
  virtual void call_when_saved(Callback on_saved) = 0;
  /// Streams the attachments of the values in `mutations` to the followers in the background, behind all batches. A
  /// later batch whose values hold the same buffers (by address and size) refers to them instead of resending them.
  /// Calls `on_staged` from the event loop once the followers hold them, unless the handle was destroyed. This is only
  /// an optimization: nothing is saved by it, and a follower that lacks a buffer receives it with the batch.
  [[nodiscard]] virtual std::unique_ptr<StagedChanges> stage_changes(std::span<const Mutation> mutations,
                                                                     Callback on_staged) = 0;
  /// Visits the records under `prefix` as of the last batch, in key order and without `prefix`.
  virtual void scan_records(std::string_view /*prefix*/, const Storage::Visitor& /*visitor*/) const {}
  /// Returns whether the backup lacks `body`, which is or will be the value under `key`, since a lender holds it.
  virtual bool is_borrowed(const std::string& /*key*/, const Buffer& /*body*/) const { return false; }
  /// Asks the primary of `holder` to retain its `body`, which StateMachineFactory::find_body() has under `version` on
  /// both sites. A batch in about the next second can then save it without sending it. This is only an optimization.
  virtual void request_loan(ShardId /*holder*/, const Uid& /*version*/, const Buffer& /*body*/) {}
  /// Returns `part.data` in the storage in which this site's replica keeps the parts of the value.
  virtual Buffer place_part(const ValuePart& part) { return part.data; }
  /// Reports a checksum mismatch in the value that `description` names. If it returns true, no further batch is cut,
  /// and the StateMachine is replaced as in a failover (see rollback.h). Otherwise the value has no other copy.
  virtual bool report_damage(std::string_view /*description*/) { return false; }
  /// Returns whether the shard has had a checksum mismatch on this site in the last minutes.
  virtual bool has_recent_damage() const { return false; }
  /// Returns the estimated failures of one site for each second.
  virtual double get_crash_rate() const { return 0; }
  /// Returns a moving average of the time from the cut of a batch until it is saved.
  virtual Duration get_save_time() const { return {}; }
  /// Returns the total time for which batches have been overdue: a measure of what the link has cost beyond its
  /// latency.
  virtual Duration get_congested_time() const { return {}; }
};

/// The contents of one shard. It exists only on the primary, and is destroyed when the site loses that role.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Appends the net changes since the previous call. It must not call the Shard.
  virtual void collect_changes(std::vector<Mutation>& mutations) = 0;
  /// Called once Shard::scan_records() shows the collected changes, before any other event.
  virtual void handle_batch_cut() {}
  /// Called when a batch is due. Returns how much longer it, and so each message in it, should wait. It is called again
  /// after that time, and after each event loop callback that sends a message.
  virtual Duration get_batch_delay() const { return {}; }
  /// Called after collect_changes(). Returns whether a planned move must wait for a later batch, which the state
  /// machine will ask for.
  virtual bool is_delaying_move() const { return false; }
  /// Announces that the next collect_changes() is the last, because the site exits with its replicas.
  virtual void prepare_close() {}
  /// If this returns false, the channel of `message` pauses until Shard::resume_channels().
  virtual bool can_handle_message(const Message& /*message*/) { return true; }
  /// Never called for a `sender` that is lost in the local view.
  virtual void handle_message(ShardId sender, const Message& message) = 0;

  /// Called before collect_changes(). Returns whether receivers should get previews (see preview_buffer.h) of the
  /// batch's messages, given that a batch takes `save_time` to save.
  virtual bool should_send_previews(Duration /*save_time*/) const { return false; }
  /// Announces a message that may follow. It must not change the replicated state.
  virtual void handle_preview(const Message& /*message*/) {}

  /// Called before collect_changes() for each message of the batch that has attachments.
  virtual std::optional<Message> make_stub(const Message& /*message*/) { return std::nullopt; }
  /// Returns the message of an earlier primary's stub, or nullopt to pause its channel until Shard::resume_channels().
  virtual std::optional<Message> restore_message(const Message& /*stub*/) { return std::nullopt; }
  /// Announces that the next batch erases `stub`.
  virtual void release_stub(const Message& /*stub*/) {}

  /// Called whenever `reports` changes. It has an entry for the backup, and one for a candidate whose stream is open.
  virtual void handle_confirmations(std::span<const FollowerReport> /*reports*/) {}
  /// Called after collect_changes(). Returns whether every follower has derived the value that it put under `key`.
  virtual bool is_value_derived(const std::string& /*key*/) const { return false; }
  /// Returns false while the followers need the received bodies themselves, so that the shard takes no loans.
  virtual bool may_borrow_bodies() const { return true; }

  /// Supplies the value of a record that was restored without it. No batch is cut before the last one.
  virtual void supply_value(const std::string& /*key*/, const Message& /*value*/) {}
  /// Returns the key prefix of the values that should be supplied first.
  virtual std::string get_awaited_prefix() { return {}; }
};

class StateMachineFactory {
 public:
  virtual ~StateMachineFactory() = default;

  /// Restores a shard's contents from `records`, which are valid during the call only. It may call `shard`.
  virtual std::unique_ptr<StateMachine> restore_state_machine(Shard& shard, const RecordMap& records) = 0;
  /// Returns whether the record under `key` may be restored with an empty value: see StateMachine::supply_value().
  virtual bool is_value_deferrable(std::string_view /*key*/) const { return false; }
  /// Returns the body with `version` if this site has it, for Shard::request_loan(), and otherwise null.
  virtual const Buffer* find_body(const Uid& /*version*/) const { return nullptr; }
  /// Returns the machine that follows the present records of `shard`, or null. If the follower becomes the primary, the
  /// machine still exists during restore_state_machine().
  virtual std::unique_ptr<FollowerMachine> create_follower_machine(FollowedShard& shard);
};

}  // namespace neap
