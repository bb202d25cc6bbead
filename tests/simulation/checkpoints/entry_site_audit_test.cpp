// After a failover, a verified run may continue in a shard that has no record of its entry task.
#include "checkpoint_fixture.h"

namespace neap {
namespace {

TEST(EntrySiteAudit, CoversEachMicrothreadOfBothRunsAfterACrashOfOneOfTwoWorkingSites) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(4, seed);
    options.configure_site = [](size_t index, MembershipOptions& site) { site.worker_count = index < 2 ? 1 : 0; };
    std::map<uint32_t, int> audit_counts;
    options.select_error = [&audit_counts](size_t /*index*/, const Task& task) {
      audit_counts[task.microthread] += task.is_audit ? 1 : 0;
      return 0;
    };
    CheckpointFixture fixture(options);
    fixture.submit_chains({.chain_count = 1, .duration = 50s, .input_count = 0, .is_verified = true});
    fixture.run_for(3s);
    fixture.interrupt_power({seed % 2}, 3s);
    ASSERT_TRUE(fixture.client.wait_for_program(fixture.program, 1h).is_verified);
    ASSERT_EQ(audit_counts.size(), 4);
    for (const auto& [microthread, audit_count] : audit_counts) {
      EXPECT_GE(audit_count, 2) << "seed " << seed << ", microthread " << microthread;
    }
  }
}

TEST(EntrySiteAudit, CoversTheEntrySiteInEachShardOfARunWithSeveralSites) {
  size_t new_shard_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(6, seed);
    options.host.limits.audit_fraction = 1e-9;
    std::optional<std::pair<size_t, ShardId>> entry;  // Its site index and its shard.
    std::set<std::pair<ShardId, FrameId>> audited_frames;
    std::map<ShardId, std::vector<FrameId>> entry_site_frames;  // In the other shards.
    options.select_error = [&](size_t index, const Task& task) {
      entry = entry.value_or(std::pair(index, task.shard));
      if (task.is_audit) {
        audited_frames.emplace(task.shard, task.frame);
      } else if (index == entry->first && task.shard != entry->second) {
        entry_site_frames[task.shard].push_back(task.frame);
      }
      return 0;
    };
    CheckpointFixture fixture(options);
    fixture.submit_chains({.chain_count = 6, .duration = 40s, .input_count = 0, .is_verified = true});
    fixture.run_for(3s);
    fixture.interrupt_power({entry->first}, 3s);
    ASSERT_TRUE(fixture.client.wait_for_program(fixture.program, 1h).is_verified);
    for (const auto& [shard, frames] : entry_site_frames) {
      ++new_shard_count;
      EXPECT_TRUE(audited_frames.contains({shard, frames.front()})) << "seed " << seed << ", shard " << shard;
    }
  }
  EXPECT_GT(new_shard_count, 0);
}

}  // namespace
}  // namespace neap
