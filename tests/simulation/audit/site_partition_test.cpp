#include "catalog/site_partition.h"

#include <gtest/gtest.h>

#include "catalog/verification.h"

namespace neap {
namespace {

View make_view(const std::vector<uint32_t>& worker_counts, size_t always_on_count = 0) {
  View view;
  for (const uint32_t worker_count : worker_counts) {
    SiteInfo site{.worker_count = worker_count};
    site.is_always_on = view.sites.size() < always_on_count;
    view.sites.emplace(derive_uid({}, view.sites.size()).low, site);
  }
  return view;
}

SitePartition divide_sites(const View& view, uint64_t seed) {
  SitePartition partition{derive_uid({1, 1}, seed).low};
  const std::vector<SiteId> sites = list_working_sites(view);
  partition.balance_sites(view, sites, sites);
  partition.enable_default(view);
  return partition;
}

uint64_t count_workers(const View& view, const SiteFilter& filter, bool counts_desktops = true) {
  uint64_t count = 0;
  for (const SiteId site : list_working_sites(view, filter)) {
    count += counts_desktops || view.sites.at(site).is_always_on ? view.sites.at(site).worker_count : 0;
  }
  return count;
}

TEST(SitePartition, GivesEachRunAboutHalfOfUnequalWorkers) {
  for (const View& view : {make_view({1, 16, 16}), make_view({1, 1, 16, 16}), make_view({16, 8, 4, 4})}) {
    for (uint64_t seed = 0; seed < 64; ++seed) {
      for (const size_t run_index : {0, 1}) {
        EXPECT_EQ(count_workers(view, divide_sites(view, seed).make_filter(run_index)) / 8, 2) << seed;
      }
    }
  }
}

TEST(SitePartition, DividesALargePoolAndItsServersEvenlyWithShortFilters) {
  const View view = make_view(std::vector<uint32_t>(420, 4), 6);
  for (uint64_t seed = 0; seed < 64; ++seed) {
    for (const size_t run_index : {0, 1}) {
      const SiteFilter filter = divide_sites(view, seed).make_filter(run_index);
      EXPECT_EQ(count_workers(view, filter), 210 * 4);
      EXPECT_EQ(count_workers(view, filter, false), 3 * 4);
      EXPECT_LT(filter.exceptions.size(), 420 / 8);
    }
  }
}

TEST(SitePartition, AdmitsANewSiteToOneRunOfALargePoolAndToNoRunOfASmallOne) {
  for (const size_t site_count : {8, 420}) {
    const SitePartition partition = divide_sites(make_view(std::vector<uint32_t>(site_count, 1)), 1);
    for (uint64_t index = 0; index < 100; ++index) {
      const SiteId site = derive_uid({2, 2}, index).low;
      const std::array is_admitted{partition.make_filter(0).admits_site(site),
                                   partition.make_filter(1).admits_site(site)};
      EXPECT_EQ(std::ranges::count(is_admitted, true), site_count == 8 ? 0 : 1);
    }
  }
}

TEST(RunResults, ConfirmADigestOnlyFromDisjointSites) {
  const Uid right{1, 1};
  const Uid wrong{2, 2};
  std::vector<RunResult> results{{right, {1}}, {wrong, {2, 3}}, {right, {1, 4}}};
  EXPECT_FALSE(is_digest_confirmed(results, right));
  results.push_back({right, {3}});
  EXPECT_TRUE(is_digest_confirmed(results, right));
  EXPECT_FALSE(is_digest_confirmed(results, wrong));
  EXPECT_EQ(select_avoided_sites(results), std::set<SiteId>{2});
}

TEST(AvoidedSites, AreThoseOfAllDissentingRunsIfTheRightRunsShareASite) {
  const Uid right{1, 1};
  const std::vector<RunResult> results{{{2, 2}, {4, 3}}, {right, {1, 2}}, {right, {1, 3}}, {{3, 3}, {4, 2}}};
  EXPECT_EQ(select_avoided_sites(results), std::set<SiteId>{4});
}

}  // namespace
}  // namespace neap
