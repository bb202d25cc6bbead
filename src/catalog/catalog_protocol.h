// The requests that clients make of the cluster's data. Every request may be repeated, through any site, and counts
// once. A submission is CreateProgram, then PutInput for the module and each input (in parallel), then StartProgram.
// The value of a large input is a reference to a body, which PinBody uploads.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/appended_field.h"
#include "base/buffer.h"
#include "catalog/usage_protocol.h"
#include "checkpoint/stored_object.h"
#include "program/result_block.h"
#include "replication/value_parts.h"
#include "task/item_id.h"
#include "task/log_tail.h"

namespace neap::catalog {

inline constexpr size_t kMaxArgumentBytes = size_t{1} << 20;
inline constexpr size_t kMaxDeclaredPartCount = 256;
inline constexpr size_t kMaxEventErrorBytes = size_t{16} << 10;

/// Identifies a write across retries. A client has at most one write in flight for each name.
struct WriteId {
  Uid client;
  uint64_t sequence_number = 0;  ///< Increases with each new write of the client.
  /// A site's wall clock when the write was first sent. An item remembers a bounded number of clients, and answers
  /// OutdatedWrite to a write that is as old as one it has forgotten.
  int64_t unix_time_ms = 0;
};

struct PutItem {  // -> WriteReply
  std::string name;
  WriteId write_id;
  Buffer value;
  std::string metadata;  ///< If not empty, a manifest of the chunks of a value too large for programs to access.
  std::optional<PartedValue> parted_value;  ///< Replaces `value`. The reply is kNotFound if a part is missing.
};

/// Precedes the PutItem or PutInput of a large value; see part_table.h.
struct PutPart {  // -> Done
  ShardId catalog_shard = kNoShard;
  ValuePart part;
};

struct DeleteItem {  // -> WriteReply
  std::string name;
  WriteId write_id;
};

/// Precedes the chunks of a large value for `name`; see upload_table.h.
struct OpenUpload {  // -> Done
  std::string name;
  WriteId write_id;
  Uid upload_id;
};

struct GetItem {  // -> ItemReply, or kNotFound
  std::string name;
  /// The reply holds the part of the value that is in this range.
  uint64_t offset = 0;
  uint64_t max_byte_count = UINT64_MAX;
};

struct ListItems {  // -> ItemList
  ShardId catalog_shard = kNoShard;
  std::string start_after;
};

struct ProgramSpec {
  std::string name;
  Sha256Digest module_digest{};
  std::vector<std::string> arguments;
  bool is_durable = false;
  int64_t deadline_unix_ms = 0;  ///< 0 means none.
};

struct CreateProgram {  // -> ProgramStatus
  ProgramUid program;
  ProgramSpec spec;
  bool is_verified = false;  ///< See verification.h.
  bool is_verification_optional = false;
};

struct PutInput {  // -> Done
  ProgramUid program;
  std::string key;  ///< Empty for the module.
  Buffer value;
  std::optional<PartedValue> parted_value;  ///< As in PutItem.
};

enum class BodyHolderKind : uint8_t { kProgram, kDataSet };

/// Keeps a body in the cluster until `holder` ends; see pinned_bodies.h.
struct PinBody {  // -> BodyPinned, or kNotFound if the value or one of its parts is missing
  Sha256Digest digest{};
  Uid holder;  ///< A program, or the upload of a data set.
  BodyHolderKind holder_kind = BodyHolderKind::kProgram;
  std::optional<ItemId> archived_input;  ///< The program's input as which the body is archived, if it is.
  uint32_t uploadable_byte_count = 0;    ///< The size of the body if the client has it, and otherwise 0.
  Buffer value;                          ///< May be empty, which a body is not.
  std::optional<PartedValue> parted_value;
};

struct StartProgram {  // -> ProgramStatus
  ProgramUid program;
  uint64_t declared_total_units = 0;  ///< 0 means none.
  std::vector<float> declared_round_counts;
  std::set<ShardId> input_shards;   ///< The catalog shards with the module or an input. If empty, any may have one.
  uint32_t max_wait_ms = 0;         ///< Delays the reply until a third site has the program, by at most this long.
  int64_t client_unix_ms = 0;       ///< Set by the client's session.
  bool supersedes_earlier = false;  ///< See Submission.
};

struct GetProgram {  // -> ProgramStatus
  ProgramUid program;
  uint32_t wait_ms = 0;  ///< Delays the reply until the program ends, by at most this long (up to 10 s).
};

struct CancelProgram {  // -> ProgramStatus
  ProgramUid program;
};

/// Deletes the record and the output of a program that has ended.
struct RemoveProgram {  // -> Done
  ProgramUid program;
};

struct ExplainProgram {  // -> Explanation
  ProgramUid program;
};

struct GetOutput {  // -> OutputPage
  ProgramUid program;
  std::string cursor;  ///< Empty for the first page.
  /// Asks for the values that a program has so far, in the order of their arrival, whether or not it has ended. The
  /// last page then has a cursor too.
  bool is_early = false;
};

/// The gateway serves it from the block's holders, so it needs no catalog shard.
struct GetResultBlock {  // -> ResultBlock
  ProgramUid owner;
  StoredObject block;
  ShardId catalog_shard = kNoShard;  ///< A client prefers its primary as the gateway, which spreads the blocks.
};

struct ListPrograms {  // -> ProgramList
  ShardId catalog_shard = kNoShard;
  AppendedField<ProgramUid> first_program;
};

// The next two come from auditing sites; see audit/arbiter.h.

struct GetModule {  // -> ItemReply, or kNotFound once the program has ended
  ProgramUid program;
};

/// What an audit says about a result that the program has used. All but the first are verdicts.
enum class AuditFinding : uint8_t { kDisputed, kConfirmed, kWrongResult, kImpureModule, kUndecided };

struct ReportAudit {  // -> Done
  ProgramUid program;
  uint64_t attempt_number = 0;
  uint64_t dispute_id = 0;
  AuditFinding finding = AuditFinding::kDisputed;
  std::string description;
  int64_t verdict_timeout_ns = 0;  ///< For kDisputed: the result counts as wrong if no verdict follows in this time.
  uint64_t origin = 0;             ///< For a verdict: the SiteId of the site whose result the program has used.
  uint64_t arbiter_site = 0;       ///< For kDisputed: the ProcessId from which the verdict will come.
  uint64_t arbiter_incarnation = 0;
};

/// The reply is not confirmed by a backup, so that it is available during an outage.
struct GetHistory {  // -> History
  ShardId catalog_shard = kNoShard;
  int64_t since_unix_ms = 0;
};

/// Adds a failed program to the history only.
struct ReportFailure {  // -> Done
  ProgramUid program;
  std::string program_name;
  std::string error;
  int64_t client_unix_ms = 0;  ///< As in StartProgram.
};

/// Corrects the history if an outage kept it from recording the failure in time.
struct ReportSiteFailure {  // -> Done
  ShardId catalog_shard = kNoShard;
  std::string address;
  int64_t unix_ms = 0;
  std::string observer_address;
  /// Unless it is 0, the site itself reports that it did not fail, but left gracefully from then until `unix_ms`.
  int64_t leave_start_unix_ms = 0;
  uint64_t leave_incarnation = 0;  ///< Of the process that left, or 0 if it is unknown.
};

using Request =
    std::variant<PutItem, DeleteItem, GetItem, ListItems, CreateProgram, PutInput, StartProgram, GetProgram,
                 CancelProgram, RemoveProgram, ExplainProgram, GetOutput, ListPrograms, OpenUpload, PutPart, GetModule,
                 ReportAudit, GetHistory, ReportFailure, ReportSiteFailure, ReportUsage, PinBody, GetResultBlock>;

struct Done {};

/// Except for kOutcomeUnknown, the request changed nothing.
struct Failure {
  enum class Code : uint8_t { kNotFound, kInvalidRequest, kOutcomeUnknown, kLost };

