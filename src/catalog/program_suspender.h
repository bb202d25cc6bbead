// Suspends a program for which the sites that remain after a drain have no memory (membership/memory_budget.h).
//
// 1. A large program publishes its deadline and the size of its last checkpoints in the view.
// 2. If it does not fit during a drain, or once the pool has lost memory, each run takes a *final checkpoint*.
// 3. Once a site that stays has synced each part of these, the program returns to the ProgramQueue and its attempts
//    end, which frees its state. The tasks since the cut run again later.
// 4. The queue admits it when it fits, or after the drain if all programs before it wait. Its runs then load their
//    checkpoints, as in a rollback.
// Nothing of this is stored: after a failover, a program whose runs are all waiting is queued. A durable program has no
// checkpoint, and so is never suspended.
#pragma once

#include <deque>

#include "catalog/run_coordinator.h"
#include "membership/memory_budget.h"

namespace neap {

class ProgramSuspender {
 public:
  /// `enqueue_program` makes RunHost::is_queued() true.
  ProgramSuspender(const CheckpointServices& services, const RunHost& host, const ProgramRecord& record,
                   const ProgramCheckpointer& checkpointer, std::deque<RunCoordinator>& runs, Callback enqueue_program);

  /// Returns whether the program is queued, and must stay so for lack of memory.
  bool is_suspended() const;
  /// Returns an empty string unless is_suspended().
  std::string describe_wait() const;

 private:
  MemoryBudget compute_budget() const;
  void handle_tick();
  void publish_demand();
  bool is_checkpoint_current(const RunCoordinator& run) const;
  bool has_final_checkpoint(const RunCoordinator& run) const;
  void advance_suspension();

  CheckpointServices services_;
  const RunHost& host_;
  const ProgramRecord& record_;
  const ProgramCheckpointer& checkpointer_;
  std::deque<RunCoordinator>& runs_;
  Callback enqueue_program_;
  /// Set during steps 2 and 3, to the number of the last cut before them.
  std::optional<uint64_t> last_ordinary_cut_number_;
  TimePoint queue_end_time_ = services_.get_time();  ///< The last tick at which the program was queued.
  uint64_t available_bytes_ = 0;                     ///< At the last tick.
  std::optional<ReplaceProgramDemand> last_proposal_;
  Timer tick_timer_{services_.platform.loop};
};

}  // namespace neap
