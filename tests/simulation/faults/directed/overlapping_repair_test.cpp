// In simulate_faults, shards are so small that a repair or a replay ends before the next fault. Here the links are slow
// and the logs long, so leaves, pauses and a crash fall into incomplete backups, replays and staged flushes.
#include <random>

#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

struct RepairScenario {
  static constexpr size_t kSiteCount = 7;

  RepairScenario(uint64_t seed, bool is_rollback_allowed) : may_roll_back(is_rollback_allowed), random(seed) {}

  template <class T>
  T draw_value(std::initializer_list<T> values) {
    return std::data(values)[random() % values.size()];
  }

  SimulatedClusterOptions draw_options() {
    SimulatedClusterOptions options{
        .seed = random(), .site_count = kSiteCount, .executor = {.max_task_duration = 200ms}};
    options.host.link_mbit = draw_value({4, 10, 30});
    options.host.limits.min_lineage_bytes = draw_value({2048, 16384});
    options.host.limits.flush_run_time_per_byte = draw_value<Duration>({10us, 1ms});
    options.host.limits.permission_fan_out = 2;
    if (!may_roll_back) {
      options.host.limits.max_progress_loss = 1h;
    }
    options.host.limits.max_unstaged_move_bytes = draw_value({0, 0, 1 << 27});
    return options;
  }

  void run_until_reached(std::string_view name) {
    const uint64_t count = simulator.get_fault_point_count(name);
    (void)simulator.run_until([&] { return simulator.get_fault_point_count(name) > count; }, 5s);
  }

  void inject_lossless_fault(size_t index) {
    SimulatedHost& host = cluster.get_host(index);
    if (!host.is_running() || host.is_paused()) {
      return;
    }
    const uint64_t choice = random() % 6;
    if (choice < 2) {
      host.pause_process();
    } else if (choice == 2) {
      simulator.isolate_host(host);
    } else if (choice == 3) {
      host.reset_connections(cluster.get_host((index + 1 + random() % (kSiteCount - 1)) % kSiteCount));
    } else {
      cluster.stop_site(index);
    }
  }

  void resume_sites() {
    simulator.heal_network();
    for (size_t index = 0; index < kSiteCount; ++index) {
      if (!cluster.is_running(index)) {
        cluster.restart_site(index);
      } else if (cluster.get_host(index).is_paused()) {
        cluster.get_host(index).resume_process();
      }
    }
  }

  /// Exactly one of the faults is a crash, so no shard may be lost.
  void run_episode() {
    const uint64_t crash_step = random() % 3;
    for (uint64_t step = 0; step < 5; ++step) {
      const size_t index = random() % 3 == 0 ? random() % kSiteCount : aimed_index;
      if (step != crash_step) {
        inject_lossless_fault(index);
      } else if (cluster.is_running(index)) {
        cluster.kill_site(index);
      }
      aimed_name = draw_value({"replication.incomplete_candidate_proposed", "replication.incomplete_candidate_proposed",
                               "replication.values_requested", "replication.swap_delayed", "lineage.task_replayed",
                               "replication.delivery_paused", "lineage.flush_started"});
      run_until_reached(aimed_name);
      simulator.run_for(draw_value<Duration>({0ms, 40ms, 150ms}));
      if (random() % 3 == 0) {
        resume_sites();
      }
    }
  }

  bool heal_cluster() {
    for (int try_count = 0; try_count < 120; ++try_count) {
      resume_sites();
      if (cluster.wait_until_stable(1s)) {
        return true;
      }
    }
    return false;
  }

  void run_programs() {
    const std::array programs{
        cluster.start_program("hashed_ring", {"21", "8000", "600", "40"}),
        cluster.start_program("hashed_ring", {"3", "4000", "4", "80"}),
        cluster.start_program("accumulation_rounds", {std::to_string(random() % 1000), "12", "42", "none"})};
    cluster.set_fault_point_handler(
        [this](size_t index, std::string_view name) { aimed_index = name == aimed_name ? index : aimed_index; });
    for (int episode = 0; episode < 6; ++episode) {
      simulator.run_for(4s);
      run_episode();
      ASSERT_TRUE(heal_cluster());
    }
    for (const ProgramCase& program : programs) {
      cluster.expect_single_machine_result(program, may_roll_back);
    }
    cluster.expect_reclamation();
  }

  bool may_roll_back;  ///< With the default loss bound, a program rolls back if that is faster than waiting.
  std::mt19937_64 random;
  MonitoredCluster cluster{draw_options()};
  Simulator& simulator = cluster.get_simulator();
  std::string_view aimed_name;
  size_t aimed_index = 0;  ///< The site that last reached the fault point `aimed_name`.
};

TEST(OverlappingRepair, RestartsNoProgramAndChangesNoResult) {
  constexpr uint64_t kSeedCount = 16;
  const uint64_t first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  uint64_t replay_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RepairScenario scenario(seed, false);
    scenario.run_programs();
    replay_count += scenario.simulator.get_fault_point_count("lineage.replay_finished");
  }
  EXPECT_GT(replay_count, 2 * kSeedCount);
}

TEST(OverlappingRepair, ChangesNoResultWithTheDefaultLossBound) {
  constexpr uint64_t kSeedCount = 16;
  for (uint64_t index = 0; index < kSeedCount; ++index) {
    const uint64_t seed = kSeedCount * GTEST_FLAG_GET(random_seed) + index;
    SCOPED_TRACE("seed " + std::to_string(seed));
    RepairScenario(seed, true).run_programs();
  }
}

}  // namespace
}  // namespace neap::faults
