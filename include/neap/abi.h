// The binary interface between a module and the worker that runs it. Program authors use <neap/neap.h> instead.
//
// It holds only standard-layout types and function pointers, so a module need not share the worker's compiler or
// standard library. Offsets and sizes are in bytes.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace neap::abi {

inline constexpr uint32_t kVersion = 2;
/// A site runs the modules of every version from this one to its own.
inline constexpr uint32_t kOldestVersion = 1;
/// From this version on, a module zeroes the padding bytes of the item elements that it writes.
inline constexpr uint32_t kFirstVersionWithZeroPadding = 2;

inline constexpr uint32_t kMaxItemBytes = 64U << 20;
/// The limit of one output value, and of a frame's arguments and tokens together.
inline constexpr uint32_t kMaxValueBytes = 64U << 20;
inline constexpr uint32_t kMaxSlotCount = 1U << 20;
inline constexpr uint32_t kMaxAccessCount = 1U << 16;
/// The limit of an item name, an input key and an output key.
inline constexpr uint32_t kMaxNameBytes = 255;
/// The microthread of a program's first frame. Its arguments are the command-line arguments, each ended by a NUL.
inline constexpr uint32_t kEntryMicrothread = 0;

enum class ItemKind : uint32_t {
  kSingle,   ///< Private to the program. Any access after it is freed is an error.
  kElement,  ///< Element `index` of a private collection. It is absent until written, and again once freed.
  kNamed,    ///< Shared with clients and other programs; absent until written.
  kInput,    ///< Submitted with the program, and sealed; absent if the submission has no such key.
};

struct ItemId {
  uint64_t high = 0;
  uint64_t low = 0;
  uint64_t index = 0;
  ItemKind kind = ItemKind::kSingle;
  /// The shard that tracks the item's owner. It differs between runs, so it must never reach a program's output.
  uint32_t directory_shard = 0;

  auto operator<=>(const ItemId&) const = default;
};

struct SlotId {
  uint64_t frame_high = 0;
  uint64_t frame_low = 0;
  /// The shard in which the frame waits. It differs between runs, so it must never reach a program's output.
  uint32_t shard = 0;
  uint32_t index = 0;
};

enum class AccessMode : uint32_t {
  kRead,
  kAwait,             ///< Declared only: a read of a named item that delays the frame until the item exists.
  kWrite,             ///< Exclusive, of the whole item; sees the old value.
  kCommutativeWrite,  ///< As kWrite, but does not conflict with other commutative writes.
  // The remaining modes are deltas: blind changes to a range of an existing item. All but the first accumulate.
  kWriteRange,
  kAdd32,   ///< Wrapping addition of 32-bit integers.
  kAdd64,   ///< Wrapping addition of 64-bit integers.
  kAdd256,  ///< Wrapping addition of little-endian 256-bit integers: the SDK's order-independent real sum.
  kMinInt32,
  kMaxInt32,
  kMinInt64,
  kMaxInt64,
  kMinFloat32,  ///< The floating-point modes compare by IEEE 754 totalOrder.
  kMaxFloat32,
  kMinFloat64,
  kMaxFloat64,
};

constexpr bool is_delta(AccessMode mode) { return mode >= AccessMode::kWriteRange; }
constexpr bool is_write(AccessMode mode) { return mode == AccessMode::kWrite || mode == AccessMode::kCommutativeWrite; }

struct Access {
  ItemId item;
  AccessMode mode = AccessMode::kRead;
  /// The range [begin, end), clipped to the item's size. A write ignores it.
  uint32_t begin = 0;
  uint32_t end = kMaxItemBytes;

  auto operator<=>(const Access&) const = default;
};

/// Borrowed bytes with no alignment. The host copies those that it is given before it returns.
struct Bytes {
  const void* data = nullptr;
  size_t size = 0;
};

/// Valid until the task ends, or replaces or frees the item.
struct ItemView {
  void* data = nullptr;  ///< Byte 0 of the item, aligned to 16. Only the accessed range may be used.
  size_t size = 0;       ///< Of the whole item.
  bool exists = false;
};

struct FrameSpec {
  uint32_t microthread = 0;
  uint32_t slot_count = 0;
  Bytes arguments;
  const Access* accesses = nullptr;  ///< Declared accesses, which are prefetched.
  uint32_t access_count = 0;
};

/// Consecutive parts of a ParallelLoop. `first_part` is claimed already.
struct PartRange {
  uint32_t first_part = 0;
  /// Adds the next part to the range. After it has returned false, it must not be called again.
  bool (*claim_next_part)(PartRange* range) = nullptr;
};

