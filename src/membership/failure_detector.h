// Watches a few sites: the replica partners, the neighbours in the ring of site ids, and the leader or its voters.
//
// A watched process is reported to the leader when its host refuses a connection, or when no path to it has carried a
// round trip for two seconds. The leader believes a refusal at once. It verifies silence with probes of its own, so an
// observer that is overloaded, or cannot receive, makes nobody suspect.
//
// Silence is counted in timer ticks, so a pause of the observer counts as one tick; late ticks also extend the timeout.
//
// A site whose event loop is in a long step, such as the restoration of a large shard, cannot answer probes. Its
// network then sends busy notices to the voters, and the leader postpones the verification. Replacing that site would
// only move the same step to its partner.
//
// A report is *overdue* if no view has confirmed it after five seconds, as during an outage. The observer then also
// watches the sites behind its reported neighbours, so that the time of each failure is known.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "membership/routing_messenger.h"
#include "membership/site_failure.h"

namespace neap {

class FailureDetector {
 public:
  struct Handlers {
    std::function<void()> on_new_report;
    std::function<void(const ProcessId& process)> on_verified_failure;
    std::function<void()> on_refuted_failure;
    /// Runs when a view confirms an overdue report, and on the leader for each site that becomes suspect.
    SiteFailureHandler on_confirmed_failure;
  };

  FailureDetector(EventLoop& loop, SiteId site, const View& view, RoutingMessenger& messenger, Handlers handlers);

  void handle_view(const ViewChange& change);
  /// Notes that messages pass in both directions between this site and `process`.
  void record_contact(const ProcessId& process);
  void record_refusal(SiteId site);

  /// Returns the watched processes that appear dead now.
  std::vector<FailureReport> get_reports() const;
  std::vector<SiteFailure> list_overdue_failures() const;
  /// Probes `process`, and calls on_verified_failure unless it answers soon, and on_refuted_failure if it does.
  void verify_failure(const ProcessId& process);
  bool is_verifying(const ProcessId& process) const { return verification_ticks_.contains(process); }

 private:
  struct Watch {
    ProcessId process;
    uint32_t silent_ticks = 0;
    bool has_answered = false;
    bool is_reported = false;
    bool is_refused = false;
    SiteFailure failure;  ///< Set if `is_reported`.

    bool is_overdue() const;
  };

  bool has_overdue_report() const;
  std::set<SiteId> select_watched_sites() const;
  void update_watches();
  void mark_reported(Watch& watch, Duration silence);
  void announce_confirmed_failures(const ViewChange& change) const;
  void update_busy_notice();
  void schedule_tick();
  void handle_tick(Duration lateness);
  void advance_watches();
  void advance_verifications();

  EventLoop& loop_;
  SiteId site_;
  const View& view_;
  RoutingMessenger& messenger_;
  Handlers handlers_;

  std::map<ShardId, SiteId> partners_;  ///< The other replica of each shard of which this site has one.
  std::map<SiteId, Watch> watches_;
  std::map<ProcessId, uint32_t> verification_ticks_;
  /// The remaining ticks for which the last busy notice of each process is valid.
  std::map<ProcessId, uint32_t> busy_ticks_;
  Duration timeout_extension_{};
  size_t ring_width_ = 1;          ///< Watched neighbours in each direction.
  uint32_t quiet_ticks_ = 0;       ///< Since the last timeout.
  bool is_ring_extended_ = false;  ///< A report was overdue at the last tick.
  uint64_t last_view_number_ = 0;
  Timer tick_timer_;
};

}  // namespace neap
