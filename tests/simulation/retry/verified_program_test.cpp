// Verified programs in pools whose sites come, go, or cannot run every task.
#include "catalog/verification.h"
#include "client/half_selector.h"
#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Two further sites have no workers, and keep the data available.
class VerifiedFixture : public RetryFixture {
 public:
  VerifiedFixture(size_t site_count, uint64_t seed, bool is_optional = false, int round_count = 100)
      : RetryFixture(site_count + 2, 100ms, seed, {}, 2), submission(make_program("phases", 4, round_count)) {
    submission.is_verified = true;
    submission.is_verification_optional = is_optional;
    last_program = client.submit_program(submission);
  }

  ProgramInfo get_info() { return get_program(client, last_program); }

  /// Returns the sites that commit tasks in the first 3 s of attempt `number`.
  std::vector<size_t> observe_attempt(uint32_t number) {
    while (get_info().attempt_number < number) {
      cluster.get_simulator().run_for(200ms);
    }
    const std::vector<uint64_t> before = read_counter(&EngineCounters::committed_frame_count);
    cluster.get_simulator().run_for(3s);
    const std::vector<uint64_t> after = read_counter(&EngineCounters::committed_frame_count);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < after.size(); ++index) {
      if (after[index] > before[index]) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void leave_sites(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      cluster.stop_site(index);
    }
  }

  void expect_success(uint32_t run_count, bool is_verified = true) {
    EXPECT_EQ(finish_program(), compute_expected_output(submission));
    const ProgramInfo info = get_info();
    EXPECT_EQ(info.rollback_count, 0);
    EXPECT_EQ(info.attempt_number, run_count);
    EXPECT_EQ(info.verification_run_count, run_count);
    EXPECT_EQ(info.is_verified, is_verified);
  }

  Submission submission;
};

class VerifiedProgram : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, VerifiedProgram, testing::Range<uint64_t>(1, 5));

TEST_P(VerifiedProgram, KeepsItsFirstRunIfItsOnlySiteCrashes) {
  for (const size_t site_count : {2, 3}) {
    VerifiedFixture fixture(site_count, GetParam());
    const std::vector<size_t> indexes = fixture.observe_attempt(1);
    ASSERT_EQ(indexes.size(), 1);
    fixture.cluster.kill_site(indexes[0]);
    fixture.cluster.get_simulator().run_for(3s);
    fixture.cluster.restart_site(indexes[0]);
    fixture.expect_success(2);
  }
}

TEST_P(VerifiedProgram, KeepsItsFirstRunIfAllItsSitesLeave) {
  VerifiedFixture fixture(6, GetParam());
  fixture.leave_sites(fixture.observe_attempt(1));
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, WaitsForTheSitesOfItsSecondRunToRestart) {
  VerifiedFixture fixture(4, GetParam());
  const std::vector<size_t> indexes = fixture.observe_attempt(2);
  fixture.leave_sites(indexes);
  fixture.cluster.get_simulator().run_for(10s);
  for (const size_t index : indexes) {
    ASSERT_FALSE(fixture.cluster.is_running(index));
    fixture.cluster.restart_site(index);
  }
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, KeepsItsSecondRunIfOnlyTheSitesOfTheFirstRemain) {
  VerifiedFixture fixture(6, GetParam());
  fixture.leave_sites(fixture.observe_attempt(2));
  fixture.expect_success(3);
}

TEST_P(VerifiedProgram, KeepsItsRunIfItsOnlySiteIsSlow) {
  VerifiedFixture fixture(3, GetParam());
  fixture.break_site(fixture.observe_attempt(1).at(0), {.slowdown = 10});
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, LeavesAThrottledSite) {
  VerifiedFixture fixture(3, GetParam(), true, 400);
  const size_t throttled_index = fixture.observe_attempt(1).at(0);
  // The mean slowdown is 11, but most tasks run at full speed.
  fixture.select_fault = [throttled_index](size_t index, const Task& task) {
    return WorkerFault{.slowdown = index == throttled_index && task.frame.low % 10 == 0 ? 100.0 : 1.0};
  };
  fixture.cluster.get_simulator().run_for(10min);  // Two healthy sites need 320 s.
  ASSERT_TRUE(fixture.get_info().has_ended());
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, FinishesWithoutASecondSiteThatStallsEachFirstRunIfVerificationIsOptional) {
  VerifiedFixture fixture(2, GetParam(), true);
  const size_t stalled_index = fixture.observe_attempt(2).at(0);
  fixture.select_fault = [=, frames = std::set<FrameId>()](size_t index, const Task& task) mutable {
    return WorkerFault{index == stalled_index && frames.insert(task.frame).second ? WorkerFault::Kind::kStall
                                                                                  : WorkerFault::Kind::kNone};
  };
  fixture.cluster.get_simulator().run_for(10min);  // The stalled site would need over an hour.
  ASSERT_TRUE(fixture.get_info().has_ended());
  EXPECT_EQ(fixture.finish_program(), RetryFixture::compute_expected_output(fixture.submission));
}

