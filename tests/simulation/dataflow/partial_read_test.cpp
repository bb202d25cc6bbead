#include <numeric>

#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTableLength = (1 << 21) - 3;
constexpr uint64_t kTableChunkCount = 32;
constexpr size_t kSiteCount = 6;

std::string make_table() {
  std::vector<uint32_t> elements(kTableLength);
  std::iota(elements.begin(), elements.end(), 0);
  return {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(uint32_t)};
}

struct Reads {
  uint64_t task_count = 0;
  uint64_t length = 0;
  uint64_t stride = 0;

  std::string compute_expected_output() const {
    uint64_t sum = 0;
    for (uint64_t task = 0; task < task_count; ++task) {
      for (uint64_t index = task * stride; index < std::min(task * stride + length, kTableLength); ++index) {
        sum += index;
      }
    }
    return fmt::format("{} 1", sum);
  }
};

class TableFixture : public DataflowFixture {
 public:
  explicit TableFixture(uint64_t seed = 1, Duration max_task_duration = 100ms)
      : DataflowFixture(
            {.seed = seed, .site_count = kSiteCount, .executor = {.max_task_duration = max_task_duration}}) {}

  /// `kind` is private, named, input or packed.
  ProgramUid submit_reads(const std::string& kind, const Reads& reads) {
    Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/partial_reads.so",
                          .arguments = {kind == "packed" ? "input" : kind, std::to_string(reads.task_count),
                                        std::to_string(reads.length), std::to_string(reads.stride)}};
    if (kind == "named") {
      client.put_item("table", make_table());
    } else if (kind != "private") {
      submission.inputs = {{.key = "table", .value = make_table(), .row_length = kind == "packed" ? 1000U : 0U}};
    }
    return client.submit_program(submission);
  }

  std::string load_table(const std::string& offset) {
    return wait_for_output(submit_module("partial_reads", {"load", offset}, true));
  }
  uint64_t get_count(const char* fault_point) { return cluster.get_simulator().get_fault_point_count(fault_point); }
  uint64_t count_received_chunks() { return get_count("body.received") + get_count("body.chunk_received"); }
};

class RangeRead : public testing::TestWithParam<std::string> {};

TEST_P(RangeRead, FetchesLessThanOneBodyForAllSites) {
  TableFixture fixture;
  const Reads reads{60, 5, 100};
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_reads(GetParam(), reads)), reads.compute_expected_output());
  EXPECT_GT(fixture.count_received_chunks(), kSiteCount);
  EXPECT_LT(fixture.count_received_chunks(), kTableChunkCount);
}

TEST_P(RangeRead, SeesTheRightElementsWhileASiteCrashesOrLeaves) {
  uint64_t seed = 0;
  // The ranges cross chunks, overlap, are empty, pass the end, or are so many that sites fetch the whole table.
  for (const Reads& reads :
       {Reads{30, 90'000, 75'000}, Reads{400, 3, 8191}, Reads{40, 0, 70'000}, Reads{40, 200'000, 0}}) {
    for (const auto remove_site : {&SimulatedCluster::kill_site, &SimulatedCluster::stop_site}) {
      TableFixture fixture(++seed);
      const ProgramUid program = fixture.submit_reads(GetParam(), reads);
      ASSERT_TRUE(
          fixture.cluster.get_simulator().run_until([&] { return fixture.count_received_chunks() > kSiteCount; }, 10s));
      (fixture.cluster.*remove_site)(seed % kSiteCount);
      EXPECT_EQ(fixture.wait_for_output(program), reads.compute_expected_output()) << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, RangeRead, testing::Values("private", "named", "input", "packed"));

TEST(SealedNamedItem, CanBeLoadedAgainOnlyWithTheSameValue) {
  TableFixture fixture;
  EXPECT_EQ(fixture.load_table("0"), "");
  EXPECT_EQ(fixture.load_table("0"), "");
  fixture.client.put_item("table", make_table());
  EXPECT_THAT(fixture.load_table("1"), testing::HasSubstr("which is sealed: free it"));
  EXPECT_THROW(fixture.client.put_item("table", "another value"), ClientError);
}

TEST(SealedNamedItem, ItsReadersAreFused) {
  TableFixture fixture(1, 20us);
  EXPECT_EQ(fixture.load_table("0"), "");
  const Reads reads{100'000, 3, 20};
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_reads("named", reads)), reads.compute_expected_output());
  EXPECT_LT(fixture.get_count("frame.committed"), reads.task_count / 2);
}

}  // namespace
}  // namespace neap
