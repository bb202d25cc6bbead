#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/shard_id.h"
#include "platform/network.h"

namespace neap {

/// Random, and stored in the data directory: an empty directory makes a new site.
using SiteId = uint64_t;
inline constexpr SiteId kNoSite = 0;

/// One run of a site's process. The incarnation is random, so an old disk cannot repeat one.
struct ProcessId {
  SiteId site = kNoSite;
  uint64_t incarnation = 0;

  auto operator<=>(const ProcessId&) const = default;
};

enum class SiteState : uint8_t { kActive, kLeaving, kSuspect, kOffline };

struct SiteInfo {
  ProcessId process;
  Address address;
  SiteState state = SiteState::kActive;
  std::string zone;
  bool is_always_on = false;
  uint32_t worker_count = 0;
  uint64_t join_view_number = 0;  ///< The view that admitted this incarnation; lower means longer-lived.
};

enum class ShardKind : uint8_t {
  kCatalog,       ///< Durable: names, program records, inputs and results.
  kDurable,       ///< Durable: frames and items of programs submitted with --durable.
  kRecomputable,  ///< In memory: frames and items of all other programs.
};

struct ShardConfig {
  ShardKind kind = ShardKind::kRecomputable;
  /// Increases with every change of `primary` or `backup`, which happens only by compare-and-swap on it.
  uint64_t epoch = 0;
  ProcessId primary;
  ProcessId backup;  ///< kNoSite in a new shard (epoch 0), which is empty and has acknowledged nothing.
  /// Where the placement policy wants the replicas. Advisory: the replicas converge on it by their own proposals.
  SiteId target_primary = kNoSite;
  SiteId target_backup = kNoSite;
};

/// The agreed state of the cluster. Views with the same number are equal on all sites.
struct View {
  Uid cluster_id;
  uint64_t number = 0;
  std::map<SiteId, SiteInfo> sites;
  std::vector<SiteId> voters;
  std::map<ShardId, ShardConfig> shards;
  ShardId next_shard_id = 1;

  /// Loss is irreversible. An id from `next_shard_id` on belongs to a later view.
  bool is_shard_lost(ShardId shard) const { return shard < next_shard_id && !shards.contains(shard); }
};

}  // namespace neap
