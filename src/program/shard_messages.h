// The messages on the channels between shards.
#pragma once

#include <limits>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "checkpoint/stored_object.h"
#include "membership/working_sites.h"
#include "memory/element_directory.h"
#include "memory/item_fragment.h"
#include "memory/item_messages.h"
#include "program/checkpoint_context.h"
#include "program/frame.h"
#include "program/item_use.h"
#include "program/result_block.h"
#include "replication/shard_reset.h"

namespace neap {

/// One run of a program. A new attempt starts from a checkpoint, or from nothing, when a shard is lost.
struct AttemptId {
  ProgramUid program;
  uint64_t number = 0;

  auto operator<=>(const AttemptId&) const = default;
};

/// What a shard must know to take part in an attempt.
struct AttemptInfo {
  static constexpr size_t kMaxItemNameCount = 64;

  Sha256Digest module_digest{};
  int64_t deadline_unix_ms = 0;
  bool is_durable = false;
  ElementDirectory directory;
  std::vector<std::string> microthread_names;
  float core_share = 1;                 ///< An estimate; see AttemptShare.
  std::vector<std::string> item_names;  ///< The first names that tasks resolved, for explanations.
};

/// A program's claim on the pool: an earlier deadline comes first, then a smaller share.
struct Urgency {
  int64_t deadline_unix_ms = INT64_MAX;
  float core_share = std::numeric_limits<float>::infinity();
  uint64_t program_tag = 0;

  auto operator<=>(const Urgency&) const = default;
};

/// Programs with equal values are one group. Among equal deadlines, a site divides its workers among groups by weight.
struct ShareGroup {
  static constexpr double kSupersededWeight = 1.0 / 16;

  uint64_t project_hash = 0;   ///< 0 for the programs that have no project.
  bool is_superseded = false;  ///< By a later submission. Such a program has no deadline either.

  double get_weight() const { return is_superseded ? kSupersededWeight : 1; }
  auto operator<=>(const ShareGroup&) const = default;
};

struct SlotToken {
  FrameId frame;
  uint32_t slot_index = 0;
  SlotValue slot;
  uint32_t sender_microthread = 0;
};

struct KeyedSlotToken {
  uint64_t key = 0;
  FrameSpec spec;
  uint32_t slot_index = 0;
  SlotValue slot;
  ShardId neighbour_shard = kNoShard;  ///< Of the sender, if that is a resident anchor; see anchor_placement.h.
};

struct ReadyFrame {
  FrameHeader header;
  std::vector<SlotValue> slots;
};

/// What the memory layer carries to the owner of an anchor.
using AnchorPayload = std::variant<KeyedSlotToken, ReadyFrame>;

/// See BacklogThrottle.
struct ProducerPause {
  int64_t duration_ns = 0;
};

using AttemptMessage = std::variant<ItemMessage, SlotToken, std::vector<ReadyFrame>, ProducerPause,
                                    std::vector<SlotToken>, std::vector<ItemUse>>;

/// The only message that can give a shard work, and so the only one that termination detection counts.
struct AttemptEnvelope {
  AttemptId attempt;
  std::optional<AttemptInfo> info;  ///< In the first message from each sender.
  AttemptMessage message;
  AppendedField<std::optional<SiteFilter>> site_filter;                ///< With `info`, if the attempt has one.
  AppendedField<std::optional<CheckpointContext>> checkpoint_context;  ///< With `info`, after the first cut.
  /// With the microthread names in `info`: the site that has committed the entry task.
  AppendedField<std::optional<SiteId>> entry_site;
};

/// The stub (see shard.h) of an encoded AttemptEnvelope.
struct EnvelopeStub {
  AttemptId attempt;
  Message message;  ///< Some attachments are references to bodies of the attempt's lineage.
};

struct AttemptTotals {
  uint64_t task_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
  uint64_t total_units = 0;
  bool has_read_named_item = false;
  uint64_t balance = 0;  ///< See dataflow_checksum.h. It is 0 unless the attempt has active backups.
};

/// Omits a `balance` of 0, so that the records of disk format 8, in which this type is nested, keep their encoding.
template <class Archive>
void serialize(Archive& archive, AttemptTotals& totals) {
  constexpr unsigned kNamedItemFlag = 1;
  constexpr unsigned kBalanceFlag = 2;
  auto flags = static_cast<uint8_t>((totals.has_read_named_item ? kNamedItemFlag : 0) |
                                    (totals.balance != 0 ? kBalanceFlag : 0));
  archive(totals.task_count, totals.run_time_ns, totals.completed_units, totals.total_units, flags);
  if constexpr (requires { archive.get_remaining_bytes(); }) {
    totals.has_read_named_item = (flags & kNamedItemFlag) != 0;
  }
  if ((flags & kBalanceFlag) != 0) {
    archive(totals.balance);
  }
}

inline constexpr std::array kAttemptCounts{&AttemptTotals::task_count, &AttemptTotals::run_time_ns,
                                           &AttemptTotals::completed_units, &AttemptTotals::total_units};

/// The state that termination detection compares between two reports.
struct Activity {
  bool is_passive = false;  ///< No frame is ready or running.
  uint64_t sent_count = 0;
  uint64_t received_count = 0;

