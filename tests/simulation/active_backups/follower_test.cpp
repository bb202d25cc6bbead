// The replication side of active backups: repetitions, confirmations, flow control, failovers and repairs.
#include "dataflow_fixture.h"
#include "parameters/active_backups.h"
#include "parameters/table.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTileCount = 12;
constexpr uint64_t kTileBytes = 256 << 10U;
constexpr uint64_t kStepCount = 120;
constexpr uint64_t kTaskCount = 1 + kTileCount * (kStepCount + 1);
constexpr Duration kCallTime = 20ms;
constexpr Duration kTaskTime = 3 * kCallTime;  ///< A tile's task requests two items.

Submission make_ring(bool is_verified) {
  return {.module_path = NEAP_MODULE_DIRECTORY "/hashed_ring.so",
          .arguments = {std::to_string(kTileCount), std::to_string(kTileBytes / sizeof(int64_t)), "300",
                        std::to_string(kStepCount)},
          .is_verified = is_verified};
}

const std::string& get_expected_output() {
  static const std::string kOutput = [] {
    DataflowFixture fixture({.site_count = 2});
    return fixture.wait_for_output(fixture.client.submit_program(make_ring(false)));
  }();
  return kOutput;
}

class ActiveBackup : public testing::Test {
 protected:
  void SetUp() override { parameters::set_parameter("use_active_backups=1"); }
  void TearDown() override { parameters::reset_parameters(); }

  void start_program(size_t site_count, SimulatedClusterOptions options = {}) {
    options.site_count = site_count;
    options.executor = {.min_task_duration = kCallTime, .max_task_duration = kCallTime};
    options.select_error = [this](size_t index, const Task& task) {
      std::set<size_t>& sites = sites_by_frame_[task.frame];
      sites.insert(index);
      const bool is_wrong = index == wrong_site_index_ && sites.size() == 2;
      wrong_site_index_ = is_wrong ? std::nullopt : wrong_site_index_;
      return static_cast<uint8_t>(is_wrong);
    };
    fixture_.emplace(options);
    program_ = fixture_->client.submit_program(make_ring(true));
  }

  SimulatedCluster& get_cluster() { return fixture_->cluster; }
  void run_for(Duration time) { get_cluster().get_simulator().run_for(time); }
  uint64_t count_fault_point(std::string_view name) {
    return get_cluster().get_simulator().get_fault_point_count(name);
  }

  /// Returns the indexes of the site that has committed the most tasks, and of the backup of its recomputable shard.
  std::pair<size_t, size_t> find_busiest_pair() {
    const std::vector<uint64_t> counts = fixture_->read_counter(&EngineCounters::committed_frame_count);
    const size_t primary = std::ranges::max_element(counts) - counts.begin();
    const View& view = get_cluster().get_site(primary).get_view();
    const auto find_index = [&](SiteId site) {
      size_t index = 0;
      while (get_cluster().get_host(index).get_address() != view.sites.at(site).address) {
        ++index;
      }
      return index;
    };
    for (const auto& [id, config] : view.shards) {
      if (config.kind == ShardKind::kRecomputable && find_index(config.primary.site) == primary) {
        return {primary, find_index(config.backup.site)};
      }
    }
    throw std::logic_error("the busiest site has no recomputable shard");
  }

  /// Expects the right output from the first attempt, and that two sites have run each task.
  void expect_verified_output() {
    EXPECT_EQ(fixture_->wait_for_output(program_), get_expected_output());
    EXPECT_TRUE(fixture_->client.wait_for_program(program_).is_verified);
    EXPECT_EQ(count_fault_point("attempt.restarted"), 0);
    EXPECT_EQ(count_fault_point("verification.backups_abandoned"), 0);
    EXPECT_EQ(sites_by_frame_.size(), kTaskCount);
    EXPECT_EQ(std::ranges::count_if(sites_by_frame_, [](const auto& entry) { return entry.second.size() < 2; }), 0);
  }

  std::map<FrameId, std::set<size_t>> sites_by_frame_;
  std::optional<size_t> wrong_site_index_;  ///< Its next repetition gives a wrong result.
  std::optional<DataflowFixture> fixture_;
  ProgramUid program_;
};

TEST_F(ActiveBackup, RunsEachTaskTwiceAndFlushesNothing) {
  start_program(4);
  expect_verified_output();
  EXPECT_EQ(count_fault_point("follower.task_repeated"), kTaskCount);
  EXPECT_GT(count_fault_point("lineage.generation_confirmed"), 20);
  EXPECT_EQ(count_fault_point("lineage.flush_started"), 0);
  uint64_t batch_bytes = 0;
  for (size_t index = 0; index < get_cluster().get_site_count(); ++index) {
    batch_bytes += get_cluster().get_site(index).get_replica_manager().get_counters().sent_batch_bytes;
  }
  // Each generation would cost a quarter of the tiles.
  EXPECT_LT(batch_bytes, count_fault_point("lineage.generation_confirmed") * kTileCount * kTileBytes / 4 / 2);
  fixture_->expect_no_program_state();
}