  Code code = Code::kInvalidRequest;
  std::string message;
};

struct WriteReply {
  bool did_exist = false;
};

/// The write is dated before one that the shard has forgotten, so this copy of it was not applied. If no other copy was
/// sent, the client may repeat it as a new write, dated `min_unix_time_ms` or later.
struct OutdatedWrite {
  int64_t min_unix_time_ms = 0;
  bool has_other_copy = false;  ///< The gateway has sent it more than once.
};

struct BodyPinned {
  uint64_t recovery_count = 0;  ///< See InputReference.
};

struct ItemReply {
  uint64_t byte_count = 0;
  Buffer value;
  std::string metadata;
  Uid version;  ///< Ranges with equal versions belong to one value.
};

struct ItemListEntry {
  std::string name;
  /// A program has moved the item to another shard: only GetItem tells whether it exists, and the fields below.
  bool is_remote = false;
  uint64_t byte_count = 0;
  std::string metadata;
};

struct ItemList {
  std::vector<ItemListEntry> entries;  ///< In name order.
  bool has_more = false;
  AppendedField<std::set<ShardId>> emptied_shards;  ///< The catalog shards that a recovery has emptied.
};

enum class ProgramPhase : uint8_t { kUploading, kRunning, kSucceeded, kFailed, kCancelled };

struct CheckpointStatus {
  int64_t unix_ms = 0;  ///< Of the last checkpoint's cut, or 0.
  uint64_t task_count = 0;
  uint32_t rollback_count = 0;
};

struct VerificationStatus {
  uint32_t run_count = 0;  ///< Past and expected. It is 0 unless the program was submitted with `is_verified`.
  bool is_confirmed = false;
};

struct ProgramStatus {
  ProgramUid program;
  std::string name;
  ProgramPhase phase = ProgramPhase::kUploading;
  std::string error;
  uint32_t attempt_number = 0;
  int64_t deadline_unix_ms = 0;
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;
  // The counts below describe the current attempt. They lag while it runs, and are exact once it has succeeded.
  // The run time and the units also include the other runs of a verified program.
  uint64_t task_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
  uint64_t total_units = 0;
  uint32_t shard_count = 0;
  LogTail log;  ///< In the reply to GetProgram and CancelProgram only.
  AppendedField<CheckpointStatus> checkpoint;
  AppendedField<VerificationStatus> verification;
  AppendedField<bool> is_suspended;  ///< See ProgramInfo.
};

struct Explanation {
  std::vector<std::string> lines;
};

struct OutputEntry {
  std::string key;
  Buffer value;
};

/// Replaces the value of an OutputEntry.
struct StoredValue {
  uint32_t entry_index = 0;
  uint32_t block_index = 0;
  BlockRange range;
  Uid hash;  ///< See hash_output_value().
};

struct StoredBlock {
  StoredObject object;
  uint64_t value_count = 0;  ///< On all pages.
  uint64_t byte_count = 0;
};

struct OutputPage {
  std::vector<OutputEntry> entries;
  std::string next_cursor;                 ///< Empty on the last page.
  std::vector<StoredValue> stored_values;  ///< In the order of `entries`.
  std::vector<StoredBlock> blocks;         ///< In the order of their first values.
  // With GetOutput::is_early.
  bool is_restart = false;  ///< The cursor is void, and this is a first page.
  bool has_more = false;
};

/// The relocated programs in the view of a shard; see client/shard_listing.h.
struct Relocations {
  uint64_t view_number = 0;
  std::map<ProgramUid, uint64_t> counts;
};

struct ProgramList {
  static constexpr size_t kPageSize = 256;