TEST_P(VerifiedProgram, OutvotesASiteWhoseResultsMakeALaterTaskFail) {
  for (const size_t site_count : {3, 4}) {
    size_t failed_run_count = 0;
    for (size_t faulty_index = 0; faulty_index < site_count; ++faulty_index) {
      VerifiedFixture fixture(site_count, GetParam(), GetParam() % 2 == 0, 20);
      // The site's tenth task in a run has a wrong input, and so fails on any site.
      fixture.select_fault = [&, count = 0, failing_frame = FrameId()](size_t index, const Task& task) mutable {
        if (task.microthread == abi::kEntryMicrothread && !task.is_audit) {
          count = 0;
          failing_frame = {};
        } else if (index == faulty_index && !task.is_audit && ++count == 10) {
          failing_frame = task.frame;
          ++failed_run_count;
        }
        return WorkerFault{task.frame == failing_frame ? WorkerFault::Kind::kCrash : WorkerFault::Kind::kNone};
      };
      EXPECT_EQ(fixture.finish_program(), RetryFixture::compute_expected_output(fixture.submission));
      EXPECT_TRUE(fixture.get_info().is_verified);
    }
    EXPECT_GT(failed_run_count, 0);
  }
}

TEST_P(VerifiedProgram, FailsWithTheErrorThatTwoRunsHaveHad) {
  for (const size_t site_count : {1, 2, 5}) {
    VerifiedFixture fixture(site_count, GetParam(), site_count == 1);
    fixture.select_fault = [](size_t /*index*/, const Task& task) {
      return WorkerFault{task.microthread == abi::kEntryMicrothread ? WorkerFault::Kind::kNone
                                                                    : WorkerFault::Kind::kCrash};
    };
    EXPECT_EQ(fixture.finish_program(), "error: its worker crashed");
    EXPECT_EQ(fixture.get_info().attempt_number, std::min<size_t>(site_count, 2));
  }
}

TEST(VerifiedRun, GetsAboutHalfOfTheWorkers) {
  for (std::vector<uint32_t> worker_counts : {std::vector<uint32_t>{1, 16, 16}, {1, 1, 16, 16}}) {
    do {
      View view;
      for (const uint32_t worker_count : worker_counts) {
        view.sites.emplace(10 * (view.sites.size() + 1), SiteInfo{.worker_count = worker_count});
      }
      for (const bool prefers_high_ids : {false, true}) {
        const SiteFilter filter = Verification().select_filter(view, {}, {}, prefers_high_ids).value().filter;
        EXPECT_EQ(count_workers(view, list_working_sites(view, filter)) / 16, 1)
            << testing::PrintToString(worker_counts);
      }
    } while (std::ranges::next_permutation(worker_counts).found);
  }
}

TEST_P(VerifiedProgram, EndsIfOneOfTwoSitesCannotRunATask) {
  for (const bool is_optional : {false, true}) {
    for (size_t small_index = 0; small_index < 2; ++small_index) {
      VerifiedFixture fixture(2, GetParam(), is_optional, 1);
      fixture.select_fault = [&, large_frame = std::optional<FrameId>()](size_t index, const Task& task) mutable {
        if (task.microthread != abi::kEntryMicrothread && !large_frame) {
          large_frame = task.frame;
        }
        return WorkerFault{index == small_index && task.frame == large_frame ? WorkerFault::Kind::kKill
                                                                             : WorkerFault::Kind::kNone};
      };
      if (is_optional) {
        EXPECT_EQ(fixture.finish_program(), RetryFixture::compute_expected_output(fixture.submission));
        EXPECT_FALSE(fixture.get_info().is_verified);
      } else {
        EXPECT_THAT(fixture.finish_program(), HasSubstr("runs had sites in common"));
      }
      EXPECT_LE(fixture.get_info().attempt_number, Verification::kMaxUnpairedCount);
    }
  }
}

