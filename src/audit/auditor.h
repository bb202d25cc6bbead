// Serves the audit requests of other sites (see execution/sampling/audit_protocol.h).
//
// A request waits until the bodies that it refers to are here, since it may be ahead of their checkpoint. Its task then
// runs, and a result that differs from the origin's goes to the Arbiter. Required audits go before the samples.
#pragma once

#include <list>

#include "audit/arbiter.h"
#include "execution/lineage/lineage_records.h"

namespace neap {

/// Returns the record with `key` in this site's replica of `shard`, if there is one.
using ReplicaReader = std::function<std::optional<Message>(ShardId shard, const std::string& key)>;

class Auditor {
 public:
  using SlownessHandler = std::function<void(SiteId auditor, const SlownessReport& report)>;

  Auditor(AuditContext context, Messenger& messenger, SlownessHandler on_slowness);

  void set_replica_reader(ReplicaReader read_replica) { read_replica_ = std::move(read_replica); }
  /// Runs no more tasks, because the site leaves.
  void stop_audits();
  void set_has_idle_worker(bool has_idle_worker);

 private:
  struct Audit {
    SiteId sender = kNoSite;
    AuditRequest request;
    TimePoint expiry_time;
    bool had_idle_worker = false;  ///< At some time while the origin ran the task.
  };

  struct Output {
    Buffer body;
    TimePoint expiry_time;
  };

  bool is_working() const;
  void add_audit(SiteId sender, AuditRequest request);
  std::optional<Buffer> find_body(const AuditRequest& request, BodyId id) const;
  /// Replaces the references whose bodies are here, and returns whether none remains.
  bool resolve_references(AuditRequest& request);
  size_t count_retained_bytes() const;
  void advance_audits();
  void start_audit(const Audit& audit);
  void cancel_audit(uint64_t required_id);
  void handle_offer(SiteId sender, const AuditOffer& offer);
  bool is_slower_than_origin(const AuditRequest& request) const;
  void send_reply(const Audit& audit, bool is_compared);
  void handle_verdict(const AttemptId& attempt, catalog::AuditFinding finding);
  /// Returns whether further audits of `attempt` would only delay those of others.
  bool is_obsolete(const AttemptId& attempt) const;
  void compare_run_times(const Audit& audit, const TaskResult& result);
  void compare_result(const Audit& audit, uint64_t digest, TaskResult& result);

  AuditContext context_;
  bool has_idle_worker_ = true;
  TimePoint idle_end_time_;
  ReplicaReader read_replica_;
  Arbiter arbiter_{context_, std::bind_front(&Auditor::handle_verdict, this)};
  std::list<Audit> audits_;
  std::map<BodyId, Output> outputs_;          ///< Of audited logged tasks, until a later audit takes them.
  std::map<SiteId, uint32_t> slow_counts_;    ///< Of the consecutive slow tasks of each origin.
  std::deque<AttemptId> discarded_attempts_;  ///< One entry for each of the last verdicts against an attempt.
  bool is_stopped_ = false;
  Timer poll_timer_{context_.platform.loop};
};

}  // namespace neap
