#pragma once

#include <functional>
#include <optional>
#include <set>

#include "dataflow/scheduling/dispatcher.h"
#include "dataflow/scheduling/load_gossip.h"
#include "membership/membership.h"
#include "membership/messenger.h"

namespace neap {

/// Finds work for a site; see steal_messages.h.
class Thief {
 public:
  /// Returns the local shard of a kind that takes stolen work, or kNoShard.
  using ShardSelector = std::function<ShardId(ShardKind kind)>;

  Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
        LoadGossip& gossip, ShardSelector select_shard);

  /// Switches between the idle and the busy search, according to whether a worker is idle.
  void update_search();
  /// Brings the neighbours and the registrations up to date with the view and the local shards.
  void refresh_lifelines();
  void handle_reply(SiteId victim, const StealReply& reply);
  void handle_interruption(SiteId peer);

 private:
  void schedule_probe(Duration delay);
  void send_probe();
  SiteId find_slowest_peer() const;
  SiteId choose_victim(const StealRequest& request);
  void handle_refusal();
  void register_lifelines();
  void cancel_lifelines();
  StealRequest make_request(StealRequest::Kind kind) const;
  const std::vector<ProcessId>& get_neighbours();
  void send_message(SiteId receiver, const StealMessage& message);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  LoadGossip& gossip_;
  ShardSelector select_shard_;
  std::optional<std::vector<ProcessId>> neighbours_;
  std::optional<TimePoint> idle_start_time_;
  Urgency urgency_;
  uint32_t refusal_count_ = 0;
  SiteId probed_site_ = kNoSite;
  TimePoint probe_time_;
  /// The load hint that last led to a refusal, which is not followed again.
  LoadHint refused_hint_;
  Duration round_trip_{};
  bool needs_lifelines_ = false;
  std::set<ProcessId> lifelines_;
  StealRequest lifeline_request_;
  Timer probe_timer_;
  Timer lifeline_timer_;
};

}  // namespace neap
