#include <gtest/gtest-spi.h>

#include "audit_fixture.h"
#include "repetition/audit/verdict.h"
#include "repetition/task_inputs.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

/// Falsifies the 50th task of site 1 that is an audit, or that is none.
void falsify_one_task(AuditFixture& fixture, bool is_audit) {
  fixture.select_error = [is_audit, count = 0](size_t index, const Task& task) mutable {
    return index == 1 && task.is_audit == is_audit && ++count == 50;
  };
}

TEST(Verdict, BlamesASiteOnlyIfAllOthersAgree) {
  using enum catalog::AuditFinding;
  EXPECT_EQ(judge_results({{1, {9, 9, 8}}, {2, {5}}, {3, {5}}}, 9), (Verdict{kWrongResult, {{1, 3}}}));
  EXPECT_EQ(judge_results({{1, {5}}, {2, {9}}, {3, {5}}}, 5), (Verdict{kConfirmed, {{2, 1}}}));
  EXPECT_EQ(judge_results({{1, {5, 9}}, {2, {5}}}, 9), (Verdict{kWrongResult, {{1, 1}}}));
  EXPECT_EQ(judge_results({{1, {9}}, {2, {5}}}, 9), Verdict{kUndecided});
  EXPECT_EQ(judge_results({{1, {9}}, {2, {5}}, {3, {6}}}, 9), Verdict{kImpureModule});
  EXPECT_EQ(judge_results({{1, {9}}, {2, {5}}, {3, {5, 9}}}, 9), Verdict{kImpureModule});
}

TEST(Verdict, BlamesTwoSitesOnlyIfThreeOthersAlwaysAgreeAndTheyNever) {
  using enum catalog::AuditFinding;
  EXPECT_EQ(judge_results({{1, {9, 8}}, {2, {7}}, {3, {5}}, {4, {5}}, {5, {5}}}, 9),
            (Verdict{kWrongResult, {{1, 2}, {2, 1}}}));
  EXPECT_EQ(judge_results({{1, {9, 5}}, {2, {7}}, {3, {5}}, {4, {5}}, {5, {5}}}, 9), Verdict{kImpureModule});
  EXPECT_EQ(judge_results({{1, {9}}, {2, {7}}, {3, {5}}, {4, {5}}}, 9), Verdict{kImpureModule});
}

TEST(Audit, DamageAfterATaskDoesNotChangeItsDigest) {
  for (const size_t size : {size_t{8}, kMinAttachmentBytes}) {
    TaskResult result{.outputs = {{"key", Buffer::copy_from(std::string(size, 'a'))}}};
    result.outputs[0].value.add_checksums();
    const uint64_t digest = compute_result_digest(result);
    *result.outputs[0].value.get_mutable_data() ^= std::byte{1};
    EXPECT_THAT(compute_result_digest(result), testing::AnyOf(digest, kNoDigest));
  }
}

TEST(Audit, RepeatsOnePercentOfTheTaskTimeWithoutSendingTiles) {
  for (const int cell_count : {64, 32'768}) {
    AuditFixture fixture(4);
    fixture.run_program(AuditFixture::make_ring(1000, cell_count));
    EXPECT_NEAR(
        fixture.sum_counter(&EngineCounters::audit_run_time_ns) / fixture.sum_counter(&EngineCounters::run_time_ns),
        0.01, 0.003);
    // Each of the four sites sends the inputs of a few required audits, however long the program is.
    const double required_count = fixture.cluster.get_simulator().get_fault_point_count("audit.required");
    EXPECT_LE(required_count, 4 * 4);
    EXPECT_LT(fixture.sum_counter(&EngineCounters::audit_sent_bytes) - required_count * cell_count * sizeof(int64_t),
              2048 * fixture.sum_counter(&EngineCounters::audited_task_count));
    EXPECT_EQ(fixture.sum_counter(&EngineCounters::audit_mismatch_count), 0);
    EXPECT_EQ(fixture.cluster.get_simulator().get_fault_point_count("lineage.task_logged") > 0, cell_count > 64);
  }
}

TEST(Audit, RepeatsFusedTasksAndBatchesExactly) {
  AuditFixture fixture(3, 1, 1, 100us);
  fixture.run_program({NEAP_MODULE_DIRECTORY "/contended_writers.so", {"update", "500", "4", "1", "8"}});
  const double batch_audit_count = fixture.sum_counter(&EngineCounters::audited_task_count);
  EXPECT_GT(batch_audit_count, 0);
  const Submission fibonacci{NEAP_MODULE_DIRECTORY "/fibonacci.so", {"22"}};
  const std::string expected_output = fixture.run_program(fibonacci);
  EXPECT_EQ(fixture.sum_counter(&EngineCounters::audit_mismatch_count), 0);
  fixture.select_error = [](size_t index, const Task& task) { return index == 1 && task.is_fused(); };
  EXPECT_EQ(fixture.run_program(fibonacci), expected_output);
  EXPECT_THAT(fixture.read_status(&SiteStatus::is_quarantined), ElementsAre(false, true, false));
}

TEST(Audit, SingleWrongResultIsRecomputedWithoutAQuarantine) {
  AuditFixture fixture(3, 1);
  falsify_one_task(fixture, false);
  const Submission ring = AuditFixture::make_ring(200);
  EXPECT_EQ(fixture.run_program(ring), AuditFixture::compute_expected_output(ring));
  EXPECT_EQ(fixture.count_attempts(), 2);
  EXPECT_THAT(fixture.read_status(&SiteStatus::wrong_result_count), ElementsAre(0, 1, 0));
  EXPECT_THAT(fixture.read_status(&SiteStatus::is_quarantined), Each(false));
}

// An expected failure: journal/bugs/rare-wrong-result-escapes-audits.md.
TEST(AuditKnownBug, FindsASingleWrongResultByDefault) {
  const Submission ring = AuditFixture::make_ring(200);
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  int wrong_output_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    AuditFixture fixture(3, SiteLimits().audit_fraction, seed);
    falsify_one_task(fixture, false);
    const std::string output = fixture.run_program({ring.module_path, ring.arguments});
    ASSERT_THAT(output, testing::Not(HasSubstr("error")));
    wrong_output_count += output == expected_output ? 0 : 1;
  }
  fmt::print("{} of 10 outputs are wrong\n", wrong_output_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong_output_count, 0), "wrong_output_count");
}

