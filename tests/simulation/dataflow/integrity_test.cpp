#include "dataflow_fixture.h"
#include "simulation_support/memory_corruptor.h"
#include "task/forwarding_executor.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Role = TaskValueObserver::Role;

constexpr size_t kTileBytes = 100'000;
/// The halos have this size too.
constexpr size_t kTableBytes = 8000;

std::vector<std::string> list_ring_arguments() {
  return {"6", std::to_string(kTileBytes / 8), std::to_string(kTableBytes / 8), "100"};
}

class IntegrityFixture : public TaskValueObserver, public DataflowFixture {
 public:
  explicit IntegrityFixture(Duration scrub_pause = 24h)
      : DataflowFixture({.host = {.limits = {.scrub_pause = scrub_pause}, .has_private_memory = true},
                         .executor = {.min_task_duration = 1ms, .max_task_duration = 1ms},
                         .wrap_executor = [this](Executor& executor, EventLoop& /*loop*/) {
                           return wrap_executor(std::make_unique<ForwardingExecutor>(executor));
                         }}) {}

  ProgramUid submit_ring(bool is_durable = false) {
    return submit_module("hashed_ring", list_ring_arguments(), is_durable);
  }

  /// Damages the value that has `role` after `skipped_count` others. No shard reverts for a value of an audit, so the
  /// next one is then damaged too.
  void damage_task_value(Role damaged_role, size_t skipped_count) {
    on_value = [this, damaged_role, skipped_count](Role role, const Buffer& value) mutable {
      if (role == damaged_role && skipped_count-- == 0) {
        skipped_count = is_audit_value ? 0 : SIZE_MAX;
        flip_bit(value, value.size() * 8 - 1);
      }
    };
  }

  /// Damages the first byte of `text` in each record of site `index`, and returns the number of such records.
  size_t damage_records(size_t index, std::string_view text) {
    size_t damaged_count = 0;
    for (const Buffer& part : list_record_parts(cluster.get_site(index))) {
      if (const size_t offset = part.as_string_view().find(text); offset != std::string_view::npos) {
        flip_bit(part, offset * 8);
        ++damaged_count;
      }
    }
    return damaged_count;
  }

  size_t damage_all_replicas(std::string_view text) {
    return damage_records(0, text) + damage_records(1, text) + damage_records(2, text);
  }

  uint64_t sum_counter(uint64_t ReplicationCounters::*counter) {
    uint64_t sum = 0;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      sum += cluster.is_running(index) ? cluster.get_site(index).get_report().replication.*counter : 0;
    }
    return sum;
  }

  uint64_t count_fault_point(std::string_view name) { return simulator.get_fault_point_count(name); }

  Simulator& simulator = cluster.get_simulator();
};

const std::string& get_ring_output() {
  static const std::string kOutput = [] {
    IntegrityFixture fixture;
    return fixture.wait_for_output(fixture.submit_ring());
  }();
  EXPECT_THAT(kOutput, testing::Not(testing::StartsWith("error")));
  return kOutput;
}

class DamagedTaskValue : public testing::TestWithParam<std::tuple<Role, bool>> {};

TEST_P(DamagedTaskValue, IsRepairedAndTheProgramDoesNotRestart) {
  const auto [role, is_durable] = GetParam();
  IntegrityFixture fixture;
  fixture.damage_task_value(role, role == Role::kOutput ? 2 : 301);
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_ring(is_durable)), get_ring_output());
  // A site exits if the value is also in a pending write to its disk, and its counters are then lost.
  EXPECT_GE(fixture.count_fault_point("integrity.rollback_started"), 1);
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

INSTANTIATE_TEST_SUITE_P(Integrity, DamagedTaskValue,
                         testing::Combine(testing::Values(Role::kArguments, Role::kToken, Role::kItem,
                                                          Role::kWrittenItem, Role::kSentToken, Role::kOutput),
                                          testing::Bool()));

