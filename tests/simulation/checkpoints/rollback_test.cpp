// Machines crash together and return.
#include "checkpoint_fixture.h"
#include "simulation_support/memory_corruptor.h"

namespace neap {
namespace {

using Fixture = CheckpointFixture;

struct PowerCut {
  Duration time;
  Duration loss_bound;
  bool is_total = false;
};

class LossBound : public testing::TestWithParam<PowerCut> {};

TEST_P(LossBound, HoldsAfterAPowerCut) {
  const auto [time, loss_bound, is_total] = GetParam();
  Fixture fixture(Fixture::make_options(6));
  fixture.submit_chains({.chain_count = 6, .duration = time + 60s});
  fixture.run_for(time - loss_bound);
  const uint64_t promised_task_count = fixture.get_info().task_count;
  fixture.run_for(loss_bound);
  fixture.client.put_item("latest", "value");
  fixture.interrupt_power(is_total ? fixture.list_running_sites()
                                   : fixture.find_replicas(fixture.list_used_shards(true).at(0)));
  // Soon after a checkpoint, a rollback is so cheap that it may end before the machines return.
  if (fixture.count_fault_point("rollback.resumed") == 0) {
    EXPECT_LT(fixture.run_until_fault_point("rollback.resumed"), 5s);
  }
  const ProgramInfo info = fixture.get_info();
  EXPECT_EQ(info.rollback_count, 1);
  EXPECT_GE(info.task_count, promised_task_count);
  EXPECT_EQ(fixture.client.run_request<catalog::ItemReply>(catalog::GetItem{"latest"}).value.as_string_view(), "value");
  fixture.expect_undisturbed_result();
}

INSTANTIATE_TEST_SUITE_P(Checkpoints, LossBound,
                         testing::Values(PowerCut{70s, 60s}, PowerCut{90s, 60s, true}, PowerCut{135s, 60s},
                                         PowerCut{250s, 60s, true}, PowerCut{30min, 3min},
                                         PowerCut{150min, 10min, true}));

TEST(Checkpoints, StencilWithMessagesInFlightResumes) {
  const auto run_ring = [](int cut_count) {
    SimulatedClusterOptions options = Fixture::make_options(6);
    options.executor.min_task_duration = 1ms;
    options.host.latency = 20ms;
    Fixture fixture(options);
    fixture.program = fixture.submit_module("hashed_ring", {"12", "20000", "300", "150"});
    for (int index = 0; index < cut_count; ++index) {
      fixture.run_for(30s);
      fixture.interrupt_power(fixture.list_running_sites());
    }
    auto output = fixture.wait_for_output(fixture.program);
    EXPECT_EQ(fixture.get_info().rollback_count, cut_count);
    EXPECT_GT(fixture.count_fault_point("checkpoint.message_recorded"), 0);
    EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
    return output;
  };
  EXPECT_EQ(run_ring(4), run_ring(0));
}

TEST(Checkpoints, ProgramResumesWhileTheMachinesOfAPoolReturnOneByOne) {
  Fixture fixture(Fixture::make_options(52));
  fixture.submit_chains({.chain_count = 52, .duration = 150s});
  fixture.run_for(60s);
  const uint64_t promised_task_count = fixture.get_info().task_count;
  fixture.run_for(60s);
  const std::vector<size_t> sites = fixture.list_running_sites();
  fixture.cut_power(sites);
  for (const size_t index : sites) {
    fixture.run_for(1s);
    fixture.cluster.restart_site(index);
  }
  EXPECT_GE(fixture.get_info().task_count, promised_task_count);
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

TEST(Checkpoints, DurableProgramNeverRollsBack) {
  Fixture fixture(Fixture::make_options(4));
  fixture.submit_chains({.chain_count = 4, .duration = 100s}, true);
  fixture.run_for(70s);
  EXPECT_EQ(fixture.count_file_bytes(), 0);
  fixture.interrupt_power(fixture.list_running_sites());
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.get_info().attempt_number, 1);
}

TEST(Checkpoints, LossOfAShardWithNoLiveStateRollsNothingBack) {
  Fixture fixture(Fixture::make_options(10));
  fixture.submit_chains({.chain_count = 10, .duration = 15s, .last_chain_duration = 90s});
  fixture.run_for(40s);
  const std::vector<size_t> busy_sites = fixture.find_replicas(fixture.list_used_shards(true).at(0));
  for (const ShardId shard : fixture.list_used_shards(false)) {
    if (const std::vector<size_t> sites = fixture.find_replicas(shard); sites != busy_sites) {
      fixture.interrupt_power(sites);
      break;
    }
  }
  fixture.run_until_fault_point("rollback.avoided");
  EXPECT_EQ(fixture.get_info().attempt_number, 1);
  // The lost shard's counts are in the next checkpoint.
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.run_for(1s);
  fixture.interrupt_power(fixture.list_running_sites());
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.get_info().rollback_count, 1);
}

TEST(Checkpoints, WaitsForAbsentMachinesAsLongAsARollbackWouldCost) {
  for (const Duration absence : {15s, 30s}) {
    Fixture fixture(Fixture::make_options(40));
    fixture.submit_chains({.chain_count = 40, .duration = 100s, .input_count = 0});
    fixture.run_until_fault_point("checkpoint.committed");
    fixture.run_for(18s);
    std::vector<size_t> sites;
    for (const ShardId shard : fixture.list_used_shards(true)) {
      if (fixture.find_replicas(shard) != fixture.find_replicas(get_catalog_shard(fixture.program))) {
        sites = fixture.find_replicas(shard);
      }
    }
    std::ranges::for_each(sites, [&](size_t index) { fixture.cluster.get_host(index).pause_process(); });
    fixture.run_for(absence);
    EXPECT_EQ(fixture.count_fault_point("rollback.resumed"), absence > 18s ? 1 : 0);
    std::ranges::for_each(sites, [&](size_t index) { fixture.cluster.get_host(index).resume_process(); });
    fixture.expect_undisturbed_result();
    EXPECT_EQ(fixture.get_info().rollback_count, absence > 18s ? 1 : 0);
  }
}

TEST(Checkpoints, ProgramFinishesWhileAllMachinesCrashEverySixSeconds) {
  Fixture fixture(Fixture::make_options(4));
  fixture.submit_chains({.chain_count = 4, .duration = 8min, .input_count = 1});
  for (int crash_count = 0; fixture.count_fault_point("program.published") == 0; ++crash_count) {
    ASSERT_LT(crash_count, 400);
    fixture.interrupt_power(fixture.list_running_sites(), 1s);
    fixture.run_for(6s);
  }
  fixture.expect_undisturbed_result();
  EXPECT_GT(fixture.get_info().rollback_count, 100);
}

TEST(Checkpoints, OneSlowDiskDelaysNoCheckpointPastTheLossBound) {
  Fixture fixture(Fixture::make_options(5));
  fixture.submit_chains({.chain_count = 5, .duration = 100s, .item_bytes = 6 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.cluster.get_host(2).set_options({.disk_bytes_per_s = 1e6 / 2});
  fixture.run_until_fault_point("checkpoint.started");
  EXPECT_LT(fixture.run_until_fault_point("checkpoint.committed"), 15s);
  EXPECT_GT(fixture.count_fault_point("checkpoint.holder_replaced"), 0);
}

TEST(Checkpoints, DamagedFilesAreNeverLoaded) {
  for (const size_t damaged_site_count : {2, 3}) {
    Fixture fixture(Fixture::make_options(3));
    fixture.submit_chains({.chain_count = 3, .duration = 60s, .item_bytes = 200'000});
    fixture.run_for(30s);
    for (size_t index = 0; index < damaged_site_count; ++index) {
      for (auto& [name, contents] : fixture.cluster.get_host(index).get_disk().files) {
        contents = contents.clone_storage();
        contents.get_mutable_data()[contents.size() / 2] ^= std::byte{1};
      }
    }
    fixture.interrupt_power(fixture.list_running_sites());
    fixture.expect_undisturbed_result();
    EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), damaged_site_count == 3 ? 1 : 0);
  }
}

TEST(Checkpoints, AreNotBlockedByDamagedValuesThatNoTaskReads) {
  for (size_t index = 0; index < 3; ++index) {
    SimulatedClusterOptions options = Fixture::make_options(3);
    options.host.has_private_memory = true;
    options.host.limits.scrub_pause = 24h;
    Fixture fixture(options);
    fixture.submit_chains({.chain_count = 3, .duration = 100s, .item_bytes = 200'000});
    fixture.run_until_fault_point("checkpoint.started");
    for (const Buffer& part : list_record_parts(fixture.cluster.get_site(index))) {
      if (part.size() >= 100'000 && part.is_intact()) {
        flip_bit(part, 0);
      }
    }
    fixture.run_for(5s);
    EXPECT_GT(fixture.count_fault_point("checkpoint.committed"), 0) << index;
    fixture.expect_undisturbed_result();
  }
}

TEST(Checkpoints, WrongResultOfAnEarlierAttemptDiscardsTheCheckpoint) {
  Fixture fixture(Fixture::make_options(4));
  fixture.submit_chains({.chain_count = 4, .duration = 100s});
  fixture.run_for(70s);
  fixture.interrupt_power(fixture.list_running_sites());
  fixture.run_until_fault_point("rollback.resumed");
  fixture.client.run_request<catalog::Done>(
      catalog::ReportAudit{fixture.program, 1, 1, catalog::AuditFinding::kWrongResult});
  const ProgramInfo info = fixture.get_info();
  EXPECT_EQ(info.task_count, 0);
  EXPECT_EQ(info.checkpoint_unix_ms, 0);
  fixture.expect_undisturbed_result();
}

TEST(Checkpoints, LateVerdictOnAnEarlierAttemptRefusesOnlyAnOutputOfItsOrigin) {
  Fixture fixture(Fixture::make_options(4));
  fixture.submit_chains({.chain_count = 4, .duration = 100s});
  fixture.run_for(70s);
  fixture.interrupt_power(fixture.list_running_sites());
  fixture.run_until_fault_point("rollback.resumed");
  ASSERT_EQ(fixture.client.wait_for_program(fixture.program, 10min).state, ProgramInfo::State::kSucceeded);
  const size_t unused_index = fixture.cluster.add_site();
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  const auto read_after_verdict = [&fixture](size_t origin_index) {
    const SiteId origin = fixture.cluster.get_site(origin_index).get_report().process.site;
    fixture.client.run_request<catalog::Done>(catalog::ReportAudit{
        fixture.program, 1, 1, catalog::AuditFinding::kWrongResult, "the late verdict", 0, origin});
    get_output(fixture.client, fixture.program);
  };
  EXPECT_NO_THROW(read_after_verdict(unused_index));
  EXPECT_THAT([&] { read_after_verdict(0); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("the late verdict")));
}

TEST(Checkpoints, SendOneCopyOfTheTilesAndUseBoundedSpace) {
  constexpr uint64_t kTileCount = 12;
  constexpr uint64_t kTileBytes = 1 << 20;
  SimulatedClusterOptions options = Fixture::make_options(6);
  options.executor.min_task_duration = options.executor.max_task_duration = 100ms;
  Fixture fixture(options);
  fixture.program =
      fixture.submit_module("hashed_ring", {std::to_string(kTileCount), std::to_string(kTileBytes / 8), "16", "9000"});
  const auto count_sent_bytes = [&fixture] {
    uint64_t byte_count = 0;
    for (const size_t index : fixture.list_running_sites()) {
      for (const auto& [name, total] : fixture.cluster.get_site(index).get_report().trace_totals) {
        byte_count += name == "sent_checkpoint_bytes" ? total : 0;
      }
    }
    return byte_count;
  };
  fixture.run_until_fault_point("checkpoint.committed");
  const uint64_t initial_sent_bytes = count_sent_bytes();
  const uint64_t initial_file_bytes = fixture.count_file_bytes();
  constexpr int kCheckpointCount = 4;
  for (int index = 0; index < kCheckpointCount; ++index) {
    fixture.run_until_fault_point("checkpoint.committed");
    fixture.run_for(6s);
    EXPECT_LT(fixture.count_file_bytes(), initial_file_bytes * 11 / 10);
  }
  EXPECT_NEAR(
      static_cast<double>(count_sent_bytes() - initial_sent_bytes) / (kCheckpointCount * kTileCount * kTileBytes), 1.0,
      0.1);
  EXPECT_EQ(fixture.count_fault_point("checkpoint.inputs_requested"), 1);
  cancel_program(fixture.client, fixture.program);
  remove_program(fixture.client, fixture.program);
  fixture.run_for(6s);
  EXPECT_EQ(fixture.count_file_bytes(), 0);
}

}  // namespace
}  // namespace neap
