// Audits are off, so that only verification can find the errors.
#include <bit>
#include <ranges>

#include "audit_fixture.h"
#include "program/run_role.h"
#include "simulation_support/memory_corruptor.h"
#include "task/forwarding_executor.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Submission make_verified_ring() {
  Submission ring = AuditFixture::make_ring(40, 4096);
  ring.is_verified = true;
  return ring;
}

TEST(Verification, RunsEachTaskOnceInEachOfTwoDisjointSets) {
  AuditFixture fixture(6, 0);
  std::map<FrameId, std::set<size_t>> sites_by_frame;
  std::vector<bool> is_entry;
  fixture.select_error = [&](size_t index, const Task& task) {
    sites_by_frame[task.frame].insert(index);
    is_entry.push_back(task.microthread == abi::kEntryMicrothread);
    return 0;
  };
  EXPECT_EQ(fixture.run_program(make_verified_ring()), AuditFixture::compute_expected_output(make_verified_ring()));
  // Some set of three sites has run one of the two executions of every frame.
  size_t half_count = 0;
  for (unsigned mask = 0; mask < 1U << 6U; ++mask) {
    const auto is_divided = [mask](const std::set<size_t>& sites) {
      return sites.size() == 2 && (mask >> *sites.begin() & 1U) != (mask >> *sites.rbegin() & 1U);
    };
    half_count += std::popcount(mask) == 3 && std::ranges::all_of(std::views::values(sites_by_frame), is_divided);
  }
  EXPECT_GE(half_count, 2);
  EXPECT_EQ(std::count(is_entry.begin(), is_entry.begin() + std::ssize(is_entry) / 10, true), 2)
      << "they overlap in time";
  EXPECT_THAT(fixture.read_counter(&EngineCounters::committed_frame_count), testing::Each(testing::Gt(0)));
  EXPECT_EQ(fixture.sum_counter(&EngineCounters::committed_frame_count), 2 * (1 + 24 * 41));
}

TEST(Verification, OutvotesAnyOneFaultySite) {
  const std::string expected_output = AuditFixture::compute_expected_output(make_verified_ring());
  for (const size_t site_count : {3, 4, 5}) {
    for (size_t faulty_index = 0; faulty_index < site_count; ++faulty_index) {
      AuditFixture fixture(site_count, 0);
      fixture.break_site(faulty_index);
      EXPECT_EQ(fixture.run_program(make_verified_ring()), expected_output);
      const bool has_taken_part = fixture.read_counter(&EngineCounters::committed_frame_count)[faulty_index] > 0;
      EXPECT_EQ(fixture.count_attempts() > 1, has_taken_part);
    }
  }
}

TEST(Verification, PublishesNothingWithoutAnAgreement) {
  AuditFixture fixture(2, 0);
  fixture.break_site(0);
  EXPECT_THAT(fixture.run_program(make_verified_ring()), HasSubstr("error: no two of 6 runs"));
  EXPECT_THROW(get_output(fixture.client, fixture.last_program), ClientError);
}

TEST(Verification, TakesNoDamagedOutputValueForADisagreement) {
  const std::string expected_output = AuditFixture::compute_expected_output(make_verified_ring());
  // The values of the two runs come in any order, so both have some of these.
  for (int damaged_index = 0; damaged_index < 48; damaged_index += 7) {
    TaskValueObserver observer;
    int output_count = 0;
    observer.on_value = [&](TaskValueObserver::Role role, const Buffer& value) {
      if (role == TaskValueObserver::Role::kOutput && output_count++ == damaged_index) {
        flip_bit(value, 0);
      }
    };
    DataflowFixture fixture({.site_count = 4,
                             .host = {.limits = {.audit_fraction = 0}},
                             .wrap_executor = [&observer](Executor& executor, EventLoop& /*loop*/) {
                               return observer.wrap_executor(std::make_unique<ForwardingExecutor>(executor));
                             }});
    const ProgramUid program = fixture.client.submit_program(make_verified_ring());
    EXPECT_EQ(fixture.wait_for_output(program), expected_output);
    EXPECT_EQ(get_program(fixture.client, program).verification_run_count, 2) << "value " << damaged_index;
  }
}

/// Sites from `worker_site_count` on have no workers.
SimulatedClusterOptions make_options(size_t site_count, size_t worker_site_count, uint64_t seed) {
  return {.seed = seed,
          .site_count = site_count,
          .executor = {.min_task_duration = 10ms, .max_task_duration = 10ms},
          .configure_site = [=](size_t index, MembershipOptions& options) {
            options.worker_count = index < worker_site_count ? 1 : 0;
            options.is_always_on = index < 3;
          }};
}

