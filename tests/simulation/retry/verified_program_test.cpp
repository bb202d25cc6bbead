// Verified programs in pools whose sites come, go, or cannot run every task.
#include "base/codec.h"
#include "catalog/program_record.h"
#include "memory/record_key.h"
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

  /// Lets 3 s pass, and returns the running sites that have committed tasks of the run with `run_index`.
  std::vector<size_t> observe_run(size_t run_index) {
    cluster.get_simulator().run_for(3s);
    std::map<SiteId, size_t> site_indexes;
    std::set<SiteId> task_sites;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (cluster.is_running(index)) {
        Site& site = cluster.get_site(index);
        site_indexes[site.get_report().process.site] = index;
        site.get_replica_manager().scan_records(
            get_catalog_shard(last_program), make_record_key(ProgramRecord::kKeyPrefix, last_program),
            [&](std::string_view /*key*/, const Message& value) {
              task_sites.merge(decode<ProgramRecord>(value).runs.at(run_index).task_sites.sites);
            });
      }
    }
    std::vector<size_t> indexes;
    for (const auto& [site, index] : site_indexes) {
      if (task_sites.contains(site)) {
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
    EXPECT_EQ(info.attempt_number, std::max(run_count, 2U) - 1);
    EXPECT_EQ(info.verification_run_count, run_count);
    EXPECT_EQ(info.completed_units, info.total_units);
    EXPECT_EQ(info.is_verified, is_verified);
  }

  Submission submission;
};

class VerifiedProgram : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, VerifiedProgram, testing::Range<uint64_t>(1, 5));

/// Returns the index of the run that has only one of three sites.
size_t find_smaller_run(VerifiedFixture& fixture) { return fixture.observe_run(0).size() == 1 ? 0 : 1; }

TEST_P(VerifiedProgram, KeepsBothRunsIfTheOnlySiteOfOneRestarts) {
  for (const size_t site_count : {2, 3}) {
    VerifiedFixture fixture(site_count, GetParam());
    const std::vector<size_t> indexes =
        fixture.observe_run(site_count == 2 ? GetParam() % 2 : find_smaller_run(fixture));
    ASSERT_EQ(indexes.size(), 1);
    fixture.cluster.kill_site(indexes[0]);
    fixture.cluster.get_simulator().run_for(3s);
    fixture.cluster.restart_site(indexes[0]);
    fixture.expect_success(2);
  }
}

TEST_P(VerifiedProgram, KeepsBothRunsIfAllSitesOfOneLeaveAndTheOtherHasUnusedSites) {
  VerifiedFixture fixture(6, GetParam());
  cancel_program(fixture.client, fixture.last_program);
  fixture.submission.arguments = {"chains", "1", "300"};
  fixture.last_program = fixture.client.submit_program(fixture.submission);
  for (int count = 0; count < 3; ++count) {
    fixture.leave_sites(fixture.observe_run(GetParam() % 2));
  }
  fixture.expect_success(2);
  EXPECT_GT(fixture.count_fault_point("verification.sites_taken"), 0);
}

TEST_P(VerifiedProgram, WaitsForTheSitesOfARunToRestart) {
  VerifiedFixture fixture(4, GetParam(), false, 200);
  fixture.cluster.get_simulator().run_for(15s);
  const std::vector<size_t> indexes = fixture.observe_run(GetParam() % 2);
  fixture.leave_sites(indexes);
  fixture.cluster.get_simulator().run_for(10s);
  for (const size_t index : indexes) {
    ASSERT_FALSE(fixture.cluster.is_running(index));
    fixture.cluster.restart_site(index);
  }
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, KeepsBothRunsIfAllSitesOfOneLeave) {
  VerifiedFixture fixture(6, GetParam());
  fixture.leave_sites(fixture.observe_run(GetParam() % 2));
  fixture.expect_success(3);
  EXPECT_EQ(fixture.count_fault_point("run.finished"), 3) << "every run that started has reached its end";
}

