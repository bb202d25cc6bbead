#include <gtest/gtest.h>

#include "worker/ring/core_table.h"

namespace neap {
namespace {

std::pair<int, int> compute_limits(uint8_t priority, std::initializer_list<CoreUse> other_uses) {
  CoreTable table{};
  table.set_core_count(8);
  table.reset_use(0);
  table.set_use(0, {5, 8, priority});
  for (uint32_t index = 1; const CoreUse use : other_uses) {
    table.reset_use(index);
    table.set_use(index++, use);
  }
  const ThreadLimits limits = table.compute_limits(0, priority);
  return {limits.start_count, limits.keep_count};
}

TEST(CoreTable, ALoneTaskGetsAllCores) { EXPECT_EQ(compute_limits(1, {{}, {}}), std::pair(8, 8)); }

TEST(CoreTable, TasksOfEqualPriorityKeepTheCoresThatTheyHave) {
  EXPECT_EQ(compute_limits(1, {{3, 8, 1}, {2, 8, 1}}), std::pair(3, 6));
}

TEST(CoreTable, AHigherPriorityTakesAllButOneCoreOfEachOtherTask) {
  EXPECT_EQ(compute_limits(2, {{3, 8, 1}, {2, 8, 1}}), std::pair(6, 6));
  EXPECT_EQ(compute_limits(1, {{1, 5, 2}}), std::pair(3, 3));
  EXPECT_EQ(compute_limits(1, {{1, 8, 2}, {1, 8, 2}}), std::pair(1, 1));
}

constexpr CoreUse kBackfill{1, 8, 5, WorkerPhase::kInLoop};
constexpr CoreUse kPaused{1, 1, 5, WorkerPhase::kPaused};
constexpr CoreUse kForeground{1, 8, 200, WorkerPhase::kInLoop};

TEST(CoreTable, NoLoopSplitsForTheOnlyCoreOfBackfill) {
  EXPECT_EQ(compute_limits(200, {kBackfill, kBackfill, kBackfill, kBackfill, kBackfill, kBackfill}), std::pair(2, 2));
  EXPECT_EQ(compute_limits(200, {kPaused, kPaused, kPaused, kPaused, kPaused, kPaused, kPaused}), std::pair(1, 1));
  EXPECT_EQ(compute_limits(5, {kForeground, kForeground}), std::pair(1, 1));
}

TEST(CoreTable, TheLowestBackfillPausesWhileTasksOutnumberTheCores) {
  const auto compute_keep_count = [](uint8_t priority, CoreUse first, CoreUse other) {
    return compute_limits(priority, {first, other, other, other, other, other, other, other}).second;
  };
  EXPECT_EQ(compute_keep_count(5, kForeground, kForeground), 0);
  EXPECT_EQ(compute_keep_count(4, kForeground, kBackfill), 0);
  EXPECT_EQ(compute_keep_count(6, kForeground, kBackfill), 1);
  EXPECT_EQ(compute_keep_count(4, kPaused, kForeground), 1);
  EXPECT_EQ(compute_keep_count(4, kBackfill, kBackfill), 1) << "it pauses for no other backfill";
  EXPECT_EQ(compute_keep_count(199, kForeground, kForeground), 1);
}

CpuClaims compute_claims(uint8_t priority, std::initializer_list<std::pair<CoreUse, uint64_t>> other_uses) {
  CoreTable table{};
  table.reset_use(0);
  table.set_use(0, {2, 8, priority, WorkerPhase::kInLoop}, 0xf000);
  for (uint32_t index = 1; const auto& [use, cpu_mask] : other_uses) {
    table.reset_use(index);
    table.set_use(index++, use, cpu_mask);
  }
  return table.compute_claims(0, priority);
}

TEST(CoreTable, TheCpuOfATaskOutsideALoopIsBusyButNotCertain) {
  const CpuClaims claims = compute_claims(1, {{{1, 1, 1}, 0b01}, {{1, 1, 1, WorkerPhase::kWaking}, 0b10}});
  EXPECT_EQ(claims.busy_mask, 0b11);
  EXPECT_EQ(claims.certain_mask, 0b10);
  EXPECT_EQ(claims.firm_mask, 0b10);
  EXPECT_EQ(claims.yielding_mask, 0);
  EXPECT_FALSE(claims.has_loop);
}

TEST(CoreTable, TheSplitLoopOfTheLowestPriorityYieldsEachCpuOnce) {
  const CpuClaims claims = compute_claims(200, {{{2, 8, 200, WorkerPhase::kInLoop}, 0b00011},
                                                {{2, 8, 199, WorkerPhase::kInLoop}, 0b01100},
                                                {{1, 8, 198, WorkerPhase::kInLoop}, 0b10000},
                                                {{1, 1, 200, WorkerPhase::kWaking}, 0b00100}});
  EXPECT_EQ(claims.yielding_mask, 0b01000);
  EXPECT_EQ(claims.firm_mask, 0b10111);
  EXPECT_EQ(compute_claims(200, {{{1, 8, 5, WorkerPhase::kInLoop}, 0b1}}).yielding_mask, 0b1);
}

}  // namespace
}  // namespace neap
