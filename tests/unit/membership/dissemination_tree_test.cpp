#include <gtest/gtest.h>

#include <random>

#include "membership/view_disseminator.h"

namespace neap {
namespace {

TEST(DisseminationTree, ReachesEveryLiveSiteWithBoundedFanOutAndDepth) {
  std::mt19937_64 random(1);
  for (const size_t site_count : {1, 2, 9, 100, 1000}) {
    View view;
    while (view.sites.size() < site_count) {
      view.leader = random();
      view.sites[view.leader].state = random() % 10 == 0 ? SiteState::kSuspect : SiteState::kActive;
    }
    std::map<SiteId, size_t> depths{{view.leader, 0}};
    std::vector<SiteId> queue{view.leader};
    for (size_t index = 0; index < queue.size(); ++index) {
      const size_t depth = depths.at(queue[index]);
      const std::vector<SiteId> children = get_tree_children(view, queue[index]);
      EXPECT_LE(children.size(), 32);
      EXPECT_LE(depth, 7);
      std::ranges::copy_if(children, std::back_inserter(queue),
                           [&](SiteId child) { return depths.emplace(child, depth + 1).second; });
    }
    for (const auto& [site, info] : view.sites) {
      EXPECT_EQ(depths.contains(site), info.is_live() || site == view.leader);
    }
  }
}

}  // namespace
}  // namespace neap
