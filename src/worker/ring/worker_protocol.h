// The protocol between a site and one worker process.
//
// The worker confines itself, loads the module and sends a ModuleLoadReport. It then answers each Command with exactly
// one RunOutcome, in order, and publishes the outcome before it reads the next command. So when a worker dies, its
// first unanswered command is the one that was running.
//
// The site wakes a worker through the futex `wait_state`, and only if it sleeps. A worker wakes the site through a pipe
// before it sleeps, and through an eventfd before a command that would delay published outcomes by kMaxReportDelayNs. A
// command can run longer than expected, so the site also polls a worker that has short commands queued.
//
// Linux expects the writer of a pipe to sleep next. On a busy machine the site then runs on that worker's CPU, instead
// of interrupting another worker while the CPU idles (journal/worker-cycles.md).
//
// If a command runs very long, the site recalls the tasks behind it. Each command is claimed once, by raising
// `claimed_command_count` past it. The worker answers a StartTask that the site has claimed with an empty TaskResult.
//
// A body that a task wrote in one of its output blocks is empty in the TaskResult, which is followed by BlockWrites.
//
// A worker can be the successor of another program's worker on the same core. The site closes the successor's gate
// before it sends the first command. The predecessor opens the gate when it runs out of commands, which saves a round
// trip through the site. All workers can write to all gates, so the site opens the gate too, and then disarms it.
#pragma once

#include "worker/ring/core_table.h"
#include "worker/ring/gate_table.h"
#include "worker/ring/ring_channel.h"
#include "worker/task_runner.h"

namespace neap {

/// The first argument of neap-worker. The second is the site's process id; without it, the worker only checks that it
/// can enter its sandbox. For a module that runs commands, two more follow, which the worker passes to neap-runner: its
/// directory and its memory cap.
inline constexpr std::string_view kWorkerProtocolArgument = "--protocol=1";

/// The descriptors that a worker inherits besides the standard streams.
enum WorkerDescriptor : int {
  kSharedStateDescriptor = 3,
  kSiteArenaDescriptor,
  kWorkerArenaDescriptor,
  kBodyArenaDescriptor,
  kPoolStateDescriptor,
  kReportEventDescriptor,
  kModuleDescriptor,
  kCommandRunnerDescriptor,  ///< The worker opens it, and only if it runs commands.
  kSleepPipeDescriptor,
};

/// Address space, not memory. Beyond it, buffers come from the heap and are copied through the ring.
inline constexpr size_t kSiteArenaBytes = size_t{256} << 30U;
inline constexpr size_t kBodyBlockCount = 1024;
/// Each block is followed by a guard, which workers cannot access.
inline constexpr size_t kBodyBlockStrideBytes = abi::kMaxItemBytes + (2U << 20U);
/// In a command, offsets in the body arena follow those in the site arena.
inline constexpr size_t kBodyArenaBytes = kBodyBlockCount * kBodyBlockStrideBytes;
inline constexpr size_t kWorkerArenaBytes = size_t{4} << 30U;

inline constexpr uint32_t kMaxReportDelayNs = 125'000;
/// What the shortest command counts as, which bounds the length of every batch.
inline constexpr uint32_t kMinCommandNs = 1'000;

struct StartTask {
  Task task;
  std::vector<AccessAnswer> answers;
};

struct ResumeTask {
  TaskId task = 0;
  ItemSnapshot snapshot;
};

/// Answered by a TaskResult with no effects.
struct CancelTask {
  TaskId task = 0;
};

enum class CommandKind : uint8_t { kStartTask, kResumeTask, kCancelTask };

/// A command is this header followed by the structure that `kind` names.
struct CommandHeader {
  CommandKind kind = CommandKind::kStartTask;
  uint32_t expected_duration_ns = 0;
};

struct BlockWrite {
  uint32_t write_index = 0;
  uint32_t size = 0;
  std::vector<uint64_t> checksums;  ///< Buffer::get_checksums()
};

struct ModuleLoadReport {
  std::string error;
  std::vector<std::string> microthread_names;
  uint32_t abi_version = 0;
};

enum class WaitState : uint32_t { kRunning, kWaitingForCommands, kWaitingForSpace };

enum class FaultKind : uint32_t {
  kNone,
  kForbiddenSystemCall,  ///< The detail is its number.
  kInvalidAddress,       ///< The detail is the address.
  kStackOverflow,
  kReadOnlyWrite,
  kClockRead,
  kCorruptRing,
  kLeakedMemory,  ///< Between two commands. The site replaces the worker.
};

/// What a worker records just before it exits because of a fault.
struct FaultReport {
  std::atomic<FaultKind> kind;
  std::atomic<uint64_t> detail;
};

/// What a site shares with all of its workers.
struct SharedPoolState {
  GateTable gates;
  CoreTable cores;
};

/// All zeros is the initial state.
struct SharedWorkerState {
  std::atomic<WaitState> wait_state;
  /// Set by the site. A worker has no clock, and measures run time with the CPU's time-stamp counter.
  double timestamp_tick_ns;
  uint32_t core_table_index;  ///< Set by the site.
  FaultReport fault;
  std::atomic<uint64_t> command_memory_bytes;  ///< Set by neap-runner.
  /// Set by the site: the gate to wait for before the next command, and the one to open after the last.
  std::atomic<GateIndex> own_gate;
  std::atomic<GateIndex> successor_gate;
  alignas(kCacheLineBytes) std::atomic<uint64_t> claimed_command_count;
  SharedRing commands;
  SharedRing reports;
};

}  // namespace neap
