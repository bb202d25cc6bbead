// The checks' knowledge of how the layers lay out their records.
#pragma once

#include <functional>

#include "membership/site_record.h"
#include "memory/item.h"
#include "platform/simulation/simulated_disk.h"
#include "replication/replica_manager.h"

namespace neap::faults {

/// Calls `visitor` for each item entry in a site's copy of `shard`. `key` is the same for one item in all shards.
void scan_item_states(
    const ReplicaManager& replicas, ShardId shard,
    const std::function<void(std::string_view key, const ItemId& id, const ItemState& state)>& visitor);

/// Describes a record that must not outlast the programs and named items of a cluster, or returns an empty string.
std::string find_leaked_record(const ReplicaManager& replicas, ShardId shard);

std::optional<replication::LogPosition> read_disk_position(const SimulatedDisk& disk, ShardId shard);

/// Returns the membership state on `disk`, whose view has the number 0 if there is none.
SiteRecord read_disk_record(const SimulatedDisk& disk);

}  // namespace neap::faults
