#include "replicated_cluster.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "replication/record_key.h"
#include "replication/replica_store.h"
#include "replication/shard_health.h"

namespace neap {

using namespace std::chrono_literals;

std::unique_ptr<StateMachine> ReplicatedCluster::Site::restore_state_machine(Shard& shard, const RecordMap& records) {
  return std::make_unique<CheckingStateMachine>(
      shard, records, cluster.history_, state_machines,
      [this](ShardId id, WriteId write) { cluster.check_holders(id, write); });
}

ReplicatedCluster::ReplicatedCluster(uint64_t seed, size_t site_count, const HostOptions& options) : simulator_(seed) {
  for (size_t index = 0; index < site_count; ++index) {
    add_site(options);
  }
}

ReplicatedCluster::Site& ReplicatedCluster::add_site(const HostOptions& options) {
  Site& site = sites_.emplace_back(*this);
  site.host = &simulator_.add_host(fmt::format("site{}:7000", sites_.size() - 1), options);
  if (sites_.size() == 1) {
    initialize_cluster(site.host->start_process().storage, {1, 2}, [&site] { site.host->exit_process(); });
    EXPECT_TRUE(wait_until([&] { return !site.host->is_running(); }));
  }
  start_site(site);
  return site;
}

void ReplicatedCluster::start_site(Site& site) {
  MembershipOptions options{.worker_count = 1};
  for (const Site& seed : sites_) {
    options.seed_addresses.push_back(seed.host->get_address());
  }
  site.platform = &site.host->start_process();
  site.membership = &site.host->emplace_object<MembershipService>(*site.platform, options);
  Membership& membership = site.membership->get_membership();
  membership.add_view_handler([this, &site](const ViewChange&) {
    if (site.get_view().number > view_.number) {
      view_ = site.get_view();
    }
  });
  site.replicas =
      &site.host->emplace_object<ReplicaManager>(*site.platform, membership, site.membership->get_messenger(), site);
  site.process = membership.get_local_process();
  site.is_leaving = false;
  site.is_closing = false;
}

void ReplicatedCluster::start_stopped_sites() {
  for (Site& site : sites_) {
    if (!site.host->is_running()) {
      start_site(site);
    }
  }
}

void ReplicatedCluster::crash_site(Site& site) {
  record_final_states(site);
  site.host->crash_process();
}

void ReplicatedCluster::cut_power(Site& site) {
  record_final_states(site);
  site.host->cut_power();
}

void ReplicatedCluster::begin_leave(Site& site) {
  if (site.is_closing || std::exchange(site.is_leaving, true)) {
    return;
  }
  site.membership->begin_leave([this, &site] {
    for (const auto& [shard, config] : view_.shards) {
      EXPECT_TRUE(config.epoch == 0 || (config.primary != site.process && config.backup != site.process))
          << site.host->get_address() << " left with a replica of shard " << shard;
    }
    record_final_states(site);
    site.host->exit_process();
  });
  poll_leave(site);
}

void ReplicatedCluster::poll_leave(Site& site) {
  site.platform->loop.schedule_timer(100ms, [this, &site] {
    if (site.membership->is_leave_blocked()) {
      close_site(site);
    } else {
      poll_leave(site);
    }
  });
}

void ReplicatedCluster::close_site(Site& site) {
  if (!std::exchange(site.is_closing, true)) {
    site.platform->loop.schedule_timer(0ms, [this, &site] { record_final_states(site); });
    site.replicas->close([&site] { site.membership->exit_as_offline([&site] { site.host->exit_process(); }); });
  }
}

ReplicatedCluster::Site& ReplicatedCluster::get_site(SiteId id) {
  const auto site = std::ranges::find_if(sites_, [id](const Site& other) { return other.process.site == id; });
  NEAP_ASSERT(site != sites_.end());
  return *site;
}

ShardId ReplicatedCluster::get_first_shard(ShardKind kind) const {
  const auto shard =
      std::ranges::find_if(view_.shards, [kind](const auto& entry) { return entry.second.kind == kind; });
  NEAP_ASSERT(shard != view_.shards.end());
  return shard->first;
}

CheckingStateMachine* ReplicatedCluster::find_state_machine(ShardId shard) {
  for (Site& site : sites_) {
    if (site.state_machines.contains(shard) && view_.shards.contains(shard) &&
        view_.shards.at(shard).primary == site.process) {
      return site.state_machines.at(shard);
    }
  }
  return nullptr;
}

uint64_t ReplicatedCluster::sum_counter(uint64_t ReplicationCounters::*counter) const {
  uint64_t sum = 0;
  for (const Site& site : sites_) {
    sum += site.host->is_running() ? site.replicas->get_counters().*counter : 0;
  }
  return sum;
}

std::optional<WriteId> ReplicatedCluster::find_held_state(const Site& site, ShardId shard) const {
  std::optional<WriteId> state;
  const auto read_summary = [&state](std::string_view, const Message& value) {
    state = decode<CheckingStateMachine::Summary>(value).write;
  };
  if (view_.shards.at(shard).kind != ShardKind::kRecomputable) {
    const auto& records = site.host->get_disk().records;
    const std::string key =
        fmt::format("{}r{}", replication::make_key("replica/", shard), CheckingStateMachine::kSummaryKey);
    if (const auto record = records.find(key); record != records.end()) {
      read_summary(key, decode<replication::Record>(record->second).value);
    }
  } else if (site.host->is_running()) {
    site.replicas->scan_records(shard, CheckingStateMachine::kSummaryKey, read_summary);
  }
  return state;
}

void ReplicatedCluster::record_final_states(Site& site) {
  for (const auto& [shard, config] : view_.shards) {
    if (const auto state = find_held_state(site, shard)) {
      site.final_states.emplace(shard, *state);
    }
  }
}

void ReplicatedCluster::check_holders(ShardId shard, WriteId write) const {
  if (view_.is_shard_lost(shard)) {
    return;
  }
  const auto holder_count = std::ranges::count_if(sites_, [&](const Site& site) {
    const auto [begin, end] = site.final_states.equal_range(shard);
    return history_.includes_write(find_held_state(site, shard).value_or(0), write) ||
           std::any_of(begin, end, [&](const auto& entry) { return history_.includes_write(entry.second, write); });
  });
  EXPECT_GE(holder_count, 2) << "write " << write << " of shard " << shard << " was acknowledged too early";
}

bool ReplicatedCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = simulator_.get_time() + timeout;
  while (!predicate()) {
    if (simulator_.get_time() >= deadline || testing::Test::HasFailure()) {
      return false;
    }
    simulator_.run_for(5ms);
  }
  return true;
}

