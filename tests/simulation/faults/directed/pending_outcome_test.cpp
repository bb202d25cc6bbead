// A program that has read a named item waits for the voters before its outcome is published.
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// All sites but the coordinator's replicas are distant, so that wait outlasts a batch and several steps of `delay`.
TEST(PendingOutcome, IsPublishedAfterACrashOfTheCoordinatorAtAnyTime) {
  constexpr size_t kSiteCount = 7;
  constexpr Duration kDistantLatency = 80ms;
  for (Duration delay{};; delay += kDistantLatency / 4) {
    MonitoredCluster cluster(make_cluster_options(kSiteCount, 1ms));
    const ProgramCase program = cluster.start_program("named_item_programs", {"await", "trigger"});
    cluster.run_for(2s);
    const auto [primary, backup] = cluster.get_holders(get_catalog_shard(program.id));
    for (size_t index = 0; index < kSiteCount; ++index) {
      if (index != primary && index != backup) {
        cluster.get_host(index).set_options({.latency = kDistantLatency});
      }
    }
    cluster.get_client().put_item("trigger", "value");
    cluster.run_for(delay);
    const auto is_published = [&] { return cluster.get_simulator().get_fault_point_count("program.published") > 0; };
    if (is_published()) {
      ASSERT_GE(delay, 2 * kDistantLatency) << "no crash came before the outcome";
      return;
    }
    cluster.kill_site(primary);
    ASSERT_TRUE(cluster.get_simulator().run_until(is_published, 10min)) << "the outcome is never published";
    EXPECT_EQ(cluster.get_client().wait_for_program(program.id).state, ProgramInfo::State::kSucceeded);
  }
}

}  // namespace
}  // namespace neap::faults
