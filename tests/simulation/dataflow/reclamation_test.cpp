#include <gtest/gtest-spi.h>

#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

SimulatedClusterOptions make_options(size_t batch_size) {
  return {.seed = 7, .host = {.limits = {.absent_element_batch_size = batch_size}}};
}

/// Returns the peak, over the run of a program, of the records of attempts in all replicas plus the item entries.
uint64_t measure_peak_state(std::string_view module, std::vector<std::string> arguments) {
  DataflowFixture fixture(make_options(16));
  const ProgramUid program = fixture.submit_module(module, std::move(arguments));
  uint64_t peak_count = 0;
  while (get_program(fixture.client, program).state == ProgramInfo::State::kRunning) {
    uint64_t count = 0;
    for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
      Site& site = fixture.cluster.get_site(index);
      count += site.get_report().engine.private_item_count;
      for (const ReplicaStatus& replica : site.get_replica_manager().list_replicas()) {
        site.get_replica_manager().scan_records(replica.shard, "a", [&count](auto&&... /*record*/) { ++count; });
      }
    }
    peak_count = std::max(peak_count, count);
    fixture.cluster.get_simulator().run_for(20ms);
  }
  EXPECT_EQ(get_program(fixture.client, program).state, ProgramInfo::State::kSucceeded);
  EXPECT_GT(peak_count, 0);
  fmt::print("peak state: {} records and entries\n", peak_count);
  return peak_count;
}

TEST(Reclamation, ForkJoinStateIsBoundedAsTasksGrow) {
  EXPECT_LT(measure_peak_state("fibonacci", {"20"}), 2 * measure_peak_state("fibonacci", {"15"}));
}

TEST(Reclamation, PipelineStateIsBoundedAsTasksGrow) {
  EXPECT_LT(measure_peak_state("memory_load", {"singles", "20000", "8"}),
            2 * measure_peak_state("memory_load", {"singles", "2000", "8"}));
}

TEST(Reclamation, ElementsFreedInOrderTakeConstantSpace) {
  EXPECT_LT(measure_peak_state("element_reuse", {"chain", "10000"}),
            2 * measure_peak_state("element_reuse", {"chain", "1000"}));
}

// An expected failure: journal/bugs/interleaved-frees-grow-memory.md.
TEST(ReclamationKnownBug, ElementsFreedByInterleavedChainsTakeConstantSpace) {
  const uint64_t small_count = measure_peak_state("element_reuse", {"lanes", "1000", "2"});
  const uint64_t large_count = measure_peak_state("element_reuse", {"lanes", "10000", "2"});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(large_count, 2 * small_count), "large_count");
}

// An expected failure: journal/bugs/freed-names-leak.md.
TEST(ReclamationKnownBug, ANameThatAProgramHasFreedLeavesNoRecord) {
  DataflowFixture fixture(make_options(16));
  for (const char* action : {"store", "free"}) {
    const ProgramUid program =
        fixture.client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/named_item_programs.so",
                                       .arguments = {action, "job"},
                                       .is_durable = true});
    ASSERT_EQ(fixture.wait_for_output(program), "");
  }
  fixture.cluster.get_simulator().run_for(10min);
  uint64_t record_count = 0;
  for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
    const ReplicaManager& manager = fixture.cluster.get_site(index).get_replica_manager();
    for (const ReplicaStatus& replica : manager.list_replicas()) {
      manager.scan_records(replica.shard, "njob", [&record_count](auto&&... /*record*/) { ++record_count; });
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(record_count, 0), "record_count");
}

TEST(Reclamation, WavefrontStateGrowsWithItsSideAndNotItsArea) {
  EXPECT_LT(measure_peak_state("element_reuse", {"wavefront", "120"}),
            5 * measure_peak_state("element_reuse", {"wavefront", "30"}));
}

TEST(Reclamation, ReclaimedElementsAndAnchorsCanBeReused) {
  DataflowFixture fixture(make_options(2));
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("element_reuse", {"reuse", "100", "3"})),
            "4950\n5050\n5150\n");
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("element_reuse", {"wavefront", "12", "3"})), "0\n1\n2\n");
}

TEST(Reclamation, ReclaimedAnchorRemembersItsFiredKeys) {
  DataflowFixture fixture(make_options(2));
  EXPECT_THAT(fixture.wait_for_output(fixture.submit_module("element_reuse", {"refire", "12", "2"})),
              testing::AllOf(HasSubstr("element 0 "), HasSubstr("gets a token after it has fired")));
}

TEST(Reclamation, ReclaimedElementKeepsItsExactDepth) {
  DataflowFixture fixture(make_options(2));
  const ProgramUid equal_depth = fixture.submit_module("element_reuse", {"race", "100", "52"});
  const ProgramUid greater_depth = fixture.submit_module("element_reuse", {"race", "100", "53"});
  fixture.cluster.get_simulator().run_for(10s);
  EXPECT_THAT(fixture.read_counter(&EngineCounters::private_item_count), testing::Each(testing::Lt(20)));
  fixture.client.put_item("resume", "1");
  EXPECT_THAT(fixture.wait_for_output(equal_depth),
              testing::AllOf(HasSubstr("data race on element 50"), HasSubstr("free_in_order (depth 52)")));
  EXPECT_EQ(fixture.wait_for_output(greater_depth), "0\n");
}

}  // namespace
}  // namespace neap
