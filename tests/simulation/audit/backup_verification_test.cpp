// Wrong results of workers, with two runs and with active backups. Audits are off, so only verification finds them.
#include "audit_fixture.h"
#include "membership/quarantine.h"
#include "parameters/table.h"
#include "parameters/verification.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class VerifiedCluster : public testing::Test {
 protected:
  struct Execution {
    size_t site_index = 0;
    FrameId frame;
    size_t earlier_count = 0;  ///< The earlier executions of its frame, on all sites.
    bool is_replay = false;  ///< The site is the primary of the task's shard, and another site has run the task there.
  };

  void TearDown() override { parameters::reset_parameters(); }

  void start_cluster(size_t site_count, uint64_t seed, bool use_active_backups = true, Duration task_duration = 10ms) {
    parameters::use_active_backups = use_active_backups ? 1 : 0;
    fixture_.reset();
    executions_.clear();
    should_err_ = should_crash_ = [](const Execution& /*execution*/) { return false; };
    fixture_.emplace(SimulatedClusterOptions{
        .seed = seed,
        .site_count = site_count,
        .host = {.limits = {.flush_run_time_per_byte = 100us, .audit_fraction = 0}},
        .executor = {.min_task_duration = task_duration, .max_task_duration = task_duration},
        .select_error =
            [this](size_t index, const Task& task) {
              const bool is_wrong = should_err_(describe_execution(index, task));
              executions_[task.frame].emplace_back(task.shard, index);
              return is_wrong;
            },
        .select_worker_fault =
            [this](size_t index, const Task& task) {
              const bool is_killed = should_crash_(describe_execution(index, task));
              return WorkerFault{is_killed ? WorkerFault::Kind::kKill : WorkerFault::Kind::kNone};
            }});
  }

  void submit_program(Submission submission) {
    submission.is_verified = true;
    program_ = fixture_->client.submit_program(submission);
  }

  /// Falsifies one execution: the first after `skipped_count` others for which `is_candidate` holds.
  void inject_error(int skipped_count, const std::function<bool(const Execution&)>& is_candidate) {
    faulty_index_.reset();
    should_err_ = [=, this](const Execution& execution) mutable {
      const bool is_wrong = is_candidate(execution) && skipped_count-- == 0;
      faulty_index_ = is_wrong ? execution.site_index : faulty_index_;
      return is_wrong;
    };
  }

  std::string wait_for_output() {
    fixture_->client.wait_for_program(program_, 1h);
    return fixture_->wait_for_output(program_);
  }

  /// Returns the indexes of the sites with a wrong result counted against them.
  std::vector<size_t> list_blamed_sites() {
    SimulatedCluster& cluster = fixture_->cluster;
    cluster.get_simulator().run_for(2s);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (cluster.is_running(index) && count_wrong_results(cluster.get_site(index).get_view(),
                                                           cluster.get_site(index).get_report().process.site) > 0) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  ProgramInfo get_info() { return get_program(fixture_->client, program_); }
  Simulator& get_simulator() { return fixture_->cluster.get_simulator(); }

  std::optional<DataflowFixture> fixture_;
  ProgramUid program_;
  std::function<bool(const Execution&)> should_err_;
  std::function<bool(const Execution&)> should_crash_;
  std::optional<size_t> faulty_index_;
  Submission ring_ = AuditFixture::make_ring(20, 4096);
  std::string expected_output_ = AuditFixture::compute_expected_output(ring_);

 private:
  Execution describe_execution(size_t index, const Task& task) {
    Site& site = fixture_->cluster.get_site(index);
    const std::vector<std::pair<ShardId, size_t>>& earlier = executions_[task.frame];
    const auto is_original = [&](const auto& entry) { return entry.first == task.shard && entry.second != index; };
    const bool is_primary = site.get_view().shards.at(task.shard).primary == site.get_report().process;
    return {index, task.frame, earlier.size(), is_primary && std::ranges::any_of(earlier, is_original)};
  }

  std::map<FrameId, std::vector<std::pair<ShardId, size_t>>> executions_;  ///< The shard and the site of each.
};

class WorkerError : public VerifiedCluster, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kSeedCount = 6;

  /// Without audits, two runs outvote a site but do not blame it.
  void expect_caught_error() {
    EXPECT_EQ(wait_for_output(), expected_output_);
    ASSERT_TRUE(faulty_index_) << "no error was injected";
    EXPECT_TRUE(get_info().is_verified);
    if (GetParam()) {
      EXPECT_EQ(get_info().verification_run_count, 1);
      EXPECT_THAT(list_blamed_sites(), testing::ElementsAre(*faulty_index_));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(UsesActiveBackups, WorkerError, testing::Bool());

TEST_P(WorkerError, InTheFirstExecutionIsCaught) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(4, seed, GetParam());
    inject_error(70 * static_cast<int>(seed), [](const Execution& execution) { return execution.earlier_count == 0; });
    submit_program(ring_);
    expect_caught_error();
    EXPECT_GT(get_info().attempt_number, 1);
  }
}

