// The life cycle of one program, in its catalog shard: uploading, running, then succeeded, failed or cancelled.
//
// Starting an attempt sends the entry frame to some work shard. From then on the coordinator schedules nothing: it
// collects output and reports, and ends the attempt on termination, failure or cancellation. If a participant is lost,
// it starts the next attempt from a checkpoint. A lost shard may still run behind a partition, with copies of named
// items that are no longer invalidated. So an outcome that could depend on one is published only after a current view
// has shown that no participant was lost.
//
// A wrong result can cause a failure or a deadlock. So these wait for the same audits as an output: each participant is
// halted by a probe, and reports when its required audits have ended.
//
// Tasks of a durable program write named items, so its failure or cancellation is published only once none can commit.
// Each participant is stopped, and answers with the shards that it has sent to, which are stopped in turn. After a
// wrong result, such a program restarts only if all answers show that it has changed no named item.
#pragma once

#include <list>
#include <memory>

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/event_history.h"
#include "catalog/program_output.h"
#include "catalog/responder.h"
#include "catalog/stored_program_status.h"
#include "catalog/termination_detector.h"
#include "catalog/verification.h"
#include "membership/membership.h"
#include "platform/platform.h"

namespace neap {

/// A failure or cancellation that waits for the remaining participants to stop.
struct ProgramStop {
  catalog::ProgramPhase phase = catalog::ProgramPhase::kFailed;
  std::string error;
  std::set<ShardId> stopped_shards;
};

/// The sites that ran their first task of a program after one of its checkpoints.
struct LaterSites {
  uint64_t checkpoint_number = 0;
  std::set<SiteId> sites;
};

class ProgramCoordinator final : private CheckpointHost {
 public:
  static constexpr const char* kKeyPrefix = "p";

  struct Context {
    Platform& platform;
    Membership& membership;
    Shard& shard;
    RecordJournal& journal;
    EventHistory& history;
    CheckpointStore* checkpoint_store;

    CheckpointServices get_checkpoint_services() const {
      return {platform, membership, shard, journal, checkpoint_store};
    }
  };

  struct Record {
    catalog::ProgramSpec spec;
    StoredProgramStatus status;
    std::set<ShardId> participants;  ///< Empty while a running program waits for a site with workers.
    /// The attempt's error, or an empty string for success, until the view confirms it.
    std::optional<std::string> pending_outcome;
    int64_t age_ns = 0;  ///< Of the upload, and later of the result.
    std::optional<ProgramStop> stop;
    LogTail log;                                 ///< Of all attempts.
    AppendedField<std::set<SiteId>> task_sites;  ///< Those known to have committed tasks of the attempt.
    /// The audit mismatches that await a verdict, by id. No outcome is published meanwhile.
    AppendedField<std::map<uint64_t, int64_t>> dispute_timeouts_ns;
    AppendedField<std::optional<Verification>> verification;
    AppendedField<std::string> late_verdict;  ///< Of an audit against an unverified output, after the program's end.
    AppendedField<LaterSites> later_sites;
    AppendedField<std::set<SiteId>> blamed_sites;  ///< The program avoids them, since an audit found them wrong.
    AppendedField<std::set<SiteId>> output_sites;  ///< Those that computed the output, unless it is verified.
    AppendedField<uint32_t> undecided_count;       ///< Of the verdicts that could not tell which site was wrong.
    AppendedField<std::map<uint64_t, ProcessId>> arbiters;  ///< By dispute id. It may also have ended disputes.
    /// `stop` ends in a restart, unless a participant has changed a named item.
    AppendedField<bool> is_restart_pending;
    AppendedField<std::string> undecided_verdict;        ///< Not empty while the next attempt waits for a third site.
    AppendedField<std::vector<SiteId>> undecided_sites;  ///< Those that worked at that verdict.
    AppendedField<uint32_t> disk_format_version;         ///< Of the attempt and its checkpoint, or 0 for up to 7.
  };

