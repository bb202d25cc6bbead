// Outages that are timed by the steps of a verified program, and aimed at the sites of one run or of its record.
#include <random>

#include "base/codec.h"
#include "catalog/program_record.h"
#include "checkpoint_fixture.h"
#include "memory/record_key.h"

namespace neap {
namespace {

enum class Workers : uint8_t {
  kHealthy,
  kOneWrongSite,  ///< Site 0 falsifies some of its results.
  /// Only site 0 can run one frame, and falsifies its result. So both runs have the same wrong output.
  kSharedWrongSite,
};

class OutageScenario {
 public:
  OutageScenario(uint64_t seed, Workers workers) : random_(seed), workers_(workers), fixture_(make_options(seed)) {}

  void run_outages() {
    fixture_.submit_chains({.chain_count = 2 + draw_index(5),
                            .duration = 20s + 10s * draw_index(8),
                            .item_bytes = draw_index(2) == 0 ? uint64_t{1024} : uint64_t{65536},
                            .is_verified = true});
    for (uint64_t count = 1 + draw_index(4); count > 0; --count) {
      wait_for_step();
      const std::vector<size_t> indexes = select_stopped_sites();
      const bool is_leave = draw_index(3) == 0;
      for (const size_t index : indexes) {
        is_leave ? fixture_.cluster.stop_site(index) : fixture_.cut_power({index});
      }
      run_until([] { return false; }, std::array{1s, 8s, 30s, 100s}.at(draw_index(4)));
      for (const size_t index : indexes) {
        run_until([&] { return !fixture_.cluster.is_running(index); }, 10min);
        fixture_.restart_sites({index});
      }
    }
    run_until([this] { return fixture_.count_fault_point("program.published") > 0; }, 2h);
  }

  void check_outcome() {
    const ProgramInfo info = fixture_.get_info();
    ASSERT_TRUE(info.has_ended());
    if (workers_ == Workers::kSharedWrongSite) {
      // The second error is that of runs whose retries did not reach site 0.
      EXPECT_THAT(info.error, testing::ContainsRegex("no two of|its worker was killed"));
      return;
    }
    SimulatedClusterOptions options = CheckpointFixture::make_options(2);
    options.executor = {.max_task_duration = 1ms};
    CheckpointFixture reference(options);
    ChainShape shape = fixture_.shape;
    shape.is_verified = false;
    reference.submit_chains(shape);
    EXPECT_EQ(fixture_.wait_for_output(fixture_.program), reference.wait_for_output(reference.program));
    EXPECT_TRUE(info.is_verified);
    // A disagreement of healthy runs would mean that a rollback has lost or repeated an output value.
    EXPECT_TRUE(workers_ != Workers::kHealthy || !has_disagreement_);
    fixture_.expect_no_program_state();
  }

 private:
  uint64_t draw_index(uint64_t count) { return random_() % count; }

  SimulatedClusterOptions make_options(uint64_t seed) {
    SimulatedClusterOptions options = CheckpointFixture::make_options(3 + draw_index(6), seed);
    if (workers_ != Workers::kHealthy) {
      options.host.limits.audit_fraction = 0;
    }
    options.select_error = [this](size_t index, const Task& task) {
      return index == 0 && (workers_ == Workers::kOneWrongSite ? task.frame.low % 16 == 0 : is_shared_frame(task));
    };
    options.select_worker_fault = [this](size_t index, const Task& task) {
      return WorkerFault{index != 0 && is_shared_frame(task) ? WorkerFault::Kind::kKill : WorkerFault::Kind::kNone};
    };
    return options;
  }

  bool is_shared_frame(const Task& task) {
    if (workers_ == Workers::kSharedWrongSite && !shared_frame_ && ++task_count_ == shared_task_number_) {
      shared_frame_ = task.frame;
    }
    return task.frame == shared_frame_;
  }

  std::optional<ProgramRecord> find_record() {
    std::optional<ProgramRecord> record;
    for (const size_t index : fixture_.list_running_sites()) {
      Site& site = fixture_.cluster.get_site(index);
      site.get_replica_manager().scan_records(
          get_home_shard(site.get_view(), fixture_.program),
          make_record_key(ProgramRecord::kKeyPrefix, fixture_.program),
          [&](std::string_view /*key*/, const Message& value) { record = decode<ProgramRecord>(value); });
    }
    return record;
  }

  void run_until(const std::function<bool()>& predicate, Duration timeout) {
    constexpr Duration kPollInterval = 1s;
    for (; timeout > Duration() && !fixture_.cluster.get_simulator().run_until(predicate, kPollInterval);
         timeout -= kPollInterval) {
      const std::optional<ProgramRecord> record = find_record();
      has_disagreement_ |= record && record->verification->disagreement_count > 0;
    }
  }

  void wait_for_step() {
    constexpr std::array kFaultPoints{"run.finished",         "checkpoint.started", "checkpoint.cut_completed",
                                      "checkpoint.committed", "rollback.started",   "rollback.resumed",
                                      "relocation.finished",  "attempt.restarted",  "program.closing"};
    const std::string_view name = kFaultPoints.at(draw_index(kFaultPoints.size()));
    const uint64_t count = fixture_.count_fault_point(name);
    run_until([&] { return fixture_.count_fault_point(name) > count; },
              name == "run.finished" ? 5min : 1s * draw_index(60));
    fixture_.run_for(std::array{0ms, 0ms, 3ms, 50ms, 2000ms}.at(draw_index(5)));
  }

  std::vector<size_t> select_stopped_sites() {
    std::vector<size_t> indexes = fixture_.list_running_sites();
    const std::optional<ProgramRecord> record = find_record();
    const uint64_t choice = draw_index(6);
    if (choice < 2 && record) {
      std::erase_if(indexes, [&](size_t index) {
        return record->verification->partition.find_run(fixture_.cluster.get_site(index).get_report().process.site) !=
               choice;
      });
    } else if (choice < 4 && record && !fixture_.get_view().shards.empty()) {  // A starting site has no view.
      indexes = fixture_.find_replicas(get_home_shard(fixture_.get_view(), fixture_.program));
    } else if (choice == 4) {
      indexes = {indexes.at(draw_index(indexes.size()))};
    }
    return indexes;
  }

  std::mt19937_64 random_;
  Workers workers_;
  uint64_t shared_task_number_ = 20 + draw_index(60);
  uint64_t task_count_ = 0;
  std::optional<FrameId> shared_frame_;
  bool has_disagreement_ = false;
  CheckpointFixture fixture_;
};

class VerifiedOutage : public testing::TestWithParam<uint64_t> {
 protected:
  static void run_scenario(Workers workers) {
    OutageScenario scenario(GetParam(), workers);
    scenario.run_outages();
    scenario.check_outcome();
  }
};

TEST_P(VerifiedOutage, CausesNoDisagreementOfHealthySites) { run_scenario(Workers::kHealthy); }
TEST_P(VerifiedOutage, LeavesAWrongSiteOutvoted) { run_scenario(Workers::kOneWrongSite); }
TEST_P(VerifiedOutage, HidesNoSiteThatHasComputedForBothRuns) { run_scenario(Workers::kSharedWrongSite); }

INSTANTIATE_TEST_SUITE_P(Seeds, VerifiedOutage, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace neap
