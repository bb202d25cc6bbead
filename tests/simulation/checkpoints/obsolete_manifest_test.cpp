// A program's catalog shard is absent, and the newest manifest on the live sites does not describe its progress.
#include "checkpoint_fixture.h"

namespace neap {
namespace {

class ObsoleteManifest : public testing::TestWithParam<uint64_t>, public CheckpointFixture {
 protected:
  ObsoleteManifest() : CheckpointFixture(make_options(16, GetParam())) {}

  /// Returns a site that has crashed with an early manifest, which later checkpoints have replaced.
  size_t crash_early_holder() {
    submit_chains({.chain_count = 4, .duration = 400s});
    run_for(30s);
    const size_t early_holder = list_object_holders(".manifest").back();
    cut_power({early_holder});
    run_for(150s);
    run_until_fault_point("checkpoint.committed");
    run_for(15s);
    return early_holder;
  }
};

TEST_P(ObsoleteManifest, IsNotAdoptedWhileTheCurrentOneMayReturn) {
  const size_t early_holder = crash_early_holder();
  const std::vector<size_t> replicas = find_replicas(get_catalog_shard(program));
  cut_power(replicas);
  const std::vector<size_t> holders = list_object_holders(".manifest");
  cut_power(holders);
  restart_sites({early_holder});
  run_for(60s);
  restart_sites(replicas);
  restart_sites(holders);
  expect_undisturbed_result();
  EXPECT_EQ(count_fault_point("attempt.restarted"), 0);
}

TEST_P(ObsoleteManifest, RestartsTheProgramIfTheCurrentOneNeverReturns) {
  const size_t early_holder = crash_early_holder();
  const std::vector<size_t> replicas = find_replicas(get_catalog_shard(program));
  // The quorum can need the third holder, so it loses only its manifest.
  for (const size_t index : list_object_holders(".manifest")) {
    if (std::ranges::count(replicas, index) == 0) {
      cut_power({index});
      std::erase_if(cluster.get_host(index).get_disk().files,
                    [](const auto& file) { return file.first.ends_with(".manifest"); });
      restart_sites({index});
      run_for(2s);
    }
  }
  cut_power(replicas);
  restart_sites({early_holder});
  expect_undisturbed_result();
  EXPECT_GT(count_fault_point("attempt.restarted"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ObsoleteManifest, testing::Range<uint64_t>(1, 4));

TEST(VerifiedRuns, KeepTheLossBoundInARelocation) {
  for (const Duration time : {150s, 290s}) {
    CheckpointFixture fixture(CheckpointFixture::make_options(12));
    fixture.submit_chains({.chain_count = 4, .duration = 300s, .is_verified = true});
    fixture.run_for(time);
    const Duration run_time(fixture.get_info().run_time_ns);
    fixture.cut_power(fixture.find_replicas(get_catalog_shard(fixture.program)));
    fixture.run_until_fault_point("relocation.finished");
    // Each chain of each run loses at most 60 s.
    EXPECT_GE(Duration(fixture.get_info().run_time_ns) / 1s, run_time / 1s - 2 * 4 * 60);
    const ProgramInfo info = fixture.client.wait_for_program(fixture.program, 1h);
    EXPECT_EQ(info.task_count, fixture.shape.count_tasks());
    EXPECT_TRUE(info.is_verified);
    EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
  }
}

TEST(FinishedRun, OutlivesTheCatalogShard) {
  for (const Duration delay : {0ms, 300ms, 1500ms, 7000ms, 70'000ms}) {
    // One run has four sites for its twelve chains, and the other has three.
    CheckpointFixture fixture(CheckpointFixture::make_options(7));
    fixture.submit_chains({.chain_count = 12, .duration = 150s, .is_verified = true});
    fixture.run_until_fault_point("run.finished");
    const Duration run_time(fixture.get_info().run_time_ns);
    fixture.run_for(delay);
    fixture.cut_power(fixture.find_replicas(get_catalog_shard(fixture.program)));
    fixture.run_until_fault_point("relocation.finished");
    // Each site loses at most 60 s.
    EXPECT_GE(Duration(fixture.get_info().run_time_ns) / 1s, run_time / 1s - 7 * 60) << delay / 1ms;
    const ProgramInfo info = fixture.client.wait_for_program(fixture.program, 2h);
    EXPECT_EQ(info.task_count, fixture.shape.count_tasks());
    EXPECT_TRUE(info.is_verified);
  }
}

TEST(WaitingProgram, GetsAThirdCopyOfItsCheckpointWhenThePoolGrows) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(2);
  options.executor.min_task_duration = options.executor.max_task_duration = 10min;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 1});
  fixture.run_until_fault_point("checkpoint.committed");
  fixture.cluster.add_site();
  fixture.run_for(15s);
  EXPECT_EQ(fixture.get_info().task_count, 0);
  EXPECT_THAT(fixture.list_object_holders(".manifest"), testing::Contains(2));
}

}  // namespace
}  // namespace neap
