// Sites leave while checkpoints are stored.
#include "checkpoint_fixture.h"

namespace neap {
namespace {

TEST(Checkpoints, KeepTheLossBoundWhileSitesLeaveFasterThanOneIsStored) {
  SimulatedClusterOptions options = CheckpointFixture::make_options(12);
  options.host.disk_bytes_per_s = 1e6;
  options.host.limits.min_large_shard_bytes = 1U << 20U;
  CheckpointFixture fixture(options);
  fixture.submit_chains({.chain_count = 24, .duration = 150s, .item_bytes = 1 << 20, .input_count = 0});
  fixture.run_until_fault_point("checkpoint.committed");
  Simulator& simulator = fixture.cluster.get_simulator();
  int64_t max_age_ms = 0;
  for (size_t index = 0; index < 50; ++index) {
    fixture.cluster.add_site();
    fixture.cluster.stop_site(3 + index);  // Newcomers join through the first sites.
    const int64_t checkpoint_unix_ms = fixture.get_info().checkpoint_unix_ms;
    fixture.run_for(3s);
    max_age_ms = std::max(max_age_ms, simulator.get_unix_time_ms() - checkpoint_unix_ms);
  }
  EXPECT_LT(max_age_ms, 60'000);
  EXPECT_GT(fixture.count_fault_point("checkpoint.urgent"), 0);
  fixture.expect_undisturbed_result();
  EXPECT_EQ(fixture.get_info().rollback_count, 0);
}

}  // namespace
}  // namespace neap
