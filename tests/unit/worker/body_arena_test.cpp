#include "worker/pool/body_arena.h"

#include <sys/stat.h>

#include "base/spill_allocator.h"
#include "executor_fixture.h"
#include "worker/pool/worker_connection.h"

namespace neap {
namespace {

using enum Operation;

constexpr size_t kBodyBytes = 2U << 20U;

size_t get_resident_bytes(const BodyArena& arena) {
  struct stat status {};
  ::fstat(arena.get_file().get_number(), &status);
  return status.st_blocks * 512;
}

bool is_copy(const Buffer& body) { return get_site_arena().find_offset(body).has_value(); }

TEST(BodyArenaTest, ReusesBlocksOfSimilarSizeAndReleasesUnusedPages) {
  const auto arena = std::make_shared<BodyArena>();
  Buffer block = arena->allocate_block(4 * kBodyBytes).value();
  const std::byte* address = block.data();
  std::fill_n(block.get_mutable_data(), 16 * kBodyBytes, std::byte{1});
  EXPECT_EQ(std::ranges::count(arena->truncate_block(block, 4 * kBodyBytes).as_span(), std::byte{1}), 4 * kBodyBytes);
  EXPECT_EQ(get_resident_bytes(*arena), 4 * kBodyBytes);
  block = {};
  block = arena->allocate_block(kBodyBytes).value();
  EXPECT_NE(block.data(), address);
  std::fill_n(block.get_mutable_data(), kBodyBytes, std::byte{1});
  block = {};
  EXPECT_EQ(arena->allocate_block(3 * kBodyBytes).value().data(), address);
  arena->release_unused_memory(1);
  EXPECT_GE(get_resident_bytes(*arena), 5 * kBodyBytes);
  arena->release_unused_memory(1);
  EXPECT_EQ(get_resident_bytes(*arena), 0);
}

TEST(BodyArenaTest, GrowsASmallerFreeBlockAndCountsItsPages) {
  const size_t initial_bytes = get_external_bytes();
  auto arena = std::make_shared<BodyArena>();
  const std::byte* address = arena->allocate_block(kBodyBytes).value().data();
  EXPECT_EQ(arena->allocate_block(3 * kBodyBytes).value().data(), address);
  EXPECT_EQ(get_external_bytes(), initial_bytes + 3 * kBodyBytes);
  arena.reset();
  EXPECT_EQ(get_external_bytes(), initial_bytes);
}

TEST(BodyArenaTest, ReleasesThePagesThatAFailedTaskTouched) {
  const auto arena = std::make_shared<BodyArena>();
  std::fill_n(arena->allocate_block(kBodyBytes).value().get_mutable_data(), 8 * kBodyBytes, std::byte{1});
  EXPECT_EQ(get_resident_bytes(*arena), kBodyBytes);
}

TEST(BodyArenaTest, LendsNoBlockWhileTheSiteSpills) {
  struct ExhaustedMemory : SpillAllocator {
    std::optional<Buffer> allocate_spilled_buffer(size_t /*size*/, BufferUse /*use*/) override { return std::nullopt; }
  } allocator;
  const auto arena = std::make_shared<BodyArena>();
  EXPECT_TRUE(arena->allocate_block(kBodyBytes));
  set_spill_allocator(&allocator);
  EXPECT_FALSE(arena->allocate_block(kBodyBytes));
  set_spill_allocator(nullptr);
  EXPECT_EQ(get_resident_bytes(*arena), 0);
}

TEST(BodyArenaTest, FreeBlocksOfOtherProgramsAreReleasedBeforeTheSiteSpills) {
  struct LimitedMemory : SpillAllocator {
    std::optional<Buffer> allocate_spilled_buffer(size_t /*size*/, BufferUse /*use*/) override { return std::nullopt; }
    bool has_memory_for(size_t size, BufferUse /*use*/) override { return get_external_bytes() + size <= max_bytes; }
    size_t max_bytes = get_external_bytes() + kBodyBytes;
  } allocator;
  const auto idle_arena = std::make_shared<BodyArena>();
  std::fill_n(idle_arena->allocate_block(kBodyBytes).value().get_mutable_data(), kBodyBytes, std::byte{1});
  EXPECT_EQ(get_resident_bytes(*idle_arena), kBodyBytes);
  set_spill_allocator(&allocator);
  EXPECT_TRUE(std::make_shared<BodyArena>()->allocate_block(kBodyBytes));
  set_spill_allocator(nullptr);
  EXPECT_EQ(get_resident_bytes(*idle_arena), 0);
}

class OutputBlockTest : public ExecutorFixture {
 public:
  void SetUp() override { start_pool({.worker_count = 2}); }

  /// Returns the body that `steps` leave in `item`.
  Buffer rewrite_body(const ItemId& item, const Buffer& body, const Script& steps, bool is_recomputable = true) {
    Task task = make_task(steps, {{{item, AccessMode::kWrite}, true, body}});
    task.is_recomputable = is_recomputable;
    return wait_for_result(submit_task(std::move(task))).writes.at(0).body.value();
  }

