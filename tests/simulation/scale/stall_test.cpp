// How long a fault stalls the clients and the sites that it does not hit.
#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// A client at every site, each of which writes random names one after the other.
class WriteLoad {
 public:
  WriteLoad(SimulatedCluster& cluster, Duration max_pause)
      : simulator_(cluster.get_simulator()), max_pause_(max_pause) {
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      schedule_write(cluster.add_client({index}));
    }
  }

  /// Waits for the open writes, and returns all latencies in ascending order.
  std::vector<double> collect_latencies_s() {
    is_stopped_ = true;
    EXPECT_TRUE(simulator_.run_until([this] { return open_count_ == 0; }, 2min));
    std::ranges::sort(latencies_s_);
    return latencies_s_;
  }

 private:
  void schedule_write(SimulatedClient& client) {
    ++open_count_;
    simulator_.schedule_timer(simulator_.generate_duration(max_pause_), [this, &client] {
      const catalog::PutItem put{.name = fmt::format("key{}", simulator_.generate_random() % 1000),
                                 .value = Buffer::copy_from("value")};
      client.get_session().send_request(
          catalog::Request(put), 1min,
          [this, &client, start_time = simulator_.get_time()](const client_protocol::Reply& reply) {
            EXPECT_TRUE(std::holds_alternative<catalog::Reply>(reply));
            latencies_s_.push_back(std::chrono::duration<double>(simulator_.get_time() - start_time).count());
            --open_count_;
            if (!is_stopped_) {
              schedule_write(client);
            }
          });
    });
  }

  Simulator& simulator_;
  Duration max_pause_;
  std::vector<double> latencies_s_;
  size_t open_count_ = 0;
  bool is_stopped_ = false;
};

/// Cuts 12 of 112 sites off from 36 others.
void block_some_links(SimulatedCluster& cluster, bool is_two_way) {
  std::vector<size_t> indexes(cluster.get_site_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, std::mt19937_64(cluster.get_simulator().generate_random()));
  for (const size_t first : std::span(indexes).first(12)) {
    for (const size_t second : std::span(indexes).last(36)) {
      cluster.get_simulator().block_link(cluster.get_host(first), cluster.get_host(second));
      if (is_two_way) {
        cluster.get_simulator().block_link(cluster.get_host(second), cluster.get_host(first));
      }
    }
  }
}

/// Use --gtest_random_seed=N for other seeds.
uint64_t get_seed() { return GTEST_FLAG_GET(random_seed) + 1; }

class PartialPartition : public testing::TestWithParam<bool> {};

TEST_P(PartialPartition, DelaysNoWriteByTwoSeconds) {
  ScaleFixture fixture(112, 50ms, get_seed());
  WriteLoad load(fixture.cluster, 400ms);
  fixture.simulator.run_for(3s);
  block_some_links(fixture.cluster, GetParam());
  fixture.simulator.run_for(12s);
  const std::vector<double> latencies_s = load.collect_latencies_s();
  ScaleFixture::record_figure("p99_s", latencies_s[latencies_s.size() * 99 / 100]);
  EXPECT_LT(ScaleFixture::record_figure("longest_write_s", latencies_s.back()), 2);
  fixture.list_message_counts();
}

TEST_P(PartialPartition, StallsAStencilForUnderOneSecond) {
  ScaleFixture fixture(112, 50ms, get_seed());
  fixture.submit_stencil(24, 100'000, 1024);
  fixture.simulator.run_for(6s);
  const double utilization = fixture.measure_utilization(3s);
  block_some_links(fixture.cluster, GetParam());
  EXPECT_LT(ScaleFixture::record_figure("lost_time_s", 12 * (1 - fixture.measure_utilization(12s) / utilization)), 1);
}

INSTANTIATE_TEST_SUITE_P(IsTwoWay, PartialPartition, testing::Bool());

TEST(SlowNetwork, IsNotMistakenForAPartition) {
  ScaleFixture fixture(112, 50ms);
  for (size_t index = 0; index < 112; ++index) {
    fixture.cluster.get_host(index).set_options({.latency = 20ms, .jitter = 60ms});
  }
  fixture.submit_stencil(16, 100'000, 1024);
  WriteLoad load(fixture.cluster, 400ms);
  fixture.simulator.run_for(20s);
  const std::vector<double> latencies_s = load.collect_latencies_s();
  ScaleFixture::record_figure("longest_write_s", latencies_s.back());
  fixture.list_message_counts();
  EXPECT_LT(fixture.simulator.get_fault_point_count("membership.relay_chosen"), 2 * 112);
}

/// Returns the time from a fault until, in every member's view, the shards of `site_index` have two other replicas.
double measure_failover_s(ScaleFixture& fixture, size_t site_index, void (SimulatedHost::*inject_fault)()) {
  SimulatedCluster& cluster = fixture.cluster;
  const SiteId site = cluster.get_site(site_index).get_report().process.site;
  const auto needs_site = [site](const auto& shard) {
    return shard.second.primary.site == site || shard.second.backup.site == site;
  };
  const TimePoint start_time = fixture.simulator.get_time();
  (cluster.get_host(site_index).*inject_fault)();
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    while (cluster.is_running(index) && std::ranges::any_of(cluster.get_site(index).get_view().shards, needs_site) &&
           fixture.simulator.get_time() < start_time + 10s) {
      fixture.simulator.run_for(20ms);
    }
  }
  return fixture.measure_seconds_since("failover_s", start_time);
}

TEST(FailoverInAJoinStorm, TakesOneSecondAfterAKillAndThreeAfterSilence) {
  ScaleFixture fixture(320, 500ms);
  fixture.submit_tree(100'000'000, 4, 65536);
  for (int count = 0; count < 100; ++count) {
    fixture.simulator.schedule_timer(count * 80ms, [&] { fixture.cluster.add_site(); });
  }
  for (const size_t site_index : {0, 150, 330}) {
    fixture.simulator.run_for(1s);
    EXPECT_LT(measure_failover_s(fixture, site_index, &SimulatedHost::crash_process), 1);
  }
  for (const size_t site_index : {1, 340}) {
    EXPECT_LT(measure_failover_s(fixture, site_index, &SimulatedHost::cut_power), 3);
  }
}

}  // namespace
}  // namespace neap
