// Batches of accumulations, and the relays that merge their deltas.
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr InProcessExecutorOptions kShortTasks{.max_task_duration = 100us};

std::string run_rounds(DataflowFixture& fixture, const std::string& irregularity, int seed = 1) {
  return fixture.wait_for_output(
      fixture.submit_module("accumulation_rounds", {std::to_string(seed), "4", "300", irregularity}));
}

std::string run_without_batches(const std::string& irregularity) {
  DataflowFixture fixture({.executor = {.min_task_duration = 5ms, .max_task_duration = 5ms}});
  std::string output = run_rounds(fixture, irregularity);
  EXPECT_THAT(output, testing::Not(HasSubstr("error")));
  EXPECT_EQ(fixture.cluster.get_simulator().get_fault_point_count("fusion.committed"), 0);
  return output;
}

// A round takes under 1 ms on one site, and ten saves of 8 ms if its frames or its items are on another.
TEST(Accumulation, ShortDurableRoundsSettleOnOneSiteWithTheirItems) {
  const std::vector<std::string> arguments{"1", "600", "12", "none"};
  DataflowFixture reference({.executor = kShortTasks});
  const std::string expected_output =
      reference.wait_for_output(reference.submit_module("accumulation_rounds", arguments));
  uint64_t move_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DataflowFixture fixture({.seed = seed,
                             .host = {.latency = 50us, .jitter = 50us, .sync_latency = 8ms},
                             .executor = {.min_task_duration = 30us, .max_task_duration = 60us}});
    fixture.client.skip_third_copy_wait();
    fixture.submit_module("fibonacci", {"18"});
    EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("accumulation_rounds", arguments, true)), expected_output);
    const Simulator& simulator = fixture.cluster.get_simulator();
    EXPECT_LT(simulator.get_fault_point_count("steal.sent"), 100) << seed;
    EXPECT_LT(simulator.get_fault_point_count("permission.granted"), 100) << seed;
    move_count += simulator.get_fault_point_count("ownership.moved_to_sole_user");
  }
  EXPECT_GT(move_count, 0);
}

TEST(Accumulation, BatchesDoNotChangeTheOutput) {
  for (const std::string irregularity : {"none", "undeclared_read", "write"}) {
    DataflowFixture fixture({.executor = kShortTasks});
    EXPECT_EQ(run_rounds(fixture, irregularity), run_without_batches(irregularity)) << irregularity;
    EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("fusion.committed"), 0) << irregularity;
  }
}

TEST(Accumulation, BatchesHideNoError) {
  DataflowFixture fixture({.executor = kShortTasks});
  EXPECT_THAT(run_rounds(fixture, "throw"), HasSubstr("an irregular task fails"));
  EXPECT_THAT(run_rounds(fixture, "range_race"), HasSubstr("data race"));
  for (const int racing_task : {0, 1, 7, 8, 299}) {
    EXPECT_THAT(run_rounds(fixture, "read_race", racing_task), HasSubstr("data race")) << racing_task;
  }
}

/// Runs kMinSeedCount seeds, and further ones until every fault point in `reached_counts` has been reached.
void kill_each_site(std::string_view module, const std::vector<std::string>& arguments,
                    const std::string& expected_output, std::map<std::string, uint64_t>& reached_counts) {
  constexpr uint64_t kMinSeedCount = 24;
  constexpr uint64_t kMaxSeedCount = 240;
  const auto has_unreached_point = [&reached_counts] {
    return std::ranges::any_of(reached_counts, [](const auto& entry) { return entry.second == 0; });
  };
  for (uint64_t seed = 0; seed < kMinSeedCount || (seed < kMaxSeedCount && has_unreached_point()); ++seed) {
    DataflowFixture fixture({.seed = seed,
                             .site_count = 12,
                             .host = {.limits = {.permission_fan_out = 2}},
                             .executor = {.max_task_duration = 3ms}});
    const ProgramUid program = fixture.submit_module(module, arguments);
    Simulator& simulator = fixture.cluster.get_simulator();
    simulator.run_for(60ms + 13ms * (seed % kMinSeedCount));
    fixture.cluster.kill_site(seed % 12);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output) << module << ", seed " << seed;
    for (auto& [name, count] : reached_counts) {
      count += simulator.get_fault_point_count(name);
    }
  }
}

TEST(Accumulation, EachDeltaCountsOnceWhenAnySiteOfTheTreeIsKilled) {
  std::map<std::string, uint64_t> reached_counts{
      {"permission.redirected", 0}, {"permission.released_early", 0}, {"revocation.relayed", 0}};
  kill_each_site("accumulation_rounds", {"1", "4", "300", "none"}, run_without_batches("none"), reached_counts);
  EXPECT_GT(reached_counts["permission.released_early"], 0);
  EXPECT_GT(reached_counts["revocation.relayed"], 0);
  EXPECT_GT(reached_counts["permission.redirected"], 0);

  // Requests for the elements of a collection go straight to a relay. Those for a single item are redirected.
  const std::vector<std::string> arguments{"1", "8", "64", "64"};
  DataflowFixture fixture({});
  const std::string expected_output = fixture.wait_for_output(fixture.submit_module("hot_items", arguments));
  ASSERT_THAT(expected_output, testing::Not(HasSubstr("error")));
  kill_each_site("hot_items", arguments, expected_output, reached_counts);
  EXPECT_THAT(reached_counts, testing::Each(testing::Pair(testing::_, testing::Gt(0))));
}

}  // namespace
}  // namespace neap