  bool operator==(const Activity&) const = default;
};

/// A shard's progress after an AttemptProbe with `is_halting`.
enum class HaltState : uint8_t {
  kRunning,   ///< This primary of the shard has received no such probe.
  kAuditing,  ///< The shard starts no more tasks, and reports again when its required audits have ended.
  kAudited,
};

// From a work shard to the program's catalog shard.

struct AttemptReport {
  AttemptId attempt;
  uint64_t probe_id = 0;  ///< Not 0 in the answer to a probe.
  Activity activity;
  std::vector<ShardId> new_peers;  ///< Shards first sent to since the last report.
  uint64_t frame_count = 0;
  float core_share = 0;        ///< The sender's estimate.
  float local_core_share = 0;  ///< The part of it in the sender's shard.
  AttemptTotals totals;
  std::vector<std::string> details;            ///< What the frames wait for; in the answer to a probe only.
  LogTail log;                                 ///< The lines since the last report.
  AppendedField<std::set<SiteId>> task_sites;  ///< Those that have committed tasks in the shard.
  AppendedField<uint64_t> site_filter_hash;
  AppendedField<HaltState> halt_state;
  /// In the answer to a probe, from a shard with no frames: the checksums of the items, operands and grants that it
  /// holds.
  AppendedField<uint64_t> item_balance;
  AppendedField<bool> has_backlog;  ///< Ready frames wait for a worker.
};

/// The first four fields give the order of a program's output.
struct OutputValue {
  Uid compute_hash() const { return hash ? *hash : hash_output_value(bytes); }

  std::string key;
  uint64_t depth = 0;
  FrameId frame;
  uint64_t call_index = 0;
  Buffer bytes;
  std::optional<Uid> hash;          ///< Replaces `bytes` in a digest run, and for a value in a block.
  std::optional<BlockRange> range;  ///< Set if the value is in the batch's block.
};

struct OutputBatch {
  AttemptId attempt;
  uint64_t last_cut_number = 0;     ///< Only later checkpoints include the values.
  std::vector<OutputValue> values;  ///< Not empty.
  std::optional<StoredObject> block;
};

/// What OutputBatch was up to disk format 8.
struct AttemptOutput {
  AttemptId attempt;
  FrameId frame;
  uint64_t depth = 0;
  uint64_t call_index = 0;
  TaskOutput output;
  AppendedField<uint64_t> last_cut_number;  ///< Only later checkpoints include the output.
};

struct AttemptFailure {
  AttemptId attempt;
  std::string error;
  LogTail log;  ///< The lines since the last report.
};

/// The shard cannot restore its part of the attempt.
struct AttemptLoss {
  AttemptId attempt;
};

/// Answers AttemptStop: the shard commits no more tasks of the attempt.
struct AttemptStopped {
  AttemptId attempt;
  std::set<ShardId> peers;             ///< All shards that it has sent to, which may still run tasks.
  AppendedField<bool> is_restartable;  ///< See AttemptLink::is_restartable().
};

/// To the catalog shard of a name that a durable program may write, so that it can be listed. Termination detection
/// counts it as in flight until its answer arrives, an AttemptEnvelope with no frames.
struct NameRegistration {
  AttemptId attempt;
  std::string name;
};

// From the program's catalog shard.

struct AttemptProbe {
  AttemptId attempt;
  uint64_t probe_id = 0;
  AppendedField<bool> is_halting;  ///< The attempt has failed, possibly because of a wrong result.
};

/// The number of cores that the attempt has recently kept busy. It answers a report whose estimate is far off.
struct AttemptShare {
  AttemptId attempt;
  float core_share = 0;
};

/// Answers a shard's first report, unless the program has the default group, and its first after a change.
struct AttemptGroup {
  AttemptId attempt;
  ShareGroup group;
};

/// Answers a report with another `site_filter_hash`. So an outdated filter from a peer or a checkpoint does not last.
struct AttemptFilter {
  AttemptId attempt;
  SiteFilter site_filter;
};

struct AttemptEnd {
  AttemptId attempt;
};

/// As AttemptEnd, but answered with AttemptStopped. A work shard sends it in place of a message that ended with its
/// attempt.
struct AttemptStop {
  AttemptId attempt;
};

/// To every catalog shard: the running programs with the same name and an earlier submission yield to `program`.
struct ProgramSupersession {
  ProgramUid program;
  std::string name;
  int64_t submit_unix_ms = 0;
};

/// To every catalog shard, which drops the program's inputs, and from there to the owners of its named items.
struct ProgramEnd {
  ProgramUid program;
};

/// From the catalog shard of a name to every catalog shard; see upload_table.h.
struct ChunkDeletion {
  Uid upload_id;
};

// Checkpoints: see catalog/checkpoints/checkpoint_round.h and program_checkpointer.h.

struct ShardCounts {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  AttemptTotals totals;