  Buffer initial_body = Buffer::copy_from(std::string(kBodyBytes, '.'));
};

TEST_F(OutputBlockTest, ASpareBlockHoldsOneUndeclaredBodyOfTheNextTask) {
  const ItemId latest{.high = script::kLatestItem};
  const Script steps{
      {kCreate}, {kReplace, {latest}, kBodyBytes, 'a'}, {kCreate}, {kReplace, {latest}, kBodyBytes, 'b'}};
  for (const bool is_first_task : {true, false}) {
    Task task = make_task(steps, {});
    task.is_recomputable = true;
    const TaskResult result = wait_for_result(submit_task(std::move(task)));
    EXPECT_EQ(is_copy(result.writes.at(0).body.value()), is_first_task);
    EXPECT_TRUE(is_copy(result.writes.at(1).body.value()));
    EXPECT_EQ(result.writes[0].body->as_string_view(), 'a' + std::string(kBodyBytes - 1, 0));
    EXPECT_EQ(result.writes[1].body->as_string_view(), 'b' + std::string(kBodyBytes - 1, 0));
  }
}

TEST_F(OutputBlockTest, BodiesAreNotCopiedAndOutliveTheirWorkerAndProgram) {
  std::vector<Buffer> bodies{initial_body};
  for (uint64_t value = 'a'; value <= 'c'; ++value) {
    bodies.push_back(rewrite_body(kItem, bodies.back(), {{kWrite, {kItem}, 0, value}}));
    EXPECT_FALSE(is_copy(bodies.back()));
    EXPECT_THAT(run_script({{kWriteReadOnly, {kItem}}}, {{{kItem}, true, bodies.back()}}).error,
                HasSubstr("wrote to read-only data"));
  }
  executor->close_program(program);
  open_program();
  for (size_t index = 0; index < bodies.size(); ++index) {
    const std::string expected = ".abc"[index] + std::string(kBodyBytes - 1, '.');
    EXPECT_TRUE(get_outputs(run_script({{kRead, {kItem}}}, {{{kItem}, true, bodies[index]}})).at(0) == expected);
  }
}

TEST_F(OutputBlockTest, BodyCanChangeItsSizeAndBeReplacedTwice) {
  for (const uint64_t size : {size_t{0}, size_t{1}, 3 * kBodyBytes}) {
    const script::Step replacement{kReplace, {kItem}, size, 'a'};
    std::string expected = "a";
    expected.resize(size);
    for (const Script& steps : {Script{{kWrite, {kItem}}, replacement}, Script{replacement}}) {
      EXPECT_TRUE(rewrite_body(kItem, initial_body, steps).as_string_view() == expected);
    }
  }
}

TEST_F(OutputBlockTest, ChecksumIsTheSameWhetherTheWorkerOrTheSiteComputesIt) {
  std::vector<std::vector<uint64_t>> checksums;
  on_result = [&] {
    const std::span<const uint64_t> values = results.begin()->second.writes.at(0).body.value().get_checksums();
    checksums.emplace_back(values.begin(), values.end());
  };
  for (const uint32_t worker_count : {1, 16}) {
    start_pool({.worker_count = worker_count});
    for (const bool is_recomputable : {false, true}) {
      rewrite_body(kItem, initial_body, {{kWrite, {kItem}, 0, 'a'}}, is_recomputable);
    }
  }
  rewrite_body(kItem, initial_body, {{kWrite, {kItem}, 0, 'b'}});
  const std::vector<uint64_t> first = checksums.at(0);
  EXPECT_THAT(checksums, ElementsAre(first, first, first, first, testing::Ne(first)));
}

TEST_F(OutputBlockTest, OverrunFaultsBeforeItReachesAnotherBody) {
  Buffer body = initial_body;
  for (int count = 0; count < 2; ++count) {  // Leaves the first block free, and the body in the second.
    body = rewrite_body(kItem, body, {{kWrite, {kItem}, 0, '.'}});
  }
  const abi::Access access{kItem, AccessMode::kWrite};
  Task task = make_task({{kOverrunItem, access, 2 * abi::kMaxItemBytes}}, {{access, true, body}});
  task.is_recomputable = true;
  EXPECT_THAT(wait_for_result(submit_task(std::move(task))).error, HasSubstr("crashed with SIGSEGV"));
  EXPECT_TRUE(body == initial_body);
}

TEST_F(OutputBlockTest, DurableAndNamedBodiesAreCopied) {
  EXPECT_TRUE(is_copy(rewrite_body(kItem, initial_body, {{kWrite, {kItem}}}, false)));
  EXPECT_TRUE(is_copy(rewrite_body(kNamedItem, initial_body, {{kWrite, {kNamedItem}}})));
}

}  // namespace
}  // namespace neap
