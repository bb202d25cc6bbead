#pragma once

#include <array>
#include <optional>
#include <set>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "scheduler/balancer.h"
#include "scheduler/load_gossip.h"

namespace neap {

/// Finds work for a site; see steal_messages.h.
class Thief {
 public:
  Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
        const Balancer& balancer, LoadGossip& gossip, ShardSelector select_shard);

  /// Switches between the idle and the busy search, according to whether a worker is idle.
  void update_search();
  /// Brings the neighbours and the registrations up to date with the view and the local shards.
  void refresh_lifelines();
  void handle_reply(SiteId victim, const StealReply& reply);
  void handle_interruption(SiteId peer);
  /// Returns whether the last sites that were probed had no work, and none has arrived since.
  bool is_pool_idle() const { return empty_victim_count_ >= kMinEmptyVictimCount; }
  void record_pool_activity() { empty_victim_count_ = 0; }

 private:
  static constexpr uint32_t kMinEmptyVictimCount = 2;

  void schedule_probe(Duration delay);
  bool knows_loaded_site() const;
  Duration get_probe_delay() const;
  void schedule_leaf_probe();
  void send_probe();
  void update_idle_state();
  /// See StealRequest::is_running_low.
  bool is_running_low() const;
  SiteId choose_hinted_site(const StealRequest& request) const;
  SiteId choose_victim(const StealRequest& request);
  void handle_refusal();
  void register_lifelines();
  void cancel_lifelines();
  StealRequest make_request(StealRequest::Kind kind) const;
  const std::vector<ProcessId>& get_neighbours();

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  const Balancer& balancer_;
  LoadGossip& gossip_;
  ShardSelector select_shard_;
  std::optional<std::vector<ProcessId>> neighbours_;
  std::optional<TimePoint> idle_start_time_;
  Urgency urgency_;
  bool was_running_low_ = false;
  uint32_t refusal_count_ = 0;
  uint32_t empty_victim_count_ = 0;
  SiteId probed_site_ = kNoSite;
  TimePoint probe_time_ = platform_.loop.get_time();
  /// The last few victims that refused, whose hints are not followed.
  std::array<SiteId, 4> refused_sites_{};
  Duration round_trip_{};
  bool needs_lifelines_ = false;
  std::set<ProcessId> lifelines_;
  StealRequest lifeline_request_;
  Timer probe_timer_;
  Timer lifeline_timer_;
};

}  // namespace neap
