// Work stealing. These messages are hints between sites; the frames themselves travel on the shards' channels, so a
// lost, repeated or late hint costs only time.
//
// A site with an idle worker (the Thief) probes a few sites, one at a time. If none has work, it registers with its
// lifelines, a logarithmic number of fixed neighbours, and its probes back off until they stop. A site with surplus
// work (the Victim) answers probes, and pushes work to the thieves registered with it. Each steal takes about half of
// the surplus, so work spreads exponentially.
#pragma once

#include <variant>

#include "membership/view.h"

namespace neap {

struct StealRequest {
  /// Where the thief takes work of each storage class, or kNoShard.
  ShardId durable_shard = kNoShard;
  ShardId recomputable_shard = kNoShard;
  /// The thief's anchors with a waiting frame: work that it already has, although none is ready.
  uint32_t waiting_anchor_count = 0;
  /// If there is no work, the request is kept instead of refused.
  bool is_lifeline = false;

  bool operator==(const StealRequest&) const = default;
};

struct StealReply {
  bool is_work_sent = false;
};

struct LifelineCancellation {};

using StealMessage = std::variant<StealRequest, StealReply, LifelineCancellation>;

inline bool is_working_site(const SiteInfo& site) { return site.state == SiteState::kActive && site.worker_count > 0; }

}  // namespace neap