struct ParallelLoop {
  uint32_t part_count = 0;
  /// The fewest parts that are worth a range of their own.
  uint32_t min_range_length = 1;
  void* closure = nullptr;
  /// Runs the parts that it claims, and lets no exception escape. Several threads may call it at once.
  void (*run_range)(void* closure, PartRange* range) = nullptr;
};

/// The host's state for one running task.
struct Task;

/// What a microthread can ask of its host. A function that returns false has ended the task (a failure, whose message
/// the host has recorded, or a cancellation): the module must unwind and return, and later calls have no effect.
struct Host {
  /// Makes a read or write access. An undeclared one may suspend the task while other tasks run on the same thread.
  bool (*access_item)(Task*, const Access* access, ItemView* view);
  /// Returns a new id: of an empty kSingle item, or of element 0 of a collection (kElement).
  bool (*create_item)(Task*, ItemKind kind, ItemId* item);
  /// A write that does not see the old value: the item now exists and holds `size` zero bytes.
  bool (*replace_item)(Task*, const ItemId* item, size_t size, ItemView* view);
  bool (*apply_delta)(Task*, const ItemId* item, AccessMode mode, size_t offset, Bytes data);
  bool (*seal_item)(Task*, const ItemId* item);
  bool (*free_item)(Task*, const ItemId* item);
  /// Returns the id for a name (kNamed) or an input key (kInput), without accessing the item.
  bool (*resolve_item)(Task*, ItemKind kind, Bytes name, ItemId* item);

  /// Creates a continuation frame and returns its slot 0.
  bool (*create_frame)(Task*, const FrameSpec* spec, SlotId* first_slot);
  /// Creates a frame with no slots that runs at the owner of the item of its first access.
  bool (*create_update)(Task*, const FrameSpec* spec);
  bool (*send_token)(Task*, const SlotId* slot, Bytes value);
  /// Fills a slot of the frame (anchor, spec->microthread, key). All its tokens must carry an equal `spec`.
  bool (*send_keyed_token)(Task*, const ItemId* anchor, uint64_t key, const FrameSpec* spec, uint32_t slot_index,
                           Bytes value);

  /// Output is ordered by key, then by the emitting frame's depth and id, then by call order.
  bool (*emit_output)(Task*, Bytes key, Bytes value);
  /// Adds to the program's counts of completed and total work units, which clients display.
  bool (*add_progress)(Task*, uint64_t completed_units, uint64_t total_units);
  /// An estimate of the fraction of its keyed frames that this frame's anchor has run. It affects scheduling only.
  bool (*set_anchor_progress)(Task*, double fraction);
  /// Fails the program. The host adds the microthread's name to `message`.
  void (*fail_task)(Task*, Bytes message);
  /// Adds a line to the program's log, which is not part of its output.
  bool (*add_log_line)(Task*, Bytes line);

  /// As replace_item, but the `size` bytes are uninitialized, and views of the old value stay valid. It must be the
  /// task's first change of the item's value.
  bool (*allocate_item)(Task*, const ItemId* item, size_t size, ItemView* view);
  /// Keeps the first `size` bytes of a value that the task has written. Views of them stay valid.
  bool (*truncate_item)(Task*, const ItemId* item, size_t size);

  /// Returns when each part has run once. Until then, the module may call no function of the host but release_bytes.
  void (*run_parallel_loop)(Task*, const ParallelLoop* loop);
  /// Announces that the task will not change `bytes`, a part of a view, and has no more reads of them to make.
  void (*release_bytes)(Task*, Bytes bytes);
};

struct Invocation {
  const Host* host = nullptr;
  Task* task = nullptr;
  Bytes arguments;
  const Bytes* slots = nullptr;
  uint32_t slot_count = 0;
};

/// What a module exports. A microthread has the same index in every instruction set variant.
struct Module {
  uint32_t abi_version = kVersion;
  uint32_t microthread_count = 0;
  const char* const* microthread_names = nullptr;
  /// Lets no exception escape.
  void (*run_microthread)(uint32_t microthread, const Invocation* invocation) = nullptr;
};

/// A module is a shared object with this one C symbol. `cpu_level` is the highest x86-64 microarchitecture level (1 to
/// 4) that the caller supports; no code of a higher level runs, static initializers included.
inline constexpr const char* kModuleSymbol = "neap_get_module";
using GetModuleFunction = const Module* (*)(uint32_t cpu_level);

}  // namespace neap::abi