  ProgramCoordinator(const Context& context, const catalog::CreateProgram& request);
  ProgramCoordinator(const Context& context, Record record, const RecordMap& records);

  catalog::ProgramStatus get_status() const;
  bool has_ended() const { return record_.status.phase > catalog::ProgramPhase::kRunning; }
  /// Until then it is not listed, since its submission may have failed.
  bool has_started() const { return record_.status.attempt_number > 0; }
  bool is_current(const AttemptId& attempt) const { return !has_ended() && !is_closing() && attempt == get_attempt(); }

  /// Adds `elapsed` to the age of the upload or of the result, and returns the age before that.
  Duration advance_age(Duration elapsed);
  void start_program(const catalog::StartProgram& request, Responder responder);
  void cancel_program();
  /// Erases the records of a program that has ended or was relocated.
  void erase_records();
  catalog::Reply read_output(const std::string& cursor);
  void wait_for_end(std::optional<Duration> timeout, Responder responder);
  void explain_program(Responder responder);
  void handle_audit(const catalog::ReportAudit& report);

  // Messages of the current attempt.
  void handle_report(ShardId sender, AttemptReport report);
  void handle_output(AttemptOutput output) { output_.add_entry(std::move(output)); }
  void handle_log(const LogTail& log);
  void handle_failure(std::string error) { propose_outcome(std::move(error)); }
  void handle_stopped(ShardId sender, const AttemptStopped& stopped);
  void handle_view_change() override;
  void restart_program(std::string_view shard_state) override;
  ProgramCheckpointer& get_checkpointer() { return checkpointer_; }
  const ProgramCheckpointer& get_checkpointer() const { return checkpointer_; }

  // program_resumption.cpp
  /// A shard reset has dropped all attempts. The program must not have ended.
  void handle_reset();
  /// After a recovery with no reset, in which a copy may be stale unnoticed: takes the inputs from their stored copies.
  void restore_inputs();
  void handle_lost_inputs();
  ProgramManifest make_manifest(const CheckpointState& state) const override;
  /// To be called after construction from the record and the state of a manifest.
  void resume_relocated_program(const std::vector<AttemptOutput>& outputs);

 private:
  static constexpr const char* kDurableFailureSuffix =
      "; a durable program is not recomputed, and the named items that it wrote may be wrong";

  /// A request that is answered by a timeout, or earlier when the program ends or all participants answer `probe_id`.
  struct PendingRequest {
    explicit PendingRequest(EventLoop& loop) : timer(loop) {}

    Responder responder;
    uint64_t probe_id = 0;  ///< 0 for wait_for_end().
    bool awaits_archive = false;
    std::map<ShardId, std::vector<std::string>> details;
    Timer timer;
  };
  using PendingIterator = std::list<PendingRequest>::iterator;

  AttemptId get_attempt() const override;
  const std::set<ShardId>& get_participants() const override { return record_.participants; }
  uint64_t get_task_count() const override { return progress_.task_count; }
  bool is_attempt_open() const override {
    return !record_.pending_outcome && !record_.stop && !is_keeping_checkpoint();
  }
  /// Returns whether the outcome waits only for ProgramCheckpointer::close_program().
  bool is_closing() const { return record_.stop && record_.participants.empty(); }
  /// As get_status(), but without the other runs of a verified program.
  catalog::ProgramStatus get_attempt_status() const;
  catalog::ProgramStatus get_status_with_log() const;
  void recompute_program(const std::string& reason) override;
  /// As recompute_program(), but also for a durable program.
  void restart_from_entry(const std::string& reason);
  /// Returns whether it has restarted a program whose frames and checkpoint have an earlier disk format.
  bool restart_after_upgrade();
  void start_next_attempt();
  void send_entry_frame();
  void end_attempt();
  void advance_progress();
  uint64_t probe_participants();
  std::string describe_deadlock() const;
  void propose_outcome(std::string error);
  void confirm_outcome();
  void decide_outcome(catalog::ProgramPhase phase, std::string error);
  void publish_outcome(catalog::ProgramPhase phase, std::string error);
  PendingIterator add_pending_request(std::optional<Duration> timeout, Responder responder);
  void answer_request(PendingIterator request);
  void save_record();

