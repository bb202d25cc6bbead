#include "membership/voter_selection.h"

#include <gmock/gmock.h>

#include <random>

#include "view_builder.h"

namespace neap {
namespace {

using testing::UnorderedElementsAre;

void converge_voters(View& view) {
  for (int step = 0; step < 20; ++step) {
    const VoterChange change = plan_voter_change(view);
    if (change == VoterChange{}) {
      return;
    }
    std::erase(view.voters, change.removed);
    if (change.added != kNoSite) {
      view.voters.push_back(change.added);
    }
  }
  FAIL() << "voter selection does not reach a fixed point";
}

TEST(VoterSelection, OldestSitesVoteUnlessAnotherZoneJoins) {
  View view = build_view(8);
  converge_voters(view);
  EXPECT_THAT(view.voters, UnorderedElementsAre(1, 2, 3, 4, 5));
  view.sites.at(8).zone = "annex";
  converge_voters(view);
  EXPECT_THAT(view.voters, UnorderedElementsAre(1, 2, 3, 4, 8));
}

TEST(VoterSelection, RandomChurnKeepsThreeToFiveVotersUnlessTwoSitesStay) {
  std::mt19937_64 random(1);
  View view = build_view(10);
  converge_voters(view);
  for (int step = 0; step < 20000; ++step) {
    SiteInfo& info = view.sites.at(1 + random() % 10);
    info.state = static_cast<SiteState>(random() % 2 == 0 ? 0 : random() % 4);
    info.address = fmt::format("host{}:1", random() % 6);
    info.zone = std::to_string(random() % 4);
    info.is_always_on = random() % 4 == 0;
    view.leader = view.voters[random() % view.voters.size()];
    const std::vector<SiteId> previous_voters = view.voters;
    ASSERT_NO_FATAL_FAILURE(converge_voters(view));
    const size_t active_count =
        std::ranges::count(view.sites, SiteState::kActive, [](const auto& entry) { return entry.second.state; });
    const auto has_left = [&view](SiteId site) {
      return view.sites.at(site).state == SiteState::kLeaving || view.sites.at(site).state == SiteState::kOffline;
    };
    if (view.voters.size() == 2 && view.voters != previous_voters) {
      ASSERT_EQ(active_count, 2);
      ASSERT_TRUE(std::ranges::any_of(previous_voters, has_left));
    } else if (view.voters.size() == 2) {
      ASSERT_LE(active_count, 2);
    } else {
      ASSERT_EQ(view.voters.size(), std::clamp(active_count, kMinVoterCount, kTargetVoterCount));
    }
  }
}

}  // namespace
}  // namespace neap