TEST(Audit, WrongAuditorRestartsNothing) {
  AuditFixture fixture(3, 1);
  falsify_one_task(fixture, true);
  const Submission ring = AuditFixture::make_ring(200);
  EXPECT_EQ(fixture.run_program(ring), AuditFixture::compute_expected_output(ring));
  EXPECT_EQ(fixture.count_attempts(), 1);
  EXPECT_THAT(fixture.read_status(&SiteStatus::wrong_result_count), ElementsAre(0, 1, 0));
}

TEST(Audit, DisputeWithoutAVerdictWithholdsTheOutputAndRecomputes) {
  AuditFixture fixture(4, 1);
  falsify_one_task(fixture, false);
  const Submission ring = AuditFixture::make_ring(200);
  const ProgramUid program = fixture.client.submit_program(ring);
  fixture.wait_for_fault_point("audit.disputed");
  const auto counts = fixture.read_counter(&EngineCounters::audit_mismatch_count);
  bool is_arbitrating = false;
  fixture.select_error = [&](size_t /*index*/, const Task& task) {
    is_arbitrating |= task.perturbation != Perturbation::kNone;
    return 0;
  };
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return is_arbitrating; }, 1min));
  fixture.cluster.kill_site(std::ranges::max_element(counts) - counts.begin());
  EXPECT_EQ(fixture.wait_for_output(program), AuditFixture::compute_expected_output(ring));
  EXPECT_EQ(fixture.cluster.get_simulator().get_fault_point_count("audit.judged"), 0);
}

TEST(Audit, DisputeEndsSoonAfterTheCrashOrLeaveOfAnySite) {
  const Submission ring = AuditFixture::make_ring(2);
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  for (size_t variant = 0; variant < 10; ++variant) {
    AuditFixture fixture(5, SiteLimits().audit_fraction, 1, 1s);
    Simulator& simulator = fixture.cluster.get_simulator();
    fixture.select_error = [count = 0](size_t /*index*/, const Task& /*task*/) mutable { return ++count == 1; };
    const ProgramUid program = fixture.client.submit_program({ring.module_path, ring.arguments});
    fixture.wait_for_fault_point("audit.disputed");
    simulator.run_for(1s);
    variant % 2 == 0 ? fixture.cluster.kill_site(variant / 2) : fixture.cluster.stop_site(variant / 2);
    const TimePoint start_time = simulator.get_time();
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("attempt.restarted") > 0; }, 1h));
    EXPECT_LT((simulator.get_time() - start_time) / 1s, 30) << variant;
    fixture.client.wait_for_program(program, 1h);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output) << variant;
  }
}

