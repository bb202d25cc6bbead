// Placement by what tasks read: shared items, copies of private ones, and the tokens of other collections.
#include "dataflow_fixture.h"
#include "scheduler/plan_builder.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class ShapesFixture : public DataflowFixture {
 public:
  ShapesFixture(size_t site_count, uint64_t seed, Duration task_time = 10ms)
      : DataflowFixture(
            {.seed = seed,
             .site_count = site_count,
             .host = {.link_mbit = 1000},
             .executor = {.worker_count = 1, .min_task_duration = task_time, .max_task_duration = task_time}}) {}

  uint64_t count_copies() {
    const auto counts = read_counter(&EngineCounters::copied_item_count);
    return std::reduce(counts.begin(), counts.end());
  }

  /// Every input has the value 1 in each byte but its last.
  ProgramUid submit_scattered_reads(size_t task_count, size_t input_count) {
    Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/read_shapes.so",
                          .arguments = {"scattered", std::to_string(task_count), std::to_string(input_count)}};
    for (size_t index = 0; index < input_count; ++index) {
      submission.inputs.push_back(
          {.key = std::to_string(index), .value = std::string(size_t{2} << 20U, 1) + static_cast<char>(index)});
    }
    return client.submit_program(submission);
  }
};

std::string sum_indexes(size_t count) { return std::to_string(count * (count - 1) / 2); }

TEST(SharedReads, FewSitesFetchEachInput) {
  constexpr size_t kInputCount = 64;
  for (const uint64_t seed : {1, 2, 3}) {
    ShapesFixture fixture(8, seed);
    EXPECT_EQ(fixture.wait_for_output(fixture.submit_scattered_reads(16 * kInputCount, kInputCount)),
              sum_indexes(16 * kInputCount));
    // Frames that stay where they were spread fetch 8 * (1 - exp(-2)), or 6.9, copies of each.
    EXPECT_LT(fixture.count_copies(), 2.5 * kInputCount) << "seed " << seed;
  }
}

TEST(SharedReads, AnInputThatAllTasksReadMovesNoFrame) {
  ShapesFixture fixture(8, 1);
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_scattered_reads(1000, 1)), sum_indexes(1000));
  EXPECT_EQ(fixture.count_fault_point("read.routed"), 0);
}

TEST(SharedReads, FramesSurviveTheCrashOfTheirHome) {
  ShapesFixture fixture(5, 1);
  const ProgramUid program = fixture.submit_scattered_reads(512, 32);
  ASSERT_TRUE(
      fixture.cluster.get_simulator().run_until([&] { return fixture.count_fault_point("read.routed") > 20; }, 60s));
  fixture.cluster.kill_site(3);
  EXPECT_EQ(fixture.wait_for_output(program), sum_indexes(512));
}

const std::vector<std::string> kCholeskyArguments = {"20", "128"};

TEST(ReadCopies, TheirOwnersLendThemAndACrashOfAnySiteLosesNothing) {
  ShapesFixture reference(4, 1, 2ms);
  const std::string expected_output =
      reference.wait_for_output(reference.submit_module("cholesky", kCholeskyArguments));
  ASSERT_THAT(expected_output, testing::StartsWith("checksum"));
  EXPECT_GT(reference.count_fault_point("replication.requested_loan_accepted"), reference.count_copies() / 2);

  for (size_t victim = 0; victim < 4; ++victim) {
    ShapesFixture fixture(4, 2 + victim, 2ms);
    const ProgramUid program = fixture.submit_module("cholesky", kCholeskyArguments);
    ASSERT_TRUE(fixture.cluster.get_simulator().run_until(
        [&] { return fixture.count_fault_point("replication.requested_loan_accepted") > 100; }, 60s));
    fixture.cluster.kill_site(victim);
    EXPECT_EQ(fixture.wait_for_output(program), expected_output) << "site " << victim;
    EXPECT_EQ(get_program(fixture.client, program).attempt_number, 1) << "site " << victim;
  }
}

TEST(ReadEdges, ReadersAreNextToTheWriterOrElseToEachOther) {
  const auto make_id = [](uint64_t index) { return ItemId{1, 2, index, ItemKind::kElement}; };
  const auto make_reader = [&](uint64_t index, uint64_t read_index) {
    return AnchorLoad{
        .id = make_id(index), .work_s = 0.01F, .recent_items = {{{hash_item_id(make_id(read_index)), 1}}, 80'000}};
  };
  // Anchors 1 and 2 read anchor 0, and the others an item that has no frames.
  const std::vector<Participant> participants{{1,
                                               {.core_count = 1},
                                               {{{make_id(0), 0.01F},
                                                 make_reader(1, 0),
                                                 make_reader(2, 0),
                                                 make_reader(3, 9),
                                                 make_reader(4, 9),
                                                 make_reader(5, 9)}}}};
  PlanBuilder builder({}, participants, parameters::placement_model);
  std::vector<std::vector<uint32_t>> neighbours;
  for (const placement::Anchor& anchor : builder.get_snapshot().anchors) {
    std::ranges::transform(anchor.edges, std::back_inserter(neighbours.emplace_back()), &placement::Edge::anchor);
  }
  EXPECT_EQ(neighbours, (std::vector<std::vector<uint32_t>>{{1, 2}, {0}, {0}, {4}, {3, 5}, {4}}));
  EXPECT_EQ(builder.get_snapshot().anchors[1].edges[0].byte_count, 80'000);
}

TEST(JoinedCollections, ARingInSeveralCollectionsSendsAboutAsMuchAsInOne) {
  const auto run_ring = [](uint64_t seed, int collection_count) {
    ShapesFixture fixture(4, seed, 2ms);
    const uint64_t initial_bytes = fixture.count_sent_bytes();
    std::string output = fixture.wait_for_output(
        fixture.submit_module("read_shapes", {"ring", "60", "200", "4096", std::to_string(collection_count)}));
    return std::pair(std::move(output), fixture.count_sent_bytes() - initial_bytes);
  };
  for (const uint64_t seed : {1, 2, 3}) {
    const auto [expected_output, single_bytes] = run_ring(seed, 1);
    for (const int collection_count : {2, 3, 5}) {
      const auto [output, byte_count] = run_ring(seed, collection_count);
      EXPECT_EQ(output, expected_output);
      EXPECT_LT(byte_count, 2 * single_bytes) << "seed " << seed << ", " << collection_count << " collections";
    }
  }
}

}  // namespace
}  // namespace neap