TEST_P(WorkerError, InTheSecondExecutionIsCaught) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(4, seed, GetParam());
    inject_error(70 * static_cast<int>(seed), [](const Execution& execution) { return execution.earlier_count == 1; });
    submit_program(ring_);
    expect_caught_error();
    EXPECT_EQ(get_info().attempt_number == 1, GetParam()) << "a wrong backup costs no restart";
  }
}

TEST_P(WorkerError, InARetryIsCaught) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(6, seed, GetParam());
    std::optional<FrameId> failed_frame;
    should_crash_ = [&, skipped_count = 70 * seed](const Execution& execution) mutable {
      const bool is_killed = execution.earlier_count == 0 && skipped_count-- == 0;
      failed_frame = is_killed ? execution.frame : failed_frame;
      return is_killed;
    };
    inject_error(
        0, [&](const Execution& execution) { return execution.frame == failed_frame && execution.earlier_count > 0; });
    submit_program(ring_);
    expect_caught_error();
    EXPECT_GT(get_simulator().get_fault_point_count("retry.completed"), 0);
  }
}

TEST_P(WorkerError, InAReplayIsCaught) {
  int injected_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(5, seed, GetParam(), 2ms);
    inject_error(0, [](const Execution& execution) { return execution.is_replay; });
    submit_program(ring_);
    ASSERT_TRUE(get_simulator().run_until(
        [&] { return get_simulator().get_fault_point_count("frame.committed") > 50 * (2 + seed); }, 1min));
    const std::vector<uint64_t> frame_counts = fixture_->read_counter(&EngineCounters::committed_frame_count);
    fixture_->cluster.kill_site(std::ranges::max_element(frame_counts) - frame_counts.begin());
    EXPECT_EQ(wait_for_output(), expected_output_);
    EXPECT_THAT(list_blamed_sites(), testing::Each(testing::Eq(faulty_index_)));
    injected_count += get_simulator().get_fault_point_count("lineage.replay_abandoned") > 0 ? 1 : 0;
  }
  EXPECT_GE(injected_count, 3);
}

TEST_P(WorkerError, InEveryTaskOfOneSiteIsOutvoted) {
  for (const size_t site_count : {3, 4, 5}) {
    for (size_t faulty_index = 0; faulty_index < site_count; ++faulty_index) {
      SCOPED_TRACE(fmt::format("site {} of {}", faulty_index, site_count));
      start_cluster(site_count, 1, GetParam());
      should_err_ = [faulty_index](const Execution& execution) { return execution.site_index == faulty_index; };
      submit_program(ring_);
      EXPECT_EQ(wait_for_output(), expected_output_);
      EXPECT_THAT(list_blamed_sites(), testing::Each(faulty_index));
    }
  }
}

using BackupVerification = VerifiedCluster;

TEST_F(BackupVerification, ReturnsToTheLastCheckpointAfterAWrongResultOfASiteThatHasAPartInIt) {
  start_cluster(4, 1, true, 50ms);
  const Submission ring = AuditFixture::make_ring(200);
  submit_program(ring);
  ASSERT_TRUE(get_simulator().run_until(
      [this] { return get_simulator().get_fault_point_count("checkpoint.committed") > 0; }, 1min));
  inject_error(10, [](const Execution& execution) { return execution.earlier_count == 0; });
  EXPECT_EQ(wait_for_output(), AuditFixture::compute_expected_output(ring));
  EXPECT_EQ(get_info().rollback_count, 1);
  EXPECT_EQ(get_info().verification_run_count, 1);
  EXPECT_EQ(get_simulator().get_fault_point_count("attempt.restarted"), 0);
  EXPECT_THAT(list_blamed_sites(), testing::ElementsAre(faulty_index_.value()));
}

TEST_F(BackupVerification, BlamesThePrimaryWhoseWrongResultMadeAnotherTaskFail) {
  const Submission chains{NEAP_MODULE_DIRECTORY "/checked_values.so", {"throw", "24", "20"}};
  const std::string expected_output = AuditFixture::compute_expected_output(chains);
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(4, seed);
    // Only every second task has a token to falsify.
    std::optional<size_t> faulty_index;
    should_err_ = [&, count = 0](const Execution& execution) mutable {
      faulty_index = ++count == 200 ? execution.site_index : faulty_index;
      return execution.site_index == faulty_index && execution.earlier_count == 0 && count < 240;
    };
    submit_program(chains);
    EXPECT_EQ(wait_for_output(), expected_output);
    EXPECT_EQ(get_info().verification_run_count, 1);
    EXPECT_THAT(list_blamed_sites(), testing::ElementsAre(faulty_index.value()));
  }
}

