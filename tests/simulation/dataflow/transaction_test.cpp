// Tasks are serializable, they finish under contention, and their pins do not keep items from clients.
#include <fmt/format.h>

#include "dataflow_fixture.h"
#include "neap/detail/array_signature.h"
#include "random_plan.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kSlowTaskDuration = 10min;

class TransactionFixture : public DataflowFixture {
 public:
  explicit TransactionFixture(uint64_t seed = 0)
      : DataflowFixture({.seed = seed,
                         .site_count = 4,
                         .executor = {.min_task_duration = 1ms,
                                      .max_task_duration = 5ms,
                                      .adjust_duration = [](std::string_view name, Duration drawn) {
                                        return name.ends_with("slowly")
                                                   ? kSlowTaskDuration
                                                   : drawn / (name.ends_with("start_tile") ? 100 : 1);
                                      }}}) {
    put_counter(0);
  }

  ProgramUid submit_case(const std::string& name, uint32_t count = 1, bool is_durable = true) {
    return submit_module("transaction_cases", {name, std::to_string(count)}, is_durable);
  }

  ProgramUid submit_transfers(uint32_t index, uint32_t step_count, bool is_writer) {
    return submit_module(
        "account_transfers",
        {std::to_string(index), std::to_string(step_count), "16", std::to_string(index), is_writer ? "1" : "0"},
        is_writer);
  }

  void put_counter(int64_t value) { client.put_item("counter", {reinterpret_cast<const char*>(&value), sizeof value}); }

  int64_t get_counter() {
    int64_t value = 0;
    get_item(client, "counter").copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  /// Gives each durable shard a program that never ends, so that it keeps named items and their permissions.
  void occupy_shards() {
    for (int index = 0; index < 24; ++index) {
      submit_module("named_item_programs", {"await", "absent"}, true);
    }
  }

  /// Returns the outputs or errors of `count` concurrent programs that each accumulate 1 into the item `name`.
  std::vector<std::string> accumulate_into(const std::string& name, size_t count) {
    std::vector<ProgramUid> programs(count);
    std::ranges::generate(programs, [&] { return submit_module("named_item_programs", {"accumulate", name}, true); });
    std::vector<std::string> outputs(count);
    std::ranges::transform(programs, outputs.begin(), [this](const auto& program) { return wait_for_output(program); });
    return outputs;
  }

  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }
};

TEST(Transactions, ReadThenWriteLosesNoUpdate) {
  for (const std::string method : {"assign", "write_range", "write"}) {
    TransactionFixture fixture;
    std::vector<ProgramUid> programs(4);
    std::ranges::generate(programs, [&] { return fixture.submit_case(method, 100); });
    for (const ProgramUid& program : programs) {
      EXPECT_EQ(fixture.wait_for_output(program), "");
    }
    EXPECT_EQ(fixture.get_counter(), 400) << method;
  }
}

TEST(Transactions, TasksSeeConsistentAccountsAndFinishDuringEndlessTransfers) {
  for (const bool is_writer : {false, true}) {
    TransactionFixture fixture;
    for (uint32_t index = 0; index < 3; ++index) {
      fixture.submit_transfers(index, UINT32_MAX, true);
    }
    EXPECT_EQ(fixture.wait_for_output(fixture.submit_transfers(3, 100, is_writer)), "done");
    EXPECT_THAT(list_programs(fixture.client), testing::Each(testing::Field(&ProgramInfo::error, "")));
  }
}

TEST(Transactions, CommutativeWritesOfTwoPrivateItemsAreConsistent) {
  TransactionFixture fixture;
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_case("commutative_transfers", 200, false)), "");
}

TEST(Transactions, TaskNeverLoopsOnInconsistentPrivateItems) {
  TransactionFixture fixture;
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_case("looping_transfers", 200, false)), "");
}

class JobQueue : public testing::TestWithParam<std::string> {};

