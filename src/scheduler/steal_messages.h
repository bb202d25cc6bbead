// Work stealing. These messages are hints between sites; the frames themselves travel on the shards' channels, so a
// lost, repeated or late hint costs only time.
//
// Each site has a logarithmic number of neighbours. A site with an idle worker (the Thief) probes a few sites, one at a
// time. If none has work, it registers with all its neighbours as lifelines, and its probes back off until they stop. A
// site with surplus work (the Victim) answers probes, and pushes work to the thieves registered with it. A steal evens
// out the two sites' loads, so work spreads exponentially. A busy site probes too, slowly: that is how an urgent or a
// starved program spreads over a full pool.
//
// A site whose backlog consists of leaves knows when it will run out. It probes more often as that time approaches, and
// a victim with such a backlog gives as many leaves as make both end together. So the sites reach a barrier at about
// the same time, whatever their speeds.
//
// A site with a part of a collection also probes its peers, the sites with the neighbouring tiles, so load diffuses
// among the parts. Requests and replies carry the most loaded sites that the sender has heard of, so the few overloaded
// sites of a large pool are found in a logarithmic number of probes.
#pragma once

#include <variant>

#include "base/codec.h"
#include "membership/messenger.h"
#include "membership/working_sites.h"
#include "platform/event_loop.h"
#include "program/shard_messages.h"

namespace neap {

/// A few probes, the transfer of the frames and the fetch of their items.
inline constexpr int kStealRoundTripCount = 12;

struct LoadHint {
  SiteId site = kNoSite;
  int64_t load_ns = 0;                   ///< SiteLoad::surplus_time for each worker.
  int64_t period_ns = 0;                 ///< The time in which the load may change a little: about one round.
  int64_t deadline_unix_ms = INT64_MAX;  ///< Of its most urgent backlog. An earlier one outweighs any load.
  int64_t age_ns = 0;
  bool has_spare_stencil = false;  ///< It has more independent stencils than workers.
  /// The load is a backlog of continuation frames with no deadline, and only sites that hear this from `site` itself
  /// follow it. It would have run before a whole pool of thieves is connected, and their handshakes would delay the
  /// site's own.
  bool is_transient = false;
};

/// Anchors of one collection that a thief has.
struct CollectionPart {
  uint64_t program_tag = 0;
  uint64_t collection = 0;  ///< The low word of their id, which other programs may use too.
  ShardId shard = kNoShard;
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
  uint32_t worker_count = 1;
  // The fields of the thief's SiteLoad.
  int64_t load_ns = 0;
  int64_t round_ns = 0;
  int64_t coupled_round_ns = 0;
  int64_t leaf_ns = 0;
  int64_t round_trip_ns = 0;
  Urgency urgency;              ///< Of the program that a busy thief runs.
  bool accepts_anchors = true;  ///< False under memory pressure, since an anchor brings data that stays.
  /// The thief has just begun its search, and would rather follow a hint than start a part from a lightly loaded site.
  bool is_selective = false;
  /// Set by a victim shortly after a burst. It then keeps the items that the burst writes: the thief has its own share.
  bool follows_burst = false;
  bool is_coupled = false;
  bool is_congested = false;
  bool is_receiving = false;  ///< Anchors are on their way to the thief, so its loads are too low.
  std::vector<CollectionPart> parts;
  std::vector<LoadHint> hints;

  /// Returns whether the thief asks for frames only, and will run out of them in about the time that a steal takes.
  bool is_running_low() const {
    return !accepts_anchors && round_ns == 0 && load_ns <= kStealRoundTripCount * round_trip_ns;
  }
};

struct StealReply {
  bool is_work_sent = false;
  bool is_migration_started = false;  ///< MigrationProgress follows.
  bool is_victim_empty = false;       ///< It has an idle worker and no load.
  std::vector<LoadHint> hints;
};

/// See migrator.h.
struct MigrationProgress {
  bool is_complete = false;
  bool is_bulk = false;
  int64_t save_time_ns = 0;  ///< Of the last chunk, which takes about as long again to reach the thief.
};

struct LifelineCancellation {};

using StealMessage = std::variant<StealRequest, StealReply, MigrationProgress, LifelineCancellation>;

inline void send_steal_message(Messenger& messenger, SiteId receiver, const StealMessage& message) {
  messenger.send_message(receiver, Service::kScheduler, Priority::kControl, encode(message));
}

}  // namespace neap