TEST(Verification, PublishesNoDisputedOutputEvenIfItIsOptional) {
  SimulatedClusterOptions options = make_options(4, 2, 1);
  options.host.limits.audit_fraction = 0;
  options.select_error = [](size_t index, const Task& /*task*/) { return index == 0; };
  DataflowFixture fixture(options);
  Submission ring = make_verified_ring();
  ring.is_verification_optional = true;
  const ProgramUid program = fixture.client.submit_program(ring);
  while (get_program(fixture.client, program).attempt_number < 2) {
    fixture.cluster.get_simulator().run_for(50ms);
  }
  fixture.cluster.stop_site(1);
  fixture.cluster.get_simulator().run_for(10min);
  EXPECT_FALSE(get_program(fixture.client, program).has_ended());
  fixture.cluster.restart_site(1);
  EXPECT_THAT(fixture.wait_for_output(program), HasSubstr("error: no two of"));
}

TEST(Verification, WaitsForACrashedSecondSiteEvenIfItIsOptional) {
  for (const bool does_return : {false, true}) {
    DataflowFixture fixture(make_options(3, 2, 1));
    fixture.cluster.kill_site(0);
    ASSERT_TRUE(fixture.cluster.wait_until_stable());
    Submission ring = make_verified_ring();
    ring.is_verification_optional = true;
    const ProgramUid program = fixture.client.submit_program(ring);
    while (get_program(fixture.client, program).task_count < 1 + 24 * 41) {
      fixture.cluster.get_simulator().run_for(200ms);
    }
    fixture.cluster.get_simulator().run_for(1s);
    if (does_return) {
      fixture.cluster.restart_site(0);
    }
    EXPECT_EQ(fixture.wait_for_output(program), AuditFixture::compute_expected_output(ring));
    EXPECT_EQ(get_program(fixture.client, program).is_verified, does_return);
  }
}

TEST(Verification, PublishesNoUnverifiedOutputOfAFinishedRunDuringADispute) {
  DataflowFixture fixture(make_options(3, 2, 1));
  Simulator& simulator = fixture.cluster.get_simulator();
  fixture.cluster.kill_site(0);
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  Submission ring = make_verified_ring();
  ring.is_verification_optional = true;
  const ProgramUid program = fixture.client.submit_program(ring);
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("run.finished") > 0; }, 1h));
  catalog::ReportAudit report{program, make_attempt_number(0, RunRole::kOutput, 1), 1};
  report.verdict_timeout_ns = Duration(1h).count();
  fixture.client.run_request<catalog::Done>(report);
  simulator.run_for(2min);
  EXPECT_FALSE(get_program(fixture.client, program).has_ended());
  report.finding = catalog::AuditFinding::kConfirmed;
  fixture.client.run_request<catalog::Done>(report);
  EXPECT_EQ(fixture.wait_for_output(program), AuditFixture::compute_expected_output(ring));
}

TEST(Verification, NeedsNoThirdRunAfterAllDesktopsHaveLeft) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    DataflowFixture fixture(make_options(8, 8, seed));
    const ProgramUid program = fixture.client.submit_program(make_verified_ring());
    fixture.cluster.get_simulator().run_for(seed % 2 * 1s);
    for (size_t index = 3; index < 8; ++index) {
      fixture.cluster.stop_site(index);
    }
    const ProgramInfo info = fixture.client.wait_for_program(program);
    EXPECT_TRUE(info.is_verified) << seed;
    EXPECT_EQ(info.verification_run_count, 2) << seed;
  }
}

TEST(Verification, SurvivesACrashOfAnySite) {
  const std::string expected_output = AuditFixture::compute_expected_output(make_verified_ring());
  for (uint64_t seed = 0; seed < 12; ++seed) {
    AuditFixture fixture(3 + seed % 2, 0, seed + 1);
    const ProgramUid program = fixture.client.submit_program(make_verified_ring());
    fixture.cluster.get_simulator().run_for(std::chrono::milliseconds(150 * (seed + 1)));
    fixture.cluster.kill_site(seed % 3);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output) << seed;
  }
}

TEST(Verification, RefusesADurableProgram) {
  AuditFixture fixture(2, 0);
  Submission ring = make_verified_ring();
  ring.is_durable = true;
  EXPECT_THAT([&] { fixture.run_program(ring); }, testing::ThrowsMessage<ClientError>(HasSubstr("cannot be durable")));
}

}  // namespace
}  // namespace neap
