// The cost of a task does not grow with the product of its access count and anything else.
#include <numeric>

#include "base/codec.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr size_t kTableBytes = size_t{4} << 20U;

TEST(ManyAccesses, TaskHasEachBodyOnce) {
  size_t max_input_bytes = 0;
  DataflowFixture fixture({.select_worker_fault = [&](size_t /*site_index*/, const Task& task) {
    max_input_bytes = std::max(max_input_bytes, encode(task).get_byte_count());
    return WorkerFault();
  }});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("many_accesses", {"declared_windows", "100"})), "4950");
  EXPECT_GT(max_input_bytes, kTableBytes / 2);
  EXPECT_LT(max_input_bytes, 2 * kTableBytes);
}

TEST(ManyAccesses, RetrySendsEachBodyOnce) {
  for (const std::string name : {"declared_windows", "undeclared_windows"}) {
    bool has_killed_worker = false;
    DataflowFixture fixture({.select_worker_fault = [&](size_t /*site_index*/, const Task& task) {
      const bool is_killed = task.microthread != abi::kEntryMicrothread && !std::exchange(has_killed_worker, true);
      return WorkerFault{is_killed ? WorkerFault::Kind::kKill : WorkerFault::Kind::kNone};
    }});
    EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("many_accesses", {name, "100"})), "4950");
    EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("retry.completed"), 0);
    uint64_t sent_bytes = 0;
    for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
      sent_bytes += fixture.cluster.get_host(index).get_traffic().sent_byte_count;
    }
    EXPECT_LT(sent_bytes, 20 * kTableBytes) << name;
  }
}

TEST(ManyAccesses, RangeWritesArriveInASplitRelease) {
  DataflowFixture fixture({.executor = {.min_task_duration = 100ms, .max_task_duration = 100ms}});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("many_accesses", {"columns", "5000"})), "40000");
  EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("release.marks_received"), 0);
}

TEST(ManyAccesses, CommitFetchesEachNewElementOnce) {
  constexpr uint64_t kElementCount = 10'000;
  DataflowFixture fixture({});
  EXPECT_EQ(
      fixture.wait_for_output(fixture.submit_module("many_accesses", {"elements", std::to_string(kElementCount)})), "");
  const std::vector<uint64_t> move_counts = fixture.read_counter(&EngineCounters::migrated_item_count);
  EXPECT_LE(std::reduce(move_counts.begin(), move_counts.end()), kElementCount);
}

TEST(ManyAccesses, RaceErrorHasNamesAlthoughTheEntryTaskFetchedElements) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    DataflowFixture fixture({.seed = seed});
    EXPECT_THAT(fixture.wait_for_output(fixture.submit_module("many_accesses", {"race", "1000"})),
                testing::AllOf(HasSubstr("write_first"), HasSubstr("write_second")));
  }
}

}  // namespace
}  // namespace neap