// A speculative task starts before its last token, whose arguments are then compared with the damaged ones.
TEST(Integrity, DamagedArgumentsOfAWaitingFrameFailNoProgram) {
  for (size_t skipped_count = 20; skipped_count < 32; ++skipped_count) {
    IntegrityFixture fixture;
    fixture.damage_task_value(Role::kArguments, skipped_count);
    EXPECT_EQ(fixture.wait_for_output(fixture.submit_ring()), get_ring_output()) << skipped_count;
  }
}

TEST(Integrity, AuditorDecodesNoDamagedRecord) {
  for (size_t index = 0; index < 3; ++index) {
    SimulatedClusterOptions options{.host = {.limits = {.audit_fraction = 0.5}, .has_private_memory = true},
                                    .executor = {.min_task_duration = 5ms, .max_task_duration = 100ms}};
    options.host.trade_offs.flushes_frequently = true;
    options.host.link_mbit = 100;
    DataflowFixture fixture(options);
    const ProgramUid program = fixture.submit_module("hashed_ring", list_ring_arguments());
    Simulator& simulator = fixture.cluster.get_simulator();
    const auto count_batches = [&] { return simulator.get_fault_point_count("replication.batch_applied"); };
    for (uint64_t count = 0; simulator.run_until([&] { return count_batches() > count; }, 500ms);) {
      count = count_batches();
      Site& site = fixture.cluster.get_site(index);
      for (const auto& [shard, config] : site.get_view().shards) {
        if (config.kind == ShardKind::kRecomputable && config.backup == site.get_report().process) {
          site.get_replica_manager().scan_records(shard, "", [](std::string_view /*key*/, const Message& value) {
            if (!value.attachments.empty() && value.header.is_intact()) {
              flip_bit(value.header, 0);
            }
          });
        }
      }
    }
    EXPECT_EQ(fixture.wait_for_output(program), get_ring_output());
  }
}

TEST(Integrity, TileWithNoSecondCopyIsRecomputed) {
  IntegrityFixture fixture;
  fixture.on_value = [tile_count = 0](Role role, const Buffer& value) mutable {
    if (role == Role::kWrittenItem && value.size() == kTileBytes && ++tile_count == 400) {
      flip_bit(value, 700'000);
    }
  };
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_ring()), get_ring_output());
  EXPECT_GT(fixture.count_fault_point("lineage.task_replayed"), 0);
  EXPECT_EQ(fixture.count_fault_point("attempt.restarted"), 0);
}

TEST(Integrity, DamagedModuleIsRepairedBeforeAnAuditorGetsIt) {
  IntegrityFixture fixture;
  const ProgramUid program = fixture.submit_module("hashed_ring", {"6", "8", "8", "100000"});
  fixture.simulator.run_for(1s);
  ASSERT_GE(fixture.damage_all_replicas("neap_get_module"), 2);
  EXPECT_TRUE(fixture.client.run_request<catalog::ItemReply>(catalog::GetModule{program}).value.is_intact());
  EXPECT_EQ(fixture.count_fault_point("checkpoint.started"), 0) << "the request has waited for another repair";
}

TEST(Integrity, NamedItemThatIsDamagedOnBothReplicasIsServedFromTheDisk) {
  for (const size_t size : {100, 5000, 3 << 20}) {
    IntegrityFixture fixture;
    const std::string value = std::string(size, 'v') + "marker";
    put_item(fixture.client, "name", value, Uid{1, size});
    ASSERT_EQ(fixture.damage_all_replicas("marker"), 2);
    // The primary's state machine has a copy of its own of a small value, and its successor decodes the record.
    for (size_t index = 0; index < 3; ++index) {
      EXPECT_TRUE(get_item(fixture.client, "name") == value);
      fixture.cluster.restart_site(index);
      ASSERT_TRUE(fixture.cluster.wait_until_stable());
    }
    EXPECT_TRUE(get_item(fixture.client, "name") == value);
    EXPECT_GE(fixture.count_fault_point("integrity.record_repaired"), 1);
  }
}

