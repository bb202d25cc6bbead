// The messages of Service::kReplication. The protocols are described in log_sender.h, outbox.h, recovery.h,
// value_fetcher.h and borrower.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <variant>
#include <vector>

#include "membership/view.h"
#include "platform/storage.h"
#include "replication/crash_rate_estimator.h"

namespace neap::replication {

/// Identifies the contents of a replica: the epoch in which its last batch was cut, and the count of batches up to it.
/// An epoch has one primary, so equal positions mean equal contents.
struct LogPosition {
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  auto operator<=>(const LogPosition&) const = default;
};

/// Identifies a body that a site has sent and retains.
struct LoanId {
  ProcessId lender;
  uint64_t index = 0;

  auto operator<=>(const LoanId&) const = default;
};

/// Loans by the address and size of their bodies.
using LoansByAddress = absl::flat_hash_map<std::pair<const std::byte*, size_t>, LoanId>;

using StoredLoan = std::pair<LoanId, Buffer>;

/// Whether a kPut carries its value. Only a snapshot, a placeholder or a derived value omits it.
enum class ValueState : uint8_t {
  kPresent,
  kRetained,  ///< The follower holds this version.
  kMissing,   ///< A later change supplies or replaces it. In a placeholder, an encoded LoanId stands for it.
  kDerived,   ///< The follower has computed it (see follower_machine.h).
};

struct Change {
  Mutation mutation;
  /// Identifies the value of a kPut among all values that the shard ever had.
  uint64_t version = 0;
  ValueState value_state = ValueState::kPresent;

