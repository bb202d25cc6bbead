// A task is one run of a frame: the dataflow layer supplies a Task, and an Executor returns its buffered effects.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "task/item_id.h"
#include "task/log_tail.h"

namespace neap {

/// Unique within one site process.
using TaskId = uint64_t;
/// The n-th frame, update or item that a task creates has the id derive_uid(id of the task's frame, n).
using FrameId = Uid;

/// The value of an item for one access. A write's task copies `body` before changing it.
struct ItemSnapshot {
  abi::Access access;
  bool exists = false;
  Buffer body;  ///< The whole item, or for a range read whole checksum chunks that cover the range.
  uint32_t body_offset = 0;
  uint32_t omitted_tail_bytes = 0;

  size_t get_item_size() const { return body_offset + body.size() + omitted_tail_bytes; }
};

/// In the result of a fused task, the call that an effect comes from. Otherwise it is all zeros.
struct CallOrigin {
  uint32_t depth_offset = 0;  ///< From the depth of the task's frame.
  uint32_t microthread = 0;

  auto operator<=>(const CallOrigin&) const = default;
};

struct FrameSpec {
  uint32_t microthread = 0;
  uint32_t slot_count = 0;
  Buffer arguments;
  std::vector<abi::Access> accesses;

  bool operator==(const FrameSpec&) const = default;
};

struct NewFrame {
  FrameId id;
  FrameSpec spec;
  bool is_update = false;  ///< Runs at the owner of the item of spec.accesses[0], and has no slots.
  CallOrigin origin;
};

/// Only the first 64 microthreads have a bit, and can be fused.
constexpr uint64_t get_microthread_bit(uint32_t microthread) {
  return microthread < 64 ? uint64_t{1} << microthread : 0;
}

constexpr bool is_fusible_access(const abi::Access& access) {
  return access.mode == AccessMode::kRead || (access.item.kind != ItemKind::kNamed && is_accumulation(access.mode));
}

/// Returns the id of the frame that keyed tokens with these values address.
FrameId make_keyed_frame_id(const ItemId& anchor, uint32_t microthread, uint64_t key);

/// A keyed frame of a FusionPlan. It is ready, or it waits for tokens that the task's calls may send.
struct FusedFrame {
  ItemId anchor;
  uint64_t key = 0;
  uint32_t depth_offset = 0;  ///< Of its filled slots, from the depth of the task's frame. It is 0 if that is deeper.
  FrameSpec spec;
  std::vector<std::optional<Buffer>> slots;
};

/// Makes a task fused: it runs several frames for some milliseconds, and they commit together. There are two kinds:
///   - continuation frames that only read, accumulate, create frames and send tokens (worker/fused_task.h);
///   - keyed frames of one microthread that write their own anchors (worker/keyed_fusion.h). Task::items are those
///     anchors, and the task has no arguments or slots of its own.
struct FusionPlan {
  uint64_t microthreads = 0;  ///< The bits of those that may run. If 0, the task is not fused.
  /// A longer call is slow, and the task ends after a few times as long. With `keyed_frames`, it limits the whole task.
  uint64_t max_call_ns = 0;
  uint32_t max_call_count = 0;
  std::vector<NewFrame> siblings;        ///< Frames with no slots, of the same depth as the task's.
  std::vector<ItemSnapshot> items;       ///< All that the calls may read. No body is empty.
  std::vector<FusedFrame> keyed_frames;  ///< The first is the task's frame.
};

/// Omits empty `keyed_frames`, so that the stored audits of disk format 9 keep their encoding.
template <class Archive>
void serialize(Archive& archive, FusionPlan& plan) {
  constexpr uint32_t kKeyedFlag = 1U << 31U;
  uint32_t flagged_count = plan.max_call_count | (plan.keyed_frames.empty() ? 0 : kKeyedFlag);
  archive(plan.microthreads, plan.max_call_ns, flagged_count, plan.siblings, plan.items);
  if constexpr (requires { archive.get_remaining_bytes(); }) {
    plan.max_call_count = flagged_count & ~kKeyedFlag;
  }
  if ((flagged_count & kKeyedFlag) != 0) {
    archive(plan.keyed_frames);
  }
}

/// A further frame of a batch.
struct FollowerCall {
  FrameId frame;
  Buffer arguments;
  std::vector<Buffer> slots;
};

/// Storage for the new value of `item`, which is large enough for any value. If `item` is all zeros, the block is a
/// spare one, for the first large value of a private item that has no block.
struct OutputBlock {
  ItemId item;
  uint32_t expected_size = 0;
  Buffer storage;
};

/// Varies what a task's effects must not depend on: its addresses, and the bytes of its uninitialized stack, heap and
/// items. Only worker processes apply it.
enum class Perturbation : uint8_t {
  kNone,
  kZerosAndKeptStatics,  ///< Only fills with zeros: no static local is kept.
  kLargeNumbers,
  kNans,
};

struct Task {
  TaskId id = 0;
  ProgramUid program;
  FrameId frame;
  ShardId shard = kNoShard;  ///< Goes into the slot ids and item ids that the task creates.
  uint32_t microthread = 0;
  Buffer arguments;
  std::vector<Buffer> slots;
  /// The declared reads and writes. The executor requests any access that these and earlier answers do not cover in
  /// mode and range. Reads of a named item are never covered, except by the task's own write: each is requested, so
  /// that it returns the latest write.
  std::vector<ItemSnapshot> items;
  /// If not empty, the task is a batch of updates: the microthread is called again for each follower. `items` is one
  /// commutative write, and all calls change the same copy of its body. A batch fails if a call fails or makes any
  /// other use of an item.
  std::vector<FollowerCall> followers;
  FusionPlan fusion;
  /// Whether the task runs in a recomputable shard.
  bool is_recomputable = false;
  std::vector<OutputBlock> output_blocks;  ///< Only an Executor sets them.
  /// The task gets no output blocks, since a stale pointer into one may have damaged a value.
  bool must_copy_outputs = false;
  Perturbation perturbation = Perturbation::kNone;
  bool is_audit = false;  ///< It repeats a task of any site, and commits nothing.
  uint8_t priority = 0;   ///< The idle cores of a site join the parallel loops of the tasks with the highest.

