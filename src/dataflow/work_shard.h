#pragma once

#include <map>

#include "dataflow/checkpoint_timer.h"
#include "dataflow/frames/frame_runner.h"
#include "dataflow/lineage/attempt_replay.h"
#include "dataflow/scheduling/dispatcher.h"
#include "dataflow/shared_items.h"
#include "dataflow/tombstone_set.h"

namespace neap {

/// The contents of a durable or recomputable shard: its share of each running attempt, and its shared items.
class WorkShard : public StateMachine {
 public:
  WorkShard(MemoryServices& services, Dispatcher& dispatcher, EngineCounters& counters, Shard& shard,
            const RecordMap& records);

  void collect_changes(std::vector<Mutation>& mutations) override;
  Duration get_batch_delay() const override;
  bool is_delaying_move() const override { return is_delaying_move_; }
  void prepare_close() override { is_closing_ = true; }
  void handle_message(ShardId sender, const Message& message) override;

  ItemSpace& get_shared_items() { return shared_items_.get_space(); }

 private:
  struct Attempt {
    Attempt(WorkShard& owner, const AttemptId& id, const RecordMap& records);

    bool is_passive() {
      return graph.get_ready_queue().empty() && graph.get_ready_queue().get_frees().empty() &&
             runner.get_run_count() == 0;
    }
    /// Returns whether the attempt has a backlog of tasks so short that checkpoints would take most of the site's time.
    bool has_short_task_backlog();
    void inspect_state(AttemptReport& report);

    AttemptLink link;
    FrameGraph graph;
    LineageLog lineage;
    FrameRunner runner;
    CheckpointTimer checkpoint_timer;
  };

  void restore_attempt(const AttemptId& id, const RecordMap& records);
  void finish_replay(AttemptId id);
  bool can_backup_replay(const ShardConfig& config) const;
  /// Returns the number of workers whose outputs may be logged instead of replicated: 0 unless a replay is affordable.
  uint32_t count_logged_workers(const ShardConfig& config) const;
  void handle_envelope(ShardId sender, AttemptEnvelope& envelope, const Message& message);
  /// To be called when an attempt has started or ended here.
  void update_shared_items();
  void forget_program(const ProgramUid& program);
  void handle_probe(ShardId sender, const AttemptProbe& probe);
  void stop_attempt(ShardId sender, const AttemptId& id);
  void end_attempt(const AttemptId& id);

  MemoryServices& services_;
  Dispatcher& dispatcher_;
  EngineCounters& counters_;
  Shard& shard_;
  RecordJournal journal_;
  TombstoneSet ended_attempts_;
  SharedItems shared_items_;
  std::map<AttemptId, Attempt> attempts_;
  /// The attempts that are not restored yet.
  std::map<AttemptId, AttemptReplay> replays_;
  TimePoint earliest_batch_time_;
  bool may_delay_tokens_ = false;
  bool is_delaying_move_ = false;
  bool is_closing_ = false;
};

}  // namespace neap
