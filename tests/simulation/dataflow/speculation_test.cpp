#include "dataflow_fixture.h"
#include "parameters/placement.h"
#include "site/cluster_status.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 4;
/// An audit would fail payment_ring, which is irreproducible.
constexpr SiteLimits kNoAudits{.audit_fraction = 0};

/// A save takes 6 ms, a transfer 3 ms and a task 30 ms.
class SpeculationFixture : public DataflowFixture {
 public:
  explicit SpeculationFixture(const TradeOffs& trade_offs = {})
      : DataflowFixture({.site_count = kSiteCount,
                         .host = {.latency = 1500us, .limits = kNoAudits, .trade_offs = trade_offs},
                         .executor = {.min_task_duration = 29ms, .max_task_duration = 31ms}}) {}

  uint64_t sum_counter(const std::string& name) {
    uint64_t sum = 0;
    for (size_t index = 0; index < kSiteCount; ++index) {
      sum += cluster.is_running(index) ? name_counters(cluster.get_site(index).get_report()).at(name) : 0;
    }
    return sum;
  }

  Duration time_stencil() {
    const TimePoint start_time = simulator.get_time();
    EXPECT_EQ(wait_for_output(submit_module("grid_stencil", {"2", "2", "300", "1000"})), "");
    return simulator.get_time() - start_time;
  }

  Simulator& simulator = cluster.get_simulator();
};

TEST(Speculation, TakesTheSaveOutOfAStencilsRound) {
  SpeculationFixture plain({.withholds_unsaved_tokens = true});
  SpeculationFixture speculative;
  EXPECT_GT(plain.time_stencil() - speculative.time_stencil(), 300 * 4ms);
  EXPECT_EQ(plain.sum_counter("speculative_task_count"), 0);
  EXPECT_GT(speculative.sum_counter("speculative_task_count"), 1000);
  EXPECT_LT(speculative.sum_counter("discarded_speculation_count"), 10);
}

TEST(Speculation, APreviewedPacketCrossesTheLinkOnce) {
  const auto count_bytes = [](bool withholds_tokens) {
    SpeculationFixture fixture({.withholds_unsaved_tokens = withholds_tokens});
    const ProgramUid program = fixture.submit_module("hashed_ring", {"4", "4096", "4096", "100"});
    EXPECT_THAT(fixture.wait_for_output(program), testing::Not(testing::StartsWith("error")));
    EXPECT_EQ(fixture.simulator.get_fault_point_count("replication.preview_sent") < 100, withholds_tokens);
    return fixture.sum_counter("sent_channel_bytes");
  };
  EXPECT_LT(count_bytes(false), count_bytes(true) * 11 / 10);
}

TEST(Speculation, ATokenThatWasNeverSavedHasNoEffect) {
  uint64_t discarded_count = 0;
  // For each victim, one of the peers is its backup.
  for (size_t pair = 0; pair < kSiteCount * (kSiteCount - 1); ++pair) {
    const size_t victim = pair % kSiteCount;
    const size_t peer = (victim + 1 + pair / kSiteCount) % kSiteCount;
    SpeculationFixture fixture;
    const ProgramUid program = fixture.submit_module("payment_ring", {"4", "150", "1"});
    fixture.simulator.run_for(3s);
    fixture.simulator.block_link(fixture.cluster.get_host(victim), fixture.cluster.get_host(peer));
    fixture.simulator.run_for(100ms);
    fixture.cluster.kill_site(victim);
    EXPECT_EQ(fixture.wait_for_output(program), "0 600") << "victim " << victim << ", peer " << peer;
    discarded_count += fixture.simulator.get_fault_point_count("speculation.refuted");
  }
  EXPECT_GT(discarded_count, 0);
}

TEST(Speculation, AWriteDuringASpeculativeTaskIsNotLost) {
  // With such a latency, a plan would gather all tiles on one site.
  const placement::Parameters parameters{.token_delay_factor = 0};
  DataflowFixture fixture({.site_count = kSiteCount,
                           .host = {.latency = 8ms, .limits = {.audit_fraction = 0, .placement = &parameters}},
                           .executor = {.min_task_duration = 2ms, .max_task_duration = 30ms}});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("payment_ring", {"4", "300", "2"})), "0 2400");
  EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("speculation.refuted"), 0);
}

}  // namespace
}  // namespace neap
