// New programs and results outlive both replicas of their catalog shard.
#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"

namespace neap {
namespace {

class ThirdCopy : public testing::TestWithParam<uint64_t>, public CheckpointFixture {
 protected:
  ThirdCopy() : CheckpointFixture(make_options(7, GetParam())) {}

  void recover_shards() {
    run_for(5s);
    const RecoveryPlan plan = plan_recovery(client);
    ASSERT_GT(plan.lost_catalog_shard_count, 0);
    recover_cluster(client, plan);
  }

  void lose_shard(ShardId shard) {
    cut_power(find_replicas(shard));
    recover_shards();
  }

  /// Crashes both replicas of an input before the start, and restarts them `delay` after it. Returns that time.
  TimePoint submit_with_unavailable_input(Submission submission, Duration delay) {
    program = {GetParam(), 1};
    const std::vector<size_t> record_sites = find_replicas(get_catalog_shard(program));
    std::string key;
    std::vector<size_t> input_sites = record_sites;
    while (std::ranges::find_first_of(input_sites, record_sites) != input_sites.end()) {
      key += 'a';
      input_sites = find_replicas(make_input_item_id(program, key).directory_shard);
    }
    submission.inputs = {{key, "value"}};
    TimePoint restart_time;
    submit_program(client, program, read_module_file(submission.module_path), submission, [&] {
      cut_power(input_sites);
      run_for(4s);
      restart_time = cluster.get_simulator().get_time() + delay;
      cluster.get_simulator().add_host("operator").start_process().loop.schedule_timer(delay, [this, input_sites] {
        restart_sites(input_sites);
      });
      return WorkDeclaration();
    });
    return restart_time;
  }

  ProgramInfo run_short_program(bool is_durable = false) {
    submit_chains({.chain_count = 2, .duration = 1s}, is_durable);
    return client.wait_for_program(program);
  }

  void expect_restored_result(const ProgramInfo& expected) {
    const ProgramInfo info = get_info();
    EXPECT_EQ(info.state, expected.state);
    EXPECT_EQ(info.attempt_number, expected.attempt_number);
    EXPECT_EQ(info.end_unix_ms, expected.end_unix_ms);
    EXPECT_EQ(list_programs(client).size(), 1);
    if (expected.state == ProgramInfo::State::kSucceeded) {
      expect_undisturbed_result();
    }
  }
};

TEST_P(ThirdCopy, ProgramOutlivesItsRecordOnceItIsAcknowledged) {
  submit_chains({.chain_count = 2, .duration = 20s});
  lose_shard(get_catalog_shard(program));
  expect_undisturbed_result();
}

TEST_P(ThirdCopy, ProgramOutlivesAnInputOnceItIsAcknowledged) {
  submit_chains({.chain_count = 2, .duration = 20s});
  lose_shard(make_input_item_id(program, "7").directory_shard);
  expect_undisturbed_result();
}

TEST_P(ThirdCopy, SubmissionWaitsForAnInputWhoseShardIsUnavailable) {
  const TimePoint restart_time =
      submit_with_unavailable_input({NEAP_MODULE_DIRECTORY "/long_chains.so", {"1", "1000", "1", "0", "0"}}, 3s);
  EXPECT_GT(cluster.get_simulator().get_time(), restart_time);
}

TEST_P(ThirdCopy, WaitingProgramStoresAnInputThatItsCheckpointHasOmitted) {
  submit_with_unavailable_input({NEAP_MODULE_DIRECTORY "/named_item_programs.so", {"await", "trigger"}}, 18s);
  run_for(60s);
  lose_shard(get_catalog_shard(program));
  client.put_item("trigger", "new");
  EXPECT_THAT(wait_for_output(program), testing::HasSubstr("new"));
}

TEST_P(ThirdCopy, ResultOutlivesItsRecordOnceItIsPublished) {
  const ProgramInfo info = run_short_program(GetParam() % 2 == 0);
  lose_shard(get_catalog_shard(program));
  expect_restored_result(info);
  remove_program(client, program);
  run_for(100ms);
  EXPECT_EQ(count_file_bytes(), 0);
}

TEST_P(ThirdCopy, OutputStaysRefusedAfterALateVerdict) {
  run_short_program();
  client.run_request<catalog::Done>(
      catalog::ReportAudit{program, 1, 1, catalog::AuditFinding::kWrongResult, "the late verdict"});
  run_for(1s);
  lose_shard(get_catalog_shard(program));
  EXPECT_EQ(client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  EXPECT_THAT([this] { get_output(client, program); },
              testing::ThrowsMessage<ClientError>(testing::HasSubstr("the late verdict")));
}

TEST_P(ThirdCopy, CancelledProgramStaysCancelled) {
  submit_chains({.chain_count = 2, .duration = 20s});
  const ProgramInfo info = cancel_program(client, program);
  lose_shard(get_catalog_shard(program));
  expect_restored_result(info);
}

TEST_P(ThirdCopy, RemovedProgramStaysRemoved) {
  run_short_program();
  remove_program(client, program);
  lose_shard(get_catalog_shard(program));
  EXPECT_THAT(list_programs(client), testing::IsEmpty());
  run_for(11s);
  EXPECT_EQ(count_file_bytes(), 0);
}

TEST_P(ThirdCopy, IsReplacedAfterItsHolderFails) {
  const ProgramInfo info = run_short_program();
  run_for(1s);
  cut_power({list_object_holders(".manifest").at(0)});
  run_for(20s);
  lose_shard(get_catalog_shard(program));
  expect_restored_result(info);
}

TEST_P(ThirdCopy, IsHandedOverWhileItsShardIsAbsent) {
  const ProgramInfo info = run_short_program();
  run_for(1s);
  const size_t holder = list_object_holders(".manifest").at(0);
  cut_power(find_replicas(get_catalog_shard(program)));
  run_for(20s);
  cluster.stop_site(holder);
  ASSERT_TRUE(cluster.wait_until_exited(holder));
  recover_shards();
  expect_restored_result(info);
}

TEST_P(ThirdCopy, ResultOfARelocatedProgramOutlivesItsSecondHome) {
  submit_chains({.chain_count = 2, .duration = 40s});
  run_until_fault_point("checkpoint.committed");
  const std::vector<size_t> sites = find_replicas(get_catalog_shard(program));
  cut_power(sites);
  const ProgramInfo info = client.wait_for_program(program, 1h);
  restart_sites(sites);
  ASSERT_TRUE(cluster.wait_until_stable());
  run_for(5s);
  lose_shard(get_home_shard(get_view(), program));
  expect_restored_result(info);
}

TEST_P(ThirdCopy, InputsOfALostDurableProgramAreDeleted) {
  const auto count_replica_bytes = [this] {
    uint64_t byte_count = 0;
    for (const size_t index : list_running_sites()) {
      for (const ReplicaStatus& replica : cluster.get_site(index).get_replica_manager().list_replicas()) {
        byte_count += replica.byte_count;
      }
    }
    return byte_count;
  };
  submit_chains({.chain_count = 2, .duration = 100s}, true);
  lose_shard(get_catalog_shard(program));
  run_for(30s);
  EXPECT_LT(count_replica_bytes(), 100'000);  // The size of one input.
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThirdCopy, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace neap