TEST(Audit, FaultySiteIsQuarantinedUntilItIsReadmitted) {
  AuditFixture fixture(4);
  SimulatedCluster& cluster = fixture.cluster;
  fixture.break_site(2);
  const Submission ring = AuditFixture::make_ring(300, 8192);
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  EXPECT_EQ(fixture.run_program(ring), expected_output);

  cluster.stop_site(2);
  ASSERT_TRUE(cluster.wait_until_exited(2));
  EXPECT_THAT(fixture.read_status(&SiteStatus::is_quarantined), ElementsAre(false, false, true, false));
  for (size_t index = 0; index < 4; ++index) {
    cluster.restart_site(index);
  }
  ASSERT_TRUE(cluster.wait_until_stable());
  EXPECT_EQ(fixture.run_program(ring), expected_output);
  EXPECT_EQ(fixture.read_counter(&EngineCounters::committed_frame_count)[2], 0);
  EXPECT_EQ(fixture.read_counter(&EngineCounters::audited_task_count)[2], 0);

  fixture.break_site(SIZE_MAX);
  await_success(fixture.client.start_request(client_protocol::ReadmitSite{"site2:7000"}));
  EXPECT_THAT(fixture.read_status(&SiteStatus::wrong_result_count), Each(0));
  EXPECT_EQ(fixture.run_program(ring), expected_output);
  EXPECT_GT(fixture.read_counter(&EngineCounters::committed_frame_count)[2], 0);
}

TEST(Audit, QuarantineRecomputesOtherProgramsThatUsedTheSite) {
  AuditFixture fixture(4);
  const Submission ring = AuditFixture::make_ring(2000);
  fixture.last_program = fixture.client.submit_program(ring);
  fixture.cluster.get_simulator().run_for(1s);
  const ProgramUid other_program = fixture.client.submit_program(ring);
  fixture.select_error = [&](size_t index, const Task& task) { return index == 2 && task.program == other_program; };
  EXPECT_EQ(fixture.wait_for_output(fixture.last_program), fixture.wait_for_output(other_program));
  EXPECT_EQ(fixture.count_attempts(), 2);
}

TEST(Audit, OutputIsRefusedAfterALateVerdictAgainstIt) {
  AuditFixture fixture(4);
  fixture.run_program(AuditFixture::make_ring(2));
  fixture.client.run_request<catalog::Done>(
      catalog::ReportAudit{fixture.last_program, 1, 1, catalog::AuditFinding::kWrongResult, "the late verdict"});
  EXPECT_THAT([&] { fixture.wait_for_output(fixture.last_program); },
              testing::ThrowsMessage<std::exception>(HasSubstr("the late verdict")));
}

TEST(Audit, OnlyUnverifiedOutputsOfAQuarantinedSiteAreRefused) {
  AuditFixture fixture(3);
  Submission ring = AuditFixture::make_ring(100);
  const std::string expected_output = fixture.run_program(ring);
  const ProgramUid earlier_program = fixture.last_program;
  fixture.cluster.add_site();
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  fixture.run_program(ring);
  const ProgramUid unverified_program = fixture.last_program;
  ring.is_verified = true;
  fixture.run_program(ring);
  const ProgramUid verified_program = fixture.last_program;

  fixture.break_site(3);
  fixture.run_program(AuditFixture::make_ring(300));
  ASSERT_THAT(fixture.read_status(&SiteStatus::is_quarantined), ElementsAre(false, false, false, true));
  EXPECT_THAT([&] { fixture.wait_for_output(unverified_program); },
              testing::ThrowsMessage<ClientError>(HasSubstr("site3:7000, which is quarantined")));
  EXPECT_EQ(fixture.wait_for_output(earlier_program), expected_output);
  EXPECT_EQ(fixture.wait_for_output(verified_program), expected_output);
}

TEST(Audit, ImpureModuleFailsAndQuarantinesNoSite) {
  for (const uint64_t inverse_rate : {2, 10, 50, 200}) {
    AuditFixture fixture(4, 0.1);
    fixture.select_error = [&](size_t /*index*/, const Task& /*task*/) {
      return fixture.cluster.get_simulator().generate_random() % inverse_rate == 0;
    };
    for (int count = 0; count < 10; ++count) {
      EXPECT_THAT(fixture.run_program(AuditFixture::make_ring(1000)), HasSubstr("is impure"));
    }
    EXPECT_THAT(fixture.read_status(&SiteStatus::is_quarantined), Each(false)) << inverse_rate;
  }
}

TEST(Audit, TwoFaultySitesDoNotFailAProgramAsImpure) {
  const Submission ring = AuditFixture::make_ring(100);
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    AuditFixture fixture(5, SiteLimits().audit_fraction, seed);
    fixture.select_error = [](size_t index, const Task& /*task*/) { return index < 3 ? 0 : index; };
    EXPECT_EQ(fixture.run_program({ring.module_path, ring.arguments}), expected_output) << seed;
    const std::vector counts = fixture.read_status(&SiteStatus::wrong_result_count);
    EXPECT_EQ(counts[0] + counts[1] + counts[2], 0) << seed;
  }
}

TEST(Audit, TwoSitesThatDisagreeFailTheProgramAndBlameNeither) {
  AuditFixture fixture(2);
  fixture.break_site(1);
  EXPECT_THAT(fixture.run_program(AuditFixture::make_ring(300)), HasSubstr("no third site"));
  EXPECT_THAT(fixture.read_status(&SiteStatus::wrong_result_count), Each(0));
}

}  // namespace
}  // namespace neap
