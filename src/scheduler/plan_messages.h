// Planning: how the sites of a collection decide where its anchors are. placement/snapshot.h defines the terms.
//
//   1. When a part's timer expires, its site becomes the Planner. It sends a SnapshotRequest to the sites to which the
//      part sends tokens, then to those that their replies name, and to a few lightly loaded sites. Their number is
//      bounded, so a collection that spans more sites gets overlapping plans for its regions.
//   2. Each site answers with its load and its part, and locks the collection against other plans.
//   3. The planner calls plan_moves(), and sends each site a TransferOrder, which may be empty.
//   4. If the anchors read large inputs, their receivers fetch those while the collection runs on, and each sends the
//      planner a PrefetchEnd. The planner then sends a TransferStart. An evacuation does not wait for this.
//   5. All senders transfer their anchors at once, so the collection stalls once. Each then sends a TransferEnd to its
//      receivers, which until then count the anchors as load and keep the lock.
//
// These messages are hints between sites. The anchors travel on the shards' channels, and every lock has a timeout, so
// a lost, repeated or late message costs only time.
#pragma once

#include "execution/frames/anchor_loads.h"
#include "placement/snapshot.h"
#include "program/shard_messages.h"

namespace neap {

struct CollectionId {
  AttemptId attempt;
  CollectionKey key = kIndependentAnchors;

  uint32_t get_hash() const { return static_cast<uint32_t>(key ^ attempt.program.low); }
  auto operator<=>(const CollectionId&) const = default;
};

struct SnapshotRequest {
  uint64_t plan_id = 0;
  CollectionId collection;
  ShardKind shard_kind = ShardKind::kRecomputable;
  int64_t deadline_unix_ms = INT64_MAX;
  bool is_spanning = false;
  bool is_evacuation = false;  ///< The plan replaces one whose transfers have not started.
  ShareGroup group = {};
};

/// The anchors of one collection on one site.
struct PartSnapshot {
  std::vector<AnchorLoad> anchors;
  std::vector<ShardId> peer_shards;  ///< To which they have recently sent tokens.
  ShardId main_shard = kNoShard;     ///< In which the site takes further ones.
  double age_s = 0;                  ///< Of the attempt on this site.
  double settled_s = 0;              ///< See placement::Snapshot.
};

struct SnapshotReply {
  uint64_t plan_id = 0;
  placement::Site site;              ///< Its loads include the part.
  std::optional<PartSnapshot> part;  ///< None if the site takes no part in the plan.
  bool is_locked = false;            ///< By another plan for the same collection.
};

struct Transfer {
  SiteId receiver = kNoSite;
  ShardId receiver_shard = kNoShard;
  std::vector<ItemId> anchors;
};

struct TransferOrder {
  uint64_t plan_id = 0;
  CollectionId collection;
  std::vector<Transfer> transfers;
  std::set<SiteId> senders;
  ShardId main_shard = kNoShard;  ///< To which they send.
  std::set<ItemId> inputs = {};   ///< That their anchors read.
  double prefetch_timeout_s = 0;  ///< If not 0, the transfers wait for a TransferStart.
  double load_s = 0;              ///< Of the site's part after the transfers.
  bool is_spanning = false;       ///< Likewise.
  float collection_work_s = 0;    ///< See placement::PartLoad. It is 0 if the plan lacked some parts.
  double transfer_time_s = 0;     ///< On the site's link.
  double stall_s = 0;             ///< Of the whole plan: 0 if it moves nothing.
  /// The number of intervals over which the site's next plan is drawn. It is 0 for one site, so that one is first.
  uint32_t delay_interval_count = 0;
};

struct PrefetchEnd {
  uint64_t plan_id = 0;
};

struct TransferStart {
  uint64_t plan_id = 0;
  CollectionId collection;
};

struct TransferEnd {
  uint64_t plan_id = 0;
  CollectionId collection;
};

/// What the run times of the anchors that the receiver has given away say about its speed.
struct SpeedReport {
  double speed = 1;
};

}  // namespace neap