  std::vector<ProgramStatus> programs;
  AppendedField<Relocations> relocations;
  AppendedField<std::optional<ProgramUid>> next_program;  ///< The first of the next page.
};

enum class EventKind : uint8_t {
  kProgramEnded,
  kProgramRestarted,
  kSiteJoined,
  kSiteLeft,
  kSiteFailed,
  kSiteQuarantined,
  kSiteReadmitted,
  kSiteSuspended,
  kClusterRecovered
};

/// See ClusterEvent in <neap/history.h>.
struct Event {
  EventKind kind = EventKind::kProgramEnded;
  int64_t unix_ms = 0;
  std::string address;
  std::string detail;
  std::optional<ProgramStatus> program;
};

struct ProgressSample {
  int64_t unix_ms = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
};

struct OpenProgram {
  ProgramStatus status;
  std::vector<ProgressSample> samples;
};

struct UnitDeclaration {
  uint64_t total_units = 0;
  uint32_t unit_type_id = 0;
  std::vector<float> round_counts;  ///< Empty once the program has ended.
};

struct History {
  int64_t unix_ms = 0;  ///< Now, by the clock of the samples.
  std::vector<Event> events;
  std::vector<OpenProgram> open_programs;
  AppendedField<std::map<ProgramUid, UnitDeclaration>> unit_declarations;
  AppendedField<Relocations> relocations;
  AppendedField<std::map<ProgramUid, ProgramTiming>> program_timings;
  AppendedField<Usage> usage;  ///< Only the shard with the events of sites has any.
};

using Reply = std::variant<Done, Failure, WriteReply, ItemReply, ItemList, ProgramStatus, Explanation, OutputPage,
                           ProgramList, History, OutdatedWrite, BodyPinned, ResultBlock>;

}  // namespace neap::catalog