TEST_F(ActiveBackup, FailoverReplaysOnlyTheLag) {
  parameters::set_parameter("confirmed_generation_age=10s");
  start_program(4);
  run_for(5s);
  get_cluster().kill_site(find_busiest_pair().first);
  expect_verified_output();
  EXPECT_LE(count_fault_point("lineage.task_replayed"), parameters::max_backup_lag / kTaskTime + 3);
}

TEST_F(ActiveBackup, LeaveIsASwap) {
  start_program(4);
  run_for(5s);
  const size_t leaver = find_busiest_pair().first;
  get_cluster().stop_site(leaver);
  ASSERT_TRUE(get_cluster().wait_until_exited(leaver));
  EXPECT_EQ(count_fault_point("plan.evacuated"), 0);
  expect_verified_output();
  EXPECT_EQ(count_fault_point("lineage.flush_started"), 0);
}

TEST_F(ActiveBackup, NewBackupRepeatsTheLog) {
  start_program(5);
  run_for(5s);
  get_cluster().kill_site(find_busiest_pair().second);
  expect_verified_output();
}

TEST_F(ActiveBackup, BothSitesOfAPairLeave) {
  start_program(5);
  run_for(5s);
  const auto [primary, backup] = find_busiest_pair();
  get_cluster().stop_site(primary);
  get_cluster().stop_site(backup);
  ASSERT_TRUE(get_cluster().wait_until_exited(primary));
  ASSERT_TRUE(get_cluster().wait_until_exited(backup));
  expect_verified_output();
}

TEST_F(ActiveBackup, PrimaryAndItsNewBackupCrashInTurn) {
  start_program(6);
  run_for(5s);
  const auto [primary, backup] = find_busiest_pair();
  get_cluster().kill_site(primary);
  ASSERT_TRUE(get_cluster().wait_until_stable());
  get_cluster().kill_site(backup);
  expect_verified_output();
}

TEST_F(ActiveBackup, SlowBackupThrottlesItsPrimary) {
  start_program(4);
  run_for(3s);
  const size_t backup = find_busiest_pair().second;
  HostOptions options = get_cluster().get_host(backup).get_options();
  options.clock_rate = 0.4;
  get_cluster().get_host(backup).set_options(options);
  uint64_t max_lag_count = 0;
  for (int sample_index = 0; sample_index < 100; ++sample_index) {
    run_for(100ms);
    max_lag_count =
        std::max(max_lag_count, count_fault_point("lineage.task_logged") - count_fault_point("follower.task_repeated"));
  }
  EXPECT_GT(count_fault_point("attempt.throttled"), 0);
  EXPECT_LE(max_lag_count, get_cluster().get_site_count() * (parameters::max_backup_lag / kTaskTime + 3));
  expect_verified_output();
}

TEST_F(ActiveBackup, BackupWithBrokenWorkersRepeatsOnOtherSites) {
  std::optional<size_t> backup;
  start_program(5, {.select_worker_fault = [&backup](size_t index, const Task& /*task*/) {
                  return WorkerFault{index == backup ? WorkerFault::Kind::kKill : WorkerFault::Kind::kNone};
                }});
  run_for(3s);
  backup = find_busiest_pair().second;
  expect_verified_output();
}

TEST_F(ActiveBackup, LogOutlastsADrainToSitesWithoutWorkers) {
  start_program(7, {.configure_site = [](size_t index, MembershipOptions& options) {
                  options.worker_count = index < 3 ? 0 : 1;
                  options.is_always_on = index < 3;
                }});
  run_for(5s);
  for (size_t index = 3; index < 7; ++index) {
    get_cluster().stop_site(index);
  }
  for (size_t index = 3; index < 7; ++index) {
    ASSERT_TRUE(get_cluster().wait_until_exited(index));
  }
  run_for(10s);
  ASSERT_LT(count_fault_point("follower.task_repeated"), count_fault_point("lineage.task_logged"));
  for (int count = 0; count < 3; ++count) {
    get_cluster().add_site();
  }
  expect_verified_output();
}

TEST_F(ActiveBackup, BackupDiscardsItsOwnWrongResult) {
  start_program(4);
  run_for(3s);
  wrong_site_index_ = find_busiest_pair().second;
  expect_verified_output();
  EXPECT_EQ(count_fault_point("follower.result_disputed"), 1);
}

}  // namespace
}  // namespace neap
