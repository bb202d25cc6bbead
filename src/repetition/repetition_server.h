// The server's side of protocol.h: it accepts offers, gives their runs to the RepetitionQueue, and reports each
// outcome.
//
// An audit waits until the bodies that it refers to are here, since it may be ahead of their batch. A result that
// differs from the origin's goes to the Arbiter.
#pragma once

#include "repetition/audit/arbiter.h"
#include "repetition/audit/audit_bodies.h"
#include "repetition/repetition_queue.h"
#include "repetition/retry/site_health.h"
#include "repetition/task_source.h"

namespace neap {

class RepetitionServer {
 public:
  struct Context {
    Platform& platform;
    const Membership& membership;
    Messenger& messenger;
    const Executor& executor;
    RepetitionQueue& queue;
    Arbiter& arbiter;
    SiteHealth& health;
    repetition::AuditCounters& counters;
    CatalogRequester send_request;
  };

  explicit RepetitionServer(Context context) : context_(std::move(context)) {}

  void set_source(TaskSource& source) { source_ = &source; }
  void set_replica_reader(ReplicaReader read_replica) { bodies_.set_replica_reader(std::move(read_replica)); }
  void handle_message(const ProcessId& requester, repetition::Envelope envelope);
  /// Runs no more tasks, because the site leaves.
  void stop_serving();

  /// To be called before the site's own tasks are dispatched, and with `is_dispatched` afterwards.
  void handle_dispatch(bool is_dispatched);
  /// Returns whether a worker must stay free for the Start of an accepted offer.
  bool is_reserving_worker() const { return reservation_timer_.is_pending() && is_reservation_exclusive_; }
  /// Notes that a task of `microthread` has needed at least `run_time` here.
  void record_run_time(const ProgramUid& program, uint32_t microthread, Duration run_time);

 private:
  using Key = std::pair<ProcessId, uint64_t>;

  struct StoredOffer {
    repetition::Offer offer;
    TimePoint arrival_time;
  };

  struct Run {
    repetition::Channel channel;
    TimePoint heartbeat_time;
    Duration timeout;
    repetition::PayloadAssembler assembler;
    std::optional<repetition::Start> start;  ///< Its inputs are whole.
    std::unique_ptr<RepetitionGroup> group;  ///< Set once they have no references.
    uint32_t microthread = 0;                ///< Set with `group`.
    bool had_idle_worker = false;            ///< At some time while the origin ran the task.
    uint64_t request_count = 0;
    uint64_t answer_count = 0;
    std::vector<uint64_t> digests;
    ResultChecker::Handle dispute;
  };
  using Runs = std::map<Key, Run>;

  bool may_audit() const;
  repetition::Channel make_channel(const Key& key, uint64_t run_id, bool is_for_audit) const;

  /// Returns 0 if it is unknown.
  Duration estimate_run_time(const ProgramUid& program, uint32_t microthread) const;
  /// Answers the offers whose class has passed an audit here.
  void complete_passed_offers();
  bool is_due(const StoredOffer& stored, bool is_idle) const;
  void accept_offer(bool is_idle);
  void end_reservation();

  void handle_run_message(Runs::iterator entry, repetition::Content content);
  void start_run(Runs::iterator entry, repetition::Start start);
  /// Creates the run's group, unless a body is missing.
  void queue_run(Runs::iterator entry);
  static bool is_waiting_audit(const Run& run);
  /// Keeps a backlog of samples of earlier attempts from displacing those of `attempt`.
  void drop_superseded_samples(const AttemptId& attempt);
  void drop_excess_audits();
  void handle_outcome(Runs::iterator entry, RepetitionOutcome outcome);
  void complete_retry(Runs::iterator entry, RepetitionOutcome outcome);
  void complete_audit(Runs::iterator entry, RepetitionOutcome outcome);
  void record_wasted_audit(const Run& run, const RepetitionOutcome& outcome);
  void report_sample(const Run& run, const TaskResult& result) const;
  /// Ends the sample with `key` once its program has failed or is cancelled.
  void poll_program(const Key& key, const ProgramUid& program);
  /// Sends the run's digests.
  void complete_run(Runs::iterator entry);
  void abandon_run(Runs::iterator entry);
  void erase_run(Runs::iterator entry);
  void schedule_poll();
  void poll_runs();

  Context context_;
  EventLoop& loop_ = context_.platform.loop;
  TaskSource* source_ = nullptr;
  AuditBodies bodies_{loop_};
  std::map<Key, StoredOffer> offers_;
  Runs runs_;
  /// For how long tasks have run here, to their end or not, by program and microthread.
  std::map<std::pair<ProgramUid, uint32_t>, Duration> run_times_;
  std::deque<std::pair<AttemptId, repetition::AuditClass>> passed_classes_;  ///< Of the last long required audits.
  bool was_busy_ = false;                                                    ///< When an offer was last considered.
  TimePoint last_busy_time_ = TimePoint::min();
  bool has_idle_worker_ = true;
  TimePoint idle_end_time_;
  bool is_stopped_ = false;
  Key accepted_key_;
  bool is_reservation_exclusive_ = false;
  Timer reservation_timer_{loop_};  ///< No further offer is accepted before the Start of `accepted_key_`.
  TimePoint poll_time_;
  Timer poll_timer_{loop_};
};

}  // namespace neap
