#pragma once

#include "simulation_support/client_error_matcher.h"
#include "simulation_support/simulated_cluster.h"

namespace neap {

/// A stable cluster of five sites, and a client that was given only the address of site 0. The parameter is the seed.
class ClusterFixture : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr size_t kSiteCount = 5;

  void SetUp() override { ASSERT_TRUE(cluster.wait_until_stable()); }

  ProgramUid submit_fibonacci() {
    return client.submit_program({.module_path = FIBONACCI_MODULE, .arguments = {"15"}});
  }

  void expect_fibonacci_output(const ProgramUid& program) {
    const ProgramInfo info = client.wait_for_program(program);
    ASSERT_EQ(info.state, ProgramInfo::State::kSucceeded) << info.error;
    EXPECT_THAT(get_output(client, program), testing::ElementsAre(ProgramOutput{"", "610\n"}));
  }

  SimulatedCluster cluster{{.seed = GetParam(), .site_count = kSiteCount}};
  SimulatedClient& client = cluster.add_client({0});
};

inline auto generate_seeds() { return testing::Range<uint64_t>(1, 5); }

}  // namespace neap