TEST_P(JobQueue, DiscardedRunLeavesNoTrace) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    DataflowFixture fixture({.seed = seed, .site_count = 4, .executor = {.max_task_duration = 1ms}});
    const bool is_named = seed % 3 == 0;
    const ProgramUid program = fixture.submit_module("job_queue", {GetParam(), "200", is_named ? "1" : "0"}, is_named);
    EXPECT_EQ(fixture.wait_for_output(program), "100") << "seed " << seed;
  }
}

// A consumer loses the counter while it waits for a worker behind another program's task.
TEST(Transactions, ConsumerThatHasLostItsTicketSeesNoJob) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    DataflowFixture fixture({.seed = seed,
                             .site_count = 4,
                             .executor = {.min_task_duration = 2ms,
                                          .max_task_duration = 20ms,
                                          .adjust_duration = [](std::string_view name, Duration drawn) {
                                            return name.ends_with("slowly") ? 400 * drawn : drawn;
                                          }}});
    const ProgramUid program = fixture.submit_module("job_queue", {"write", "100"});
    for (int index = 0; index < 10; ++index) {
      fixture.cluster.get_simulator().run_for(500ms);
      fixture.submit_module("transaction_cases", {"run_slowly", "2"});
    }
    EXPECT_EQ(fixture.wait_for_output(program), "50") << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Methods, JobQueue, testing::Values("read", "read_and_add", "write", "commute"));

// 6,000 tasks contend for eight items, and read others out of order between their commutative writes.
TEST(Transactions, ContendedPrivateItemsCauseFewRerunsAndTimeouts) {
  const random_plan::Plan plan{7, 30, 200};
  DataflowFixture fixture({.site_count = 6});
  const ProgramUid program = fixture.submit_module("random_program", {"7", "30", "200"}, /*is_durable=*/true);
  EXPECT_EQ(fixture.wait_for_output(program), std::to_string(random_plan::compute_expected_hash(plan)));
  const Simulator& simulator = fixture.cluster.get_simulator();
  EXPECT_LT(simulator.get_fault_point_count("run.stale"), plan.round_count * plan.task_count / 10);
  EXPECT_LT(simulator.get_fault_point_count("pin.timed_out"), plan.round_count);
}

TEST(Transactions, ContendedPrivateItemsRunAtATenthOfTheWorkersRate) {
  constexpr int kSiteCount = 6;
  DataflowFixture fixture({.site_count = kSiteCount, .executor = {.min_task_duration = 1ms, .max_task_duration = 1ms}});
  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  const ProgramUid program = fixture.submit_module("random_program", {"7", "10", "200"}, /*is_durable=*/true);
  ASSERT_EQ(fixture.wait_for_output(program), std::to_string(random_plan::compute_expected_hash({7, 10, 200})));
  const Duration elapsed_time = fixture.cluster.get_simulator().get_time() - start_time;
  const Duration ideal_time = 1ms * static_cast<int64_t>(get_program(fixture.client, program).task_count) / kSiteCount;
  EXPECT_LT(elapsed_time, 10 * ideal_time);
}

TEST(Transactions, ClientsSeeAndOverwriteTheDeltasThatOtherShardsHold) {
  TransactionFixture fixture;
  fixture.occupy_shards();
  int64_t expected = 0;
  for (int round = 0; round < 6; ++round) {
    EXPECT_THAT(fixture.accumulate_into("counter", 12), testing::Each(""));
    expected += 12;
    if (round % 3 == 1) {
      fixture.put_counter(expected = 1000 * int64_t{round});
    }
    EXPECT_EQ(fixture.get_counter(), expected) << "round " << round;
  }
  // The item leaves the catalog at the start and after each put, and returns for each put.
  EXPECT_EQ(fixture.cluster.get_simulator().get_fault_point_count("ownership.sent"), 5);
}

