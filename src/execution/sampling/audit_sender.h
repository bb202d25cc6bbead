#pragma once

#include <random>

#include "execution/engine_counters.h"
#include "execution/sampling/audit_protocol.h"
#include "execution/sampling/speed_sampler.h"
#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap {

class AuditListener {
 public:
  virtual ~AuditListener() = default;

  /// Each message may be for another listener.
  virtual void handle_reply(SiteId auditor, const AuditReply& reply) = 0;
  virtual void handle_acceptance(SiteId auditor, const AuditAcceptance& acceptance) = 0;
  virtual void handle_query(SiteId sender, const AuditQuery& query) = 0;
  virtual void handle_view_change() = 0;
  /// Returns the run time of the last task of `microthread` in `attempt` that required an audit, or 0.
  virtual Duration find_run_time(const AttemptId& attempt, uint32_t microthread) const = 0;
};

/// Draws a site's sample of tasks, and bounds the bytes that their audits cost.
class AuditSender {
 public:
  AuditSender(Platform& platform, Membership& membership, Messenger& messenger, EngineCounters& counters);

  const View& get_view() const { return membership_.get_view(); }
  SiteId get_local_site() const { return membership_.get_local_process().site; }
  /// Adds a task to the byte budget, and returns whether it is in the sample.
  bool draw_task(Duration run_time);
  void draw_next_task() { gap_task_count_ = 0; }
  /// Draws the next task whose run time is within a small factor of `run_time`.
  void draw_similar_task(Duration run_time) { similar_run_time_ = run_time; }
  SpeedSampler& get_speed_sampler() { return speed_sampler_; }
  /// Returns the backup of `shard`, or kNoSite if that runs no tasks.
  SiteId find_working_backup(ShardId shard) const;
  /// Returns a site that runs tasks, other than this one and `excluded_site`, or kNoSite.
  SiteId find_working_peer(SiteId excluded_site) const;
  /// Returns the first site after `previous_site`, in cyclic order of ids, that runs tasks and is not excluded, or
  /// kNoSite.
  SiteId find_next_working_site(SiteId previous_site, const std::set<SiteId>& excluded_sites) const;
  /// Takes a request with `byte_count` bytes of inputs from the budget, unless that is too small.
  bool spend_budget(size_t byte_count);
  void send_message(SiteId receiver, const AuditMessage& message);

  /// Sends `request` once the link to `auditor` has room, unless the result is destroyed first.
  PendingSend queue_request(SiteId auditor, AuditRequest request);
  /// Returns an AuditRequest::required_id.
  uint64_t allocate_audit_id();
  void add_listener(AuditListener& listener) { listeners_.push_back(&listener); }
  void remove_listener(AuditListener& listener) { std::erase(listeners_, &listener); }
  /// Returns the maximum of AuditListener::find_run_time().
  Duration find_run_time(const AttemptId& attempt, uint32_t microthread) const;
  template <class Content>
  void notify_listeners(void (AuditListener::*handler)(SiteId, const Content&), SiteId sender, const Content& content) {
    for (AuditListener* listener : listeners_) {
      (listener->*handler)(sender, content);
    }
  }

 private:
  /// A site that has just had a wrong result is audited more, so that a lasting fault is soon certain.
  double get_fraction() const;
  void draw_gap();
  void handle_view_change();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  EngineCounters& counters_;
  std::minstd_rand random_;
  double gap_task_count_ = 0;      ///< The tasks that remain before the next one in the sample.
  uint64_t short_task_count_ = 0;  ///< Since the start or the last suspension.
  Duration similar_run_time_{};
  SpeedSampler speed_sampler_{platform_.loop};
  double budget_bytes_;
  uint64_t wrong_result_count_ = 0;
  uint64_t required_audit_count_ = 0;
  std::vector<AuditListener*> listeners_;
  Timer probation_timer_{platform_.loop};
};

}  // namespace neap
