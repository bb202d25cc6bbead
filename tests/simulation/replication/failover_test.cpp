#include "replication/shard_health.h"
#include "shard_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using FailoverTest = ShardFixture;
using RestartTest = ShardFixture;

TEST_F(FailoverTest, CrashOfThePrimaryStallsCommitsBriefly) {
  const WriteId write = save_records(100, 1000);
  cluster.crash_site(*primary);
  const Duration stall = measure_confirmation();
  RecordProperty("stall_ms", static_cast<int>(stall / 1ms));
  EXPECT_LE(stall, 100ms);
  expect_state(write);
}

TEST_F(FailoverTest, LargeShardIsCopiedAtTheRateOfTheLink) {
  const WriteId write = save_records(400, 250'000);
  cluster.crash_site(*primary);
  const Duration stall = measure_confirmation();
  RecordProperty("stall_ms", static_cast<int>(stall / 1ms));
  EXPECT_LE(stall, 100ms);
  EXPECT_TRUE(get_shard_health(cluster.get_view(), get_config()).is_under_replicated);
  EXPECT_TRUE(cluster.wait_until([&] { return !get_config().is_backup_incomplete(); }, 800ms + 100ms - stall));
  expect_state(write);
}

/// The old primary is cut off with an unsaved batch, and the new one has saved a write with an incomplete backup.
class IncompleteBackupTest : public ShardFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ShardFixture::SetUp());
    save_records(1000, kMebibyte);
    predecessor = primary;
    simulator.isolate_host(*predecessor->host);
    get_state_machine().erase_records(Mutation::Kind::kErasePrefix, "data/9");
    ASSERT_TRUE(cluster.wait_until([&] { return get_config().is_backup_incomplete(); }));
    select_shard(ShardKind::kRecomputable);
    write = save_records(3, kMebibyte);
    ASSERT_EQ(get_config().predecessor, predecessor->process.site);
  }

  Site* predecessor = nullptr;
  WriteId write = 0;
};

TEST_F(IncompleteBackupTest, CompletesItsCopyFromThePredecessorBeforeItIsPromoted) {
  cluster.crash_site(*primary);
  simulator.run_for(10s);
  EXPECT_EQ(get_config().primary, primary->process);
  EXPECT_EQ(get_shard_health(cluster.get_view(), get_config()).awaited_sites,
            (std::vector{primary->process.site, predecessor->process.site}));
  simulator.heal_network();
  expect_state(write);
}

TEST_F(IncompleteBackupTest, BothPartsOfTheCopySurviveAGracefulRestart) {
  cluster.crash_site(*primary);
  for (Site* site : {backup, predecessor}) {
    cluster.close_site(*site);
    wait_until_exited(*site);
  }
  simulator.heal_network();
  cluster.start_stopped_sites();
  expect_state(write);
}

TEST_F(IncompleteBackupTest, PredecessorLeavesOnlyWhenTheBackupIsComplete) {
  simulator.heal_network();
  cluster.begin_leave(*predecessor);
  wait_until_exited(*predecessor);
  EXPECT_FALSE(get_config().is_backup_incomplete());
}

TEST_F(IncompleteBackupTest, ShardIsLostWhenThePrimaryAndThePredecessorRestart) {
  cluster.crash_site(*primary);
  cluster.crash_site(*predecessor);
  simulator.heal_network();
  cluster.start_stopped_sites();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_view().is_shard_lost(shard); }, 10s));
}

TEST_F(FailoverTest, MessagesInFlightReachAndLeaveTheNewPrimaryPromptly) {
  const auto is_elsewhere = [&](const auto& entry) {
    return entry.second.primary != primary->process && entry.second.backup != primary->process;
  };
  const ShardId peer = std::ranges::find_if(cluster.get_view().shards, is_elsewhere)->first;
  const uint64_t applied_count = simulator.get_fault_point_count("replication.batch_applied");
  get_state_machine().send_message(peer, 10);
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_fault_point_count("replication.batch_applied") > applied_count; }, 1s));
  cluster.find_state_machine(peer)->send_message(shard, 10);
  cluster.crash_site(*primary);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.are_channels_drained(); }, 100ms));
  EXPECT_EQ(get_state_machine().get_summary().received_counts.at(peer), 1);
  EXPECT_EQ(cluster.find_state_machine(peer)->get_summary().received_counts.at(shard), 1);
}

