#include "faults/leak_check.h"

#include "faults/check_failure.h"
#include "faults/stored_records.h"
#include "parameters/body_store.h"
#include "platform/cache_files.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReclamationTimeout = 2min;
constexpr Duration kQuietPeriod = 1s;

std::string find_site_leak(Site& site, const SimulatedDisk& disk) {
  const View& view = site.get_view();
  const SiteId id = site.get_report().process.site;
  const auto is_standby = [&](ShardId shard) {
    return view.shards.contains(shard) && view.shards.at(shard).standby == id;
  };
  const auto is_holder = [&](ShardId shard) {
    const auto config = view.shards.find(shard);
    return config != view.shards.end() && (config->second.primary.site == id || config->second.backup.site == id);
  };
  for (const ReplicaStatus& replica : site.get_replica_manager().list_replicas()) {
    if (is_standby(replica.shard) && !is_holder(replica.shard)) {
      continue;  // Its copy may be older than the reclamation.
    }
    if (!is_holder(replica.shard)) {
      return fmt::format("a surplus replica of shard {}", replica.shard);
    }
    if (const uint64_t recorded_bytes = view.shards.at(replica.shard).byte_count;
        recorded_bytes > 2 * replica.byte_count) {
      return fmt::format("a recorded size of {} bytes, which can retain a standby, for shard {} of {} bytes",
                         recorded_bytes, replica.shard, replica.byte_count);
    }
    if (!view.shards.at(replica.shard).lenders.processes.empty()) {
      return fmt::format("a lender of shard {} in its view", replica.shard);
    }
    if (const std::string leak = find_leaked_record(site.get_replica_manager(), replica.shard); !leak.empty()) {
      return fmt::format("{} in shard {}", leak, replica.shard);
    }
  }
  for (ShardId shard = 1; shard < view.next_shard_id; ++shard) {
    if (!is_holder(shard) && !is_standby(shard) && read_disk_position(disk, shard)) {
      return fmt::format("a surplus replica of shard {} on disk", shard);
    }
  }
  uint64_t cached_bytes = 0;
  for (const auto& [name, contents] : disk.files) {
    if (!name.starts_with(kCacheFilePrefix)) {
      return "the checkpoint file " + name;
    }
    cached_bytes += contents.size();
  }
  if (cached_bytes > parameters::body_store_disk_bytes) {
    return fmt::format("cached bodies of {} bytes, more than the quota", cached_bytes);
  }
  if (!view.program_homes->empty()) {
    return "the home of program " + format_uid(view.program_homes->begin()->first);
  }
  if (const uint64_t lent_bytes = site.get_report().replication.lent_bytes; lent_bytes > 0) {
    return fmt::format("loans of {} bytes", lent_bytes);
  }
  const EngineCounters engine = site.get_report().engine;
  if (engine.program_count + engine.frame_count + engine.running_task_count + engine.private_item_count > 0) {
    return fmt::format("{} frames of {} programs", engine.frame_count, engine.program_count);
  }
  return site.get_open_call_count() > 0 ? "an open client call" : "";
}

std::string find_leak(SimulatedCluster& cluster) {
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index)) {
      if (auto leak = find_site_leak(cluster.get_site(index), cluster.get_host(index).get_disk()); !leak.empty()) {
        return fmt::format("site {} still has {}", index, leak);
      }
    }
  }
  return "";
}

uint64_t sum_activity(SimulatedCluster& cluster) {
  uint64_t sum = 0;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index)) {
      Site& site = cluster.get_site(index);
      sum += site.get_view().number + site.get_report().replication.saved_batch_count;
    }
  }
  return sum;
}

}  // namespace

bool wait_for_reclamation(SimulatedCluster& cluster) {
  for (Duration elapsed{}; elapsed < kReclamationTimeout; elapsed += kQuietPeriod) {
    const uint64_t activity = sum_activity(cluster);
    cluster.get_simulator().run_for(kQuietPeriod);
    if (sum_activity(cluster) == activity && find_leak(cluster).empty()) {
      return true;
    }
  }
  return false;
}

void check_reclamation(SimulatedCluster& cluster) {
  if (wait_for_reclamation(cluster)) {
    return;
  }
  if (const std::string leak = find_leak(cluster); !leak.empty()) {
    fail_check("no_leak", leak);
  }
  fail_check("quiescence", "an idle cluster keeps saving batches or changing views");
}

}  // namespace neap::faults
