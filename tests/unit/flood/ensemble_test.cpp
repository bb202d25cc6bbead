#include <numeric>
#include <random>

#include "fixtures.h"
#include "model/halo_packing.h"
#include "model/results.h"
#include "model/tiling.h"
#include "tool/pool_size.h"

namespace flood {
namespace {

using testing::ElementsAre;
using testing::FloatNear;

TEST(EnsembleTest, LayersInterpolatePercentilesAndCountExceedances) {
  constexpr auto kMetre = static_cast<Depth>(kQuantaPerMetre);
  const std::vector<Depth> peaks = {4 * kMetre, kMetre, 2 * kMetre};
  const std::vector<std::span<const Depth>> members = {{&peaks[0], 1}, {}, {&peaks[1], 1}, {&peaks[2], 1}};
  std::vector<float> values;
  for (const Layer& layer :
       compute_layers({.percentiles = {0, 50, 90, 100}, .warning_depths_m = {0.5, 1}}, members, 1)) {
    values.push_back(layer.at(0));
  }
  EXPECT_THAT(values, ElementsAre(4, 0, 1.5, FloatNear(3.4F, kLayerResolutionM / 2), 4, 0.75, 0.5, 0));
}

TEST(EnsembleTest, PercentilesAreTheSortedPeaksForEveryMemberCount) {
  constexpr size_t kCellCount = 150;
  std::mt19937 generator(GTEST_FLAG_GET(random_seed));
  for (int member_count = 2; member_count < 40; ++member_count) {
    Forecast forecast{.percentiles = {}};
    std::vector<Depth> depths;
    for (int rank = 0; rank < member_count; ++rank) {
      forecast.percentiles.push_back(100.0 * rank / (member_count - 1));
      depths.push_back(static_cast<Depth>(rank * kQuantaPerMetre));
    }
    std::vector<std::vector<Depth>> peaks(member_count);
    for (size_t cell = 0; cell < kCellCount; ++cell) {
      std::ranges::shuffle(depths, generator);
      for (int member = 0; member < member_count; ++member) {
        peaks[member].push_back(depths[member]);
      }
    }
    const auto layers =
        compute_layers(forecast, std::vector<std::span<const Depth>>(peaks.begin(), peaks.end()), kCellCount);
    for (int rank = 0; rank < member_count; ++rank) {
      ASSERT_THAT(layers[1 + rank], testing::Each(rank)) << member_count << " members";
    }
  }
}

TEST(EnsembleTest, MembersAreSeededAndWithinTheirSpread) {
  const Forecast forecast{.seed = 5};
  EXPECT_EQ(draw_member(forecast, 0).rain_factor, 1);
  EXPECT_EQ(draw_member(forecast, 0).manning_n, forecast.manning_n);
  double factor_sum = 0;
  for (int index = 1; index <= 400; ++index) {
    const Member member = draw_member(forecast, index);
    EXPECT_NEAR(member.rain_factor, 1, forecast.rainfall_spread);
    EXPECT_NEAR(member.manning_n / forecast.manning_n, 1, forecast.roughness_spread);
    EXPECT_NE(member.rain_factor, draw_member({.seed = 5 + (uint64_t{1} << 32)}, index).rain_factor);
    factor_sum += member.rain_factor;
  }
  EXPECT_NEAR(factor_sum / 400, 1, 0.04);
}

TEST(EnsembleTest, OutflowIsSplitAcrossIntervalsByTime) {
  const std::vector<int64_t> step_outflows = {100, 1};
  const OutflowSlice slice = distribute_outflow({.window = {35, 85, 2}, .outflow_interval_s = 10}, step_outflows);
  EXPECT_EQ(slice.first_interval, 3);
  EXPECT_THAT(slice.volumes, ElementsAre(5100, 10300, 10200, 102, 103, 51));
  EXPECT_EQ(std::reduce(slice.volumes.begin(), slice.volumes.end()), 101 * kOutflowShareCount);
}

TEST(TilingTest, TilesPartitionTheGrid) {
  for (const int tile_size : {0, 16, 33, 100, 2048}) {
    const Tiling tiling = make_tiling({.grid = {301, 170}}, {.tile_size = tile_size});
    size_t cell_count = 0;
    for (TileIndex tile = 0; tile < tiling.get_tile_count(); ++tile) {
      EXPECT_THAT(tiling.list_tiles(tiling.find_positions(tiling.get_cells(tile))), ElementsAre(tile));
      cell_count += tiling.get_cells(tile).get_cell_count();
    }
    EXPECT_EQ(cell_count, 302 * 171);
  }
}

TEST(TilingTest, LargestTilesFitInAnItem) {
  for (const Grid& grid : {Grid{20, 100'000}, Grid{100'000, 2000}, Grid{1663, 1663}, Grid{2400, 3200}}) {
    for (const int tile_size : {0, kMaxTileSize}) {
      const Tiling tiling = make_tiling({.grid = grid, .steps_per_round = kMaxStepsPerRound},
                                        {.task_ms = 1e4, .tile_size = tile_size, .is_in_batch = true});
      EXPECT_LE(get_item_capacity(tiling) * sizeof(Word), 64U << 20);
    }
  }
}

TEST(TilingTest, TilesOfTheDefaultSizeHaveOneStrip) {
  for (int side = 1000; side < 5000; side += 37) {
    const Tiling tiling = make_tiling({.grid = {side, side}}, {.is_in_batch = true});
    EXPECT_EQ(get_strip_count(tiling.get_cells(0)), 1) << side;
  }
}

TEST(TilingTest, TilesAreSmallOnlyIfThePoolWouldHaveTooFew) {
  const Forecast forecast{.grid = {4800, 4800}, .member_count = 1};
  const auto count_tiles = [&](size_t site_count, uint32_t worker_count) {
    const std::vector<neap::SiteStatus> sites(site_count, {.worker_count = worker_count});
    return make_tiling(forecast, {.count_pool_tiles = [&] { return count_pool_tiles(sites); }}).get_tile_count();
  };
  const TileIndex large_pool_count = make_tiling(forecast, {}).get_tile_count();
  EXPECT_EQ(count_tiles(3, 4), make_tiling(forecast, {.is_in_batch = true}).get_tile_count());
  EXPECT_NEAR(count_tiles(16, 1), 64, 8);
  EXPECT_EQ(count_tiles(420, 4), large_pool_count);
  EXPECT_EQ(count_tiles(5, 0), large_pool_count) << "the workers have yet to join";
}

TEST(TilingTest, AVerifiedBatchHasTallTilesOnlyIfThePoolKeepsEnough) {
  Forecast forecast{.grid = {3000, 3000}, .member_count = 8};
  const auto make_batch_tiling = [&](double batch_cell_count, size_t site_count) {
    const std::vector<neap::SiteStatus> sites(site_count, {.worker_count = 4});
    return make_tiling(forecast, {.is_in_batch = true,
                                  .verified_batch_cell_count = batch_cell_count,
                                  .count_pool_tiles = [&] { return count_pool_tiles(sites); }});
  };
  const Tiling ordinary = make_batch_tiling(0, 20);
  const Tiling tall = make_batch_tiling(100e6, 20);
  EXPECT_EQ(tall.tile_width, ordinary.tile_width);
  EXPECT_NEAR(tall.tile_height, 2 * ordinary.tile_height, ordinary.tile_height / 2.0);
  EXPECT_EQ(make_batch_tiling(100e6, 420).tile_height, ordinary.tile_height);
  forecast.grid = {4800, 4800};
  EXPECT_EQ(make_batch_tiling(100e6, 20).tile_height, make_batch_tiling(0, 20).tile_height) << "a large member";
  forecast.grid = {1500, 1400};
  EXPECT_EQ(make_batch_tiling(100e6, 20).get_tile_count(), 1) << "a small member";
  EXPECT_GT(make_batch_tiling(100e6, 420).get_tile_count(), 1);
}

TEST(TilingTest, OnlyLargeTilesOfABatchRunTwoRoundsBetweenExchanges) {
  const auto count_rounds = [](const Forecast& forecast, const TilingOptions& options) {
    return make_tiling(forecast, options).get_rounds_per_exchange(forecast.steps_per_round);
  };
  EXPECT_EQ(count_rounds({.grid = {4800, 4800}}, {.is_in_batch = true}), 2);
  EXPECT_EQ(count_rounds({.grid = {4800, 4800}}, {.task_ms = 2, .is_in_batch = true}), 1);
  EXPECT_EQ(count_rounds({.grid = {4800, 4800}}, {}), 1);
  EXPECT_EQ(count_rounds({.grid = {4800, 4800}}, {.is_in_batch = true, .rounds_per_exchange = 1}), 1);
  EXPECT_EQ(count_rounds({.grid = {100, 100}, .steps_per_round = 32}, {.rounds_per_exchange = 2}), 2);
  EXPECT_EQ(count_rounds({.grid = {100, 100}, .steps_per_round = 64}, {.rounds_per_exchange = 2}), 1);
}

TEST(TilingTest, DoesNotAskForThePoolIfTheTilingIsIndependentOfIt) {
  const auto fail = []() -> double { throw std::logic_error("count_pool_tiles was called"); };
  EXPECT_NO_THROW(make_tiling({.grid = {76, 55}, .member_count = 8}, {.count_pool_tiles = fail}));
  EXPECT_NO_THROW(make_tiling({.grid = {4800, 4800}, .member_count = 8}, {.count_pool_tiles = fail}));
  EXPECT_NO_THROW(make_tiling({.grid = {4800, 4800}, .member_count = 1}, {.tile_size = 500, .count_pool_tiles = fail}));
}

TEST(TilingTest, IndexRangesAreCompact) {
  const Tiling tiling = make_tiling({.grid = {511, 511}}, {.tile_size = 32});
  Box quarter;
  for (TileIndex tile = 64; tile < 128; ++tile) {
    quarter = enclose(quarter, tiling.get_cells(tile));
  }
  EXPECT_EQ(quarter.columns.get_length(), 256);
  EXPECT_EQ(quarter.rows.get_length(), 256);
}

TEST(TilingTest, SmallTerrainHasSeveralTiles) { EXPECT_EQ(make_tiling({.grid = {76, 55}}, {}).get_tile_count(), 3); }

}  // namespace
}  // namespace flood
