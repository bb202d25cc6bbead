// The life cycle of one program, in its catalog shard.
//
//   kUploading  The client stores the module and the inputs, and then starts the program.
//   kRunning    A RunCoordinator computes it, once the ProgramQueue has admitted it. A verified program has two, whose
//               results a RunVerifier compares.
//   kClosing    The outcome is decided, and all runs have ended. It waits for its third copy, and for a view in which
//               no other shard can take the program over (see ProgramCheckpointer::close_program()).
//   kEnded      The outcome is published. The record and the output stay until the program is removed.
//
// close_program() is the only way to kClosing. The state never moves back, except that a shard which adopts the program
// from a manifest publishes a result again, or returns to kRunning if the manifest has none.
#pragma once

#include <list>

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/event_history.h"
#include "catalog/program_queue.h"
#include "catalog/program_suspender.h"
#include "catalog/responder.h"
#include "catalog/run_verifier.h"

namespace neap {

class ProgramCoordinator final : private RunHost, private ManifestHost, private ProgramQueue::Member {
 public:
  struct Context {
    Platform& platform;
    Membership& membership;
    Shard& shard;
    RecordJournal& journal;
    EventHistory& history;
    CheckpointStore* checkpoint_store;
    ProgramQueue& queue;

    CheckpointServices get_checkpoint_services() const {
      return {platform, membership, shard, journal, checkpoint_store};
    }
  };

  ProgramCoordinator(const Context& context, const catalog::CreateProgram& request);
  /// `records` are those of the shard, with the program's output and progress.
  ProgramCoordinator(const Context& context, ProgramRecord record, CheckpointState checkpoint_state,
                     const RecordMap& records);

  catalog::ProgramStatus get_status() const;
  bool has_ended() const { return record_.state == ProgramState::kEnded; }
  /// Until then it is not listed, since its submission may have failed.
  bool has_started() const override { return record_.runs.front().attempt_count > 0; }
  /// Returns null unless `attempt` is the current one of an unfinished run.
  RunCoordinator* find_run(const AttemptId& attempt);
  ProgramOutput& get_output() { return runs_.front().get_output(); }
  ProgramCheckpointer& get_checkpointer() { return checkpointer_; }
  const ProgramCheckpointer& get_checkpointer() const { return checkpointer_; }

  /// Adds `elapsed` to the age of the upload or of the result, and returns the age before that.
  Duration advance_age(Duration elapsed);
  void start_program(const catalog::StartProgram& request, Responder responder);
  void cancel_program();
  /// Erases the records of a program that has ended or was relocated.
  void erase_records();
  void handle_view_change() override;
  /// Returns false if `supersession` does not concern this program.
  bool add_superseding_program(const ProgramSupersession& supersession);
  void remove_superseding_program(const ProgramUid& program) { superseding_programs_.erase(program); }
  void handle_audit(const catalog::ReportAudit& report);
  void handle_report(RunCoordinator& run, ShardId sender, AttemptReport report);

  // program_requests.cpp
  catalog::Reply read_output(const catalog::GetOutput& request);
  void wait_for_end(std::optional<Duration> timeout, Responder responder);
  void explain_program(Responder responder);

  // program_resumption.cpp
  /// A shard reset has dropped all attempts. The program must not have ended.
  void handle_reset();
  /// After a recovery with no reset, in which a copy may be stale unnoticed: takes the inputs from their stored copies.
  void restore_inputs();
  void handle_lost_inputs();
  /// No site has a block of the output.
  void handle_lost_output();
  /// The blocks of the output may have got the copies that the outcome waits for.
  void handle_output_copies();
  ProgramManifest make_manifest(const CheckpointState& state) const override;
  /// To be called after construction from the record and the state of a manifest.
  void resume_relocated_program(const ProgramManifest& manifest);

 private:
  /// A request that is answered by a timeout, or earlier when the program ends or all participants answer `probe_id`.
  struct PendingRequest {
    explicit PendingRequest(EventLoop& loop) : timer(loop) {}

    Responder responder;
    uint64_t probe_id = 0;  ///< 0 for wait_for_end().
    bool awaits_archive = false;
    size_t answer_count = 0;
    std::map<ShardId, std::vector<std::string>> details;
    Timer timer;
  };
  using PendingIterator = std::list<PendingRequest>::iterator;

  void save_record() override;
  SiteFilter get_site_filter(size_t run_index) const override;
  void record_progress() override;
  void record_restart(const std::string& detail) override;
  void handle_run_result() override;
  void close_program(Outcome outcome, bool is_confirmed) override;
  bool is_queued() const override { return queue_entry_ && queue_entry_->is_queued(); }
  bool holds_slot() const override;
  bool may_start() const override { return !suspender_.is_suspended(); }
  void start_runs() override;
  /// No run starts an attempt until the queue admits the program.
  void enqueue_program();
  /// Tells `shard` the program's ShareGroup, unless it knows it.
  void send_share_group(const AttemptId& attempt, ShardId shard);
  void publish_outcome();
  /// With `omits_unfinished_runs`, they are those of the runs that have had a part in the outcome.
  ProgramCounts compute_counts(bool omits_unfinished_runs = false) const;
  void handle_late_verdict(const catalog::ReportAudit& report);

  // program_requests.cpp
  catalog::ProgramStatus get_status_with_log() const;
  catalog::Explanation make_explanation(const PendingRequest& request) const;
  PendingIterator add_pending_request(std::optional<Duration> timeout, Responder responder);
  void record_probe_answer(ShardId sender, const AttemptReport& report);
  void answer_request(PendingIterator request);
  void handle_archive_progress() override;

  // program_resumption.cpp
  bool awaits_output_copies();
  void roll_back_runs(const std::string& reason, bool includes_finished_runs = false);

  Context context_;
  ProgramRecord record_;
  ProgramCheckpointer checkpointer_;
  std::deque<RunCoordinator> runs_;
  std::optional<RunVerifier> verifier_;
  std::list<PendingRequest> pending_requests_;
  std::optional<ProgramQueue::Entry> queue_entry_;  ///< In kRunning.
  ProgramSuspender suspender_{
      context_.get_checkpoint_services(), static_cast<RunHost&>(*this), record_, checkpointer_, runs_,
      [this] { enqueue_program(); }};
  /// These two affect only speed, and a failover forgets them.
  std::set<ProgramUid> superseding_programs_;
  std::map<std::pair<AttemptId, ShardId>, ShareGroup> sent_groups_;
};

}  // namespace neap
