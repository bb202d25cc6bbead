#include <gtest/gtest-spi.h>

#include <ranges>

#include "audit_fixture.h"
#include "miscomputation/miscomputing_executor.h"
#include "simulation_support/memory_corruptor.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(RequiredAudit, ShortProgramsAreRightAlthoughOneSiteFalsifiesEveryResult) {
  for (const Submission& submission : {AuditFixture::make_ring(2), AuditFixture::make_ring(6, 32'768),
                                       Submission{NEAP_MODULE_DIRECTORY "/fibonacci.so", {"9"}}}) {
    const std::string expected_output = AuditFixture::compute_expected_output(submission);
    uint32_t restart_count = 0;
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      AuditFixture fixture(4, SiteLimits().audit_fraction, seed, 500us);
      fixture.break_site(seed % 4);
      for (int count = 0; count < 3; ++count) {
        ASSERT_EQ(fixture.run_program({submission.module_path, submission.arguments}), expected_output) << seed;
        restart_count += fixture.count_attempts() - 1;
      }
    }
    EXPECT_GT(restart_count, 0);
  }
}

TEST(RequiredAudit, SendsNoInputThatTheBackupHolds) {
  constexpr size_t kHaloBytes = 32'768 * sizeof(int64_t);
  AuditFixture fixture(4, /*audit_fraction=*/1e-9, /*seed=*/1, /*task_duration=*/60ms);
  // Each task reads two halos and a table, and is too long to be logged.
  fixture.run_program({NEAP_MODULE_DIRECTORY "/hashed_ring.so", {"24", "32768", "32768", "4"}});
  const uint64_t required_count = fixture.cluster.get_simulator().get_fault_point_count("audit.required");
  EXPECT_GE(fixture.sum_counter(&EngineCounters::audited_task_count), required_count);
  EXPECT_GE(required_count, 8);
  EXPECT_LT(fixture.sum_counter(&EngineCounters::audit_sent_bytes), required_count * kHaloBytes);
}

TEST(RequiredAudit, OfAVerifiedRunCoverOnlyTheSiteOfItsEntryTask) {
  const auto count_audits = [](size_t site_count, bool is_verified) {
    AuditFixture fixture(site_count);
    Submission ring = AuditFixture::make_ring(200, 4096);
    ring.is_verified = is_verified;
    std::map<const SimulatedHost*, int> counts;
    fixture.cluster.get_simulator().set_fault_point_hook([&](SimulatedHost& host, std::string_view name) {
      if (name == "audit.required") {
        ++counts[&host];
      }
    });
    fixture.run_program(ring);
    EXPECT_THAT(fixture.read_counter(&EngineCounters::committed_frame_count), testing::Each(testing::Gt(0)));
    return counts;
  };
  EXPECT_THAT(count_audits(8, false), testing::SizeIs(8));
  EXPECT_THAT(count_audits(8, true), testing::SizeIs(2));
  // Such a run may be published unconfirmed, so its later tasks are audited too.
  EXPECT_THAT(count_audits(2, true),
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Pair(testing::_, testing::Gt(1)))));
}

TEST(RequiredAudit, ALongTaskWithoutValuesDoesNotVouchForOneWithValues) {
  const Submission fibonacci{NEAP_MODULE_DIRECTORY "/fibonacci.so", {"8"}};
  const std::string expected_output = AuditFixture::compute_expected_output(fibonacci);
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    AuditFixture fixture(4, SiteLimits().audit_fraction, seed, 20ms);
    fixture.break_site(seed % 4);
    EXPECT_EQ(fixture.run_program({fibonacci.module_path, fibonacci.arguments}), expected_output) << seed;
  }
}

TEST(RequiredAudit, RestartsAProgramThatAWrongValueHasFailedOrDeadlocked) {
  for (const char* reaction : {"throw", "deadlock"}) {
    uint32_t restart_count = 0;
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      AuditFixture fixture(4, SiteLimits().audit_fraction, seed, 20ms);
      fixture.break_site(seed % 4);
      EXPECT_EQ(fixture.run_program({NEAP_MODULE_DIRECTORY "/checked_values.so", {reaction, "8", "3"}}),
                "9 9 9 9 9 9 9 9 ")
          << reaction << ' ' << seed;
      restart_count += fixture.count_attempts() - 1;
    }
    EXPECT_GT(restart_count, 0);
  }
}

