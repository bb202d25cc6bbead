#include "cluster_fixture.h"

namespace neap {
namespace {

TEST(Discovery, ClientsOfALargePoolFindTheAlwaysOnSitesAfterAllDesktopsCrash) {
  constexpr size_t kAlwaysOnCount = 3;
  constexpr size_t kSiteCount = 80;
  SimulatedClusterOptions options{.seed = 1, .site_count = kSiteCount};
  options.configure_site = [](size_t index, MembershipOptions& site) { site.is_always_on = index < kAlwaysOnCount; };
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.wait_until_stable());
  std::vector<SimulatedClient*> clients;
  for (size_t index = kAlwaysOnCount; index < 20; ++index) {
    clients.emplace_back(&cluster.add_client({index}))->get_status();
  }
  for (size_t index = kAlwaysOnCount; index < kSiteCount; ++index) {
    cluster.kill_site(index);
  }
  for (SimulatedClient* client : clients) {
    EXPECT_NO_THROW(client->get_status());
  }
}

}  // namespace
}  // namespace neap
