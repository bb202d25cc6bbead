#include "placement/plan.h"

#include <gmock/gmock.h>

#include <random>

#include "placement/cost_model.h"

namespace neap::placement {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

constexpr Site kSite{.core_count = 1, .bytes_per_s = 100e6};

class PlanTest : public testing::Test {
 protected:
  /// Puts a square grid of anchors of 20 ms on site 0.
  void make_grid(uint32_t side, size_t site_count, double byte_count = 1e4) {
    snapshot_ = {.sites = std::vector(site_count, kSite),
                 .anchors = std::vector(size_t{side} * side, Anchor{0, 0.02, 0.02, byte_count}),
                 .is_coupled = true,
                 .total_round_count = 5000,
                 .settled_s = 10,
                 .round_trip_s = 2e-3};
    for (uint32_t index = 0; index < side * side; ++index) {
      if (index % side > 0) {
        add_edge(snapshot_, index, index - 1, 2e4);
      }
      if (index >= side) {
        add_edge(snapshot_, index, index - side, 2e4);
      }
    }
  }

  /// Applies the plan if it is accepted.
  Reason apply_plan() {
    const Plan plan = plan_moves(snapshot_, parameters_);
    move_count_ = 0;
    for (size_t index = 0; index < snapshot_.anchors.size() && plan.is_accepted(); ++index) {
      move_count_ +=
          std::exchange(snapshot_.anchors[index].site, plan.assignment[index]) != plan.assignment[index] ? 1 : 0;
    }
    return plan.reason;
  }

  std::vector<int> count_anchors() const {
    std::vector<int> counts(snapshot_.sites.size());
    for (const Anchor& anchor : snapshot_.anchors) {
      ++counts[anchor.site];
    }
    return counts;
  }

  double count_cut_edges() const {
    double count = 0;
    for (const Part& part : CostModel(snapshot_, parameters_).list_parts(get_current_assignment(snapshot_))) {
      count += part.cut_edge_count / 2;
    }
    return count;
  }

