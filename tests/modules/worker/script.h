// The arguments of each microthread of the scripted module are an array of Steps, which it executes in order.
#pragma once

#include <neap/abi.h>

namespace neap::script {

/// All run the same interpreter. They differ in name, and in the run times that an executor has measured.
enum Microthread : uint32_t { kEntry, kFirst, kSecond, kMicrothreadCount };

enum class Operation : uint32_t {
  // Host calls. `size` is the size of the item, value or name, and `value` its content.
  kRead,   ///< Emits the range, or "absent".
  kWrite,  ///< Sets byte 0.
  kCreate,
  kReplace,  ///< Sets byte 0.
  kDelta,    ///< At access.begin, of 32-bit words that all equal `value`.
  kSeal,
  kFree,
  kResolve,
  kFrame,       ///< Of microthread `value`, with `slot_count` slots and `access` declared.
  kUpdate,      ///< As kFrame.
  kToken,       ///< To the latest frame.
  kKeyedToken,  ///< As kFrame, to slot 1, anchored at the item.
  kOutput,      ///< With a key of `value` bytes.
  kProgress,
  kFail,
  // Behaviour.
  kSpin,  ///< For `value` ticks of the time-stamp counter.
  kPrint,
  kSort,
  kEmitProcessId,
  kEmitEnvironment,
  kEmitMxcsr,
  kSetMxcsr,
  kEmitLiveTaskCount,  ///< The number of microthread calls in this process that have not returned.
  kReadInCatchBlock,   ///< Throws `value`, reads, rethrows, and emits what it catches.
  // Faults.
  kThrow,
  kWriteNull,
  kWriteReadOnly,
  kOverrunItem,  ///< Sets `size` bytes from the start of the item.
  kOverflowStack,
  kAbort,
  kExit,
  kOpenFile,
  kCreateSocket,
  kMapFile,  ///< Maps the descriptor `value`, with all its 64 bits.
  kReadClock,
  kOverwriteMemory,  ///< Sets `size` bytes at the address `value` to `slot_count`.
  kLeakMemory,
  kUseMemory,  ///< Allocates, fills and frees `size` bytes.
};

struct Step {
  Operation operation = Operation::kRead;
  /// An item id with high == kLatestItem stands for the item that the task created or resolved last.
  abi::Access access;
  uint64_t size = 0;
  uint64_t value = 0;
  uint32_t slot_count = 0;
};

inline constexpr uint64_t kLatestItem = UINT64_MAX;

}  // namespace neap::script