TEST(Transactions, NoShardAccumulatesIntoAnArrayWithAHeader) {
  TransactionFixture fixture;
  fixture.occupy_shards();
  const std::string array = std::string(internal::kArraySignature) + "a header";
  fixture.client.put_item("array", array);
  EXPECT_THAT(fixture.accumulate_into("array", 12), testing::Each(HasSubstr("NumPy array with a header")));
  EXPECT_EQ(get_item(fixture.client, "array"), array);
}

TEST(Transactions, ReadersOfManyNamedItemsDoNotStallWriters) {
  constexpr uint32_t kAccountCount = 64;
  TransactionFixture fixture;
  fixture.submit_case("read_accounts_forever", kAccountCount, false);
  std::vector<ProgramUid> writers;
  for (const std::string seed : {"0", "1", "2", "3"}) {
    writers.push_back(
        fixture.submit_module("transaction_cases", {"write_accounts", std::to_string(kAccountCount), seed}, true));
  }
  Simulator& simulator = fixture.cluster.get_simulator();
  Duration max_latency{};
  for (uint32_t index = 0; index < 300; ++index) {
    fixture.run_for(20ms);
    const TimePoint start_time = simulator.get_time();
    fixture.client.put_item(fmt::format("account{}", simulator.generate_random() % kAccountCount), "8 bytes.");
    max_latency = std::max(max_latency, simulator.get_time() - start_time);
  }
  EXPECT_LT(max_latency, 2s);
  for (const ProgramUid& writer : writers) {
    EXPECT_EQ(fixture.wait_for_output(writer), "");
  }
}

TEST(Transactions, TasksThatReadTheItemsThatEachOtherWritesFinish) {
  TransactionFixture fixture;
  std::vector<ProgramUid> programs;
  for (uint32_t index = 0; index < 8; ++index) {
    programs.push_back(fixture.submit_case("write_totals", index));
  }
  for (const ProgramUid& program : programs) {
    EXPECT_EQ(fixture.wait_for_output(program), "");
  }
  // After one timeout, a frame reserves all eight items in order. Each program has 20 frames.
  EXPECT_LE(fixture.cluster.get_simulator().get_fault_point_count("pin.timed_out"), 20 * programs.size());
}

TEST(Transactions, AwaitedItemExistsAlthoughAClientDeletesIt) {
  TransactionFixture fixture;
  delete_item(fixture.client, "counter");  // The next put wakes more frames than can start before the next delete.
  const ProgramUid program = fixture.submit_case("await", 500, false);
  for (int round = 0; round < 100; ++round) {
    delete_item(fixture.client, "counter");
    fixture.run_for(10ms);
    fixture.put_counter(round);
    fixture.run_for(10ms);
  }
  EXPECT_EQ(fixture.wait_for_output(program), "");
}

TEST(Transactions, BatchCommitsAlthoughItsFramesTakeTheItemAway) {
  TransactionFixture fixture;
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_case("spawning_updates", 20, false)), std::to_string(2 * 64 * 20));
}

TEST(Transactions, TaskThatWaitsForAWorkerBlocksNoClient) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TransactionFixture fixture(seed);
    for (int index = 0; index < 4; ++index) {
      fixture.submit_case("write_forever");
    }
    fixture.client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/named_item_programs.so",
                                   .arguments = {"loop"},
                                   .deadline = std::chrono::system_clock::time_point(1h)});
    for (int round = 0; round < 4; ++round) {
      fixture.run_for(500ms);
      fixture.put_counter(1'000'000);
      EXPECT_GE(fixture.get_counter(), 1'000'000);
    }
  }
}

TEST(Transactions, SuspendedTaskThatWaitsForAWorkerBlocksNoClient) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TransactionFixture fixture(seed);
    for (int index = 0; index < 4; ++index) {
      fixture.submit_case("write_undeclared_forever");
    }
    fixture.run_for(500ms);
    fixture.submit_case("run_slowly", 16);
    for (int round = 0; round < 4; ++round) {
      fixture.run_for(2s);
      fixture.put_counter(1'000'000);
      EXPECT_GE(fixture.get_counter(), 1'000'000);
    }
  }
}