TEST_F(BackupVerification, CountsNoRepetitionOfARetryOnItsOwnSite) {
  uint64_t third_site_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(3, seed);
    // The site of the retry, which may be the backup, makes the same error each time that it runs the frame.
    std::optional<FrameId> failed_frame;
    should_crash_ = [&, skipped_count = 30 * seed](const Execution& execution) mutable {
      const bool is_killed = execution.earlier_count == 0 && skipped_count-- == 0;
      failed_frame = is_killed ? execution.frame : failed_frame;
      return is_killed;
    };
    faulty_index_.reset();
    should_err_ = [&](const Execution& execution) {
      const bool is_candidate = execution.frame == failed_frame && execution.earlier_count > 0;
      faulty_index_ = is_candidate ? faulty_index_.value_or(execution.site_index) : faulty_index_;
      return is_candidate && execution.site_index == faulty_index_;
    };
    submit_program(ring_);
    EXPECT_EQ(wait_for_output(), expected_output_);
    third_site_count += get_simulator().get_fault_point_count("follower.third_site_asked");
  }
  EXPECT_GT(third_site_count, 0);
}

TEST_F(BackupVerification, NamesAnImpureMicrothreadAndBlamesNoSite) {
  start_cluster(4, 1);
  ring_.arguments.emplace_back("1");
  submit_program(ring_);
  EXPECT_THAT(wait_for_output(), HasSubstr("advance_tile is impure"));
  EXPECT_THAT(list_blamed_sites(), testing::IsEmpty());
}

TEST_F(BackupVerification, LeavesAFailureToTwoRuns) {
  start_cluster(4, 1);
  submit_program({NEAP_MODULE_DIRECTORY "/invalid_programs.so", {"deadlock"}});
  EXPECT_THAT(wait_for_output(), testing::StartsWith("error: deadlock"));
  EXPECT_EQ(get_simulator().get_fault_point_count("verification.backups_abandoned"), 1);
  EXPECT_EQ(get_simulator().get_fault_point_count("run.finished"), 3);
}

TEST_F(BackupVerification, LeavesRangeWritesToTwoRuns) {
  Submission writers{NEAP_MODULE_DIRECTORY "/contended_writers.so", {"write_range", "12", "3", "1", "600"}};
  const std::string expected_output = AuditFixture::compute_expected_output(writers);
  start_cluster(4, 1);
  submit_program(writers);
  EXPECT_EQ(wait_for_output(), expected_output);
  EXPECT_TRUE(get_info().is_verified);
  EXPECT_EQ(get_info().verification_run_count, 2);
}

TEST_F(BackupVerification, IsNotUsedOnTwoSites) {
  start_cluster(2, 1);
  submit_program(ring_);
  EXPECT_EQ(wait_for_output(), expected_output_);
  EXPECT_EQ(get_info().verification_run_count, 2);
  EXPECT_EQ(get_info().attempt_number, 1);
}

TEST_F(BackupVerification, EndsUnverifiedIfItIsOptionalAndOnlyOneSiteStillWorks) {
  parameters::use_active_backups = 1;
  fixture_.emplace(SimulatedClusterOptions{.site_count = 5,
                                           .executor = {.min_task_duration = 10ms, .max_task_duration = 10ms},
                                           .configure_site = [](size_t index, MembershipOptions& options) {
                                             options.worker_count = index < 2 ? 0 : 1;
                                             options.is_always_on = index < 3;
                                           }});
  ring_.is_verification_optional = true;
  submit_program(ring_);
  get_simulator().run_for(300ms);
  fixture_->cluster.stop_site(3);
  fixture_->cluster.stop_site(4);
  EXPECT_EQ(wait_for_output(), expected_output_);
  EXPECT_FALSE(get_info().is_verified);
  EXPECT_EQ(get_simulator().get_fault_point_count("verification.backups_abandoned"), 1);
}

TEST_F(BackupVerification, CatchesAnErrorAmongCrashesAndLeavesInAPoolOf70Sites) {
  const Submission ring{ring_.module_path, {"140", "4096", "8", "60"}};
  const std::string expected_output = AuditFixture::compute_expected_output(ring);
  start_cluster(70, 1, true, 50ms);
  inject_error(4000, [](const Execution& execution) { return execution.earlier_count == 0; });
  submit_program(ring);
  for (size_t index = 10; index < 16; ++index) {
    get_simulator().run_for(2s);
    index % 2 == 0 ? fixture_->cluster.kill_site(index) : fixture_->cluster.stop_site(index);
  }
  EXPECT_EQ(wait_for_output(), expected_output);
  EXPECT_EQ(get_info().verification_run_count, 1);
  EXPECT_THAT(list_blamed_sites(), testing::ElementsAre(faulty_index_.value()));
}

}  // namespace
}  // namespace neap
