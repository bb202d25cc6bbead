// The required audits of a few long tasks, in simulated time.
#include "retry_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(LongAudits, OfOneTaskOnEachSiteRunAtOnceAlthoughTheTasksEndAtDifferentTimes) {
  for (const int site_count : {3, 5}) {
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      RetryFixture fixture(site_count, 8s, seed);
      fixture.select_fault = [=](size_t index, const Task& /*task*/) {
        return WorkerFault{.slowdown = 1 + 0.06 * static_cast<double>((index * seed) % site_count) / site_count};
      };
      fixture.run_program(RetryFixture::make_program("phases", site_count, 1));
      // Two audits in sequence would make it 24 s.
      EXPECT_LT(fixture.last_run_time / 1ms, 18'000) << site_count << " sites, seed " << seed;
    }
  }
}

TEST(LongAudits, WaitForASuccessorThatStartedLate) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    RetryFixture fixture(3, 8s, seed);
    // One task ends 1.6 s after the others.
    fixture.select_fault = [=](size_t index, const Task& task) {
      return WorkerFault{.slowdown = index == seed % 3 && !task.is_audit ? 1.2 : 1};
    };
    fixture.run_program(RetryFixture::make_program("phases", 3, 1));
    // The last task and its audit take 17.6 s.
    EXPECT_LT(fixture.last_run_time / 1ms, 19'000) << "seed " << seed;
  }
}

}  // namespace
}  // namespace neap
