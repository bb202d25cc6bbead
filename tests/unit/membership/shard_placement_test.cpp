#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>

#include "view_builder.h"

namespace neap {
namespace {

std::map<SiteId, size_t> count_targets(const View& view, ShardKind kind, SiteId ShardConfig::*target) {
  std::map<SiteId, size_t> counts;
  for (const auto& [shard, config] : view.shards) {
    if (config.kind == kind) {
      ++counts[config.*target];
    }
  }
  return counts;
}

size_t count_changed_shards(const View& previous, const View& next) {
  return std::ranges::count_if(previous.shards,
                               [&](const auto& entry) { return entry.second != next.shards.at(entry.first); });
}

TEST(ShardPlacement, GrowthIsBalancedWithFewPairs) {
  const View view = build_view(100);
  EXPECT_EQ(view.shards.size(), kCatalogShardCount + 200);
  for (const ShardKind kind : {ShardKind::kCatalog, ShardKind::kDurable, ShardKind::kRecomputable}) {
    EXPECT_EQ(count_targets(view, kind, &ShardConfig::target_primary).size(), kind == ShardKind::kCatalog ? 32 : 100);
    for (const auto& [site, count] : count_targets(view, kind, &ShardConfig::target_backup)) {
      EXPECT_LE(count, 2);
    }
  }
  std::set<std::pair<SiteId, SiteId>> pairs;
  for (const auto& [shard, config] : view.shards) {
    if (config.kind != ShardKind::kCatalog) {
      pairs.insert(std::minmax(config.target_primary, config.target_backup));
    }
  }
  EXPECT_LE(pairs.size(), 100);
}

TEST(ShardPlacement, JoinsToLargeClusterMoveNothing) {
  EXPECT_EQ(count_changed_shards(build_view(40), build_view(140)), 0);
}

TEST(ShardPlacement, BackupTakesOverAndJoinerAdoptsSurplus) {
  View view = build_view(40);
  const auto [shard, previous] = *view.shards.rbegin();
  apply_failure(view, previous.primary);
  converge_shards(view);
  EXPECT_EQ(view.shards.at(shard).primary, previous.backup);
  announce_site(view, make_site(41));
  converge_shards(view);
  EXPECT_EQ(view.next_shard_id, shard + 1);
  EXPECT_EQ(count_targets(view, ShardKind::kRecomputable, &ShardConfig::target_primary).size(), 40);
}

TEST(ShardPlacement, AJoinerAdoptsALargeRecomputableShardOnlyIfShardsAreMany) {
  View view = build_view(10);
  const auto count_shards = [&view] {
    return std::ranges::count(std::views::values(view.shards), ShardKind::kRecomputable, &ShardConfig::kind);
  };
  for (SiteId site = 11; site <= 40; ++site) {
    for (auto& [shard, config] : view.shards) {
      config.byte_count = config.kind == ShardKind::kRecomputable ? uint64_t{1} << 30U : 0;
    }
    announce_site(view, view.sites.at(site - 1), SiteState::kLeaving);
    converge_shards(view);
    announce_site(view, make_site(site));
    converge_shards(view);
    EXPECT_EQ(count_shards(), std::min<SiteId>(site, 20)) << "site " << site;
    EXPECT_EQ(count_targets(view, ShardKind::kRecomputable, &ShardConfig::target_primary).size(), 10);
  }
}

TEST(ShardPlacement, LargeShardsOfLeaversMoveToDistinctSites) {
  View view = build_view(40);
  for (auto& [shard, config] : view.shards) {
    if (config.kind != ShardKind::kCatalog && config.primary.site <= 4) {
      apply_proposal(view, ReportShardSize{shard, config.epoch, uint64_t{1} << 30U}, view.number);
    }
  }
  for (SiteId site = 1; site <= 20; ++site) {
    announce_site(view, make_site(site), SiteState::kLeaving);
  }
  plan_placement(view);
  std::set<SiteId> targets;
  for (const auto& [shard, config] : view.shards) {
    if (config.byte_count > 0) {
      targets.insert({config.target_primary, config.target_backup});
    }
  }
  EXPECT_EQ(targets.size(), 16);
}

/// Returns the view after sites 1 to `site_count` have joined one by one. Every `idle_stride`-th has no workers.
View build_working_view(SiteId site_count, SiteId idle_stride = UINT64_MAX) {
  View view = build_view(0);
  for (SiteId site = 1; site <= site_count; ++site) {
    SiteInfo info = make_site(site);
    info.worker_count = site % idle_stride == 0 ? 0 : 4;
    announce_site(view, info);
    converge_shards(view);
  }
  return view;
}

TEST(ShardPlacement, AfterADrainASiteIsTheBackupOfOneOther) {
  View view = build_working_view(100);
  for (auto& [shard, config] : view.shards) {
    config.byte_count = config.kind == ShardKind::kRecomputable ? (64 + shard) << 20U : 0;
  }
  std::vector<SiteId> leavers(100);
  std::iota(leavers.begin(), leavers.end(), 1);
  std::ranges::shuffle(leavers, std::mt19937_64(1));
  leavers.resize(50);
  for (const SiteId site : leavers) {
    announce_site(view, view.sites.at(site), SiteState::kLeaving);
    converge_shards(view);
  }
  std::set<std::pair<SiteId, SiteId>> pairs;
  for (const auto& [shard, config] : view.shards) {
    if (config.kind == ShardKind::kRecomputable) {
      pairs.emplace(config.primary.site, config.backup.site);
    }
  }
  // The chain has two ends: one site has no backups, and one has those of two sites, which may each need a second.
  EXPECT_LE(pairs.size(), 50 + 2);
  EXPECT_GE(count_targets(view, ShardKind::kRecomputable, &ShardConfig::target_backup).size(), 49);
}

TEST(ShardPlacement, TheBackupOfASiteWithWorkersHasWorkers) {
  const View view = build_working_view(30, /*idle_stride=*/5);
  for (const auto& [shard, config] : view.shards) {
    if (config.kind == ShardKind::kRecomputable && view.sites.at(config.primary.site).worker_count > 0) {
      EXPECT_GT(view.sites.at(config.backup.site).worker_count, 0) << "shard " << shard;
    }
  }
}

TEST(ShardPlacement, BackupsLeaveServersWhenASecondSiteWithWorkersJoins) {
  View view = build_view(4);
  for (const SiteId site : {5, 6}) {
    SiteInfo info = make_site(site);
    info.worker_count = 4;
    info.zone = "office";
    announce_site(view, info);
    converge_shards(view);
  }
  for (const auto& [shard, config] : view.shards) {
    if (config.kind != ShardKind::kCatalog && config.primary.site > 4) {
      EXPECT_EQ(config.backup.site > 4, config.kind == ShardKind::kRecomputable) << "shard " << shard;
    }
  }
}

TEST(ShardPlacement, OnlyBackupsThatReceiveTasksStayInTheirOffice) {
  View view = build_working_view(12);
  for (auto& [site, info] : view.sites) {
    info.zone = site % 2 == 0 ? "east" : "west";
    info.profile.landmark_round_trip_ms = site % 2 == 0 ? 30 : 0;
  }
  converge_shards(view);
  for (const auto& [shard, config] : view.shards) {
    EXPECT_EQ(config.primary.site % 2 == config.backup.site % 2, config.kind == ShardKind::kRecomputable)
        << "shard " << shard;
  }
}

TEST(ShardPlacement, CatalogMovesToTwoAlwaysOnSites) {
  View view = build_view(8);
  for (const SiteId site : {9, 10}) {
    SiteInfo info = make_site(site);
    info.is_always_on = true;
    announce_site(view, info);
  }
  plan_placement(view);
  const std::map<SiteId, size_t> expected{{9, 16}, {10, 16}};
  EXPECT_EQ(count_targets(view, ShardKind::kCatalog, &ShardConfig::target_primary), expected);
  EXPECT_EQ(count_targets(view, ShardKind::kCatalog, &ShardConfig::target_backup), expected);
}

TEST(ShardPlacement, ReplicasSeparateWhenSecondHostJoins) {
  View view = build_view(0);
  for (SiteId site = 1; site <= 16; ++site) {
    SiteInfo info = make_site(site);
    info.address = fmt::format("host{}:{}", site <= 8 ? 1 : 2, site);
    announce_site(view, info);
    converge_shards(view);
  }
  converge_shards(view);
  for (const auto& [shard, config] : view.shards) {
    EXPECT_NE(config.target_primary <= 8, config.target_backup <= 8) << "shard " << shard;
  }
}

TEST(ShardPlacement, NewBackupsAreInAnotherZone) {
  View view = build_view(0);
  for (SiteId site = 1; site <= 16; ++site) {
    SiteInfo info = make_site(site);
    info.zone = site <= 8 ? "east" : "west";
    announce_site(view, info);
  }
  plan_placement(view);
  for (const auto& [shard, config] : view.shards) {
    EXPECT_NE(view.sites.at(config.target_primary).zone, view.sites.at(config.target_backup).zone);
  }
}

TEST(ShardPlacement, BackupsMoveToAZoneThatJoinsLater) {
  View view = build_view(0);
  for (SiteId site = 1; site <= 12; ++site) {
    SiteInfo info = make_site(site);
    info.zone = site <= 6 ? "east" : "west";
    announce_site(view, info);
    plan_placement(view);
  }
  for (const auto& [shard, config] : view.shards) {
    EXPECT_NE(view.sites.at(config.target_primary).zone, view.sites.at(config.target_backup).zone);
  }
}

/// Joins a site for each letter of `zones`, and expects no shard to have both its targets in one zone.
void expect_separate_zones(std::string_view zones, bool has_one_host) {
  View view = build_view(0);
  for (SiteId site = 1; site <= zones.size(); ++site) {
    SiteInfo info = make_site(site);
    info.zone = zones[site - 1];
    info.address = has_one_host ? fmt::format("host:{}", site) : info.address;
    announce_site(view, info);
    converge_shards(view);
  }
  for (const auto& [shard, config] : view.shards) {
    EXPECT_NE(view.sites.at(config.target_primary).zone, view.sites.at(config.target_backup).zone)
        << "zones " << zones << ", shard " << shard;
  }
}

TEST(ShardPlacement, UnequalZonesAreSeparatedInEveryJoinOrder) {
  for (std::string zones : {"aabc", "aaabbc", "aaabcd"}) {
    do {
      expect_separate_zones(zones, /*has_one_host=*/false);
    } while (std::ranges::next_permutation(zones).found);
  }
}

TEST(ShardPlacement, ZonesAreSeparatedIfAllSitesAreEquallyFarApart) {
  for (const uint16_t round_trip_ms : {0, 5, 20}) {
    for (const PlacementOptions options : {PlacementOptions(), PlacementOptions{.has_active_backups = true}}) {
      std::string zones = "aaabbc";
      do {
        View view = build_view(0);
        for (SiteId site = 1; site <= zones.size(); ++site) {
          SiteInfo info = make_site(site);
          info.zone = zones[site - 1];
          info.worker_count = 4;
          announce_site(view, info);
          converge_shards(view, options);
          // A site measures its distances after its join. The leader publishes none.
          SiteProfile& profile = view.sites.at(site).profile;
          profile.landmark_round_trip_ms = profile.min_round_trip_ms = site == 1 ? 0 : round_trip_ms;
          converge_shards(view, options);
        }
        for (const auto& [shard, config] : view.shards) {
          EXPECT_NE(view.sites.at(config.primary.site).zone, view.sites.at(config.backup.site).zone)
              << "zones " << zones << ", round_trip_ms " << round_trip_ms << ", shard " << shard;
        }
      } while (std::ranges::next_permutation(zones).found);
    }
  }
}

TEST(ShardPlacement, SitesOfOneHostAreSeparatedByZone) {
  for (std::string zones : {"aabb", "aabc", "aaabbb"}) {
    do {
      expect_separate_zones(zones, /*has_one_host=*/true);
    } while (std::ranges::next_permutation(zones).found);
  }
}

void check_random_churn(bool has_zones, bool has_workers, const PlacementOptions& options = {}) {
  std::mt19937_64 random(1);
  View view = build_view(0);
  for (uint64_t step = 1; step <= 3000; ++step) {
    SiteInfo info = make_site(1 + random() % 24, step);
    info.address = fmt::format("host{}:{}", random() % 3, info.process.site);
    info.is_always_on = random() % 6 == 0;
    info.worker_count = has_workers ? info.process.site % 4 : 0;
    info.zone = !has_zones ? "" : info.process.site % 3 == 0 ? "east" : "west";
    announce_site(view, info, static_cast<SiteState>(random() % 5 % 4));
    plan_placement(view, options);
    plan_placement(view, options);
    plan_placement(view, options);
    const View planned = view;
    plan_placement(view, options);
    ASSERT_TRUE(view == planned) << "step " << step;
    const auto counts = count_targets(view, ShardKind::kRecomputable, &ShardConfig::target_primary);
    for (const auto& [site, entry] : view.sites) {
      ASSERT_EQ(counts.contains(site), entry.state == SiteState::kActive);
    }
    if (random() % 3 == 0) {
      converge_shards(view, options);
    }
  }
}

TEST(ShardPlacement, RandomChurnReachesFixedPointThatServesEveryActiveSite) {
  for (const bool has_workers : {false, true}) {
    check_random_churn(/*has_zones=*/false, has_workers);
    check_random_churn(/*has_zones=*/true, has_workers);
  }
}

TEST(ShardPlacement, RandomChurnReachesFixedPointWithActiveBackups) {
  for (const bool has_zones : {false, true}) {
    check_random_churn(has_zones, /*has_workers=*/true, {.has_active_backups = true});
  }
}

}  // namespace
}  // namespace neap
