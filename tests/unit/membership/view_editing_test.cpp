#include <gtest/gtest.h>

#include "view_builder.h"

namespace neap {
namespace {

TEST(ViewEditing, DelayedJoinOfEarlierIncarnationIsIgnored) {
  View view = build_view(3);
  const uint64_t earlier_view_number = view.number;
  announce_site(view, make_site(2, 7));
  apply_announcement(view, make_site(2, 1), earlier_view_number);
  EXPECT_EQ(view.sites.at(2).process.incarnation, 7);
}

TEST(ViewEditing, OnlyAnnouncementThatFollowsSuspicionRefutesIt) {
  View view = build_view(3);
  ++view.number;
  apply_failure(view, make_site(2).process);
  apply_announcement(view, make_site(2), view.number - 1);
  EXPECT_EQ(view.sites.at(2).state, SiteState::kSuspect);
  apply_announcement(view, make_site(2), view.number);
  EXPECT_EQ(view.sites.at(2).state, SiteState::kActive);
}

TEST(ViewEditing, DelayedJoinDoesNotCancelLeave) {
  View view = build_view(3);
  announce_site(view, make_site(2), SiteState::kLeaving);
  announce_site(view, make_site(2));
  EXPECT_EQ(view.sites.at(2).state, SiteState::kLeaving);
}

TEST(ViewEditing, JoinBeyondSiteLimitIsIgnored) {
  View view;
  for (SiteId site = 1; site <= kMaxSiteCount + 1; ++site) {
    announce_site(view, make_site(site));
  }
  EXPECT_EQ(view.sites.size(), kMaxSiteCount);
}

TEST(ViewEditing, ReplacedPrimaryOfEmptyShardCannotReconfigureIt) {
  View view = build_view(1);
  announce_site(view, make_site(2));
  announce_site(view, make_site(1, 2));
  plan_placement(view);
  ReconfigureShard proposal{.shard = 1, .primary = make_site(1).process, .backup = make_site(2).process};
  apply_proposal(view, proposal, view.number);
  EXPECT_EQ(view.shards.at(1).epoch, 0);
  proposal.primary = view.shards.at(1).primary;
  proposal.backup = view.sites.at(view.shards.at(1).target_backup).process;
  apply_proposal(view, proposal, view.number);
  EXPECT_EQ(view.shards.at(1).epoch, 1);
}

TEST(ViewEditing, DepartedCandidateOnlyIncrementsEpochOnce) {
  View view = build_view(3);
  ShardConfig expected = view.shards.at(1);
  const ReconfigureShard proposal{
      .shard = 1, .expected_epoch = expected.epoch++, .primary = expected.primary, .backup = make_site(9).process};
  apply_proposal(view, proposal, view.number);
  apply_proposal(view, proposal, view.number);
  EXPECT_TRUE(view.shards.at(1) == expected);
}

TEST(ViewEditing, OfflineCandidateBecomesNoReplica) {
  for (const uint64_t epoch : {0, 1}) {
    View view = build_view(3);
    announce_site(view, make_site(3), SiteState::kOffline);
    const ProcessId backup = epoch == 0 ? ProcessId{} : make_site(2).process;
    view.shards.at(1) = {.epoch = epoch, .primary = make_site(1).process, .backup = backup};
    apply_proposal(view, ReconfigureShard{1, epoch, make_site(1).process, make_site(3).process}, view.number);
    EXPECT_TRUE(view.shards.at(1).backup == backup) << epoch;
  }
}

TEST(ViewEditing, OfflineReplicaIsAwaitedEvenIfItsAddressIsReused) {
  View view = build_view(3);
  const auto [shard, config] = *view.shards.rbegin();
  apply_proposal(view, AbandonReplica{.shard = shard, .expected_epoch = config.epoch, .replica = config.primary},
                 view.number);
  SiteInfo new_site = make_site(4);
  new_site.address = make_site(config.backup.site).address;
  for (const SiteState state : {SiteState::kActive, SiteState::kOffline}) {
    View draft = view;
    announce_site(draft, make_site(config.backup.site), state);
    announce_site(draft, new_site);
    remove_lost_shards(draft, {});
    EXPECT_EQ(draft.is_shard_lost(shard), state != SiteState::kOffline);
    remove_unused_sites(draft, {}, true);
    EXPECT_TRUE(draft.sites.contains(config.backup.site));
  }
}

TEST(ViewEditing, SoleVoterListsALeaverAsOffline) {
  View view{.voters = {1}, .leader = 1};
  view.sites = {{1, make_site(1)}, {2, make_site(2)}};
  view.sites.at(2).state = SiteState::kLeaving;
  remove_unused_sites(view, {}, true);
  remove_unused_sites(view, {}, true);
  EXPECT_EQ(view.sites.at(2).state, SiteState::kOffline);
}

}  // namespace
}  // namespace neap