TEST(Integrity, ScrubbingRepairsIdleDurableReplicasWithNoRollback) {
  IntegrityFixture fixture(kDefaultSiteLimits.scrub_pause);
  put_item(fixture.client, "name", std::string(5000, 'v') + "marker", Uid{1, 1});
  ASSERT_EQ(fixture.damage_all_replicas("marker"), 2);
  fixture.simulator.run_for(2 * kDefaultSiteLimits.scrub_pause);
  EXPECT_EQ(fixture.sum_counter(&ReplicationCounters::checksum_mismatch_count), 2);
  EXPECT_EQ(fixture.sum_counter(&ReplicationCounters::repaired_record_count), 2);
  EXPECT_EQ(fixture.sum_counter(&ReplicationCounters::rollback_count), 0);
  EXPECT_EQ(fixture.damage_all_replicas("marker"), 2);
}

/// A recomputable program holds one flushed item, and waits.
class IdleItemFixture : public IntegrityFixture {
 public:
  explicit IdleItemFixture(Duration scrub_pause = 24h) : IntegrityFixture(scrub_pause) {
    simulator.run_for(15s);
    const auto item_counts = read_counter(&EngineCounters::private_item_count);
    primary_index = std::ranges::max_element(item_counts) - item_counts.begin();
  }

  size_t damage_primary() { return damage_records(primary_index, kPattern); }
  size_t damage_backup() {
    return damage_records((primary_index + 1) % 3, kPattern) + damage_records((primary_index + 2) % 3, kPattern);
  }

  void expect_right_output() {
    put_item(client, "resume", "1", Uid{1, 1});
    EXPECT_EQ(wait_for_output(program), "0 bytes differ\n");
  }

  static constexpr std::string_view kPattern = "intact; intact; ";
  ProgramUid program = submit_module("patterned_item", {"hold"});
  size_t primary_index = 0;
};

TEST(Integrity, FlushedItemIsRepairedFromTheBackup) {
  IdleItemFixture fixture;
  ASSERT_EQ(fixture.damage_primary(), 1);
  fixture.expect_right_output();
  EXPECT_EQ(fixture.sum_counter(&ReplicationCounters::repaired_record_count), 1);
  EXPECT_EQ(get_program(fixture.client, fixture.program).attempt_number, 1);
}

TEST(Integrity, ScrubbedBackupSurvivesTheCrashOfThePrimary) {
  IdleItemFixture fixture(kDefaultSiteLimits.scrub_pause);
  ASSERT_EQ(fixture.damage_backup(), 1);
  fixture.simulator.run_for(2 * kDefaultSiteLimits.scrub_pause);
  fixture.cluster.kill_site(fixture.primary_index);
  fixture.expect_right_output();
  EXPECT_EQ(get_program(fixture.client, fixture.program).attempt_number, 1);
}

TEST(Integrity, DamagedBackupIsNotReplicatedWhenThePrimaryLeaves) {
  IdleItemFixture fixture;
  ASSERT_EQ(fixture.damage_backup(), 1);
  fixture.cluster.stop_site(fixture.primary_index);
  ASSERT_TRUE(fixture.cluster.wait_until_exited(fixture.primary_index));
  fixture.expect_right_output();
  EXPECT_EQ(get_program(fixture.client, fixture.program).attempt_number, 1);
}

TEST(Integrity, ProgramRollsBackIfBothReplicasAreDamaged) {
  IdleItemFixture fixture;
  ASSERT_EQ(fixture.damage_primary() + fixture.damage_backup(), 2);
  fixture.expect_right_output();
  EXPECT_EQ(fixture.count_fault_point("rollback.resumed"), 1);
}

TEST(Integrity, SiteThatDamagesEveryValueExits) {
  IntegrityFixture fixture;
  fixture.on_value = [&fixture](Role role, const Buffer& value) {
    if (role == Role::kArguments && value.is_intact() &&
        fixture.read_counter(&EngineCounters::frame_count).size() == 3) {
      flip_bit(value, 0);
    }
  };
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_ring()), get_ring_output());
  std::string failures;
  for (size_t index = 0; index < 3; ++index) {
    failures += fixture.cluster.get_host(index).get_storage_failure();
  }
  EXPECT_THAT(failures, testing::HasSubstr("checksum mismatches in a row"));
}

}  // namespace
}  // namespace neap
