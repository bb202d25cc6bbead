#include "worker/process/thread_team.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "task/chunk_hashes.h"

namespace neap {
namespace {

constexpr uint32_t kCoreCount = 6;

/// A team and its table are never destroyed.
CoreTable& create_core_table(uint32_t worker_count) {
  auto& cores = *new CoreTable();
  cores.set_core_count(kCoreCount);
  cores.reset_use(worker_count - 1);
  return cores;
}

template <class Function>
void run_loop(ThreadTeam& team, uint32_t part_count, uint32_t min_range_length, Function run_range) {
  team.run_loop({part_count, min_range_length, &run_range,
                 [](void* closure, abi::PartRange* range) { (*static_cast<Function*>(closure))(*range); }});
}

/// Returns how many parts ran on helper threads.
size_t run_random_loop(ThreadTeam& team, std::mt19937& random) {
  std::vector<int> run_counts(1 + random() % 100);
  const uint32_t return_period = 1 + random() % 100;
  const std::thread::id caller = std::this_thread::get_id();
  std::atomic<size_t> helper_part_count = 0;
  team.mark_running(random() % 3);
  run_loop(team, run_counts.size(), random() % 4, [&](abi::PartRange& range) {
    uint32_t part = range.first_part;
    do {
      ++run_counts.at(part++);
      helper_part_count.fetch_add(std::this_thread::get_id() != caller ? 1 : 0, std::memory_order_relaxed);
      if (part % 8 == 0) {
        std::this_thread::sleep_for(std::chrono::microseconds(1));
      }
    } while (part % return_period != 0 && range.claim_next_part(&range));
  });
  team.take_statistics();
  team.mark_sleeping();
  EXPECT_THAT(run_counts, testing::Each(1));
  return helper_part_count;
}

TEST(ThreadTeam, EachPartRunsOnceWhileTeamsOfChangingPrioritiesShareTheCores) {
  constexpr uint32_t kTeamCount = 3;
  CoreTable& cores = create_core_table(kTeamCount);
  std::vector<std::jthread> callers;
  callers.reserve(kTeamCount);
  for (uint32_t index = 0; index < kTeamCount; ++index) {
    callers.emplace_back([&cores, index] {
      auto& team = *new ThreadTeam(cores, index, [] {});
      std::mt19937 random(index);
      size_t helper_part_count = 0;
      for (int loop_index = 0; loop_index < 2000; ++loop_index) {
        helper_part_count += run_random_loop(team, random);
      }
      EXPECT_GT(helper_part_count, 0);
    });
  }
}

TEST(ThreadTeam, ChunksReleasedByConcurrentRangesGetValidChecksums) {
  constexpr size_t kPartCount = 60;
  constexpr size_t kPartBytes = kChecksumChunkBytes / 3 + 1;
  auto& team = *new ThreadTeam(create_core_table(1), 0, [] {});
  for (int value = 0; value < 50; ++value) {
    Buffer body = Buffer::allocate(kPartCount * kPartBytes);
    std::byte* bytes = body.get_mutable_data();
    ChunkHashes hashes;
    hashes.add_body(body.as_span());
    run_loop(team, kPartCount, 1, [&](abi::PartRange& range) {
      std::byte* begin = bytes + range.first_part * kPartBytes;
      std::byte* end = begin;
      do {
        end = std::fill_n(end, kPartBytes, static_cast<std::byte>(value));
        hashes.release_bytes({begin, end});
      } while (range.claim_next_part(&range));
    });
    hashes.add_checksums(body);
    ASSERT_FALSE(body.get_checksums().empty());
    ASSERT_TRUE(body.is_intact());
  }
}

}  // namespace
}  // namespace neap
