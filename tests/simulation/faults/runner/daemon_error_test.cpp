// One wrong computation in one daemon, between the tasks. Audits are off, and would not see it anyway.
#include "base/injected_defect.h"
#include "dataflow_fixture.h"
#include "parameters/table.h"
#include "parameters/verification.h"

namespace neap {
namespace {

enum class Design : uint8_t { kUnverified, kTwoRuns, kActiveBackups, kActiveBackupsWithoutBalance };

struct OutcomeCounts {
  int right_count = 0;
  int wrong_count = 0;
  int failed_count = 0;
};

class DaemonError : public testing::TestWithParam<std::string_view> {
 protected:
  static constexpr int kRunCount = 6;

  void TearDown() override {
    select_injected_defect = nullptr;
    parameters::reset_parameters();
  }

  /// Injects the error at the use of its switch with `error_index`, and counts the uses in `use_count_`.
  std::string run_program(Design design, uint64_t seed, int error_index) {
    parameters::use_active_backups = design >= Design::kActiveBackups ? 1 : 0;
    use_count_ = 0;
    select_injected_defect = [=, this](std::string_view name) {
      return name == GetParam() ? use_count_++ == error_index
                                : name == "unchecked_balance" && design == Design::kActiveBackupsWithoutBalance;
    };
    DataflowFixture fixture({.seed = seed,
                             .site_count = 4,
                             .host = {.limits = {.audit_fraction = 0}},
                             .executor = {.min_task_duration = kTaskDuration, .max_task_duration = kTaskDuration}});
    // Any other permission for the item of a stale copy fails an assertion, which stops the site.
    const std::string module = GetParam() == "skipped_invalidation" ? "rewritten_table" : "mixed_rounds";
    const ProgramUid program =
        fixture.client.submit_program({.module_path = fmt::format("{}/{}.so", NEAP_MODULE_DIRECTORY, module),
                                       .arguments = {"6", "12", "64"},
                                       .inputs = {{"salt", std::string(64, 's')}},
                                       .is_verified = design != Design::kUnverified});
    std::string output = fixture.wait_for_output(program);
    if (error_index < 0 && design == Design::kActiveBackups) {
      EXPECT_EQ(get_program(fixture.client, program).verification_run_count, 1) << "a false alarm with seed " << seed;
    }
    return output;
  }

  OutcomeCounts count_outcomes(Design design) {
    OutcomeCounts counts;
    for (int index = 0; index < kRunCount; ++index) {
      const uint64_t seed = index + 1;
      const std::string expected_output = run_program(design, seed, -1);
      EXPECT_THAT(expected_output, testing::Not(testing::StartsWith("error")));
      const int error_index = use_count_ * index / kRunCount;
      const std::string output = run_program(design, seed, error_index);
      EXPECT_GT(use_count_, error_index) << "no error was injected with seed " << seed;
      ++(output == expected_output     ? counts.right_count
         : output.starts_with("error") ? counts.failed_count
                                       : counts.wrong_count);
    }
    fmt::print("{} right, {} wrong, {} failed\n", counts.right_count, counts.wrong_count, counts.failed_count);
    return counts;
  }

 private:
  static constexpr Duration kTaskDuration = std::chrono::milliseconds(20);

  int use_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Errors, DaemonError,
                         testing::Values("wrong_token", "swapped_slots", "lost_token", "wrong_arguments",
                                         "wrong_snapshot", "wrong_copy", "wrong_input", "wrong_moved_item",
                                         "lost_write", "wrong_sum", "lost_operands", "skipped_invalidation",
                                         "wrong_output"),
                         [](const auto& error) { return std::string(error.param); });

TEST_P(DaemonError, ChangesTheOutcomeOfAnUnverifiedProgram) {
  EXPECT_LT(count_outcomes(Design::kUnverified).right_count, kRunCount);
}

TEST_P(DaemonError, IsCaughtByTwoRuns) { EXPECT_EQ(count_outcomes(Design::kTwoRuns).right_count, kRunCount); }

TEST_P(DaemonError, IsCaughtWithActiveBackups) {
  EXPECT_EQ(count_outcomes(Design::kActiveBackups).right_count, kRunCount);
}

TEST_P(DaemonError, EscapesTheBackupsWithoutTheBalance) {
  // A lost token is a deadlock, and any failure is left to two runs.
  EXPECT_EQ(count_outcomes(Design::kActiveBackupsWithoutBalance).wrong_count > 0, GetParam() != "lost_token");
}

}  // namespace
}  // namespace neap