  bool is_fused() const { return fusion.microthreads != 0; }
  bool has_keyed_fusion() const { return !fusion.keyed_frames.empty(); }
  bool may_use_output_blocks() const { return is_recomputable && !must_copy_outputs; }
  /// Returns the id under which the Executor must have opened the module. Audits have workers of their own.
  ProgramUid get_worker_group() const { return is_audit ? derive_uid(program, 0) : program; }
};

struct Token {
  SlotId slot;
  Buffer value;
  CallOrigin origin;
};

struct KeyedToken {
  ItemId anchor;
  uint64_t key = 0;
  FrameSpec spec;
  uint32_t slot_index = 0;
  Buffer value;
};

/// The net effect of a task's exclusive accesses to one item.
struct ItemWrite {
  ItemId item;
  AccessMode mode = AccessMode::kWrite;  ///< kCommutativeWrite if the task accessed the item in that mode only.
  bool is_created = false;               ///< A kSingle item that this task created.
  bool is_sealed = false;
  bool is_freed = false;
  std::optional<Buffer> body;  ///< The new value, if there is one.
};

struct ItemDelta {
  ItemId item;
  AccessMode mode = AccessMode::kWriteRange;
  uint32_t offset = 0;
  Buffer data;
  CallOrigin origin;
};

struct TaskOutput {
  std::string key;
  Buffer value;
};

/// The effects of a FollowerCall. Its write, progress and names are part of the batch's TaskResult.
struct FollowerResult {
  std::vector<NewFrame> frames;
  std::vector<Token> tokens;
  std::vector<KeyedToken> keyed_tokens;
  std::vector<TaskOutput> outputs;
};

struct FusedRead {
  uint32_t item_index = 0;  ///< In FusionPlan::items.
  uint32_t begin = 0;
  uint32_t end = 0;
  CallOrigin origin;

