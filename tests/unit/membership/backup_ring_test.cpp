#include <gtest/gtest.h>

#include <random>

#include "view_builder.h"

namespace neap {
namespace {

constexpr PlacementOptions kActiveBackups{.has_active_backups = true};

/// Sites with four workers, two on each host.
class BackupRing : public testing::Test {
 protected:
  void join_site(SiteId site, int8_t speed_class = 0, uint32_t worker_count = 4) {
    SiteInfo info = make_site(site, view.number + 1);
    info.address = fmt::format("host{}:{}", site / 2, site);
    info.worker_count = worker_count;
    info.profile.speed_class = speed_class;
    announce_site(view, info);
    converge();
  }

  /// Counts the new replicas of shards that had two, and checks that a further plan changes nothing.
  void converge() {
    const View previous = view;
    converge_shards(view, kActiveBackups);
    converge_shards(view, kActiveBackups);
    for (const auto& [shard, config] : previous.shards) {
      if (config.kind == ShardKind::kRecomputable && config.epoch > 0) {
        copy_count += config.has_holder(view.shards.at(shard).primary.site) ? 0 : 1;
        copy_count += config.has_holder(view.shards.at(shard).backup.site) ? 0 : 1;
      }
    }
    View next = view;
    plan_placement(next, kActiveBackups);
    ASSERT_TRUE(next == view);
  }

  /// Returns the pairs of the primaries with workers, and checks that they are one to one and on two hosts.
  std::map<SiteId, SiteId> list_partners() {
    std::map<SiteId, SiteId> partners;
    std::map<SiteId, SiteId> primaries;
    for (const auto& [shard, config] : view.shards) {
      const SiteId primary = config.primary.site;
      if (config.kind == ShardKind::kRecomputable && view.sites.at(primary).worker_count > 0) {
        EXPECT_EQ(partners.emplace(primary, config.backup.site).first->second, config.backup.site);
        EXPECT_EQ(primaries.emplace(config.backup.site, primary).first->second, primary);
        EXPECT_NE(view.sites.at(primary).get_host(), view.sites.at(config.backup.site).get_host());
        EXPECT_GT(view.sites.at(config.backup.site).worker_count, 0);
      }
    }
    return partners;
  }

  View view = build_view(0);
  size_t copy_count = 0;
};

TEST_F(BackupRing, StaysOneToOneThroughJoinsLeavesAndRestarts) {
  for (SiteId site = 1; site <= 60; ++site) {
    join_site(site, 0, site % 10 == 0 ? 0 : 4);
  }
  EXPECT_EQ(list_partners().size(), 54);
  std::mt19937_64 random(1);
  for (int step = 0; step < 200; ++step) {
    const SiteId site = 1 + random() % 60;
    if (view.is_site_live(site)) {
      apply_failure(view, view.sites.at(site).process);
      converge();
    } else {
      join_site(site);
    }
    list_partners();
  }
}

TEST_F(BackupRing, AJoinMovesOneBackupOfAYoungSite) {
  for (SiteId site = 1; site <= 20; ++site) {
    join_site(site);
  }
  for (auto& [shard, config] : view.shards) {
    config.byte_count = config.kind == ShardKind::kRecomputable ? uint64_t{1} << 30U : 0;
  }
  for (SiteId site = 21; site <= 24; ++site) {
    join_site(site);
  }
  const std::map<SiteId, SiteId> old_partners = list_partners();
  copy_count = 0;
  for (SiteId site = 25; site <= 100; ++site) {
    join_site(site);
  }
  EXPECT_LE(copy_count, 76);
  const std::map<SiteId, SiteId> partners = list_partners();
  for (SiteId site = 1; site <= 20; ++site) {
    EXPECT_EQ(partners.at(site), old_partners.at(site));
  }
}

TEST_F(BackupRing, PairsSitesOfOneCapacityOnceTheirSpeedsAreKnown) {
  for (SiteId site = 1; site <= 90; ++site) {
    join_site(site, 0, site % 3 == 0 ? 8 : 4);
  }
  copy_count = 0;
  for (SiteId site = 1; site <= 90; site += 3) {
    view.sites.at(site).profile.speed_class = -3;
    converge();
  }
  EXPECT_LE(copy_count, 2 * 30);
  const auto is_unequal = [](const auto& pair) { return pair.first % 3 != pair.second % 3; };
  // An odd site of a class has two neighbours of another.
  EXPECT_LE(std::ranges::count_if(list_partners(), is_unequal), 4);
}

TEST_F(BackupRing, AdjacentSpeedClassesMoveNoBackup) {
  for (SiteId site = 1; site <= 60; ++site) {
    join_site(site);
  }
  copy_count = 0;
  std::mt19937_64 random(1);
  for (int step = 0; step < 200; ++step) {
    view.sites.at(1 + random() % 60).profile.speed_class = static_cast<int8_t>(random() % 2);
    converge();
  }
  EXPECT_EQ(copy_count, 0);
}

TEST_F(BackupRing, PassiveBackupsDoNotFollowTheSpeeds) {
  for (SiteId site = 1; site <= 30; ++site) {
    join_site(site);
  }
  for (SiteId site = 1; site <= 30; site += 3) {
    view.sites.at(site).profile.speed_class = -3;
  }
  View next = view;
  plan_placement(next);
  EXPECT_TRUE(next == view);
}

TEST_F(BackupRing, EachOfficeFormsItsOwnCycles) {
  for (SiteId site = 1; site <= 24; ++site) {
    join_site(site);
  }
  for (SiteId site = 1; site <= 24; site += 3) {
    view.sites.at(site).profile.landmark_round_trip_ms = 30;
  }
  converge();
  for (const auto& [primary, backup] : list_partners()) {
    EXPECT_EQ(primary % 3 == 1, backup % 3 == 1) << "site " << primary;
  }
}

}  // namespace
}  // namespace neap