TEST_F(FailoverTest, AReplacedPrimaryReceivesNoAnswerToItsSuccessor) {
  // Both replicas of `peer` are cut off with the old primary, so they keep the old view and can still commit.
  const auto peer_entry = std::ranges::find_if(cluster.get_view().shards, [&](const auto& entry) {
    return entry.second.backup == primary->process && entry.second.primary != backup->process;
  });
  ASSERT_NE(peer_entry, cluster.get_view().shards.end());
  const ShardId peer = peer_entry->first;
  Site& peer_site = cluster.get_site(peer_entry->second.primary.site);
  for (Site& site : cluster.get_sites()) {
    for (Site* isolated : {primary, &peer_site}) {
      if (&site != primary && &site != &peer_site) {
        simulator.block_link(*site.host, *isolated->host);
        simulator.block_link(*isolated->host, *site.host);
      }
    }
  }
  simulator.run_for(10s);
  ASSERT_NE(get_config().primary, primary->process);
  get_state_machine().send_message(peer, 10);
  SimulatedHost& successor = *cluster.get_site(get_config().primary.site).host;
  simulator.unblock_link(successor, *peer_site.host);
  simulator.unblock_link(*peer_site.host, successor);
  ASSERT_TRUE(simulator.run_until(
      [&] { return peer_site.state_machines.at(peer)->get_summary().received_counts.contains(shard); }, 30s));
  peer_site.state_machines.at(peer)->send_message(shard, 10);
  simulator.run_for(1s);
  simulator.heal_network();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.are_channels_drained(); }));
}

TEST(DrainTest, HalfOfTheSitesLeaveAtOnceWithTwoLiveCopiesThroughout) {
  constexpr size_t kSiteCount = 100;
  ReplicatedCluster cluster(1, kSiteCount);
  ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
  std::map<ShardId, WriteId> writes;
  for (const auto& [shard, config] : cluster.get_view().shards) {
    cluster.find_state_machine(shard)->put_record("data", 4'000'000);
    writes[shard] = cluster.find_state_machine(shard)->get_summary().write;
  }
  const TimePoint start = cluster.get_simulator().get_time();
  for (size_t index = 0; index < kSiteCount / 2; ++index) {
    cluster.begin_leave(cluster.get_sites()[index]);
  }
  ASSERT_TRUE(cluster.wait_until([&] {
    for (const auto& [shard, config] : cluster.get_view().shards) {
      EXPECT_TRUE(cluster.get_site(config.primary.site).host->is_running() &&
                  cluster.get_site(config.backup.site).host->is_running())
          << "shard " << shard;
    }
    return cluster.get_view().sites.size() == kSiteCount / 2;
  })) << cluster.describe_state();
  RecordProperty("drain_ms", static_cast<int>((cluster.get_simulator().get_time() - start) / 1ms));
  ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
  for (const auto& [shard, write] : writes) {
    EXPECT_EQ(cluster.find_state_machine(shard)->get_summary().write, write);
  }
}

TEST_F(FailoverTest, ReplacedPrimaryConfirmsNoRead) {
  save_records(1, 10);
  simulator.isolate_host(*primary->host);
  ASSERT_TRUE(cluster.wait_until([&] { return get_config().primary != primary->process; }));
  measure_confirmation();
  bool is_confirmed = false;
  primary->state_machines.at(shard)->confirm_state([&] { is_confirmed = true; });
  simulator.heal_network();
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_FALSE(is_confirmed);
}

TEST_F(FailoverTest, LeaveOfBothReplicasKeepsUnsavedWrites) {
  const WriteId write = put_records(20, kMebibyte);
  cluster.begin_leave(*primary);
  cluster.begin_leave(*backup);
  wait_until_exited(*primary);
  wait_until_exited(*backup);
  expect_state(write);
}

TEST_F(FailoverTest, BothReplicasLeaveInTheTimeOfOneCopy) {
  save_records(125, 1'000'000);
  simulator.run_for(100ms);
  const TimePoint start = simulator.get_time();
  cluster.begin_leave(*primary);
  cluster.begin_leave(*backup);
  simulator.run_for(300ms);
  EXPECT_GT(simulator.get_fault_point_count("replication.records_prefetched"), 0);
  // The prefetched value of this record is now out of date.
  const WriteId write = put_records(1, 1'000'000);
  wait_until_exited(*primary);
  wait_until_exited(*backup);
  EXPECT_LT(simulator.get_time() - start, 1400ms);
  cluster.crash_site(cluster.get_site(get_config().primary.site));
  expect_state(write);
}