  size_t estimate_encoded_bytes() const {
    constexpr size_t kFixedBytes = 22;
    return kFixedBytes + mutation.key.size() +
           (value_state == ValueState::kDerived ? 0 : mutation.value.get_byte_count());
  }
};

/// Stands for an attachment that the follower has received on the body stream.
struct BodyReference {
  uint32_t change_index = 0;
  uint32_t attachment_index = 0;
  uint64_t body_id = 0;
};

/// An entry of a log stream. The changes up to and including a part with a `position` apply atomically.
struct LogPart {
  std::vector<Change> changes;
  std::vector<BodyReference> references;
  std::optional<LogPosition> position;
  /// The attachments that the follower itself has sent and retains. Each `body_id` is a LoanId::index.
  std::vector<BodyReference> returned_loans = {};
};

/// Consecutive entries of a log stream or a channel. One with no entries is a probe.
struct Segment {
  uint64_t attempt = 0;
  uint64_t first_index = 0;
  std::vector<Message> entries;
};

struct Receipt {
  /// The entries before this index are safe at the receiver, so the sender forgets them.
  uint64_t acknowledged_count = 0;
  uint64_t received_count = 0;
  /// The attempt of a segment that began after `received_count`.
  std::optional<uint64_t> gap_attempt;
};

struct OpenLog {
  uint64_t stream_id = 0;
  uint64_t epoch = 0;
  ProcessId follower;
  LogPosition position;
  CrashHistory crash_history = {};  ///< Of the primary's site.
};

struct LogOpened {
  uint64_t stream_id = 0;
  bool needs_snapshot = false;
  std::vector<uint64_t> held_versions;
};

struct LogSegment {
  uint64_t stream_id = 0;
  Segment segment;
  bool is_body_stream = false;  ///< See body_stream.h.
};

struct LogReceipt {
  uint64_t stream_id = 0;
  /// Empty if the follower has closed the stream.
  std::optional<Receipt> receipt;
  bool is_body_stream = false;
  std::optional<Message> confirmation = {};  ///< See follower_machine.h.
};

/// An entry of a channel, and the record of one.
struct PacketContents {
  std::vector<Message> messages;
  std::vector<uint32_t> stub_indexes;  ///< In a record only: the messages that are stubs.
};

/// The attachments of a segment that have at least `min_body_bytes` are loans with consecutive indexes.
struct LoanOffer {
  uint64_t epoch = 0;  ///< Of the receiving shard.
  uint64_t first_index = 0;
  uint64_t min_body_bytes = 0;
};

/// Overtakes a large packet, so that its sender is a lender by the time that it has arrived.
struct LoanNotice {
  uint64_t byte_count = 0;
};

/// Asks for a loan of a body that the borrower's site has obtained outside the channels.
struct LoanRequest {
  Uid version;
};

/// Answers a LoanRequest if the body is lent. `offer` has its index.
struct RequestedLoan {
  Uid version;
  LoanOffer offer;
};

/// Covers the sender's loans below `end_index`, and all loans of its earlier processes.
struct LoanQuery {
  uint64_t end_index = 0;
};

struct LoanReport {
  ShardId borrower = kNoShard;
  ProcessId lender;
  uint64_t end_index = 0;
  std::vector<uint64_t> needed_indexes;  ///< In ascending order.
};

struct ChannelSegment {
  ShardId sender = kNoShard;
  Segment segment;
  int64_t send_time_ns = 0;  ///< By the monotonic clock of the sending site, for the trace counters.
  std::optional<LoanOffer> loan_offer = {};
  /// For each index in Segment::entries whose entry is left empty, the id of the PacketPreview that had it.
  std::vector<std::pair<uint32_t, uint64_t>> preview_ids = {};
  /// The attachments that are left empty since they were pushed. Each `change_index` is an index in Segment::entries.
  std::vector<BodyReference> pushed_bodies = {};
};

/// A receiver keeps a PacketPreview or a PushedBody for at least this long. A batch takes so long to save only if a
/// replica has failed.
inline constexpr Duration kMinPreviewLifetime = std::chrono::milliseconds(500);

/// See body_pusher.h.
struct PushedBody {
  ShardId sender = kNoShard;
  uint64_t id = 0;
  Buffer body;
};

struct PushReceipt {
  uint64_t id = 0;
};

/// See preview_buffer.h.
struct PacketPreview {
  ShardId sender = kNoShard;
  uint64_t id = 0;
  Message packet;
};

struct ChannelReceipt {
  ShardId receiver = kNoShard;
  Receipt receipt;
};

struct DiskReport {
  uint64_t epoch = 0;
  /// Empty if the disk has no copy of the shard.
  std::optional<LogPosition> position;
  bool is_disk_old = false;  ///< It predates the configured process.
};

/// A ValueReply or a PrefetchReply ends with the value that reaches this size.
inline constexpr size_t kReplyBytes = size_t{4} << 20;

struct ValueRequest {
  uint64_t request_id = 0;
  std::vector<std::pair<std::string, uint64_t>> records;  ///< Keys and versions.
  std::vector<LoanId> loans;  ///< Empty, or one for each record. The receiver may then have no replica.
};

struct ValueReply {
  uint64_t request_id = 0;
  std::vector<Change> changes;  ///< For a prefix of the requested records.
  bool lacks_value = false;
};

struct PrefetchRequest {
  uint64_t request_id = 0;
  std::string previous_key;
  uint64_t min_generation = 0;  ///< Of the records, in the store of the receiver.
};

struct PrefetchReply {
  uint64_t request_id = 0;
  std::vector<Change> changes;  ///< The next records with attachments. It is empty after the last one.
  uint64_t generation = 0;      ///< Of the store of the sender.
};

using Payload = std::variant<OpenLog, LogOpened, LogSegment, LogReceipt, ChannelSegment, ChannelReceipt, DiskReport,
                             ValueRequest, ValueReply, PrefetchRequest, PrefetchReply, LoanQuery, LoanReport,
                             LoanNotice, PacketPreview, PushedBody, PushReceipt, LoanRequest, RequestedLoan>;

struct Envelope {
  /// The sender's view. A receiver that is behind keeps a message that it cannot use yet.
  uint64_t view_number = 0;
  /// The shard whose replica on the receiving site handles the payload.
  ShardId shard = kNoShard;
  Payload payload;
  /// From the sender's view. Channels connect only shards that have had the same resets.
  uint64_t reset_view_number = 0;
};

}  // namespace neap::replication
