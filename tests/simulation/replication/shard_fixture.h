#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "replicated_cluster.h"

namespace neap {

/// A replicated cluster of seven sites, so that any two may fail, and one shard of it.
class ShardFixture : public testing::Test {
 protected:
  using Site = ReplicatedCluster::Site;

  static constexpr size_t kMebibyte = size_t{1} << 20;

  void SetUp() override {
    ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
    simulator.run_for(std::chrono::seconds(5));
    select_shard(ShardKind::kRecomputable);
  }

  void select_shard(ShardKind kind) {
    shard = cluster.get_first_shard(kind);
    primary = &cluster.get_site(get_config().primary.site);
    backup = &cluster.get_site(get_config().backup.site);
  }

  const ShardConfig& get_config() const { return cluster.get_view().shards.at(shard); }
  CheckingStateMachine& get_state_machine() {
    return *cluster.get_site(get_config().primary.site).state_machines.at(shard);
  }
  WriteId get_last_write() { return get_state_machine().get_summary().write; }

  /// Returns the last of the writes.
  WriteId put_records(size_t record_count, size_t byte_count) {
    for (size_t index = 0; index < record_count; ++index) {
      get_state_machine().put_record(fmt::format("data/{}", index), byte_count);
    }
    return get_last_write();
  }

  /// Returns the simulated time until the shard's state is confirmed.
  Duration measure_confirmation() {
    const TimePoint start = simulator.get_time();
    EXPECT_TRUE(cluster.wait_until_confirmed(shard)) << cluster.describe_state();
    return simulator.get_time() - start;
  }

  WriteId save_records(size_t record_count, size_t byte_count) {
    const WriteId write = put_records(record_count, byte_count);
    measure_confirmation();
    return write;
  }

  /// Expects that the shard confirms the state after `write`.
  void expect_state(WriteId write) {
    ASSERT_TRUE(cluster.wait_until_confirmed(shard)) << cluster.describe_state();
    ASSERT_TRUE(cluster.wait_until_replicated()) << cluster.describe_state();
    EXPECT_EQ(get_last_write(), write);
  }

  void wait_until_exited(const Site& site) {
    EXPECT_TRUE(cluster.wait_until([&] { return !site.host->is_running(); })) << cluster.describe_state();
  }

  void set_host_options(const HostOptions& options) {
    for (Site& site : cluster.get_sites()) {
      site.host->set_options(options);
    }
  }

  ReplicatedCluster cluster{1, 7};
  Simulator& simulator = cluster.get_simulator();
  ShardId shard = kNoShard;
  /// The replicas at the time of select_shard().
  Site* primary = nullptr;
  Site* backup = nullptr;
};

}  // namespace neap
