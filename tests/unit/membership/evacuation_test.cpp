#include "membership/evacuation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>

#include "membership/drain_detector.h"
#include "view_builder.h"

namespace neap {
namespace {

constexpr int64_t kStartUnixMs = 1'800'000'000'000;
constexpr uint64_t kShardBytes = 100'000'000;

/// Runs the leader's plans for each second of a drain, with replicas that move at once.
class DrainPlan {
 public:
  DrainPlan(SiteId server_count, SiteId desktop_count) : desktops_(desktop_count) {
    for (SiteId site = 1; site <= server_count + desktop_count; ++site) {
      SiteInfo info = make_site(site);
      info.is_always_on = site <= server_count;
      info.worker_count = info.is_always_on ? 0 : 4;
      announce_site(view, info);
    }
    converge_shards(view);
    for (auto& [shard, config] : view.shards) {
      config.byte_count =
          config.kind == ShardKind::kRecomputable && config.primary.site > server_count ? kShardBytes : 0;
    }
    std::iota(desktops_.begin(), desktops_.end(), server_count + 1);
    std::ranges::shuffle(desktops_, std::mt19937_64(1));
  }

  /// The first `leaver_count` desktops leave in 20 minutes, over `duration_s`.
  void run_drain(size_t leaver_count, int64_t duration_s, bool is_announced) {
    std::multimap<int64_t, SiteId> leaves;
    for (size_t index = 0; index < leaver_count; ++index) {
      const int64_t leave_unix_ms =
          kStartUnixMs + 1000 * (1200 + duration_s * static_cast<int64_t>(index) / static_cast<int64_t>(leaver_count));
      leaves.emplace(leave_unix_ms, desktops_[index]);
      view.sites.at(desktops_[index]).profile.leave_unix_ms = is_announced ? leave_unix_ms : 0;
    }
    for (int64_t now_unix_ms = kStartUnixMs + 500'000; !leaves.empty(); now_unix_ms += 1000) {
      run_step(now_unix_ms, leaves);
    }
  }

  void run_step(int64_t now_unix_ms, std::multimap<int64_t, SiteId>& leaves) {
    const View previous = view;
    ++view.number;
    for (auto [leave, end] = leaves.equal_range(now_unix_ms); leave != end; leave = leaves.erase(leave)) {
      SiteInfo info = view.sites.at(leave->second);
      info.state = SiteState::kLeaving;
      apply_announcement(view, info, previous.number);
      holding_leaver_count += std::ranges::any_of(std::views::values(view.shards), [&info](const ShardConfig& config) {
        return config.has_holder(info.process.site);
      });
    }
    detector_.update_draft(previous, view, now_unix_ms);
    plan_evacuations(view, now_unix_ms);
    converge_shards(view, {.now_unix_ms = now_unix_ms});
    remove_unused_sites(view, {}, true);
    for (const auto& [shard, config] : previous.shards) {
      for (const SiteId site : {view.shards.at(shard).primary.site, view.shards.at(shard).backup.site}) {
        if (!config.has_holder(site) && config.byte_count > 0) {
          ++copy_counts[site];
          copy_times_s.push_back((now_unix_ms - kStartUnixMs) / 1000);
        }
      }
    }
  }

  View view = build_view(0);
  std::map<SiteId, size_t> copy_counts;  ///< Received by each site.
  std::vector<int64_t> copy_times_s;
  size_t holding_leaver_count = 0;

 private:
  std::vector<SiteId> desktops_;
  DrainDetector detector_;
};

TEST(Evacuation, CopiesEachReplicaOnceAndEvenlyToTheServers) {
  DrainPlan plan(5, 200);
  plan.run_drain(200, 300, /*is_announced=*/true);
  EXPECT_EQ(plan.copy_times_s.size(), 2 * 200);
  EXPECT_EQ(plan.holding_leaver_count, 0);
  ASSERT_EQ(plan.copy_counts.size(), 5);
  EXPECT_LT(std::ranges::max(std::views::values(plan.copy_counts)), 1.1 * 2 * 200 / 5);
}

TEST(Evacuation, SitesWithOneLeaveTimeMoveAtAThirdOfTheServersRate) {
  DrainPlan plan(5, 200);
  plan.run_drain(200, 0, /*is_announced=*/true);
  EXPECT_EQ(plan.holding_leaver_count, 0);
  // The servers' links need 64 s for 40 GB.
  EXPECT_NEAR(plan.copy_times_s.front(), 1200 - 20 - 3 * 64, 10);
  EXPECT_NEAR(plan.copy_times_s[plan.copy_times_s.size() / 2], 1200 - 20 - 1.5 * 64, 10);
}

TEST(Evacuation, DesktopsThatStayShareTheReplicasOfAPartialDrain) {
  DrainPlan plan(5, 200);
  plan.run_drain(100, 300, /*is_announced=*/true);
  EXPECT_EQ(plan.holding_leaver_count, 0);
  EXPECT_LE(plan.copy_times_s.size(), 2 * 100 + 10);
  EXPECT_GT(plan.copy_counts.size(), 80);
}

TEST(Evacuation, WithoutStayingSitesCopiesGoToThoseThatLeaveLast) {
  DrainPlan plan(0, 200);
  std::ranges::for_each(std::views::values(plan.view.sites),
                        [](SiteInfo& info) { info.profile.leave_unix_ms = kStartUnixMs + 1'500'000; });
  plan.run_drain(197, 300, /*is_announced=*/true);
  EXPECT_EQ(plan.holding_leaver_count, 197);
  // At random they would be copied ln(200 / 3) = 4.2 times.
  EXPECT_LT(plan.copy_times_s.size(), 2.5 * 2 * 200);
}

TEST(DrainDetector, SendsTheSecondHalfOfAnUnannouncedDrainToTheServers) {
  DrainPlan plan(5, 200);
  plan.run_drain(200, 300, /*is_announced=*/false);
  // 1 + ln(2) = 1.7 copies, instead of ln(205 / 5) = 3.7.
  EXPECT_LT(plan.copy_times_s.size(), 1.9 * 2 * 200);
}

TEST(DrainDetector, EndsWhenTheLeavesDo) {
  DrainPlan plan(5, 200);
  plan.run_drain(150, 150, /*is_announced=*/false);
  EXPECT_NEAR(*plan.view.drain_end_unix_ms, kStartUnixMs + 1'400'000, 2000);
  std::multimap<int64_t, SiteId> no_leaves;
  plan.run_step(kStartUnixMs + 1'365'000, no_leaves);
  EXPECT_EQ(*plan.view.drain_end_unix_ms, 0);
}

TEST(DrainDetector, IgnoresARollingRestart) {
  View view = DrainPlan(5, 20).view;
  DrainDetector detector;
  for (uint64_t step = 0; step < 200; ++step) {
    const View previous = view;
    ++view.number;
    SiteInfo info = make_site(6 + step / 2 % 20, 1 + step / 40 + step % 2);
    info.state = step % 2 == 0 ? SiteState::kLeaving : SiteState::kActive;
    apply_announcement(view, info, previous.number);
    ASSERT_EQ(view.sites.at(info.process.site).state, info.state);
    detector.update_draft(previous, view, kStartUnixMs + 1000 * static_cast<int64_t>(step));
    ASSERT_EQ(*view.drain_end_unix_ms, 0);
  }
}

}  // namespace
}  // namespace neap
