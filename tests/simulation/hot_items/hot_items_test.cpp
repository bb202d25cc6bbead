// The program of `neap bench hot-items` on one-worker sites with office links. An update takes 10 ms.
#include <gtest/gtest-spi.h>
#include <neap/value.h>

#include "dataflow_fixture.h"
#include "model/hot_items_answer.h"
#include "model/program_spec.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using bench::HotVariant;

constexpr Duration kUpdateTime = 10ms;

struct Workload {
  HotVariant variant = HotVariant::kAccumulate;
  uint32_t site_count = 0;
  uint32_t round_task_count = 32;  ///< For each site.
  uint64_t round_count = 6;
  bool is_on_virtual_machines = false;  ///< See configure_virtual_machines().
};

struct Measurement {
  double updates_per_s = 0;
  double efficiency = 0;
  double message_ratio = 0;  ///< The messages of the busiest site, divided by those of the median site.
};

Duration adjust_duration(std::string_view microthread_name, Duration update_time) {
  for (const std::string_view name : {"accumulate_delta", "write_byte_range", "send_delta"}) {
    if (microthread_name.ends_with(name)) {
      return update_time;
    }
  }
  return microthread_name.ends_with("_round") ? 200us : 10us;
}

std::vector<TrafficCounters> list_traffic(SimulatedCluster& cluster) {
  std::vector<TrafficCounters> traffic(cluster.get_site_count());
  for (size_t index = 0; index < traffic.size(); ++index) {
    traffic[index] = cluster.get_host(index).get_traffic();
  }
  return traffic;
}

/// Returns the median and the maximum, over the sites, of the growth of `counter`.
std::pair<double, double> summarize_traffic(const std::vector<TrafficCounters>& before,
                                            const std::vector<TrafficCounters>& after,
                                            uint64_t TrafficCounters::*counter) {
  std::vector<double> values(before.size());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = static_cast<double>(after[index].*counter - before[index].*counter);
  }
  std::ranges::sort(values);
  return {values[values.size() / 2], values.back()};
}

/// Returns the time from the submission to the end of the program, and checks its answer.
Duration run_program(DataflowFixture& fixture, const bench::HotItemsSpec& spec) {
  const TimePoint start_time = fixture.client.get_time();
  const ProgramUid program = fixture.client.submit_program(
      {.module_path = NEAP_MODULE_DIRECTORY "/bench.so",
       .inputs = {{bench::kSpecInputKey, encode_value(bench::ProgramSpec{.hot_items = spec})}}});
  EXPECT_EQ(fixture.wait_for_output(program), encode_value(bench::compute_hot_items_answer(spec)));
  return fixture.client.get_time() - start_time;
}

InProcessExecutorOptions make_executor_options(Duration update_time) {
  return {.min_task_duration = update_time * 98 / 100,
          .max_task_duration = update_time * 102 / 100,
          .adjust_duration = adjust_duration};
}

/// Applies the link rate and the CPU costs that were measured on separate virtual machines.
void configure_virtual_machines(SimulatedCluster& cluster) {
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    cluster.get_host(index).set_options(
        {.link_mbit = 440, .message_cpu_time = 25us, .kibibyte_cpu_time = 1500ns, .handshake_cpu_time = 4ms});
  }
}

Measurement run_workload(const Workload& workload) {
  DataflowFixture fixture({.site_count = workload.is_on_virtual_machines ? 3 : workload.site_count,
                           .executor = make_executor_options(kUpdateTime)});
  if (workload.is_on_virtual_machines) {
    constexpr std::array kSpeedPercents{74, 100, 126};
    for (size_t index = fixture.cluster.get_site_count(); index < workload.site_count; ++index) {
      fixture.cluster.set_executor_options(
          make_executor_options(kUpdateTime * 100 / kSpeedPercents.at(index % kSpeedPercents.size())));
      fixture.cluster.add_site();
    }
    EXPECT_TRUE(fixture.cluster.wait_until_stable());
    configure_virtual_machines(fixture.cluster);
  }
  const bench::HotItemsSpec spec{1, workload.round_count, 0, workload.site_count * workload.round_task_count,
                                 workload.variant};
  const std::vector<TrafficCounters> before = list_traffic(fixture.cluster);
  const std::chrono::duration<double> time = run_program(fixture, spec);
  const std::vector<TrafficCounters> after = list_traffic(fixture.cluster);
  const auto [median_count, max_count] = summarize_traffic(before, after, &TrafficCounters::received_message_count);
  const auto [median_bytes, max_bytes] = summarize_traffic(before, after, &TrafficCounters::received_byte_count);
  const auto round_count = static_cast<double>(spec.round_count);
  const Measurement measurement{round_count * spec.updates_per_round / time.count(),
                                round_count * workload.round_task_count * kUpdateTime / time, max_count / median_count};
  fmt::print(
      "variant {}, {} sites, {} tasks each: {:.0f} updates/s, {:.1f}%, {:.0f} ms a round; a site receives {:.0f} "
      "(median) to {:.0f} messages and {:.1f} to {:.1f} MB a round\n",
      static_cast<int>(spec.variant), workload.site_count, workload.round_task_count, measurement.updates_per_s,
      100 * measurement.efficiency, 1e3 * time.count() / round_count, median_count / round_count,
      max_count / round_count, median_bytes / round_count / 1e6, max_bytes / round_count / 1e6);
  return measurement;
}