/// Site 0 makes `error` after its first tasks. If `has_broken_site`, it also retries tasks of site 1.
void expect_success_despite_errors(const std::string& access, bool has_broken_site, uint8_t error = kHandleError) {
  uint32_t restart_count = 0;
  std::set<std::string> outputs;
  for (uint64_t seed = 1; seed <= 96; ++seed) {
    size_t task_count = 0;
    DataflowFixture fixture({.seed = seed,
                             .site_count = 5,
                             .executor = {.min_task_duration = 20ms, .max_task_duration = 20ms},
                             .select_error = [&](size_t index, const Task& /*task*/) -> uint8_t {
                               return index == 0 && ++task_count > (has_broken_site || access == "race" ? 0 : 4) ? error
                                                                                                                 : 0;
                             },
                             .select_worker_fault =
                                 [=](size_t index, const Task& /*task*/) {
                                   const bool is_killed = has_broken_site && index == 1;
                                   return WorkerFault{is_killed ? WorkerFault::Kind::kKill : WorkerFault::Kind::kNone};
                                 }});
    const ProgramUid program = fixture.submit_module("undeclared_accesses", {access, "100"});
    outputs.insert(fixture.wait_for_output(program));
    restart_count += get_program(fixture.client, program).attempt_number - 1;
    const auto sites = fixture.client.get_status().sites;
    for (const SiteStatus& site : sites | std::views::drop(1)) {
      EXPECT_EQ(site.wrong_result_count, 0) << seed;
    }
  }
  EXPECT_GT(restart_count, 0);
  EXPECT_THAT(outputs, testing::ElementsAre("100"));
}

TEST(RequiredAudit, RestartsAProgramThatAWrongAccessHasFailed) { expect_success_despite_errors("read", false); }

TEST(RequiredAudit, RestartsAProgramThatAWrongCommitHasFailed) { expect_success_despite_errors("accumulate", false); }

TEST(RequiredAudit, RestartsAProgramWhoseTaskThrowsAfterAWrongAccess) {
  expect_success_despite_errors("accumulate", false, kArgumentError);
}

// An expected failure: journal/bugs/rare-wrong-result-escapes-audits.md.
TEST(RequiredAuditKnownBug, RestartsAProgramInWhichAnotherTaskRacesWithAWrongAccess) {
  EXPECT_NONFATAL_FAILURE(expect_success_despite_errors("race", false, kArgumentError), "data race");
}

TEST(RequiredAudit, BlamesTheWrongAccessOfARetryOnItsServer) { expect_success_despite_errors("read", true); }

TEST(RequiredAudit, RestartsAProgramWhoseTaskNeverEndsAfterAWrongAccess) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    size_t task_count = 0;
    const auto is_wrong = [&](size_t index, const Task& task) {
      return index == 0 && !task.is_audit && task_count == 4;
    };
    DataflowFixture fixture({.seed = seed,
                             .site_count = 3 + seed % 3,
                             .executor = {.min_task_duration = 20ms, .max_task_duration = 20ms},
                             .select_error = [&](size_t index, const Task& task) -> uint8_t {
                               return is_wrong(index, task) ? kArgumentError : 0;
                             },
                             .select_worker_fault =
                                 [&](size_t index, const Task& task) {
                                   task_count += index == 0 && !task.is_audit ? 1 : 0;
                                   return WorkerFault{.slowdown = is_wrong(index, task) ? 1e6 : 1};
                                 }});
    const ProgramUid program = fixture.submit_module("undeclared_accesses", {"read", "100"});
    EXPECT_EQ(fixture.wait_for_output(program), "100") << seed;
    EXPECT_GE(task_count, 4);
  }
}

TEST(RequiredAudit, BlamesNoSiteForARefusedCommitWithARemoteFree) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    AuditFixture fixture(5, SiteLimits().audit_fraction, seed, 20ms);
    EXPECT_THAT(fixture.run_program({NEAP_MODULE_DIRECTORY "/racing_consumers.so"}), testing::HasSubstr("data race"));
    EXPECT_EQ(fixture.count_attempts(), 1) << seed;
    EXPECT_THAT(fixture.read_status(&SiteStatus::wrong_result_count), testing::Each(0)) << seed;
  }
}

