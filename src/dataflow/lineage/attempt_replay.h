#pragma once

#include <absl/container/btree_map.h>

#include "dataflow/frames/program_opener.h"
#include "dataflow/lineage/replay_plan.h"
#include "dataflow/record_journal.h"

namespace neap {

/// Stands in for an attempt's part of a shard while its derived bodies are recomputed (see lineage_log.h).
///
/// The logged tasks run on their logged inputs, and commit nothing. The attempt counts as active meanwhile, and its
/// messages are held in records. If the site has no workers, or a task does not reproduce the checksum of its outputs,
/// the program starts a new attempt. So the effects of two different runs of a frame never mix.
class AttemptReplay {
 public:
  struct HeldMessage {
    ShardId sender = kNoShard;
    Message contents;
  };

  struct Context {
    MemoryServices& services;
    Dispatcher& dispatcher;
    Shard& shard;
    ItemSpace& shared_items;
    RecordJournal& journal;
  };

  /// `plan` has remaining tasks. `on_complete` may destroy the replay.
  AttemptReplay(const Context& context, const AttemptId& id, const std::string& key_prefix, const RecordMap& records,
                ReplayPlan plan, Callback on_complete);
  AttemptReplay(const AttemptReplay&) = delete;
  AttemptReplay& operator=(const AttemptReplay&) = delete;
  ~AttemptReplay();

  AttemptLink& get_link() { return link_; }
  void hold_message(ShardId sender, const Message& message);
  /// Erases the records of the held messages, and returns them in their order of arrival.
  std::vector<HeldMessage> take_held_messages();
  RecordMap take_records() { return plan_.take_records(); }

  // For the Dispatcher, as in FrameRunner.
  bool submit_next_task();
  void handle_task_result(TaskResult result);
  void handle_access_request(TaskId task, const abi::Access& access);
  void take_back_task(TaskId task);
  void cancel_runs();

 private:
  struct Run {
    size_t step_index = 0;
    LoggedTask task;
    size_t request_count = 0;
  };

  void inspect_state(AttemptReport& report) const;
  void reject_run(const Run& run);
  void abandon_attempt(std::string_view reason);

  Context context_;
  ReplayPlan plan_;
  Callback on_complete_;
  AttemptLink link_;
  ProgramMemory memory_;
  ProgramOpener opener_;
  std::string held_key_prefix_;
  std::vector<HeldMessage> held_messages_;
  absl::btree_map<TaskId, Run> runs_;
  bool is_abandoned_ = false;
  Timer completion_timer_;
};

}  // namespace neap
