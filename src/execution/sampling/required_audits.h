// The audits without which an attempt does not end.
//
// A sample can miss a site that gets every task wrong. So for each site that computes for the attempt in this shard,
// the first task of each microthread with each kind of effect is audited. Its inputs and result digest are a record of
// the attempt until an auditor has answered, so they outlast a failover, a move and a rollback together with the task's
// effects. So are the undeclared accesses and the refused commit of a task that fails the program.
//
// A run that another one verifies requires audits only of the site that runs its entry task, since its output is
// published unconfirmed only if that site has computed all of it.
//
// An audit (remote_audit.h) becomes awaited when it is a hundred times as old as its task was long, and much sooner if
// its inputs are large or the shard has run out of frames. A shard without frames is not passive during an awaited
// audit, or once it has been probed for termination. An audit holds up nothing while no other site runs tasks, and is
// given up once the task has failed on several auditors.
//
// Large inputs are part of every move and checkpoint until their audit has ended. So it starts as soon as a replica
// other than its origin holds them, or if they exist only here and the next flush would send them anyway.
#pragma once

#include "execution/attempt_link.h"
#include "execution/lineage/lineage_log.h"
#include "program/record_journal.h"
#include "repetition/audit/audit_sender.h"
#include "repetition/audit/remote_audit.h"

namespace neap {

class RequiredAudits {
 public:
  struct Record {
    SiteId origin = kNoSite;
    uint32_t microthread = 0;
    uint32_t effect_bits = 0;
    RepeatableTask task;
    uint64_t input_digest = 0;
    uint64_t result_digest = 0;  ///< kNoDigest once the audit has ended.
  };

  /// `key_prefix` is that of the attempt. `on_change` is called when is_pending() may have become false.
  RequiredAudits(AuditSender& sender, AttemptLink& link, const LineageLog& lineage, const std::string& key_prefix,
                 const RecordMap& records, std::function<void()> on_change);
  RequiredAudits(const RequiredAudits&) = delete;
  RequiredAudits& operator=(const RequiredAudits&) = delete;

  bool is_enabled() const;
  /// Returns whether to call add_audit() for `result`, which `origin` has computed.
  bool is_audit_required(SiteId origin, uint32_t microthread, const TaskResult& result) const;
  /// Returns false if the task cannot be audited, so that a later one must. Unless `run_time` is 0, it replaces that of
  /// `result`.
  bool add_audit(SiteId origin, const TaskInputs& inputs, const TaskResult& result, Duration run_time = {});
  /// Adds the audit of a run up to its request for `access`, which it made after `run_time`.
  void add_request_audit(SiteId origin, const TaskInputs& inputs, const abi::Access& access, Duration run_time);

  /// To be called when the shard has no frames left. Offers each short audit with small inputs to a second site.
  void handle_empty_shard();
  /// To be called when the attempt is about to end.
  void expedite_audits();
  /// Returns whether an awaited audit waits for an auditor.
  bool is_pending() const;
  void describe_audits(std::vector<std::string>& lines) const;
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct Audit {
    Record record;
    std::unique_ptr<RemoteAudit> remote;
    bool is_collected = false;
    bool has_seen_empty_shard = false;
    bool was_replicated = false;  ///< The large inputs, at the previous poll. Their batch has had time to arrive.
  };

  /// Returns false if the task cannot be audited.
  bool add_record(Record record);
  void mark_audited(const Record& record);
  Audit& insert_audit(uint64_t id, Record&& record);
  /// Replaces the inputs that the backup holds, or gets with a batch that has been cut, by references.
  void insert_references(repetition::Start& start) const;
  /// Returns the id under which the backup holds `input`, or gets it with a batch that has been cut.
  std::optional<BodyId> find_replicated_body(const Buffer& input) const;
  /// Returns the site on which an audit with large inputs should start before it is due, or kNoSite.
  SiteId select_early_auditor(Audit& audit) const;
  void poll_large_audits();
  void end_audit(uint64_t id);

  RepetitionPlacer& placer_;
  AttemptLink& link_;
  const LineageLog& lineage_;
  std::string key_prefix_;
  std::function<void()> on_change_;
  /// The bits of the kinds of effects that have had an audit, by origin and microthread.
  std::map<std::pair<SiteId, uint32_t>, uint32_t> audited_effects_;
  std::map<uint64_t, Audit> audits_;
  /// Those that ended after a rollback. Their records stay while the shard has frames, or else frequent rollbacks would
  /// cost an audit of every site each.
  std::vector<uint64_t> ended_ids_;
  RecordJournal journal_{link_.get_shard()};
  Timer poll_timer_{link_.get_platform().loop};
};

}  // namespace neap
