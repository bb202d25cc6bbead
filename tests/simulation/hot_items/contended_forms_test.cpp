// Forms in which tasks of 0.3 ms contend for 16 arrays of 32 KiB, on one-worker sites with office links.
#include <neap/value.h>

#include <numeric>

#include "dataflow_fixture.h"
#include "model/hot_items_answer.h"
#include "model/program_spec.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using bench::HotShape;
using bench::HotVariant;

constexpr Duration kTaskTime = 300us;
constexpr uint32_t kUpdateCount = 16384;

class ContendedCluster : public DataflowFixture {
 public:
  explicit ContendedCluster(uint32_t site_count, Duration task_time = kTaskTime, uint64_t seed = 0)
      : DataflowFixture({.seed = seed,
                         .site_count = site_count,
                         .executor = {.min_task_duration = task_time,
                                      .max_task_duration = task_time,
                                      .adjust_duration = [](std::string_view name, Duration drawn) {
                                        const bool is_long = name.find("step_and_") != std::string_view::npos ||
                                                             name.ends_with("compute_step");
                                        // A transaction takes `drawn` after its undeclared read.
                                        return is_long ? drawn : Duration(10us);
                                      }}}) {}

  /// Returns the updates a second since the cluster became stable.
  double report_rate(std::string_view form, uint64_t update_count) {
    const double rate = 1s * static_cast<double>(update_count) / (client.get_time() - start_time_);
    const std::vector<uint64_t> moves = read_counter(&EngineCounters::migrated_item_count);
    const std::vector<uint64_t> run_times = read_counter(&EngineCounters::run_time_ns);
    fmt::print("{}, {} sites: {:.0f} updates/s, {} moves, {} referrals, {} stale runs, busiest site {:.0f}%\n", form,
               cluster.get_site_count(), rate, std::reduce(moves.begin(), moves.end()),
               cluster.get_simulator().get_fault_point_count("referral.sent"),
               cluster.get_simulator().get_fault_point_count("run.stale"),
               100.0 * static_cast<double>(std::ranges::max(run_times)) /
                   static_cast<double>(std::reduce(run_times.begin(), run_times.end())));
    return rate;
  }

 private:
  TimePoint start_time_ = client.get_time();
};

double run_tiles(uint32_t site_count, HotShape shape, HotVariant variant, Duration task_time = kTaskTime,
                 uint32_t update_count = kUpdateCount) {
  ContendedCluster fixture(site_count, task_time);
  const uint32_t tile_count = site_count * bench::kTilesPerWriter;
  const bench::HotItemsSpec spec{1, update_count / tile_count, 0, tile_count, variant, shape};
  const ProgramUid program = fixture.client.submit_program(
      {.module_path = NEAP_MODULE_DIRECTORY "/bench.so",
       .inputs = {{bench::kSpecInputKey, encode_value(bench::ProgramSpec{.hot_items = spec})}},
       .is_durable = shape == HotShape::kNamedTiles});
  EXPECT_EQ(fixture.wait_for_output(program), encode_value(bench::compute_hot_items_answer(spec)));
  return fixture.report_rate(fmt::format("shape {}, variant {}", static_cast<int>(shape), static_cast<int>(variant)),
                             spec.round_count * tile_count);
}

ProgramUid submit_form(DataflowFixture& fixture, const std::string& form, uint32_t tile_count, uint32_t step_count,
                       uint32_t seed = 0) {
  return fixture.client.submit_program(
      {.module_path = NEAP_TEST_MODULE_DIRECTORY "/contended_arrays.so",
       .arguments = {form, std::to_string(tile_count), std::to_string(step_count), "16", std::to_string(seed)},
       .is_durable = form == "transaction"});
}

double run_transactions(uint32_t site_count) {
  ContendedCluster fixture(site_count);
  std::vector<ProgramUid> programs;
  for (uint32_t chain = 0; chain < site_count; ++chain) {
    programs.push_back(submit_form(fixture, "transaction", 1, kUpdateCount / site_count, chain));
  }
  for (const ProgramUid& program : programs) {
    EXPECT_EQ(fixture.wait_for_output(program), "");
  }
  const double rate = fixture.report_rate("transaction", kUpdateCount);
  EXPECT_EQ(fixture.wait_for_output(submit_form(fixture, "count", 0, 0)), std::to_string(kUpdateCount));
  return rate;
}

class ContendedForms : public testing::TestWithParam<uint32_t> {};

// The tasks on the hottest array, 30% of all, are serial: 11,000 a second at most.
TEST_P(ContendedForms, TilesGoToTheBoundaryThatTheyWrite) {
  EXPECT_GT(run_tiles(GetParam(), HotShape::kTiles, HotVariant::kWrite), 3000);
  EXPECT_GT(run_tiles(GetParam(), HotShape::kNamedTiles, HotVariant::kWrite), 3000);
}

TEST_P(ContendedForms, NamedItemsTakeAtMostTwiceAsLongAsPrivateOnes) {
  for (const HotVariant variant : {HotVariant::kAccumulate, HotVariant::kUpdate}) {
    const double private_rate = run_tiles(GetParam(), HotShape::kTiles, variant, kTaskTime, 2 * kUpdateCount);
    EXPECT_GT(run_tiles(GetParam(), HotShape::kNamedTiles, variant, kTaskTime, 2 * kUpdateCount), private_rate / 2);
  }
}

// One worker runs 3,333 a second.
TEST_P(ContendedForms, TransactionsCollectOnOneSite) { EXPECT_GT(run_transactions(GetParam()), 2000); }

// If each write moved its array, the hottest would allow under 700 a second.
TEST_P(ContendedForms, ChainOfPlainWritesStaysOnOneSite) {
  const uint32_t tile_count = 4 * GetParam();
  ContendedCluster reference(2);
  ContendedCluster fixture(GetParam());
  const std::string output =
      fixture.wait_for_output(submit_form(fixture, "chain", tile_count, kUpdateCount / tile_count));
  EXPECT_GT(fixture.report_rate("chain", kUpdateCount), 2000);
  EXPECT_EQ(output, reference.wait_for_output(submit_form(reference, "chain", tile_count, kUpdateCount / tile_count)));
}

INSTANTIATE_TEST_SUITE_P(Sites, ContendedForms, testing::Values(4, 16, 64), testing::PrintToStringParamName());

}  // namespace
}  // namespace neap