TEST_P(VerifiedProgram, KeepsARunIfItsOnlySiteIsSlow) {
  VerifiedFixture fixture(3, GetParam());
  fixture.break_site(fixture.observe_run(find_smaller_run(fixture)).at(0), {.slowdown = 10});
  fixture.expect_success(3);  // The other run gives up one of its two sites.
}

TEST_P(VerifiedProgram, LeavesAThrottledSite) {
  VerifiedFixture fixture(3, GetParam(), true, 400);
  const size_t throttled_index = fixture.observe_run(find_smaller_run(fixture)).at(0);
  // The mean slowdown is 11, but most tasks run at full speed.
  fixture.select_fault = [throttled_index](size_t index, const Task& task) {
    return WorkerFault{.slowdown = index == throttled_index && task.frame.low % 10 == 0 ? 100.0 : 1.0};
  };
  fixture.cluster.get_simulator().run_for(160s + 280s);  // Two healthy sites need 160 s.
  ASSERT_TRUE(fixture.get_info().has_ended());
  fixture.expect_success(3);
}

TEST_P(VerifiedProgram, FinishesWithoutASecondSiteThatStallsEachFirstRunIfVerificationIsOptional) {
  VerifiedFixture fixture(2, GetParam(), true);
  const size_t stalled_index = fixture.observe_run(GetParam() % 2).at(0);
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
      // The site's tenth task of an attempt has a wrong input, and so fails on any site.
      fixture.select_fault = [&, count = 0, failing_task = Task()](size_t index, const Task& task) mutable {
        if (task.microthread == abi::kEntryMicrothread && !task.is_audit) {
          count = 0;
          failing_task = {};
        } else if (index == faulty_index && !task.is_audit && ++count == 10) {
          failing_task = task;
          ++failed_run_count;
        }
        const bool is_failing = task.frame == failing_task.frame && task.shard == failing_task.shard;
        return WorkerFault{is_failing ? WorkerFault::Kind::kCrash : WorkerFault::Kind::kNone};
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
    EXPECT_EQ(fixture.get_info().attempt_number, 1);
    EXPECT_EQ(fixture.count_fault_point("run.finished"), std::min<size_t>(site_count, 2));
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
      EXPECT_LE(fixture.get_info().attempt_number, Verification::kMaxOverlapCount);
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
  EXPECT_FALSE(fixture.get_info().has_ended());
  fixture.cluster.add_site();
  fixture.expect_success(2);
}

TEST_P(VerifiedProgram, UsesSitesThatJoinASingleOne) {
  VerifiedFixture fixture(1, GetParam(), true, 200);
  fixture.observe_run(0);
  for (int count = 0; count < 9; ++count) {
    fixture.cluster.add_site();
  }
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  EXPECT_GT(fixture.observe_run(0).size(), 1);
  EXPECT_GT(fixture.observe_run(1).size(), 1);
  fixture.expect_success(2);
}

TEST(VerifiedRun, GetsHalfOfTheSitesThatJoinOneByOne) {
  constexpr size_t kSiteCount = 8;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    VerifiedFixture fixture(0, seed, true);
    cancel_program(fixture.client, fixture.last_program);
    fixture.submission.arguments = {"phases", "32", "60"};
    fixture.last_program = fixture.client.submit_program(fixture.submission);
    for (size_t count = 0; count < kSiteCount; ++count) {
      fixture.cluster.add_site();
      fixture.cluster.get_simulator().run_for(1s);
    }
    EXPECT_EQ(fixture.observe_run(0).size(), kSiteCount / 2) << seed;
    EXPECT_EQ(fixture.observe_run(1).size(), kSiteCount / 2) << seed;
    fixture.expect_success(2);
  }
}

TEST_P(VerifiedProgram, FinishesOnTheLastSiteIfVerificationIsOptional) {
  for (const size_t run_index : {0, 1}) {
    VerifiedFixture fixture(2, GetParam(), true);
    fixture.leave_sites(fixture.observe_run(run_index));
    fixture.expect_success(2, false);  // Both runs end on the last site.
  }
}

}  // namespace
}  // namespace neap