  void add_counts(const ShardCounts& other);
  /// For the sum of all shards, modulo 2^64. The message with the entry frame is the one that none of them sent.
  uint64_t count_messages_in_flight() const { return 1 + sent_count - received_count; }
};

struct CutRequest {
  AttemptId attempt;
  CutId cut;
  bool is_complete = false;
  /// The loss bound is at risk, so the shard stores its part before it moves.
  AppendedField<bool> is_urgent;
};

struct CutReport {
  AttemptId attempt;
  uint64_t number = 0;
  ShardCounts counts;  ///< At the cut, plus the recorded messages.
  bool has_state = false;
};

struct PartReport {
  AttemptId attempt;
  uint64_t number = 0;
  std::optional<StoredObject> part;    ///< Empty if the shard cannot take part in this cut.
  AppendedField<uint64_t> byte_count;  ///< Of the part.
};

/// To another catalog shard.
struct InputsRequest {
  AttemptId attempt;
  uint64_t number = 0;
};

struct InputsReport {
  AttemptId attempt;
  uint64_t number = 0;
  bool has_inputs = false;
  std::optional<StoredObject> inputs;
};

struct PartLoadRequest {
  AttemptId attempt;
  StoredObject part;
  CheckpointContext context;
  bool is_resumed = false;  ///< Set in a second request, which needs only `attempt`.
};

struct PartLoadReport {
  AttemptId attempt;
  bool is_loaded = false;  ///< Otherwise the part is gone.
};

/// From the last home of a removed program to every catalog shard, which drops an older record and answers.
struct RelocationEnd {
  ProgramUid program;
  uint64_t relocation_count = 0;
  bool is_answer = false;
};

/// From a catalog shard with inputs of `program` to its home, which answers only if they will never be needed.
struct InputsCheck {
  ProgramUid program;
  bool is_answer = false;
};

/// Passes from `origin`, which has chunks of these uploads, through all other catalog shards and back. Each erases the
/// uploads that are open in it or have their manifest in it. The rest were lost in a recovery.
struct UploadsCheck {
  ShardId origin = kNoShard;
  std::set<Uid> upload_ids;
};

/// A bare ItemMessage concerns a shared item.
using ShardMessage =
    std::variant<AttemptEnvelope, ItemMessage, AttemptReport, AttemptOutput, AttemptFailure, NameRegistration,
                 AttemptProbe, AttemptShare, AttemptEnd, AttemptStop, AttemptStopped, ProgramEnd, ChunkDeletion,
                 AttemptLoss, CutRequest, CutReport, PartReport, InputsRequest, InputsReport, PartLoadRequest,
                 PartLoadReport, AttemptFilter, RelocationEnd, InputsCheck, UploadsCheck, ItemFragment, ChannelCounts,
                 OutputBatch, AttemptGroup, ProgramSupersession>;

Message encode_shard_message(const ShardMessage& message);
ShardMessage decode_shard_message(const Message& message);
/// Returns the attempt of an encoded AttemptEnvelope without decoding the rest, or nullopt for any other message.
std::optional<AttemptId> peek_envelope_attempt(const Message& message);
/// Returns the cut that an encoded AttemptEnvelope marks, if it marks one.
std::optional<CutId> peek_envelope_cut(const Message& message);

}  // namespace neap
