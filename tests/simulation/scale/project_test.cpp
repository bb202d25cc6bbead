#include "scale_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 8;
constexpr size_t kOtherProgramCount = 20;

/// The parameter is whether the programs are stencils or trees.
class Projects : public testing::TestWithParam<bool> {
 protected:
  ProgramUid submit_endless_program(std::string name, bool supersedes_earlier = false) {
    Submission submission{.name = std::move(name), .supersedes_earlier = supersedes_earlier};
    submission.module_path =
        GetParam() ? NEAP_MODULE_DIRECTORY "/grid_stencil.so" : NEAP_MODULE_DIRECTORY "/fan_out.so";
    submission.arguments =
        GetParam() ? std::vector<std::string>{"6", "6", "100000", "64"} : std::vector<std::string>{"100000000", "4"};
    return fixture.client.submit_program(submission);
  }

  /// Returns the fraction of the pool that `program` has once its share has settled.
  double measure_share(const ProgramUid& program) {
    constexpr Duration kMeasuredTime = 30s;
    fixture.simulator.run_for(15s);
    const Duration start_time(get_program(fixture.client, program).run_time_ns);
    fixture.simulator.run_for(kMeasuredTime);
    const std::chrono::duration<double> run_time =
        Duration(get_program(fixture.client, program).run_time_ns) - start_time;
    return ScaleFixture::record_figure("share", run_time / kMeasuredTime / kSiteCount);
  }

  ScaleFixture fixture{kSiteCount, 20ms};
};

TEST_P(Projects, HaveEqualSharesWhateverTheirNumbersOfPrograms) {
  for (size_t index = 0; index < kOtherProgramCount; ++index) {
    submit_endless_program(fmt::format("first/{}", index));
  }
  fixture.simulator.run_for(5s);
  EXPECT_NEAR(measure_share(submit_endless_program("second/0")), 0.5, 0.15);
}

TEST_P(Projects, ASupersededProgramYieldsUntilItsSuccessorEnds) {
  const ProgramUid earlier = submit_endless_program("flood/river", true);
  const ProgramUid other = submit_endless_program("flood/coast", true);
  fixture.simulator.run_for(5s);
  const ProgramUid later = submit_endless_program("flood/river", true);
  const double superseded_share = measure_share(earlier);
  EXPECT_GT(superseded_share, 0);
  EXPECT_LT(superseded_share, 0.15);
  EXPECT_GT(measure_share(other), 0.3);
  cancel_program(fixture.client, later);
  EXPECT_GT(measure_share(earlier), 0.3);
}

INSTANTIATE_TEST_SUITE_P(IsStencil, Projects, testing::Bool());

}  // namespace
}  // namespace neap