TEST_P(VerifiedProgram, FailsIfTheWorkersOfItsSecondSiteStayBroken) {
  VerifiedFixture fixture(2, GetParam());
  fixture.break_site(GetParam() % 2, {WorkerFault::Kind::kKill});
  fixture.cluster.get_simulator().run_for(10min);
  EXPECT_THAT(fixture.get_info().error, HasSubstr("runs had sites in common"));
}

TEST_P(VerifiedProgram, RunsOnceOnASingleSiteIfVerificationIsOptional) {
  VerifiedFixture(1, GetParam(), true).expect_success(1, false);
}

TEST_P(VerifiedProgram, WaitsOnASingleSiteIfVerificationIsRequired) {
  VerifiedFixture fixture(1, GetParam());
  fixture.cluster.get_simulator().run_for(10min);
  EXPECT_EQ(fixture.get_info().task_count, 0);
  fixture.cluster.add_site();
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, UsesSitesThatJoinASingleOne) {
  VerifiedFixture fixture(1, GetParam(), true, 200);
  fixture.observe_attempt(1);
  for (int count = 0; count < 9; ++count) {
    fixture.cluster.add_site();
  }
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  EXPECT_GT(fixture.observe_attempt(1).size(), 1);
  fixture.expect_success(2);
}

TEST(VerifiedRun, StartsInTheHalfWithFewerRuns) {
  VerifiedFixture fixture(4, 1);
  HalfSelector selector;
  for (const uint32_t attempt_number : {1, 2}) {
    fixture.observe_attempt(attempt_number);
    for (const ProgramUid random_id : {ProgramUid{2, 1}, ProgramUid{3, 1}}) {
      const ProgramUid program = selector.reserve_id(fixture.client, random_id);
      EXPECT_EQ(starts_on_high_ids(program) == starts_on_high_ids(fixture.last_program), attempt_number == 2);
      selector.release_id(program);
    }
  }
  fixture.finish_program();
  const ProgramUid uploading_program = selector.reserve_id(fixture.client, {2, 1});
  EXPECT_NE(starts_on_high_ids(selector.reserve_id(fixture.client, {2, 2})), starts_on_high_ids(uploading_program));
}

TEST(VerifiedRun, FillsThePoolWithAnotherIfSitesJoinOneByOne) {
  constexpr size_t kSiteCount = 8;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    VerifiedFixture fixture(0, seed, true);
    fixture.submission.arguments = {"phases", "32", "60"};
    cancel_program(fixture.client, fixture.last_program);
    std::map<bool, ProgramUid> programs;
    while (programs.size() < 2) {
      if (const ProgramUid program = fixture.client.submit_program(fixture.submission);
          !programs.emplace(starts_on_high_ids(program), program).second) {
        cancel_program(fixture.client, program);
      }
    }
    for (size_t count = 0; count < kSiteCount; ++count) {
      fixture.cluster.add_site();
      fixture.cluster.get_simulator().run_for(1s);
    }
    fixture.last_program = programs.at(true);
    EXPECT_EQ(fixture.observe_attempt(1).size(), kSiteCount) << seed;
    for (const ProgramUid& program : std::views::values(programs)) {
      const ProgramInfo info = fixture.client.wait_for_program(program, 1h);
      EXPECT_TRUE(info.is_verified);
      EXPECT_EQ(info.attempt_number, 2);
    }
  }
}

TEST_P(VerifiedProgram, FinishesOnTheLastSiteIfVerificationIsOptional) {
  for (const uint32_t attempt_number : {1, 2}) {
    VerifiedFixture fixture(2, GetParam(), true);
    fixture.leave_sites(fixture.observe_attempt(attempt_number));
    fixture.expect_success(attempt_number, false);
  }
}

}  // namespace
}  // namespace neap
