// Rounds of random faults under load. After each round the cluster is healed, and must replicate every shard, confirm
// its state and deliver every message.
//
// NEAP_FIRST_SEED and NEAP_SEED_COUNT select other seeds. --gtest_output=json reports the fault points reached.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "replicated_cluster.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Site = ReplicatedCluster::Site;

enum class Fault : uint8_t {
  kPause,
  kIsolate,
  kBlockLink,
  kReset,
  kJoin,
  kLeave,
  kClose,
  kRestart,
  kCrash,
  kPowerLoss
};

/// The faults up to this one destroy no state.
constexpr Fault kLastLosslessFault = Fault::kRestart;
constexpr size_t kMaxSiteCount = 8;

class RandomFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  uint64_t generate_below(uint64_t limit) { return simulator.generate_random() % limit; }
  Site& select_site() { return cluster.get_sites()[generate_below(cluster.get_sites().size())]; }

  void add_random_site() {
    HostOptions options;
    options.latency = generate_below(4) == 0 ? 10ms : 300us;
    options.jitter = options.latency;
    options.link_mbit = generate_below(4) == 0 ? 100 : 1000;
    options.sync_latency = generate_below(4) == 0 ? 20ms : 1ms;
    options.limits.min_large_shard_bytes = 100'000;
    options.limits.min_lineage_bytes = 2048;
    options.limits.min_loan_time = GetParam() % 2 == 0 ? 2s : 40s;
    cluster.add_site(options);
  }

  void run_operation(Site& site) {
    // The minimum of two draws makes a site's first shards the busiest, and the reversal its last ones.
    const size_t count = site.state_machines.size();
    const size_t index = std::min(generate_below(count), generate_below(count));
    CheckingStateMachine& state_machine =
        *std::next(site.state_machines.begin(), generate_below(2) == 0 ? index : count - 1 - index)->second;
    const std::string key = fmt::format("data/{}", generate_below(40));
    const size_t byte_count = generate_below(generate_below(12) == 0 ? 600'000 : 400);
    const uint64_t choice = generate_below(100);
    if (choice < 40) {
      state_machine.put_record(key, byte_count);
      if (choice < 6) {
        state_machine.stage_records(choice, 20 * byte_count % 300'000);
      }
    } else if (choice < 46) {
      state_machine.erase_records(choice < 44 ? Mutation::Kind::kErase : Mutation::Kind::kErasePrefix, key);
    } else if (choice < 75) {
      // The receiver may be lost, or belong to a view that this site does not have yet.
      const ShardId last_shard = cluster.get_view().next_shard_id - 1;
      state_machine.send_message(last_shard - generate_below(choice < 65 ? 4 : last_shard), byte_count);
    } else {
      state_machine.confirm_state();
    }
  }

  void send_body() {
    std::vector<ShardId> shards;
    for (const auto& [shard, config] : cluster.get_view().shards) {
      if (config.kind == ShardKind::kRecomputable) {
        shards.push_back(shard);
      }
    }
    if (auto* sender = shards.empty() ? nullptr : cluster.find_state_machine(shards[generate_below(shards.size())])) {
      const ShardId receiver = shards[generate_below(shards.size())];
      const size_t byte_count = generate_below(100'000);
      sender->send_message(receiver, byte_count, std::to_string(generate_below(20)));
    }
  }

  void run_load(Duration duration) {
    for (const TimePoint end = simulator.get_time() + duration; simulator.get_time() < end && !HasFailure();) {
      Site& site = select_site();
      for (uint64_t count = generate_below(8); count > 0 && !site.state_machines.empty(); --count) {
        run_operation(site);
      }
      if (sends_bodies) {
        send_body();
      }
      simulator.run_for(simulator.generate_duration(16ms));
    }
  }

  /// Mostly shorter than the failure detector's timeout, and sometimes longer.
  Duration generate_fault_duration() { return simulator.generate_duration(generate_below(2) == 0 ? 200ms : 4s); }

  void inject_fault(Site& site, Fault fault) {
    SimulatedHost& host = *site.host;
    SimulatedHost& peer = *select_site().host;
    if (!host.is_running()) {
      cluster.start_site(site);
      return;
    }
    switch (fault) {
      case Fault::kPause:
        host.pause_process();
        simulator.schedule_timer(generate_fault_duration(), [&host] { host.resume_process(); });
        break;
      case Fault::kIsolate:
        simulator.partition_hosts({&host, generate_below(2) == 0 ? &host : &peer});
        simulator.schedule_timer(generate_fault_duration(), [this] { simulator.heal_network(); });
        break;
      case Fault::kBlockLink:
        simulator.block_link(host, peer);
        simulator.schedule_timer(generate_fault_duration(),
                                 [this, &host, &peer] { simulator.unblock_link(host, peer); });
        break;
      case Fault::kReset:
        host.reset_connections(peer);
        break;
      case Fault::kJoin:
        if (cluster.get_sites().size() < kMaxSiteCount) {
          add_random_site();
        }
        break;
      case Fault::kLeave:
        cluster.begin_leave(site);
        break;
      case Fault::kClose:
        cluster.close_site(site);
        break;
      case Fault::kRestart:
        cluster.start_stopped_sites();
        break;
      case Fault::kCrash:
        cluster.crash_site(site);
        break;
      case Fault::kPowerLoss:
        cluster.cut_power(site);
        break;
    }
  }

  /// Injects faults up to `last_fault`, at random times and at fault points, where it prefers the rare ones.
  void run_faults(Fault last_fault, int fault_count) {
    const auto select_fault = [&] { return static_cast<Fault>(generate_below(static_cast<uint64_t>(last_fault) + 1)); };
    for (int index = 0; index < fault_count; ++index) {
      inject_fault(select_site(), select_fault());
      std::map<std::string_view, uint64_t> counts;
      bool is_armed = true;
      simulator.set_fault_point_hook([&](SimulatedHost& host, std::string_view name) {
        const uint64_t count = ++counts[name];
        if (is_armed && name.starts_with("replication.") && generate_below(30 * count * count) == 0) {
          is_armed = false;
          inject_fault(cluster.get_sites()[host.get_index()], select_fault());
        }
      });
      run_load(simulator.generate_duration(600ms));
      simulator.set_fault_point_hook({});
    }
  }

  void run_old_disk_round() {
    Site& site = select_site();
    const SimulatedDisk old_disk = site.host->get_disk();
    run_faults(Fault::kPowerLoss, 4);
    cluster.crash_site(site);
    site.host->get_disk() = old_disk;
    run_faults(Fault::kPowerLoss, 4);
  }

  void run_single_crash_round(bool is_disk_erased) {
    // A voter's disk that is erased while others are leaving can rightly block the cluster.
    run_faults(is_disk_erased ? Fault::kReset : kLastLosslessFault, 3);
    Site& site = select_site();
    inject_fault(site, generate_below(2) == 0 ? Fault::kCrash : Fault::kPowerLoss);
    if (is_disk_erased) {
      site.host->get_disk() = {};
    }
    run_faults(is_disk_erased ? Fault::kJoin : kLastLosslessFault, 4);
  }

  /// Ends every site by one of `faults`, and starts the sites again in a random order.
  void run_shutdown_round(const std::vector<Fault>& faults, bool has_old_disk) {
    Site& old_site = select_site();
    const SimulatedDisk old_disk = old_site.host->get_disk();
    run_faults(Fault::kJoin, 2);
    const Duration spread = generate_below(2) == 0 ? 0ms : 50ms;
    for (Site& site : cluster.get_sites()) {
      inject_fault(site, faults[generate_below(faults.size())]);
      run_load(simulator.generate_duration(spread));
    }
    const auto is_running = [](const Site& site) { return site.host->is_running(); };
    ASSERT_TRUE(cluster.wait_until([&] { return std::ranges::none_of(cluster.get_sites(), is_running); }))
        << cluster.describe_state();
    if (has_old_disk) {
      old_site.host->get_disk() = old_disk;
    }
    while (!std::ranges::all_of(cluster.get_sites(), is_running)) {
      if (Site& site = select_site(); !is_running(site)) {
        cluster.start_site(site);
        run_load(simulator.generate_duration(600ms));
      }
    }
  }

  /// Returns whether the round may lose a recomputable shard.
  bool run_round(uint64_t kind) {
    switch (kind) {
      case 0:
        run_faults(kLastLosslessFault, 10);
        return false;
      case 1:
        run_single_crash_round(generate_below(2) == 0);
        return false;
      case 2:
        run_shutdown_round({Fault::kLeave, Fault::kLeave, Fault::kClose}, false);
        return false;
      case 3:
        run_shutdown_round({Fault::kLeave, Fault::kClose, Fault::kCrash, Fault::kPowerLoss}, generate_below(2) == 0);
        return true;
      case 4:
        run_old_disk_round();
        return true;
      default:
        run_faults(Fault::kPowerLoss, 10);
        return true;
    }
  }

  void heal_and_check_progress() {
    simulator.heal_network();
    for (Site& site : cluster.get_sites()) {
      site.host->resume_process();
    }
    const auto restart_sites = [this] {
      cluster.start_stopped_sites();
      return std::ranges::none_of(cluster.get_sites(),
                                  [](const Site& site) { return site.is_leaving || site.is_closing; });
    };
    ASSERT_TRUE(cluster.wait_until(restart_sites)) << cluster.describe_state();
    run_load(300ms);
    ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
    ASSERT_TRUE(cluster.wait_until([this] { return cluster.are_channels_drained(); })) << cluster.describe_state();
    for (const auto& [shard, config] : std::map(cluster.get_view().shards)) {
      ASSERT_TRUE(cluster.wait_until_confirmed(shard)) << "shard " << shard << '\n' << cluster.describe_state();
    }
  }

  size_t count_lost_shards() const { return cluster.get_view().next_shard_id - 1 - cluster.get_view().shards.size(); }

  void run_rounds();

  bool sends_bodies = false;
  ReplicatedCluster cluster{GetParam(), 0};
  Simulator& simulator = cluster.get_simulator();
};

void RandomFaultTest::run_rounds() {
  for (uint64_t count = 3 + generate_below(4); count > 0; --count) {
    add_random_site();
    run_load(simulator.generate_duration(100ms));
  }
  // Faults while the shards are new.
  run_faults(Fault::kPowerLoss, static_cast<int>(generate_below(3)));
  ASSERT_NO_FATAL_FAILURE(heal_and_check_progress());
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    // A disk may be lost only once the voters have recovered from the previous round.
    ASSERT_TRUE(cluster.wait_until([this] { return cluster.are_voters_complete(); })) << cluster.describe_state();
    simulator.run_for(1s);
    const uint64_t kind = generate_below(6);
    SCOPED_TRACE(fmt::format("round {} of kind {}", round, kind));
    const size_t lost_count = count_lost_shards();
    const bool may_lose_shards = run_round(kind);
    ASSERT_NO_FATAL_FAILURE(heal_and_check_progress());
    EXPECT_TRUE(may_lose_shards || count_lost_shards() == lost_count);
  }
  for (const auto& [name, count] : simulator.get_fault_point_counts()) {
    RecordProperty(name, std::to_string(count));
  }
}

TEST_P(RandomFaultTest, KeepsPromisesAndRecovers) { run_rounds(); }

using RandomLoanTest = RandomFaultTest;

TEST_P(RandomLoanTest, KeepsPromisesWhileShardsBorrowBodies) {
  sends_bodies = true;
  run_rounds();
}

using RandomRepairTest = RandomFaultTest;

TEST_P(RandomRepairTest, OneCrashWhileABackupIsIncompleteLosesNoShard) {
  for (int count = 0; count < 6; ++count) {
    add_random_site();
  }
  ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
  const auto& shards = cluster.get_view().shards;
  for (const auto& [shard, config] : shards) {
    for (int index = 0; index < 40 && config.kind == ShardKind::kRecomputable; ++index) {
      cluster.find_state_machine(shard)->put_record(fmt::format("data/{}", index), 1'000'000 + index);
    }
  }
  ASSERT_NO_FATAL_FAILURE(heal_and_check_progress());
  const auto find_incomplete = [&] {
    return std::ranges::find_if(shards, [](const auto& entry) { return entry.second.is_backup_incomplete(); });
  };
  for (int count = 0; count < 20 && find_incomplete() == shards.end(); ++count) {
    run_faults(kLastLosslessFault, 1);
  }
  if (const auto entry = find_incomplete(); entry != shards.end()) {
    const ShardConfig& config = entry->second;
    const std::array sites{config.primary.site, config.primary.site, config.backup.site, config.predecessor};
    inject_fault(cluster.get_site(sites.at(generate_below(sites.size()))), Fault::kCrash);
  }
  run_faults(kLastLosslessFault, 6);
  ASSERT_NO_FATAL_FAILURE(heal_and_check_progress());
  EXPECT_EQ(count_lost_shards(), 0);
  RecordProperty("values_fetched", std::to_string(simulator.get_fault_point_count("replication.values_fetched")));
}

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

auto generate_seeds(uint64_t default_count) {
  const uint64_t first_seed = read_environment_number("NEAP_FIRST_SEED", 1);
  return testing::Range(first_seed, first_seed + read_environment_number("NEAP_SEED_COUNT", default_count));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, generate_seeds(400), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, RandomLoanTest, generate_seeds(200), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest, generate_seeds(200), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Regressions, RandomFaultTest, testing::Values(103683, 103707, 104505, 700634),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace neap
