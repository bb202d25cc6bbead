// Work stealing. These messages are hints between sites; the frames themselves travel on the shards' channels, so a
// lost, repeated or late hint costs only time.
//
// Each site has a logarithmic number of neighbours. A site with an idle worker (the Thief) probes a few sites, one at a
// time. If none has work, it registers with all its neighbours as lifelines, and its probes back off until they stop. A
// site with surplus work (the Victim) answers probes, and pushes work to the thieves registered with it. A steal evens
// out the two sites' loads, so work spreads exponentially. A busy site probes too, slowly: that is how an urgent or a
// starved program spreads over a full pool.
//
// Requests and replies carry the most loaded site that the sender has heard of, and a thief asks that site first. So
// the one overloaded site of a large pool is found in a logarithmic number of probes.
#pragma once

#include <variant>

#include "dataflow/shard_messages.h"
#include "membership/view.h"
#include "platform/event_loop.h"

namespace neap {

struct LoadHint {
  SiteId site = kNoSite;
  int64_t load_ns = 0;                   ///< SiteLoad::surplus_time for each worker.
  int64_t deadline_unix_ms = INT64_MAX;  ///< Of its most urgent backlog. An earlier one outweighs any load.
  int64_t age_ns = 0;
  uint64_t program_tag = 0;  ///< Of the program that has most of the load.
};

struct StealRequest {
  enum class Kind : uint8_t {
    kIdle,
    kLifeline,  ///< As kIdle, but if there is no work, the request is kept instead of refused.
    kBusy,
  };

  Kind kind = Kind::kIdle;
  /// Where the thief takes work of each storage class, or kNoShard.
  ShardId durable_shard = kNoShard;
  ShardId recomputable_shard = kNoShard;
  int64_t load_ns = 0;  ///< Work that the thief already has, although none may be ready; see measure_load().
  int64_t round_trip_ns = 0;
  Urgency urgency;  ///< Of the program that a busy thief runs.
  LoadHint hint;
  bool accepts_anchors = true;        ///< False under memory pressure, since an anchor brings data that stays.
  std::vector<uint64_t> collections;  ///< Some of those of which the thief has a part.
};

struct StealReply {
  bool is_work_sent = false;
  LoadHint victim_load;  ///< After any steal.
  LoadHint hint;
};

struct LifelineCancellation {};

using StealMessage = std::variant<StealRequest, StealReply, LifelineCancellation>;

inline bool is_working_site(const SiteInfo& site) { return site.state == SiteState::kActive && site.worker_count > 0; }

}  // namespace neap