TEST(HotItems, AccumulationsScaleTo300Sites) {
  const Measurement small = run_workload({HotVariant::kAccumulate, 75});
  const Measurement large = run_workload({HotVariant::kAccumulate, 300});
  EXPECT_GT(large.updates_per_s, 3.4 * small.updates_per_s);
  EXPECT_GT(large.efficiency, 0.65);  // The start of the program costs about 10 points in 6 rounds.
  EXPECT_LT(small.message_ratio, 3);
  EXPECT_LT(large.message_ratio, 10);
}

TEST(HotItems, RangeWritesScaleTo150Sites) {
  const Measurement small = run_workload({HotVariant::kWriteRange, 75});
  const Measurement large = run_workload({HotVariant::kWriteRange, 150});
  EXPECT_GT(large.updates_per_s, 1.7 * small.updates_per_s);
  EXPECT_GT(large.efficiency, 0.65);
  EXPECT_LT(small.message_ratio, 3);
  EXPECT_LT(large.message_ratio, 10);
}

TEST(HotItems, RoundsEndTogetherDespiteUnequalSpeedsAndCostlyHandshakes) {
  EXPECT_GT(run_workload({.site_count = 100, .is_on_virtual_machines = true}).efficiency, 0.65);
}

TEST(HotItems, UpdatesAndCommutativeWritesFillTheLinkOfTheOwner) {
  constexpr double kLinkUpdatesPerSecond = 1e9 / 8 / sizeof(bench::HotArray);
  for (const HotVariant variant : {HotVariant::kUpdate, HotVariant::kWrite}) {
    const double small_updates_per_s = run_workload({variant, 40, 32, 2}).updates_per_s;
    EXPECT_GT(small_updates_per_s, kLinkUpdatesPerSecond / 2);
    const double large_updates_per_s = run_workload({variant, 120, 32, 2}).updates_per_s;
    EXPECT_GT(large_updates_per_s, small_updates_per_s);
  }
}

// An expected failure: journal/bugs/known-n26-hot-writes-slow-down.md. Both pools make the same number of updates.
TEST(HotItemsKnownBug, CommutativeWritesAreNoSlowerWith300WritersThanWith75) {
  const double small_updates_per_s = run_workload({HotVariant::kWrite, 75, 32, 2, true}).updates_per_s;
  const double large_updates_per_s = run_workload({HotVariant::kWrite, 300, 8, 2, true}).updates_per_s;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(large_updates_per_s, small_updates_per_s), "large_updates_per_s");
}

// Prints the tables of journal/hot-item-rounds.md. It runs only with --gtest_also_run_disabled_tests.
class HotItemsSweep : public testing::TestWithParam<std::tuple<int, uint32_t, uint32_t>> {};

TEST_P(HotItemsSweep, DISABLED_Run) {
  const auto [variant, site_count, round_task_count] = GetParam();
  run_workload({static_cast<HotVariant>(variant), site_count, round_task_count});
}

std::string format_sweep_name(const testing::TestParamInfo<HotItemsSweep::ParamType>& info) {
  const auto [variant, site_count, round_task_count] = info.param;
  return fmt::format("variant{}_sites{}_tasks{}", variant, site_count, round_task_count);
}

INSTANTIATE_TEST_SUITE_P(, HotItemsSweep,
                         testing::Combine(testing::Range(0, 4), testing::Values(75, 150, 300, 600),
                                          testing::Values(8, 32, 64, 128)),
                         format_sweep_name);

}  // namespace
}  // namespace neap