bool ReplicatedCluster::is_replicated() const {
  const bool are_sites_settled = std::ranges::all_of(sites_, [this](const Site& site) {
    return site.host->is_running() ? !site.is_leaving && !site.is_closing && is_process_live(view_, site.process) &&
                                         site.get_view().number == view_.number
                                   : !is_process_live(view_, site.process);
  });
  const auto is_shard_settled = [this](const auto& entry) {
    const ShardHealth health = get_shard_health(view_, entry.second);
    return !health.is_under_replicated && !health.is_moving;
  };
  if (!are_sites_settled || !std::ranges::all_of(view_.shards, is_shard_settled)) {
    return false;
  }
  size_t standby_copy_count = 0;
  for (const Site& site : sites_) {
    if (site.host->is_running()) {
      standby_copy_count += std::ranges::count_if(site.replicas->list_replicas(), [&](const ReplicaStatus& replica) {
        const auto entry = view_.shards.find(replica.shard);
        return replica.position && entry != view_.shards.end() && entry->second.standby == site.process.site;
      });
    }
  }
  return sum_counter(&ReplicationCounters::primary_count) == view_.shards.size() &&
         sum_counter(&ReplicationCounters::replica_count) == 2 * view_.shards.size() + standby_copy_count;
}

bool ReplicatedCluster::wait_until_replicated(Duration timeout) {
  return wait_until([this] { return is_replicated(); }, timeout);
}

bool ReplicatedCluster::wait_until_confirmed(ShardId shard, Duration timeout) {
  const auto is_confirmed = std::make_shared<bool>(false);
  return wait_until(
      [&] {
        CheckingStateMachine* state_machine = find_state_machine(shard);
        const bool is_pending = is_confirmed.use_count() > 1;
        if (!*is_confirmed && !is_pending && state_machine != nullptr) {
          state_machine->confirm_state([is_confirmed] { *is_confirmed = true; });
        }
        return *is_confirmed;
      },
      timeout);
}

bool ReplicatedCluster::are_channels_drained() {
  for (const auto& [sender, config] : view_.shards) {
    const CheckingStateMachine* source = find_state_machine(sender);
    if (source == nullptr) {
      return false;
    }
    for (const auto& [receiver, sent_count] : source->get_summary().sent_counts) {
      if (const CheckingStateMachine* destination = find_state_machine(receiver)) {
        const auto& counts = destination->get_summary().received_counts;
        if (!counts.contains(sender) || counts.at(sender) != sent_count) {
          return false;
        }
      }
    }
  }
  return true;
}

bool ReplicatedCluster::are_voters_complete() const {
  return view_.voters.size() >= 3 && std::ranges::all_of(view_.voters, [this](SiteId voter) {
           return std::ranges::any_of(
               sites_, [voter](const Site& site) { return site.process.site == voter && site.host->is_running(); });
         });
}

std::string ReplicatedCluster::describe_state() const {
  const auto format_process = [](const ProcessId& process) {
    return fmt::format("{:04x}.{:04x}", process.site & 0xffffU, process.incarnation & 0xffffU);
  };
  std::string text = fmt::format("view {} with {} shards\n", view_.number, view_.shards.size());
  for (const Site& site : sites_) {
    text += fmt::format("{} {} live={}", site.host->get_address(), format_process(site.process),
                        is_process_live(view_, site.process));
    if (site.host->is_running()) {
      const ReplicationCounters counters = site.replicas->get_counters();
      text += fmt::format(" view={} leaving={} closing={} primaries={} copies={} {}", site.get_view().number,
                          site.is_leaving, site.is_closing, counters.primary_count, counters.replica_count,
                          site.membership->describe_wait());
    }
    text += '\n';
  }
  for (const auto& [shard, config] : view_.shards) {
    if (const ShardHealth health = get_shard_health(view_, config); health.is_under_replicated || health.is_moving) {
      text +=
          fmt::format("shard {} kind={} epoch={} replicas={},{} targets={:04x},{:04x}\n", shard,
                      static_cast<int>(config.kind), config.epoch, format_process(config.primary),
                      format_process(config.backup), config.target_primary & 0xffffU, config.target_backup & 0xffffU);
    }
  }
  return text;
}

}  // namespace neap
