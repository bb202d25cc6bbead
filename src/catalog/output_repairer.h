// Keeps the result blocks of one catalog shard's programs on the right disks; see program/result_block.h.
//
// - Each holder names its blocks in a RetentionQuery every few seconds. That adds a site to which a leaver has handed a
//   block. A listed holder that is live and does not name the block has lost it, for example with an old disk.
// - A holder that has restarted may have an old disk, and after a failover any may have. Until it has named its blocks
//   again, their results count as under-replicated.
// - A block that lacks a site, host or zone gets a further copy at once. Some time after its program's end, it also
// gets
//   copies on three always-on sites, if the pool has them.
// - A holder deletes a block only if the other holders have just named it, and are enough. Blocks that the index does
// not
//   name, which are those of earlier attempts, are deleted once the program has ended.
// - A running program starts again if a block has had no live holder for as long as the program had run.
#pragma once

#include <deque>
#include <list>

#include "catalog/program_coordinator.h"

namespace neap {

class OutputRepairer {
 public:
  OutputRepairer(const CheckpointServices& services, std::map<ProgramUid, ProgramCoordinator>& programs)
      : services_(services), programs_(programs) {}

  /// To be called when a program has got a block, and after a view change.
  void schedule_scan();
  /// Adds the blocks among `roots` that `holder` must keep to `reply`, which has the program's other objects.
  void retain_blocks(const ProgramUid& program, SiteId holder, const std::set<BlockId>& roots,
                     checkpoint::RetentionReply& reply);
  /// Returns whether a block of a published result lacks a copy, and is about to get it.
  bool awaits_copies() const;

 private:
  struct HolderReport {
    TimePoint time;
    std::set<BlockId> roots;
  };

  /// It is soft state.
  struct ProgramState {
    std::map<SiteId, HolderReport> reports;
    /// The process of each holder that is known to have the blocks for which the site is listed, if there is one.
    std::map<SiteId, ProcessId> checked_processes;
    /// Since when each live holder has failed to name a block.
    std::map<std::pair<BlockId, SiteId>, TimePoint> omission_times;
    std::map<BlockId, TimePoint> failure_times;  ///< Of the last repair, unless one has succeeded since.
    std::optional<TimePoint> end_time;
    std::optional<TimePoint> restart_time;  ///< Set while a block has no live holder.
  };

  struct Repair {
    explicit Repair(EventLoop& loop) : timer(loop) {}

    ProgramUid program;
    BlockId root;
    CheckpointStore::Handle transfer;
    Timer timer;
  };
  using RepairIterator = std::list<Repair>::iterator;

  const StoredObject* find_block(const ProgramUid& program, const BlockId& root) const;
  bool has_named_block(const ProgramState& state, SiteId holder, const BlockId& root) const;
  /// Returns whether `holder` is live, and may have restarted since it last named its blocks.
  bool is_unchecked(const ProgramState& state, SiteId holder) const;
  bool lacks_copies(const StoredObject& block) const;
  /// Returns nothing if `block` needs no further copy, or cannot get one.
  std::optional<checkpoint::ExtraCopy> plan_copy(const ProgramUid& program, const StoredObject& block) const;
  bool is_surplus_holder(const ProgramState& state, const StoredObject& block, SiteId holder) const;

  void scan_programs();
  void remove_empty_holders(ProgramState& state, ProgramOutput& output) const;
  void check_absent_blocks(ProgramState& state, ProgramCoordinator& coordinator) const;
  void start_repairs();
  void store_copy(RepairIterator repair, const Message& contents);
  void end_repair(RepairIterator repair, bool has_failed);

  CheckpointServices services_;
  std::map<ProgramUid, ProgramCoordinator>& programs_;
  std::map<ProgramUid, ProgramState> states_;
  std::deque<std::pair<ProgramUid, BlockId>> due_blocks_;
  std::list<Repair> repairs_;
  /// The results of checkpoint::lacks_copies() by holders, in the view with that number. Blocks share their holders.
  mutable std::pair<uint64_t, std::map<std::vector<SiteId>, bool>> shortages_;
  TimePoint last_scan_time_ = TimePoint::min();
  TimePoint next_scan_time_;
  Timer scan_timer_{services_.platform.loop};
};

}  // namespace neap
