// The repetitions of active backups on slow and broken sites, in simulated time.
#include "parameters/verification.h"
#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class BackupRun : public testing::Test {
 protected:
  void SetUp() override { previous_design_ = std::exchange(parameters::use_active_backups, 1); }
  void TearDown() override { parameters::use_active_backups = previous_design_; }

  static Submission make_verified_program(int round_count) {
    Submission submission = RetryFixture::make_program("phases", 40, round_count);
    submission.is_verified = true;
    return submission;
  }

  /// In the order of the site indexes.
  static std::vector<int> list_speed_classes(RetryFixture& fixture) {
    const View& view = fixture.cluster.get_site(0).get_view();
    std::vector<int> classes;
    classes.reserve(fixture.cluster.get_site_count());
    for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
      classes.push_back(view.sites.at(fixture.cluster.get_site(index).get_report().process.site).profile.speed_class);
    }
    return classes;
  }

 private:
  int previous_design_ = 0;
};

TEST_F(BackupRun, PublishesTheSpeedOfASlowSiteOnly) {
  RetryFixture fixture(5, 50ms);
  fixture.run_program(make_verified_program(50));
  EXPECT_THAT(list_speed_classes(fixture), testing::Each(0));
  fixture.break_site(2, {.slowdown = 2});
  fixture.run_program(make_verified_program(150));
  const std::vector<int> classes = list_speed_classes(fixture);
  for (const size_t index : {0, 1, 3, 4}) {
    EXPECT_LE(classes[2], classes[index] - 2) << "site " << index;
  }
}

TEST_F(BackupRun, MovesToAnotherSiteIfTheBackupsWorkersAreBroken) {
  const Submission submission = make_verified_program(5);
  const std::string expected_output = RetryFixture::compute_expected_output(submission);
  for (const WorkerFault::Kind kind : {WorkerFault::Kind::kKill, WorkerFault::Kind::kStall}) {
    for (size_t broken_index = 0; broken_index < 4; ++broken_index) {
      RetryFixture fixture(4, 10ms);
      fixture.break_site(broken_index, {kind});
      EXPECT_EQ(fixture.run_program(submission), expected_output) << broken_index;
      const ProgramInfo info = get_program(fixture.client, fixture.last_program);
      EXPECT_TRUE(info.is_verified) << broken_index;
      EXPECT_EQ(info.attempt_number, 1) << broken_index;
    }
  }
}

}  // namespace
}  // namespace neap