TEST_F(FailoverTest, AStandbyShortensTheStallOfALargeDurableShard) {
  select_shard(ShardKind::kCatalog);
  save_records(125, 1'000'000);
  for (const auto role : {&ShardConfig::primary, &ShardConfig::backup}) {
    simulator.run_for(15s);
    const SiteId standby = get_config().standby;
    // The standby has older values of these records.
    const WriteId write = save_records(3, 1'000'000);
    cluster.crash_site(cluster.get_site((get_config().*role).site));
    const Duration stall = measure_confirmation();
    RecordProperty(role == &ShardConfig::primary ? "primary_stall_ms" : "backup_stall_ms",
                   static_cast<int>(stall / 1ms));
    EXPECT_LT(stall, 200ms);
    EXPECT_TRUE(get_config().has_holder(standby));
    expect_state(write);
  }
}

TEST_F(FailoverTest, AStandbyEndsTheStallOfAShardThatIsRebalanced) {
  Site& crashed = cluster.get_sites().back();
  std::vector<ShardId> shards;
  for (ShardId id = 1; id <= kCatalogShardCount; ++id) {
    if (cluster.get_view().shards.at(id).primary == crashed.process) {
      shards.push_back(id);
      shard = id;
      put_records(40, 1'000'000);
    }
  }
  simulator.run_for(20s);
  const uint64_t swap_count = simulator.get_fault_point_count("replication.swap_proposed");
  const TimePoint start = simulator.get_time();
  cluster.crash_site(crashed);
  for (const ShardId id : shards) {
    EXPECT_TRUE(cluster.wait_until_confirmed(id));
  }
  EXPECT_LT(simulator.get_time() - start, 200ms);
  EXPECT_TRUE(cluster.wait_until_replicated());
  EXPECT_GT(simulator.get_fault_point_count("replication.swap_proposed"), swap_count);
}

TEST_F(FailoverTest, AnOutdatedStandbyIsNeverPromoted) {
  select_shard(ShardKind::kCatalog);
  save_records(50, 1'000'000);
  simulator.run_for(15s);
  EXPECT_EQ(simulator.get_fault_point_count("replication.standby_refreshed"), 1);
  const WriteId write = save_records(1, 10);
  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  EXPECT_FALSE(cluster.wait_until_confirmed(shard, 30s));
  cluster.start_stopped_sites();
  expect_state(write);
}

TEST_F(FailoverTest, RecordsThatKeepChangingAreNotSentToTheStandby) {
  select_shard(ShardKind::kDurable);
  for (int round = 0; round < 6; ++round) {
    save_records(40, 1'000'000);
    simulator.run_for(3s);
  }
  EXPECT_NE(get_config().standby, kNoSite);
  EXPECT_EQ(simulator.get_fault_point_count("replication.standby_refresh_started"), 0);
}

TEST_F(FailoverTest, TheViewFollowsTheSizeOfALargeShard) {
  save_records(100, kMebibyte);
  EXPECT_TRUE(cluster.wait_until([&] { return get_config().byte_count / kMebibyte == 100; }, 1s));
  save_records(100, 10);
  EXPECT_TRUE(cluster.wait_until([&] { return get_config().byte_count == 0; }, 1s));
}

TEST_F(FailoverTest, AnIdleShardCorrectsALateSizeReport) {
  select_shard(ShardKind::kDurable);
  for (const size_t record_bytes : {size_t{1'000'000}, size_t{10}}) {
    save_records(40, record_bytes);
    simulator.run_for(3s);
  }
  primary->membership->get_membership().propose_change(ReportShardSize{shard, get_config().epoch, 100 * kMebibyte});
  ASSERT_TRUE(cluster.wait_until([&] { return simulator.get_fault_point_count("replication.size_reported") > 2; }, 5s));
  EXPECT_TRUE(cluster.wait_until([&] { return get_config().byte_count == 0 && get_config().standby == kNoSite; }, 5s));
}

TEST_F(FailoverTest, CommitsContinueWhileACandidateCatchesUp) {
  save_records(1000, kMebibyte / 4);
  const TimePoint start = simulator.get_time();
  cluster.begin_leave(*backup);
  Duration longest_stall{};
  for (size_t index = 0; backup->host->is_running() && !HasFailure(); ++index) {
    get_state_machine().put_record(fmt::format("data/{}", index * 37 % 1000), 10);
    get_state_machine().erase_records(Mutation::Kind::kErasePrefix, fmt::format("data/{}", 90 + index * 53 % 900));
    longest_stall = std::max(longest_stall, measure_confirmation());
  }
  RecordProperty("longest_stall_ms", static_cast<int>(longest_stall / 1ms));
  EXPECT_GT(simulator.get_time() - start, 1s);
  EXPECT_LE(longest_stall, 50ms);
  const WriteId write = get_last_write();
  cluster.crash_site(*primary);
  expect_state(write);
}

