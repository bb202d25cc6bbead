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
// Only frames with no anchor are stolen. But a request also makes the thief a candidate for the victim's plans, which
// move anchors (plan_messages.h). Requests and replies carry the most loaded sites that the sender has heard of, so the
// few overloaded sites of a large pool are found in a logarithmic number of probes.
#pragma once

#include <functional>
#include <variant>

#include "base/codec.h"
#include "membership/messenger.h"
#include "membership/working_sites.h"
#include "platform/event_loop.h"
#include "scheduler/plan_messages.h"

namespace neap {

/// A few probes, the transfer of the frames and the fetch of their items.
inline constexpr int kStealRoundTripCount = 12;

/// Returns the local shard of a kind that takes work from other sites, or kNoShard.
using ShardSelector = std::function<ShardId(ShardKind kind)>;

/// A slow sample says more about the peer's queue or a new connection than about the link.
inline Duration smooth_round_trip(Duration round_trip, Duration sample) {
  return round_trip == Duration() ? sample : std::min(sample, round_trip + round_trip / 8);
}

struct LoadHint {
  SiteId site = kNoSite;
  int64_t load_ns = 0;                   ///< SiteLoad::surplus_time for each worker.
  int64_t period_ns = 0;                 ///< The time in which the load may change a little: about one round.
  int64_t deadline_unix_ms = INT64_MAX;  ///< Of its most urgent backlog. An earlier one outweighs any load.
  int64_t age_ns = 0;
  /// The load is a backlog of continuation frames with no deadline, and only sites that hear this from `site` itself
  /// follow it. It would have run before a whole pool of thieves is connected, and their handshakes would delay the
  /// site's own.
  bool is_transient = false;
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
  placement::Site site;
  // The fields of the thief's SiteLoad.
  int64_t load_ns = 0;
  int64_t round_ns = 0;
  int64_t leaf_ns = 0;
  int64_t round_trip_ns = 0;
  Urgency urgency;              ///< Of the program that a busy thief runs.
  std::set<ShareGroup> groups;  ///< That are active on the thief.
  /// The thief has no anchors, and will run out of frames in about the time that a steal takes.
  bool is_running_low = false;
  /// Set by a victim shortly after a burst. It then keeps the items that the burst writes: the thief has its own share.
  bool follows_burst = false;
  std::vector<LoadHint> hints;
};

struct StealReply {
  bool is_work_sent = false;
  bool is_victim_empty = false;  ///< It has an idle worker and no load.
  std::vector<LoadHint> hints;
};

struct LifelineCancellation {};

inline constexpr Duration kMaxSpeedLifetime = std::chrono::minutes(30);

/// The sender is slower than other sites: see speed_monitor.h.
struct SpeedNotice {
  double speed = 1;
  int64_t lifetime_ns = 0;
};

using SchedulerMessage = std::variant<StealRequest, StealReply, LifelineCancellation, SnapshotRequest, SnapshotReply,
                                      TransferOrder, PrefetchEnd, TransferStart, TransferEnd, SpeedReport, SpeedNotice>;

inline void send_scheduler_message(Messenger& messenger, SiteId receiver, const SchedulerMessage& message) {
  messenger.send_message(receiver, Service::kScheduler, Priority::kControl, encode(message));
}

}  // namespace neap
