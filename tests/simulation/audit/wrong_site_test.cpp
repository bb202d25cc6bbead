// A site that computes wrongly must not fail a program, even a durable one or in a pool of two.
#include <gtest/gtest-spi.h>

#include "audit_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr int kLastRound = 99;

std::string encode_counter(char value) { return value + std::string(sizeof(uint64_t) - 1, '\0'); }

/// Submits a durable program in which site 1 falsifies its 50th task that sends a value. A join has none to falsify.
ProgramUid submit_counted_rounds(AuditFixture& fixture, int change_round, const std::string& change) {
  fixture.select_error = [count = 0](size_t index, const Task& task) mutable {
    return index == 1 && !task.is_audit && task.slots.empty() && ++count == 50;
  };
  fixture.client.put_item("counter", encode_counter(0));
  fixture.last_program = fixture.client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/counted_rounds.so",
                                                        .arguments = {std::to_string(change_round), change},
                                                        .is_durable = true});
  return fixture.last_program;
}

class DurableWrongResult : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Changes, DurableWrongResult, testing::Values("assign", "accumulate", "update"));

TEST_P(DurableWrongResult, RestartsAProgramThatHasChangedNoNamedItem) {
  AuditFixture fixture(3, 1);
  EXPECT_EQ(fixture.wait_for_output(submit_counted_rounds(fixture, kLastRound, GetParam())), "done");
  EXPECT_EQ(fixture.count_attempts(), 2);
  EXPECT_EQ(get_item(fixture.client, "counter"), encode_counter(1));
}

TEST_P(DurableWrongResult, FailsAProgramThatHasChangedANamedItem) {
  AuditFixture fixture(3, 1);
  EXPECT_THAT(fixture.wait_for_output(submit_counted_rounds(fixture, 0, GetParam())),
              HasSubstr("error: site1:7000 computed a wrong result of"));
  EXPECT_EQ(fixture.count_attempts(), 1);
  EXPECT_EQ(get_item(fixture.client, "counter"), encode_counter(1));
}

TEST_P(DurableWrongResult, AppliesAChangeOnceIfItRacesWithTheStopAndACrash) {
  std::set<uint32_t> attempt_counts;
  for (int round = 1; round <= 30; ++round) {
    AuditFixture fixture(3, 1, round);
    const ProgramUid program = submit_counted_rounds(fixture, round, GetParam());
    fixture.wait_for_fault_point("attempt.restart_pending");
    fixture.cluster.get_simulator().run_for(round % 10 * 2ms);
    fixture.cluster.kill_site(round % 3);
    fixture.cluster.restart_site(round % 3);
    const bool has_succeeded = fixture.wait_for_output(program) == "done";
    attempt_counts.insert(fixture.count_attempts());
    EXPECT_EQ(has_succeeded, fixture.count_attempts() > 1) << round;
    EXPECT_EQ(get_item(fixture.client, "counter"), encode_counter(1)) << round;
  }
  EXPECT_THAT(attempt_counts, testing::ElementsAre(1, 2));
}

TEST(DurableRestart, ACancellationPreventsIt) {
  AuditFixture fixture(3, 1);
  const ProgramUid program = submit_counted_rounds(fixture, kLastRound, "assign");
  fixture.wait_for_fault_point("attempt.restart_pending");
  cancel_program(fixture.client, program);
  EXPECT_NE(fixture.wait_for_output(program), "done");
  EXPECT_EQ(fixture.count_attempts(), 1);
}

// Expected to fail: journal/bugs/wrong-site-fails-program.md.
TEST(KnownBug, WrongSiteFailsNoDurableProgramThatHasChangedANamedItem) {
  AuditFixture fixture(3, 1);
  const std::string output = fixture.wait_for_output(submit_counted_rounds(fixture, 0, "assign"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, "done"), "a durable program is not recomputed");
}

TEST(PoolOfTwo, AProgramWaitsForAThirdSiteToSettleADispute) {
  for (const bool is_durable : {false, true}) {
    AuditFixture fixture(2);
    fixture.break_site(1);
    Submission ring = AuditFixture::make_ring(300);
    ring.is_durable = is_durable;
    const ProgramUid program = fixture.client.submit_program(ring);
    fixture.wait_for_fault_point("audit.third_site_awaited");
    for (size_t index = 0; index < 2; ++index) {
      fixture.cluster.get_simulator().run_for(20s);
      fixture.cluster.kill_site(index);
      fixture.cluster.restart_site(index);
    }
    fixture.cluster.get_simulator().run_for(1min);
    EXPECT_THAT(explain_program(fixture.client, program).at(0), HasSubstr("waits for a third site"));
    fixture.cluster.add_site();
    EXPECT_EQ(fixture.wait_for_output(program), AuditFixture::compute_expected_output(ring)) << is_durable;
  }
}

TEST(PoolOfTwo, AWaitEndsIfTheFaultySiteIsReplaced) {
  // Site 2 has no workers, and keeps the quorum.
  DataflowFixture fixture(
      {.configure_site = [](size_t index, MembershipOptions& options) { options.worker_count = index == 2 ? 0 : 1; },
       .select_error = [](size_t index, const Task& /*task*/) { return index == 1; }});
  const Submission ring = AuditFixture::make_ring(300);
  const ProgramUid program = fixture.client.submit_program(ring);
  fixture.cluster.get_simulator().run_for(1min);
  ASSERT_THAT(explain_program(fixture.client, program).at(0), HasSubstr("waits for a third site"));
  fixture.cluster.stop_site(1);
  fixture.cluster.get_simulator().run_for(1min);
  fixture.cluster.add_site();
  EXPECT_EQ(fixture.wait_for_output(program), AuditFixture::compute_expected_output(ring));
}

TEST(PoolOfTwo, AnImpureModuleFailsWithoutAWait) {
  AuditFixture fixture(2);
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.select_error = [&](size_t /*index*/, const Task& /*task*/) { return simulator.generate_random() % 16; };
  EXPECT_THAT(fixture.run_program(AuditFixture::make_ring(300)), HasSubstr("is impure"));
  EXPECT_EQ(simulator.get_fault_point_count("audit.third_site_awaited"), 0);
}

}  // namespace
}  // namespace neap