TEST(RequiredAudit, OutlastsTheCrashOrLeaveOfTheOriginOrTheAuditor) {
  const Submission ring = AuditFixture::make_ring(3, 8192);
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  uint64_t restored_count = 0;
  for (uint64_t seed = 0; seed < 48; ++seed) {
    AuditFixture fixture(5, SiteLimits().audit_fraction, seed + 1, 20ms);
    Simulator& simulator = fixture.cluster.get_simulator();
    // Only the entry task is wrong, so its audit is the only one that can tell.
    std::optional<size_t> origin;
    std::optional<size_t> auditor;
    fixture.select_error = [&](size_t index, const Task& task) {
      std::optional<size_t>& first_index = task.is_audit ? auditor : origin;
      const bool is_first = !first_index;
      first_index = first_index.value_or(index);
      return is_first && !task.is_audit;
    };
    const ProgramUid program = fixture.client.submit_program(ring);
    ASSERT_TRUE(simulator.run_until([&] { return auditor.has_value(); }, 1min));
    simulator.run_for(seed / 4 * 1500us);
    const size_t index = seed % 2 == 0 ? *origin : *auditor;
    seed % 4 < 2 ? fixture.cluster.kill_site(index) : fixture.cluster.stop_site(index);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output) << seed;
    restored_count += simulator.get_fault_point_count("audit.restored");
  }
  EXPECT_GT(restored_count, 0);
}

/// A program has ended but for the audits of its tasks of five minutes.
class LongAuditFixture : public DataflowFixture {
 public:
  LongAuditFixture()
      : DataflowFixture(
            {.site_count = 3,
             .executor = {.worker_count = 2,
                          .adjust_duration = [](std::string_view name, Duration /*drawn_duration*/) -> Duration {
                            return name == "advance_tile" ? Duration(5min) : 1ms;
                          }}}) {
    cluster.get_simulator().run_for(11min);
    EXPECT_EQ(get_program(client, long_program).state, ProgramInfo::State::kRunning);
  }

  ProgramUid long_program = submit_module("hashed_ring", {"6", "64", "8", "1"});
};

TEST(RequiredAudit, EndsIfItsInputsAreDamagedInMemory) {
  DataflowFixture fixture({.host = {.limits = {.scrub_pause = 24h}, .has_private_memory = true},
                           .executor = {.min_task_duration = 2s, .max_task_duration = 2s},
                           .select_worker_fault = [count = 0](size_t /*index*/, const Task& task) mutable {
                             // The first auditor times out, so that the request is sent again.
                             return WorkerFault{.slowdown = task.is_audit && ++count == 1 ? 1000.0 : 1.0};
                           }});
  Simulator& simulator = fixture.cluster.get_simulator();
  const ProgramUid program = fixture.submit_module("checked_values", {"throw", "1", "1", std::string(8000, 'x')}, true);
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_fault_point_count("audit.required") > 0; }, 1min));
  simulator.run_for(500ms);
  const std::vector<uint64_t> frame_counts = fixture.read_counter(&EngineCounters::committed_frame_count);
  for (size_t index = 0; index < frame_counts.size(); ++index) {
    if (frame_counts[index] == 0) {
      continue;
    }
    for (const Buffer& part : list_record_parts(fixture.cluster.get_site(index))) {
      if (const size_t offset = part.as_string_view().find(std::string("throw") + '\0'); offset != std::string::npos) {
        flip_bit(part, offset * 8);
      }
    }
  }
  EXPECT_EQ(fixture.wait_for_output(program), "1 ");
}

TEST(RequiredAudit, OfALongTaskDelaysNoOtherProgram) {
  LongAuditFixture fixture;
  const TimePoint start_time = fixture.cluster.get_simulator().get_time();
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("fibonacci", {"9"})), "34\n");
  EXPECT_LT(fixture.cluster.get_simulator().get_time() - start_time, 10s);
}

TEST(RequiredAudit, StopsWhenItsProgramIsCancelled) {
  LongAuditFixture fixture;
  const std::vector<uint64_t> audit_times_ns = fixture.read_counter(&EngineCounters::audit_run_time_ns);
  cancel_program(fixture.client, fixture.long_program);
  fixture.cluster.get_simulator().run_for(10min);
  EXPECT_EQ(fixture.read_counter(&EngineCounters::audit_run_time_ns), audit_times_ns);
}

}  // namespace
}  // namespace neap
