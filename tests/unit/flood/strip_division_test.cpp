// A round's state and result do not depend on how its rows are divided, nor on the order of the ranges.
#include <thread>

#include "model/member_progress.h"
#include "model_fixture.h"

namespace flood {
namespace {

/// No range finds the rows at its end cut if they ascend, and each does if they descend. If they are nested, the next
/// range runs when a range learns of its end.
enum class RangeOrder : uint8_t { kAscending, kDescending, kNested, kConcurrent };

class DividingExecutor final : public RoundExecutor {
 public:
  DividingExecutor(size_t range_length, RangeOrder order) : range_length_(range_length), order_(order) {}

  void run_ranges_in_parallel(size_t part_count, size_t /*min_range_length*/,
                              const RangeFunction& run_range) const override {
    const size_t range_count = (part_count + range_length_ - 1) / range_length_;
    const std::function<void(size_t)> run_index = [&](size_t index) {
      size_t part = index * range_length_;
      run_range(part, [&] {
        const bool has_part = ++part < part_count && part % range_length_ != 0;
        if (!has_part && order_ == RangeOrder::kNested && index + 1 < range_count) {
          run_index(index + 1);
        }
        return has_part;
      });
    };
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < (order_ == RangeOrder::kNested ? 1 : range_count); ++index) {
      if (order_ == RangeOrder::kConcurrent) {
        threads.emplace_back(run_index, index);
      } else {
        run_index(order_ == RangeOrder::kDescending ? range_count - 1 - index : index);
      }
    }
  }

 private:
  size_t range_length_;
  RangeOrder order_;
};

auto list_fields(const RoundResult& result) {
  const auto& [max_depth, rain_volume, inflow_volume, initial_volume, loss_volume, wet_box] = result.report;
  return std::tuple(max_depth, rain_volume, inflow_volume, initial_volume, loss_volume, wet_box.columns, wet_box.rows,
                    result.update_counts.owned, result.update_counts.computed, result.step_outflows,
                    result.edge_outflows, result.probe_sums);
}

/// The parameter is the number of steps in a round.
class StripDivisionTest : public ModelTest, public testing::WithParamInterface<int> {};

TEST_P(StripDivisionTest, GivesTheBitsOfAnUndividedRound) {
  // Two strips, with an island of NODATA between them.
  write_raster("terrain.asc", 830, 110, [](double x_m, double y_m) {
    return std::hypot(x_m - 4100, y_m - 500) < 200 ? NAN : 10 - x_m / 900 + std::sin(x_m / 170) * std::cos(y_m / 90);
  });
  write_file("rain.csv", "time_s,rain_mm_per_h\n0,900\n");
  write_file("river.csv", "time_s,discharge_m3_per_s\n0,300\n600,300\n");
  scenario = load_scenario(write_file("scenario.toml", fmt::format("steps_per_round = {}", GetParam()) + R"(
      terrain = "terrain.asc"
      rainfall = "rain.csv"
      accept_voids = true
      river_outlets = [[835, 5], [835, 1095], [1905, 5], [1905, 1095], [2965, 5], [2975, 1095], [4035, 5], [4045, 1095],
                       [5105, 5], [5105, 1095], [6175, 5], [6175, 1095], [7245, 5], [7245, 1095], [8295, 565]]
      duration_s = 600
      storms = {count = 3, radius_m = 1700, speed_m_per_s = 20}
      inflow = [{edge = "west", file = "river.csv"}]
      gauge = [{name = "across", line = [[30, 1100], [30, 0]]}, {name = "oblique", line = [[2500, 0], [3500, 1100]]}])"));
  const Forecast& forecast = scenario.forecast;
  const PatchData data(scenario, forecast.grid.get_model_box(), get_halo_width(GetParam()));
  const PatchInput input = data.get_input();
  const RowKernels& kernels = *list_kernel_variants().rbegin()->second;
  MemberProgress progress = MemberProgress::start_attempt(draw_member(forecast, 0), {});
  std::vector<Word> old_words;
  RoundResult last_result;
  RowRing ring;
  for (int round = 0; round < 6 && progress.has_more_rounds(forecast); ++round) {
    const RoundPlan plan = progress.plan_next_round(forecast, scenario.rain[0]);
    const auto advance_round = [&](const RoundExecutor& executor) {
      std::vector<Word> words(get_state_capacity(input.cells));
      StateWriter state(input.cells, words);
      const RoundResult round_result =
          advance_patch({kernels, input, plan, {input.cells, old_words}, {}, state, {}, executor}, ring);
      words.resize(state.get_words().size());
      return std::pair(words, round_result);
    };
    const auto expected = advance_round(kSequentialExecutor);
    for (const size_t range_length : {1, 2, 3}) {
      for (const RangeOrder order :
           {RangeOrder::kAscending, RangeOrder::kDescending, RangeOrder::kNested, RangeOrder::kConcurrent}) {
        SCOPED_TRACE(fmt::format("round {}, range_length {}, order {}", round, range_length, static_cast<int>(order)));
        const auto actual = advance_round(DividingExecutor(range_length, order));
        ASSERT_TRUE(actual.first == expected.first);
        ASSERT_EQ(list_fields(actual.second), list_fields(expected.second));
      }
    }
    std::tie(old_words, last_result) = expected;
    ASSERT_TRUE(progress.record_round(forecast, plan.get_whole_window(), last_result.report));
  }
  EXPECT_GT(last_result.report.rain_volume, 0);
  EXPECT_GT(last_result.report.inflow_volume, 0);
  EXPECT_GT(last_result.step_outflows.back(), 0);
  EXPECT_NE(last_result.probe_sums.at(get_series_index(0, GaugeQuantity::kDischarge)).back(), 0);
}

INSTANTIATE_TEST_SUITE_P(StepCounts, StripDivisionTest, testing::Values(1, 4, 16, 32));

}  // namespace
}  // namespace flood