  auto operator<=>(const FusedRead&) const = default;
};

/// One call of a task with FusionPlan::keyed_frames. Each count is its part of that list of the TaskResult.
struct FusedCall {
  uint32_t write_index = 0;  ///< Of its anchor, in TaskResult::writes.
  uint32_t depth_offset = 0;
  uint64_t key = 0;
  uint32_t frame_count = 0;
  uint32_t token_count = 0;
  uint32_t keyed_token_count = 0;  ///< Without the tokens that later calls have consumed.
  uint32_t output_count = 0;
};

struct KeyedTokenSize {
  ItemId anchor;
  uint64_t byte_count = 0;
};

/// The calls of such a task on one anchor.
struct FusedAnchor {
  uint32_t call_count = 0;
  uint32_t first_depth_offset = 0;
  uint32_t last_depth_offset = 0;
  float progress = 0;                        ///< As in AnchorSample.
  uint64_t run_time_ns = 0;                  ///< Of all of them, without further threads.
  std::vector<KeyedTokenSize> keyed_tokens;  ///< All that the last one has sent.
};

struct FusionReport {
  uint32_t call_count = 0;
  uint32_t sibling_count = 0;      ///< This many of the first siblings have run.
  uint64_t slow_microthreads = 0;  ///< The bits of those with a call over FusionPlan::max_call_ns.
  std::vector<FusedRead> reads;    ///< No item is both here and in the deltas.
  // These are for FusionPlan::keyed_frames.
  std::vector<FusedCall> calls;      ///< In the order in which they ran.
  std::vector<FusedAnchor> anchors;  ///< One for each of TaskResult::writes.
  bool has_omitted_call = false;     ///< The task has ended before a call that fails, or that cannot be fused.
};

enum class TaskErrorKind : uint8_t {
  kOther,
  kDamage,     ///< A checksum mismatch, so another run may succeed.
  kSiteFault,  ///< The worker was killed or lacked memory, so another site may succeed.
};

/// What the task of a keyed frame says about its anchor.
struct AnchorSample {
  float progress = 0;           ///< See abi::Host::set_anchor_progress. Its range is not checked.
  uint64_t steady_time_ns = 0;  ///< The run time after the site's PreemptionFilter, or 0.
};

/// The executor guarantees the following even if the module overwrote its worker's memory: enumerators are valid; the
/// limits of neap/abi.h hold; microthread indexes and keyed slot indexes are in range; anchors are private items;
/// inputs are only read; an item is in `writes` at most once and then not in `deltas`; the deltas of one item have one
/// mode, are not empty and are aligned to get_element_size(); an update has an access, a write, and no slots.
struct TaskResult {
  TaskId id = 0;
  /// If not empty, the task failed and has no effects. It names the microthread.
  std::string error;
  std::vector<NewFrame> frames;
  std::vector<Token> tokens;
  std::vector<KeyedToken> keyed_tokens;
  std::vector<ItemWrite> writes;
  std::vector<ItemDelta> deltas;
  std::vector<TaskOutput> outputs;
  std::vector<std::string> resolved_names;     ///< Names that the task resolved to kNamed items.
  std::vector<std::string> microthread_names;  ///< The module's table; set by the entry microthread only.
  uint64_t completed_units = 0;
  uint64_t total_units = 0;
  AnchorSample anchor;
  uint64_t run_time_ns = 0;
  std::vector<FollowerResult> followers;  ///< One for each of Task::followers, unless the task failed.
  LogTail log;                            ///< Also of a failed task. Its limits are not checked.
  FusionReport fusion;
  TaskErrorKind error_kind = TaskErrorKind::kOther;
  uint8_t useful_thread_count = 1;  ///< That the task's longest parallel loop could have used, idle cores or not.
  uint64_t helper_time_ns = 0;      ///< The part of `run_time_ns` that parallel loops ran on further cores.

  bool is_fused() const { return fusion.call_count > 0; }
  bool has_keyed_fusion() const { return !fusion.calls.empty(); }
  size_t get_call_count() const { return is_fused() ? fusion.call_count : 1 + followers.size(); }
};

}  // namespace neap