TEST(Transactions, ClientsReadAnItemThatALongTaskWrites) {
  TransactionFixture fixture;
  const std::array programs{fixture.submit_case("write_slowly"), fixture.submit_case("assign")};
  fixture.run_for(1s);
  const int64_t saved_value = fixture.get_counter();
  const ProgramUid queued_writer = fixture.submit_case("assign");
  for (int round = 0; round < 3; ++round) {
    fixture.run_for(1s);
    EXPECT_EQ(fixture.get_counter(), saved_value);
    EXPECT_EQ(list_items(fixture.client).size(), 1);
  }
  fixture.run_for(kSlowTaskDuration);
  for (const ProgramUid& program : {programs[0], programs[1], queued_writer}) {
    EXPECT_EQ(fixture.wait_for_output(program), "");
  }
  EXPECT_EQ(fixture.get_counter(), 3);
}

TEST(Transactions, EndOfAnotherProgramDoesNotRepeatALongTask) {
  TransactionFixture fixture;
  fixture.submit_case("increment_slowly");
  fixture.run_for(kSlowTaskDuration + 1min);  // The task has read the counter, and runs for as long again.
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_case("commutative_transfers", 50)), "");
  fixture.run_for(kSlowTaskDuration);
  EXPECT_EQ(fixture.get_counter(), 1);
}

TEST(Transactions, LongTaskDoesNotStallUpdatesOfAnotherProgram) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TransactionFixture fixture(seed);
    const ProgramUid program = fixture.submit_module("contended_writers", {"update", "20", "200", "1", "16", "spawns"});
    fixture.run_for(200ms);
    fixture.submit_case("run_slowly", 3, false);
    fixture.run_for(1min);
    EXPECT_EQ(get_program(fixture.client, program).state, ProgramInfo::State::kSucceeded)
        << fmt::format("seed {}: {}", seed, fmt::join(explain_program(fixture.client, program), "; "));
  }
}

TEST(Transactions, LongTaskDoesNotStallAStencilOfAnotherProgram) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    TransactionFixture fixture(seed);
    const ProgramUid program = fixture.submit_module("hashed_ring", {"16", "64", "8", "100000"});
    fixture.run_for(5s);
    fixture.submit_case("run_slowly", 1, false);
    fixture.run_for(10s);
    for (int interval = 0; interval < 8; ++interval) {
      const uint64_t task_count = get_program(fixture.client, program).task_count;
      fixture.run_for(5s);
      EXPECT_GT(get_program(fixture.client, program).task_count, task_count + 100) << "seed " << seed;
    }
  }
}

TEST(Transactions, CatalogKnowsANameBeforeTheTaskThatCreatesItCommits) {
  TransactionFixture fixture;
  size_t record_count = 0;
  fixture.cluster.get_simulator().set_fault_point_hook([&](const SimulatedHost& /*host*/, std::string_view name) {
    for (size_t index = 0; name == "frame.committed" && index < fixture.cluster.get_site_count(); ++index) {
      auto& replicas = fixture.cluster.get_site(index).get_replica_manager();
      for (const ReplicaStatus& replica : replicas.list_replicas()) {
        replicas.scan_records(replica.shard, "ncreated", [&](auto&&... /*record*/) { ++record_count; });
      }
    }
  });
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("named_item_programs", {"store", "created"}, true)), "");
  EXPECT_GE(record_count, 2);
}

TEST(Transactions, SealingAnAbsentNamedItemFailsAndLeavesItWritable) {
  TransactionFixture fixture;
  delete_item(fixture.client, "counter");
  EXPECT_THAT(fixture.wait_for_output(fixture.submit_module("named_item_programs", {"seal", "counter"}, true)),
              HasSubstr("which does not exist"));
  fixture.put_counter(7);
  EXPECT_EQ(fixture.get_counter(), 7);
}

}  // namespace
}  // namespace neap
