// Many writers change the same arrays of 32 KiB, over office links, in tasks of 100 us.
#include <numeric>

#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

constexpr Duration kTaskDuration = 100us;
constexpr InProcessExecutorOptions kExecutor{.min_task_duration = kTaskDuration, .max_task_duration = kTaskDuration};

struct Workload {
  std::string method;
  size_t site_count = 16;
  size_t writer_count = 300;
  size_t round_count = 20;
  size_t item_count = 1;
  bool starts_as_joins = false;
  TradeOffs trade_offs;

  std::vector<std::string> get_arguments() const {
    return {method, std::to_string(writer_count),        std::to_string(round_count), std::to_string(item_count),
            "4096", starts_as_joins ? "joins" : "spawns"};
  }
};

struct Measurement {
  double changes_per_s = 0;
  double messages_per_change = 0;
  uint64_t migration_count = 0;
};

uint64_t count_messages(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    count += cluster.get_host(index).get_traffic().sent_message_count;
  }
  return count;
}

Measurement run_workload(const Workload& workload) {
  DataflowFixture fixture(
      {.site_count = workload.site_count, .host = {.trade_offs = workload.trade_offs}, .executor = kExecutor});
  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  const uint64_t start_message_count = count_messages(fixture.cluster);
  const auto change_count = static_cast<double>(workload.writer_count * workload.round_count);
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("contended_writers", workload.get_arguments())),
            fmt::format("{}", change_count))
      << workload.method;
  const std::chrono::duration<double> time = fixture.cluster.get_simulator().get_time() - start_time;
  const std::vector<uint64_t> migrations = fixture.read_counter(&EngineCounters::migrated_item_count);
  const Measurement measurement{
      change_count / time.count(),
      static_cast<double>(count_messages(fixture.cluster) - start_message_count) / change_count,
      std::reduce(migrations.begin(), migrations.end())};
  fmt::print("{}, {} writers, {} sites, {} items: {:.0f} changes/s, {:.2f} messages each, {} migrations\n",
             workload.method, workload.writer_count, workload.site_count, workload.item_count,
             measurement.changes_per_s, measurement.messages_per_change, measurement.migration_count);
  return measurement;
}

TEST(Contention, CommutativeWritesRunAtTheOwner) {
  for (const std::string method : {"update", "declared", "joined", "undeclared"}) {
    const Measurement measurement = run_workload({.method = method});
    // One core applies 10,000 changes a second.
    EXPECT_GT(measurement.changes_per_s, 5000) << method;
    // A frame and a token, each with a batch to the backup and two acknowledgements, if nothing were shared.
    EXPECT_LT(measurement.messages_per_change, 8) << method;
    // Each site fetches the item a few times, out of 6,000 changes, before it learns to send its frames.
    EXPECT_LE(measurement.migration_count, method == "undeclared" ? 100 : 0) << method;
  }
}

// If the array moved for each change, there would be about 250 a second.
TEST(Contention, FramesWithTwoWritesMoveToTheItem) {
  for (const bool moves_all_frames : {false, true}) {
    const Workload workload{
        .method = "migrate", .writer_count = 64, .trade_offs = {.moves_frames_to_items = moves_all_frames}};
    EXPECT_GT(run_workload(workload).changes_per_s, 2000) << moves_all_frames;
  }
}

TEST(Contention, DeltasNeedNoOwner) {
  for (const std::string method : {"accumulate", "write_range"}) {
    const Measurement measurement = run_workload({.method = method, .round_count = 200});
    EXPECT_GT(measurement.changes_per_s, 40'000) << method;  // The 16 workers allow 80,000.
    EXPECT_EQ(measurement.migration_count, 0) << method;
  }
}

TEST(Contention, WritersThatStartAsJoinsSpreadOverTheSites) {
  EXPECT_GT(run_workload({.method = "accumulate", .round_count = 200, .starts_as_joins = true}).changes_per_s, 40'000);
}

TEST(Contention, ItemsWithQueuedUpdatesSpreadOverTheSites) {
  EXPECT_GT(run_workload({.method = "update", .writer_count = 2000, .item_count = 64}).changes_per_s, 20'000);
}

TEST(Contention, UpdateThatReadsAnotherItemRunsAlone) {
  EXPECT_EQ(run_workload({.method = "mixed"}).migration_count, 0);
}

TEST(Contention, ErrorInABatchFailsTheProgram) {
  DataflowFixture fixture({.executor = kExecutor});
  EXPECT_THAT(fixture.wait_for_output(fixture.submit_module("contended_writers", Workload{"throw"}.get_arguments())),
              AllOf(HasSubstr("add_one"), HasSubstr("writer 7 fails in round 5")));
}

TEST(Contention, EachChangeCountsOnceWhenASiteIsKilled) {
  uint64_t delay_count = 0;
  uint64_t conversion_count = 0;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    DataflowFixture fixture({.seed = seed, .site_count = 5, .executor = {.max_task_duration = kTaskDuration}});
    const Workload workload{std::array{"update", "undeclared", "accumulate"}[seed % 3]};
    const ProgramUid program = fixture.submit_module("contended_writers", workload.get_arguments());
    Simulator& simulator = fixture.cluster.get_simulator();
    simulator.run_for(30ms + 5ms * seed);
    fixture.cluster.kill_site(seed % 5);
    EXPECT_EQ(fixture.wait_for_output(program), "6000") << "seed " << seed;
    delay_count += simulator.get_fault_point_count("batch.delayed");
    conversion_count += simulator.get_fault_point_count("update.converted");
  }
  EXPECT_GT(delay_count, 0);
  EXPECT_GT(conversion_count, 0);
}

// Prints the table of journal/hot-items.md. It takes minutes, so it runs only with --gtest_also_run_disabled_tests.
class ContentionSweep : public testing::TestWithParam<const char*> {};

TEST_P(ContentionSweep, DISABLED_AsManySitesAsWriters) {
  for (const size_t count : {75, 150, 300, 600}) {
    run_workload({.method = GetParam(), .site_count = count, .writer_count = count, .round_count = 20});
  }
}

INSTANTIATE_TEST_SUITE_P(Methods, ContentionSweep,
                         testing::Values("migrate", "update", "declared", "undeclared", "accumulate", "write_range"));

}  // namespace
}  // namespace neap