TEST_F(RestartTest, RecomputableShardIsLostWhenBothReplicasRestart) {
  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  cluster.start_stopped_sites();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_view().is_shard_lost(shard); }, 10s));
}

TEST_F(RestartTest, OneClosedDiskIsEnough) {
  for (const ShardKind kind : {ShardKind::kRecomputable, ShardKind::kCatalog}) {
    select_shard(kind);
    const WriteId write = put_records(5, 1000);
    cluster.close_site(*primary);
    cluster.crash_site(*backup);
    wait_until_exited(*primary);
    cluster.start_site(*primary);
    expect_state(write);
    cluster.start_stopped_sites();
    simulator.run_for(10s);
  }
}

TEST_F(RestartTest, DurableShardWaitsForBothDisksAndTheNewerWins) {
  select_shard(ShardKind::kCatalog);
  save_records(2, 1000);
  const SimulatedDisk old_disk = primary->host->get_disk();
  const WriteId write = save_records(3, 1000);
  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  primary->host->get_disk() = old_disk;
  cluster.start_site(*primary);
  EXPECT_FALSE(cluster.wait_until_confirmed(shard, 30s));
  cluster.start_site(*backup);
  expect_state(write);
}

TEST_F(RestartTest, ConfirmedWriteOutranksAnUnsavedWriteOfALaterEpoch) {
  select_shard(ShardKind::kCatalog);
  // No third site can copy this much before the test ends.
  set_host_options({.link_mbit = 0, .disk_bytes_per_s = 1e12});
  save_records(1000, 4 * kMebibyte);
  set_host_options({});

  simulator.isolate_host(*primary->host);
  const WriteId write = put_records(1, 10);
  get_state_machine().confirm_state();
  ASSERT_TRUE(simulator.run_until([&] { return backup->state_machines.contains(shard); }, 30s));
  simulator.heal_network();
  simulator.isolate_host(*backup->host);
  backup->state_machines.at(shard)->put_record("data/0", 20);
  backup->state_machines.at(shard)->confirm_state();
  ASSERT_TRUE(cluster.wait_until([&] { return get_config().primary == primary->process; }));
  const SimulatedDisk disk_with_unsaved_write = backup->host->get_disk();
  simulator.heal_network();
  measure_confirmation();
  ASSERT_EQ(std::minmax(get_config().primary, get_config().backup), std::minmax(primary->process, backup->process));

  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  backup->host->get_disk() = disk_with_unsaved_write;
  cluster.start_stopped_sites();
  expect_state(write);
}

TEST_F(RestartTest, DurableShardNamesThePartnerWhoseDiskWasErased) {
  select_shard(ShardKind::kCatalog);
  save_records(1, 10);
  const SiteId erased_site = backup->process.site;
  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  backup->host->get_disk() = {};
  cluster.start_stopped_sites();
  EXPECT_FALSE(cluster.wait_until_confirmed(shard, 60s));
  const ShardHealth health = get_shard_health(cluster.get_view(), get_config());
  EXPECT_TRUE(health.is_unavailable);
  EXPECT_EQ(health.awaited_sites, std::vector{erased_site});
}

TEST(DeterminismTest, SeedReproducesAFailover) {
  const auto run_failover = [](uint64_t seed) {
    ReplicatedCluster cluster(seed, 5);
    EXPECT_TRUE(cluster.wait_until_replicated());
    for (ShardId shard = 1; shard < kCatalogShardCount; ++shard) {
      cluster.find_state_machine(shard)->send_message(shard + 1, 1000);
    }
    cluster.crash_site(cluster.get_sites().back());
    EXPECT_TRUE(cluster.wait_until_replicated());
    return cluster.get_simulator().get_trace_hash();
  };
  EXPECT_EQ(run_failover(1), run_failover(1));
  EXPECT_NE(run_failover(1), run_failover(2));
}

TEST(TwoSiteTest, ReturningReplicaReceivesOnlyTheRecordsThatDiffer) {
  constexpr size_t kRecordBytes = 100'000;
  ReplicatedCluster cluster(1, 2);
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (int index = 0; index < 100; ++index) {
    cluster.find_state_machine(1)->put_record(fmt::format("data/{}", index), kRecordBytes);
  }
  ASSERT_TRUE(cluster.wait_until_confirmed(1));
  cluster.crash_site(cluster.get_site(cluster.get_view().shards.at(1).backup.site));
  cluster.find_state_machine(1)->put_record("data/7", kRecordBytes);
  cluster.get_simulator().run_for(3s);
  cluster.start_stopped_sites();
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(cluster.sum_counter(&ReplicationCounters::sent_catch_up_bytes) / kRecordBytes, 1);
}

}  // namespace
}  // namespace neap