  // program_resumption.cpp
  void roll_back_program(const std::string& reason);
  /// Returns false if the attempt starts from the entry frame instead.
  bool load_checkpoint();
  void handle_archive_progress() override;
  /// Forgets the lost participants that had no state, and returns whether a lost one remains.
  bool retire_lost_participants();
  void reset_detector();

  // program_integrity.cpp
  void schedule_dispute_timeout();
  void handle_undecided_verdict(const std::string& description);
  /// Returns whether the next attempt must wait for a third working site. The program fails if none joins in time.
  bool wait_for_third_site();
  bool has_absent_arbiter() const;
  /// A dispute's own timeout is a large multiple of its task's run time. This one applies while its arbiter is absent.
  void schedule_arbiter_timeout();
  bool has_pending_failure() const { return record_.pending_outcome && !record_.pending_outcome->empty(); }
  /// Returns whether the pending outcome waits for an audit or its verdict.
  bool awaits_audits() const;
  void handle_halt_state(ShardId shard, HaltState state);
  bool is_output_verified() const { return *record_.verification && *(*record_.verification)->is_confirmed; }
  /// Returns why the published output may be wrong, or an empty string.
  std::string describe_suspect_output() const;
  /// As recompute_program(), but a durable program first stops its shards.
  void discard_results(const std::string& reason);
  void add_task_sites(const std::set<SiteId>& sites);
  /// Returns the sites with results in the checkpoint, or nullopt if there is none.
  std::optional<std::set<SiteId>> list_checkpoint_sites() const;
  /// Returns whether a disputed result may be one that the checkpoint lacks, and that the next one would have.
  bool is_keeping_checkpoint() const;
  /// Rolls back if the checkpoint has no result of `site`, and otherwise calls discard_results().
  void discard_site_results(SiteId site, const std::string& reason);
  SiteFilter get_site_filter() const;
  void correct_site_filter(ShardId shard, const AttemptReport& report);
  /// Ends an attempt that has used a quarantined site, and moves one whose filter leaves too few sites.
  void check_task_sites();

  // program_verification.cpp
  /// Returns false once the program has waited long enough for absent sites. Until then, it repeats the caller's step.
  bool wait_for_sites();
  /// Returns whether it has selected a new filter. An attempt that has yet to start needs one.
  bool update_site_filter();
  /// Returns whether the attempt's output, or its pending failure, may be published. Otherwise it ends the attempt,
  /// or keeps its outcome pending.
  bool verify_output();
  void add_other_runs(catalog::ProgramStatus& status) const;
  /// Returns which sites a verified program waits for, or an empty string.
  std::string describe_site_wait() const;

  Context context_;
  Record record_;
  ProgramOutput output_;
  ProgramCheckpointer checkpointer_;
  TerminationDetector detector_;
  /// The largest totals of this attempt. They have a record of their own, since they change with almost every report.
  AttemptTotals progress_;
  std::list<PendingRequest> pending_requests_;
  /// Expires with the coordinator or the attempt, which voids a view synchronization that is under way.
  std::shared_ptr<bool> confirmation_token_;
  Timer dispute_timer_{context_.platform.loop};
  Timer arbiter_timer_{context_.platform.loop};
  Timer third_site_timer_{context_.platform.loop};
  std::optional<TimePoint> site_wait_end_time_;
  Timer site_wait_timer_{context_.platform.loop};
  std::set<ShardId> audited_shards_;  ///< Those that have reported HaltState::kAudited.
};

}  // namespace neap
