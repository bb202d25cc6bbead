#include "membership/large_pool.h"

#include <gmock/gmock.h>

namespace neap {
namespace {

using testing::ElementsAre;

View make_view(SiteId site_count) {
  View view;
  for (SiteId site = 1; site <= site_count; ++site) {
    view.sites[site].state = SiteState::kActive;
    view.sites[site].worker_count = 1;
  }
  return view;
}

TEST(LargePool, RingNeighboursAreWorkingSitesAtDoublingDistances) {
  View view = make_view(100);
  EXPECT_THAT(list_ring_neighbours(view, 10), ElementsAre(11, 12, 14, 18, 26, 42, 74, 1));
  view.sites[14].state = SiteState::kLeaving;
  EXPECT_THAT(list_ring_neighbours(view, 10, {.exceptions = {1, 11}}), ElementsAre(12, 15, 18, 26, 42, 74, 2));
  EXPECT_THAT(list_ring_neighbours(make_view(1), 1), ElementsAre());
}

TEST(LargePool, OnlyAPreemptedSiteOfALargePoolIsDilated) {
  EXPECT_EQ(compute_time_dilation(make_view(10), 9), 1);
  EXPECT_EQ(compute_time_dilation(make_view(100), 1.9), 1);
  EXPECT_EQ(compute_time_dilation(make_view(100), 9), 8);
  EXPECT_EQ(compute_time_dilation(make_view(100), 1e9), 16);
}

}  // namespace
}  // namespace neap
