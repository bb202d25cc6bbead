#pragma once

#include <functional>
#include <set>

#include "dataflow/dispatcher.h"
#include "dataflow/steal_messages.h"
#include "membership/membership.h"
#include "membership/messenger.h"

namespace neap {

/// Finds work for a site's idle workers; see steal_messages.h.
class Thief {
 public:
  /// Returns the local shard of a kind that takes stolen work, or kNoShard.
  using ShardSelector = std::function<ShardId(ShardKind kind)>;

  Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
        ShardSelector select_shard);

  /// Starts or stops the search, according to whether a worker is idle.
  void update_search();
  /// Brings the registrations up to date with the view and the local shards.
  void refresh_lifelines();
  void handle_reply(SiteId victim, const StealReply& reply);
  void handle_interruption(SiteId peer);

 private:
  void send_probe();
  void handle_refusal();
  void register_lifelines();
  void cancel_lifelines();
  StealRequest make_request(bool is_lifeline) const;
  SiteId find_working_site(SiteId start) const;
  void send_message(SiteId receiver, const StealMessage& message);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  ShardSelector select_shard_;
  bool is_searching_ = false;
  uint32_t refusal_count_ = 0;
  SiteId probed_site_ = kNoSite;
  SiteId last_victim_ = kNoSite;
  std::set<ProcessId> lifelines_;
  StealRequest lifeline_request_;
  Timer probe_timer_;
  Timer lifeline_timer_;
};

}  // namespace neap
