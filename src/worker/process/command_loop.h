#pragma once

#include <bitset>

#include "base/codec.h"
#include "worker/process/thread_team.h"
#include "worker/ring/worker_protocol.h"

namespace neap {

/// The worker's end of the protocol in worker/ring/worker_protocol.h. It throws DecodeError if a ring is corrupt.
class CommandLoop {
 public:
  /// `site_arena` ends with a read-only mapping of `body_arena`, which starts inaccessible.
  CommandLoop(SharedWorkerState& shared_state, GateTable& gates, SharedArena& arena, std::span<std::byte> site_arena,
              std::span<std::byte> body_arena);

  /// Blocks until all of `report` is in the ring.
  void send_report(const Message& report);
  [[noreturn]] void run_commands(const abi::Module& module, ThreadTeam& team);

 private:
  /// Returns false if there is no complete command.
  bool run_next_command(TaskRunner& runner, ThreadTeam& team);
  RunOutcome run_command(TaskRunner& runner, ThreadTeam& team, CommandKind kind, bool is_recalled, Decoder& decoder);
  /// Replaces the output blocks of `task` by their writable mappings.
  void open_output_blocks(Task& task);
  /// Empties the bodies of `result` that are in output blocks.
  std::vector<BlockWrite> take_block_writes(TaskResult& result) const;
  void wait_for_commands();
  /// Sleeps until the site ends `state`. Returns false if `timeout`, which may be null, passes first.
  bool wait_for_site(WaitState state, const timespec* timeout);
  void wake_site();
  uint64_t convert_to_ns(uint64_t begin_ticks, uint64_t end_ticks) const;

  SharedWorkerState& shared_state_;
  GateTable& gates_;
  SharedArena& arena_;
  std::span<const std::byte> read_only_body_arena_;
  std::span<std::byte> body_arena_;
  std::bitset<kBodyBlockCount> is_block_writable_;
  RingChannel channel_;
  double timestamp_tick_ns_;
  /// The duration of the commands answered since the site was last woken.
  uint64_t report_delay_ns_ = 0;
  uint64_t call_begin_ticks_ = 0;
  uint64_t command_count_ = 0;
  bool has_released_memory_ = false;
};

}  // namespace neap
