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
// The first request goes to the shard's backup, and names the large inputs that it holds. Later ones carry all inputs.
// At first an audit may use only idle workers. It becomes urgent when it is a hundred times as old as its task was
// long, and much sooner if its inputs are large or the shard has run out of frames. A shard without frames is not
// passive during an urgent audit, or once it has been probed for termination. An urgent audit is repeated on further
// sites at growing intervals. It holds up nothing while no other site runs tasks, and is given up once the task has
// failed on several auditors.
//
// The audit of a long task delays the program if it queues behind another or is run twice. So it goes to the origin's
// successor, which gives each site one, and is offered to further sites only until one *accepts* it. The result of a
// retry needs none if its origin has one of the same kind in a shard of its own.
#pragma once

#include "execution/attempt_link.h"
#include "execution/lineage/lineage_log.h"
#include "execution/sampling/audit_sender.h"
#include "program/record_journal.h"

namespace neap {

class RequiredAudits final : private AuditListener {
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
  ~RequiredAudits() override;

  bool is_enabled() const;
  /// Returns whether to call add_audit() for `result`, which `origin` has computed.
  bool is_audit_required(SiteId origin, uint32_t microthread, const TaskResult& result) const;
  /// Returns false if the task cannot be audited, so that a later one must.
  bool add_audit(SiteId origin, const TaskInputs& inputs, const TaskResult& result);
  /// Adds the audit of a run up to its request for `access`, which it made after `run_time`.
  void add_request_audit(SiteId origin, const TaskInputs& inputs, const abi::Access& access, Duration run_time);

  /// To be called when the shard has no frames left. Offers each short audit with small inputs to a second site.
  void handle_empty_shard();
  /// To be called when the attempt is about to end.
  void expedite_audits();
  /// Returns whether an urgent audit waits for an auditor.
  bool is_pending() const;
  void describe_audits(std::vector<std::string>& lines) const;
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct Audit {
    Audit(EventLoop& loop, Record audit_record)
        : record(std::move(audit_record)), offer_timer(loop), retry_timer(loop) {}

    Record record;
    bool is_collected = false;
    bool is_offer_repeated = false;
    bool is_expedited = false;
    bool has_auditor = false;  ///< Whether any site can run the task now.
    SiteId last_auditor = kNoSite;
    SiteId accepting_site = kNoSite;
    uint32_t urgent_request_count = 0;
    std::map<SiteId, PendingSend> requests;
    std::set<SiteId> failed_sites;
    Timer offer_timer;
    Timer retry_timer;
  };

  void handle_reply(SiteId auditor, const AuditReply& reply) override;
  void handle_acceptance(SiteId auditor, const AuditAcceptance& acceptance) override;
  void handle_query(SiteId sender, const AuditQuery& query) override;
  void handle_view_change() override;
  Duration find_run_time(const AttemptId& attempt, uint32_t microthread) const override;
  /// Returns false if the task cannot be audited.
  bool add_record(Record record);
  void mark_audited(const Record& record);
  Audit& insert_audit(uint64_t id, Record&& record);
  SiteId select_auditor(const Audit& audit) const;
  /// Replaces the attachments of `inputs` that the backup holds, or gets with a batch that has been cut, by references.
  void insert_references(Message& inputs) const;
  void send_request(uint64_t id, bool is_urgent);
  /// Offers the audit to one site after another, until one accepts it or `site_count` have not.
  void schedule_offers(uint64_t id, size_t site_count);
  /// Sends an AuditOffer to a few sites, since the inputs are too large to send to each.
  void search_idle_site(uint64_t id);
  void schedule_urgent_request(uint64_t id, Duration delay);

  AuditSender& sender_;
  AttemptLink& link_;
  const LineageLog& lineage_;
  std::string key_prefix_;
  std::function<void()> on_change_;
  /// The bits of the kinds of effects that have had an audit, by origin and microthread.
  std::map<std::pair<SiteId, uint32_t>, uint32_t> audited_effects_;
  std::map<uint32_t, Duration> run_times_;  ///< By microthread. That of a retry includes its overdue run here.
  std::map<uint64_t, Audit> audits_;
  std::vector<std::pair<SiteId, AuditQuery>> queries_;  ///< With their senders. They wait for one of `audits_`.
  /// Those that ended after a rollback. Their records stay while the shard has frames, or else frequent rollbacks would
  /// cost an audit of every site each.
  std::vector<uint64_t> ended_ids_;
  RecordJournal journal_{link_.get_shard()};
};

}  // namespace neap