  Parameters parameters_;
  Snapshot snapshot_;
  int move_count_ = 0;
};

TEST_F(PlanTest, CutsAGridIntoEqualCompactParts) {
  make_grid(16, 16);
  EXPECT_EQ(apply_plan(), Reason::kGain);
  EXPECT_THAT(count_anchors(), Each(16));
  EXPECT_LE(count_cut_edges(), 104);  // Squares have 96, and rows 240.
  EXPECT_EQ(apply_plan(), Reason::kBalanced);
}

TEST_F(PlanTest, AFurtherSiteMovesFewAnchors) {
  make_grid(12, 8, 1e6);
  apply_plan();
  snapshot_.sites.push_back(kSite);
  EXPECT_EQ(apply_plan(), Reason::kGain);
  EXPECT_THAT(count_anchors(), Each(Le(17)));
  EXPECT_LE(move_count_, 48);
  EXPECT_LE(count_cut_edges(), 72);  // Squares have 48.
}

TEST_F(PlanTest, PartsFollowCoresSpeedsAndOtherLoads) {
  make_grid(10, 4);
  snapshot_.sites[1].core_count = 2;
  snapshot_.sites[2].speed = 0.1;
  snapshot_.sites[3].load_s = 10;
  apply_plan();
  EXPECT_THAT(count_anchors(), ElementsAre(AllOf(Ge(31), Le(34)), AllOf(Ge(64), Le(68)), Le(3), 0));
}

TEST_F(PlanTest, ASmallCollectionMovesWholeToTheLightestSite) {
  make_grid(2, 3);
  snapshot_.sites[0].load_s = 2;
  snapshot_.sites[1].load_s = 1.01;
  snapshot_.sites[2].load_s = 1;
  apply_plan();
  EXPECT_THAT(count_anchors(), ElementsAre(0, 0, 4));
}

TEST_F(PlanTest, ARoundThatFitsOneSiteIsCutOnlyIfItsFramesCanUseMoreCores) {
  make_grid(4, 4);
  std::ranges::for_each(snapshot_.sites, [](Site& site) { site.core_count = 16; });
  EXPECT_EQ(apply_plan(), Reason::kBalanced);
  std::ranges::for_each(snapshot_.anchors, [](Anchor& anchor) { anchor.span_s /= 8; });
  EXPECT_EQ(apply_plan(), Reason::kGain);
}

TEST_F(PlanTest, SlowTokensMergeTwoPartsOnlyIfFewAnchorsAreInterior) {
  for (const uint32_t side : {2, 24}) {
    make_grid(side, 2);
    apply_plan();
    const double part_time_s = 0.01 * side * side;
    std::ranges::for_each(snapshot_.sites, [=](Site& site) { site.save_time_s = part_time_s; });
    apply_plan();
    EXPECT_EQ(std::ranges::count(count_anchors(), 0), side == 2 ? 1 : 0) << "side " << side;
  }
}

TEST_F(PlanTest, ACollectionTakesOnlyTheSitesThatItNeedsToFinishBeforeThePool) {
  make_grid(12, 16);
  snapshot_.contention = 1;
  snapshot_.pool_load_s = 144 * 0.02 / 4;
  apply_plan();
  EXPECT_THAT(16 - std::ranges::count(count_anchors(), 0), AllOf(Ge(5), Le(7)));
  EXPECT_THAT(count_anchors(), Each(Le(30)));
  EXPECT_EQ(apply_plan(), Reason::kBalanced);
}

TEST_F(PlanTest, BackfillThatMeetsItsTargetMovesOnlyToASiteWithNone) {
  make_grid(2, 3);
  snapshot_.pool_load_s = 1;
  snapshot_.sites[0].load_s = 1;
  snapshot_.sites[1].load_s = 0.5;
  snapshot_.sites[2].load_s = 0.8;
  EXPECT_EQ(apply_plan(), Reason::kBalanced);
  snapshot_.sites[2].spanning_load_s = 0.8;
  apply_plan();
  EXPECT_THAT(count_anchors(), ElementsAre(0, 0, 4));
}

TEST_F(PlanTest, AWholeCollectionAmongOthersMovesOnlyForALargeImbalance) {
  make_grid(2, 2);
  snapshot_.contention = snapshot_.foreign_fraction = 1;
  snapshot_.sites[0].load_s = 1;
  snapshot_.sites[1].load_s = 0.75;
  EXPECT_EQ(apply_plan(), Reason::kBalanced);
  snapshot_.sites[1].load_s = 0.6;
  EXPECT_EQ(apply_plan(), Reason::kGain);
  EXPECT_THAT(count_anchors(), ElementsAre(0, 4));
}

TEST_F(PlanTest, InABusyPoolTheGainMustRepayTheCpuTimeOfTheTransfers) {
  make_grid(2, 2, 2e7);
  snapshot_.sites[0].load_s = 1;
  snapshot_.sites[1].load_s = 0.5;
  snapshot_.contention = 1;
  EXPECT_EQ(apply_plan(), Reason::kStallTooLong);
  snapshot_.contention = 0;
  EXPECT_EQ(apply_plan(), Reason::kGain);
}

TEST_F(PlanTest, TheRemainingRoundsMustRepayTheStall) {
  make_grid(4, 2, 1e7);
  snapshot_.remaining_fraction = 1 / snapshot_.total_round_count;
  EXPECT_EQ(apply_plan(), Reason::kStallTooLong);
  snapshot_.remaining_fraction = 0.1;
  EXPECT_EQ(apply_plan(), Reason::kGain);
}

TEST_F(PlanTest, ASiteWithNoCoresGivesUpAllAnchors) {
  make_grid(6, 4);
  apply_plan();
  snapshot_.sites[1].core_count = 0;
  EXPECT_EQ(apply_plan(), Reason::kEvacuation);
  EXPECT_THAT(count_anchors(), ElementsAre(12, 0, 12, 12));
  std::ranges::for_each(snapshot_.sites, [](Site& site) { site.core_count = 0; });
  EXPECT_EQ(apply_plan(), Reason::kNoReceiver);
}

TEST_F(PlanTest, IndependentAnchorsOfUnevenWorkAreBalanced) {
  snapshot_.sites.assign(8, kSite);
  for (int index = 0; index < 2048; ++index) {
    const double work_s = index % 64 == 0 ? 0.4 : 0.004;
    snapshot_.anchors.push_back({0, work_s, work_s, work_s * 4e6});
  }
  apply_plan();
  const CostModel model(snapshot_, parameters_);
  EXPECT_LT(model.compute_cost(get_current_assignment(snapshot_)), 1.02 * model.get_total_work_s() / 8);
}

TEST_F(PlanTest, PlansOfRandomSnapshotsConverge) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 generator(seed);
    const auto draw_factor = [&] { return std::exp(std::uniform_real_distribution(-3.0, 3.0)(generator)); };
    const auto side = static_cast<uint32_t>(1 + generator() % 8);
    make_grid(side, 1 + generator() % 12);
    for (Site& site : std::span(snapshot_.sites).subspan(1)) {
      site = {static_cast<double>(generator() % 4), draw_factor(), 0.1 * draw_factor(), 0, 1e8 * draw_factor()};
    }
    for (Anchor& anchor : snapshot_.anchors) {
      anchor.site = generator() % snapshot_.sites.size();
      anchor.span_s = anchor.work_s *= draw_factor();
    }
    int plan_count = 0;
    for (apply_plan(); move_count_ > 0 && plan_count < 20; ++plan_count) {
      ASSERT_NE(apply_plan(), Reason::kEvacuation) << "seed " << seed;
    }
    EXPECT_LT(plan_count, 20) << "seed " << seed;
  }
}

TEST_F(PlanTest, TheDescriptionHasTheReasonAndItsFigures) {
  make_grid(2, 2, 1e6);
  EXPECT_THAT(describe_plan(snapshot_, plan_moves(snapshot_, parameters_)),
              AllOf(testing::StartsWith("accepted, the gain exceeds the stall"),
                    testing::HasSubstr("parts=1->2 missing_parts=0 moved_anchors=2/4 moved_mb=2.0")));
}

}  // namespace
}  // namespace neap::placement
