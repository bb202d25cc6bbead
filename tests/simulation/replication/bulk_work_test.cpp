// Shards with many bytes or many records.
#include "replication/record_key.h"
#include "shard_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class BulkWorkTest : public ShardFixture {
 protected:
  /// Returns the last write to a shard whose restoration occupies a site for 10 s.
  WriteId save_slowly_restored_records() {
    const WriteId write = save_records(10'000, 8);
    set_host_options({.record_cpu_time = 1ms});
    return write;
  }

  bool is_live(const Site& site) const { return cluster.get_view().is_site_live(site.process.site); }
};

TEST_F(BulkWorkTest, CatchUpsOfManyShardsShareOneLimitOfTheSendQueue) {
  constexpr size_t kValueBytes = 4 * kMebibyte;
  for (size_t index = 3; index < cluster.get_sites().size(); ++index) {
    cluster.begin_leave(cluster.get_sites()[index]);
    wait_until_exited(cluster.get_sites()[index]);
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (shard = 1; shard <= kCatalogShardCount; ++shard) {
    save_records(2, kValueBytes);
  }
  cluster.crash_site(cluster.get_sites()[2]);
  for (shard = 1; shard <= kCatalogShardCount; ++shard) {
    measure_confirmation();
  }
  for (const Site& site : cluster.get_sites()) {
    EXPECT_LT(site.host->get_traffic().max_queued_bytes, kDefaultSiteLimits.max_queued_bytes + kValueBytes + kMebibyte);
  }
}

TEST_F(BulkWorkTest, CopyThatLacksItsLastTransactionIsErasedAtTheNextStart) {
  select_shard(ShardKind::kDurable);
  const WriteId write = save_records(20, kMebibyte);
  cluster.crash_site(*primary);
  cluster.crash_site(*backup);
  auto& records = backup->host->get_disk().records;
  const std::string prefix = replication::make_key("replica/", shard);
  ASSERT_EQ(records.erase(prefix + 'p'), 1);
  records[prefix + "rstale"] = records.at(prefix + "rdata/0");
  cluster.start_site(*backup);
  EXPECT_TRUE(cluster.wait_until([&] { return !records.contains(prefix + "rstale"); }, 1s));
  cluster.start_site(*primary);
  expect_state(write);
}

TEST_F(BulkWorkTest, LongRestorationDoesNotDeposeTheNewPrimary) {
  const WriteId write = save_slowly_restored_records();
  primary->host->pause_process();
  simulator.run_for(4s);
  ASSERT_EQ(get_config().primary, backup->process);
  primary->host->resume_process();
  EXPECT_FALSE(cluster.wait_until([&] { return !is_live(*backup); }, 30s));
  expect_state(write);
}

TEST_F(BulkWorkTest, SiteThatIsPausedInALongRestorationBecomesSuspect) {
  save_slowly_restored_records();
  cluster.crash_site(*primary);
  simulator.run_for(3s);
  ASSERT_TRUE(is_live(*backup));
  backup->host->pause_process();
  EXPECT_TRUE(cluster.wait_until([&] { return !is_live(*backup); }, 3s));
}

}  // namespace
}  // namespace neap
