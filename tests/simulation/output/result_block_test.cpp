// Large output in blocks on the disks of the pool: see src/program/result_block.h.
#include <neap/output_key.h>

#include <ranges>

#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"

namespace neap {
namespace {

using testing::Each;
using testing::IsEmpty;

constexpr uint64_t kChainCount = 8;
constexpr uint64_t kValueBytes = 70'000;

class ResultBlocks : public CheckpointFixture {
 public:
  /// The first `server_count` sites are always on, and have no workers.
  explicit ResultBlocks(size_t site_count, size_t server_count = 0, uint64_t seed = 1)
      : CheckpointFixture(make_pool_options(site_count, server_count, seed)) {}

  static SimulatedClusterOptions make_pool_options(size_t site_count, size_t server_count, uint64_t seed) {
    SimulatedClusterOptions options = make_options(site_count, seed);
    options.configure_site = [server_count](size_t index, MembershipOptions& site) {
      site.is_always_on = index < server_count;
      site.worker_count = index < server_count ? 0 : 1;
    };
    return options;
  }

  void submit_values(uint64_t steps, bool is_verified = false, bool is_durable = false) {
    step_count = steps;
    program = client.submit_program(
        {.module_path = NEAP_MODULE_DIRECTORY "/large_values.so",
         .arguments = {std::to_string(kChainCount), std::to_string(steps), std::to_string(kValueBytes)},
         .is_durable = is_durable,
         .is_verified = is_verified});
  }

  void run_values(uint64_t steps) {
    submit_values(steps);
    ASSERT_EQ(client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
  }

  std::vector<ProgramOutput> compute_expected_output() const {
    std::vector<ProgramOutput> output;
    for (uint64_t step = 0; step < step_count; ++step) {
      for (uint64_t chain = 0; chain < kChainCount; ++chain) {
        std::string value(kValueBytes, '\0');
        for (uint64_t index = 0; index < kValueBytes; ++index) {
          value[index] = static_cast<char>(index % 251 + 7 * chain + 3 * step);
        }
        const std::string key = OutputKey(step, chain).to_string();
        output.insert(output.end(), {{key, value}, {key, "end"}});
      }
    }
    return output;
  }

  void expect_output() {
    const ProgramInfo info = client.wait_for_program(program, 1h);
    ASSERT_EQ(info.state, ProgramInfo::State::kSucceeded) << info.error;
    EXPECT_TRUE(get_output(client, program) == compute_expected_output());
  }

  /// Returns the running sites that have each block, by the file name of its label.
  std::map<std::string, std::vector<size_t>> list_block_holders() {
    std::map<std::string, std::vector<size_t>> holders;
    for (const size_t index : list_running_sites()) {
      for (const auto& [name, contents] : cluster.get_host(index).get_disk().files) {
        if (name.ends_with(fmt::format(".{}.object", kResultBlockNumber))) {
          holders[name].push_back(index);
        }
      }
    }
    return holders;
  }

  /// Checks that the disks have the blocks of the index three times, and no other.
  void expect_three_copies() {
    const size_t block_count = client.run_request<catalog::OutputPage>(catalog::GetOutput{program}).blocks.size();
    EXPECT_GT(block_count, 0);
    EXPECT_EQ(list_block_holders().size(), block_count);
    EXPECT_THAT(list_block_holders(), Each(testing::Pair(testing::_, testing::SizeIs(3))));
  }

  void wait_until_replicated() {
    ASSERT_TRUE(cluster.wait_until_stable());
    const TimePoint deadline = client.get_time() + 1min;
    while (client.get_status().under_replicated_shard_count > 0) {
      ASSERT_LT(client.get_time(), deadline);
    }
  }

  void lose_sites(const std::vector<size_t>& indexes) {
    cut_power(indexes);
    run_for(5s);
    if (const ClusterStatus status = client.get_status(); status.unavailable_shard_count > 0 || !status.has_quorum) {
      recover_cluster(client, plan_recovery(client));
    }
  }

  uint64_t step_count = 0;
};

TEST(ResultBlock, IsStoredAgainIfACopyThatNobodyReadsIsDamaged) {
  ResultBlocks pool(3);
  pool.run_values(6);
  pool.wait_until_replicated();
  size_t damaged_count = 0;
  auto& files = pool.cluster.get_host(0).get_disk().files;
  for (auto& [name, contents] : files) {
    if (contents.size() >= kValueBytes && name.starts_with(format_uid(pool.program))) {
      contents = contents.clone_storage();
      *contents.get_mutable_data() ^= std::byte{1};
      ++damaged_count;
    }
  }
  ASSERT_GT(damaged_count, 0);
  pool.run_for(12min);
  EXPECT_EQ(pool.count_fault_point("checkpoint.scrubbed_file_damaged"), damaged_count);
  EXPECT_TRUE(std::ranges::all_of(std::views::values(files), &Buffer::is_intact));
  pool.expect_three_copies();
  // Only the repaired copies remain.
  for (const size_t index : {1, 2}) {
    pool.cluster.get_host(index).get_disk().files.clear();
  }
  pool.expect_output();
}

TEST(ResultBlock, IsOnThreeDisksAtPublicationAndEndsWithItsProgram) {
  ResultBlocks pool(6);
  pool.run_values(6);
  pool.expect_three_copies();
  const auto page = pool.client.run_request<catalog::OutputPage>(catalog::GetOutput{pool.program});
  EXPECT_EQ(page.stored_values.size(), 6 * kChainCount);
  pool.expect_output();
  remove_program(pool.client, pool.program);
  EXPECT_EQ(pool.count_file_bytes(), 0);
}

TEST(ResultBlock, OutlivesAnyTwoMachinesThatAreLostAtPublication) {
  for (size_t first = 0; first < 5; ++first) {
    for (size_t second = first + 1; second < 5; ++second) {
      SCOPED_TRACE(fmt::format("sites {} and {}", first, second));
      ResultBlocks pool(5);
      pool.run_values(3);
      pool.lose_sites({first, second});
      pool.expect_output();
    }
  }
}

TEST(ResultBlock, SurvivesAPowerCutAtPublication) {
  ResultBlocks pool(5);
  pool.run_values(3);
  pool.interrupt_power(pool.list_running_sites());
  pool.expect_output();
}

TEST(ResultBlock, IsRepairedOnceNoShardIsUnderReplicated) {
  ResultBlocks pool(7, 3);
  pool.run_values(4);
  for (const size_t index : {3, 4, 5, 6}) {
    pool.cut_power({index});
    pool.wait_until_replicated();
    pool.expect_three_copies();
  }
  pool.expect_output();
}

TEST(ResultBlock, IsReadableAfterAllDesktopsHaveLeftAtOnce) {
  ResultBlocks pool(9, 3);
  pool.run_values(4);
  for (size_t index = 3; index < 9; ++index) {
    pool.cluster.stop_site(index);
  }
  for (size_t index = 3; index < 9; ++index) {
    ASSERT_TRUE(pool.cluster.wait_until_exited(index));
  }
  pool.expect_output();
}

TEST(ResultBlock, IsHandedOverByLeaversAtAnyTimeOfAShortProgram) {
  for (Duration delay = 0ms; delay < 3s; delay += 130ms) {
    SCOPED_TRACE(fmt::format("after {} ms", delay / 1ms));
    ResultBlocks pool(8);
    pool.submit_values(3);
    pool.run_for(delay);
    for (size_t index = 0; index < 5; ++index) {
      pool.cluster.stop_site(index);
    }
    pool.expect_output();
    EXPECT_EQ(pool.get_info().attempt_number, 1);
  }
}

TEST(ResultBlock, MovesToTheAlwaysOnSites) {
  ResultBlocks pool(8, 3);
  pool.run_values(4);
  pool.run_for(50s);
  pool.expect_three_copies();
  EXPECT_THAT(pool.list_block_holders(), Each(testing::Pair(testing::_, testing::ElementsAre(0, 1, 2))));
  pool.cut_power({3, 4, 5, 6, 7});
  pool.expect_output();
}

TEST(ResultBlock, IsStoredAgainIfAHolderReturnsWithoutItsFiles) {
  ResultBlocks pool(3);
  pool.run_values(3);
  pool.cut_power({1});
  pool.cluster.get_host(1).get_disk().files.clear();
  pool.restart_sites({1});
  pool.run_for(1min);
  pool.expect_three_copies();
}

TEST(ResultBlock, OutlivesOldDisksThatFollowAHealthyStatus) {
  ResultBlocks pool(3);
  pool.run_values(3);
  for (const size_t index : {0, 1, 2}) {
    pool.cut_power({index});
    pool.cluster.get_host(index).get_disk().files.clear();
    pool.restart_sites({index});
    pool.wait_until_replicated();
    pool.expect_three_copies();
  }
  pool.expect_output();
}

TEST(ResultBlock, CountsOnceIfItsSiteCrashesAtAnyStep) {
  for (const char* fault_point : {"output.upload_started", "checkpoint.object_synced", "output.index_sent"}) {
    for (size_t index = 0; index < 4; ++index) {
      SCOPED_TRACE(fmt::format("site {} at {}", index, fault_point));
      ResultBlocks pool(4);
      pool.submit_values(5);
      pool.run_until_fault_point("output.index_sent");
      pool.run_until_fault_point(fault_point);
      pool.cut_power({index});
      pool.expect_output();
      pool.run_for(15s);
      pool.expect_three_copies();
    }
  }
}

TEST(ResultBlock, OfARolledBackAttemptIsDeleted) {
  ResultBlocks pool(4);
  pool.submit_values(24);
  pool.run_until_fault_point("checkpoint.committed");
  pool.run_for(3s);
  pool.interrupt_power(pool.list_running_sites());
  pool.expect_output();
  EXPECT_GT(pool.count_fault_point("rollback.resumed"), 0);
  pool.run_for(15s);
  pool.expect_three_copies();
}

TEST(ResultBlock, OfACancelledProgramIsDeleted) {
  ResultBlocks pool(4);
  pool.submit_values(100);
  pool.run_for(5s);
  EXPECT_THAT(pool.list_block_holders(), testing::Not(IsEmpty()));
  cancel_program(pool.client, pool.program);
  pool.run_for(15s);
  pool.expect_only_result_files();
}

TEST(ResultBlock, IsStoredOnceForAVerifiedProgram) {
  ResultBlocks pool(6);
  pool.submit_values(4, /*is_verified=*/true);
  pool.expect_output();
  EXPECT_TRUE(pool.get_info().is_verified);
  pool.expect_three_copies();
}

TEST(ResultBlock, IsRecomputedIfAllItsCopiesAreLostDuringTheRun) {
  ResultBlocks pool(9, 3);
  pool.submit_values(160);
  pool.run_for(3s);
  std::set<std::string> names;
  for (const size_t index : pool.list_running_sites()) {
    std::ranges::copy(std::views::keys(pool.cluster.get_host(index).get_disk().files),
                      std::inserter(names, names.end()));
  }
  for (const size_t index : pool.list_running_sites()) {
    std::erase_if(pool.cluster.get_host(index).get_disk().files,
                  [&names](const auto& file) { return names.contains(file.first); });
  }
  for (const size_t index : pool.list_running_sites()) {
    pool.cluster.restart_site(index);
    ASSERT_TRUE(pool.cluster.wait_until_stable());
  }
  pool.expect_output();
  EXPECT_GT(pool.count_fault_point("output.block_lost"), 0);
}

TEST(ResultBlock, IsRecomputedIfARollbackFindsNoCopyAfterAPowerCut) {
  ResultBlocks pool(9, 3);
  pool.submit_values(120);
  pool.run_until_fault_point("checkpoint.committed");
  // The reply follows the save of the commit. An earlier power cut would return to the entry, which needs no block.
  ASSERT_GT(pool.get_info().checkpoint_task_count, 0);
  ASSERT_FALSE(pool.list_block_holders().empty());
  for (const size_t index : pool.list_running_sites()) {
    std::erase_if(pool.cluster.get_host(index).get_disk().files,
                  [](const auto& file) { return file.first.ends_with(fmt::format(".{}.object", kResultBlockNumber)); });
  }
  pool.interrupt_power(pool.list_running_sites());
  pool.expect_output();
  EXPECT_GT(pool.count_fault_point("output.block_lost"), 0);
}

TEST(ResultBlock, HasTwoCopiesOnceAllDesktopsHaveLeftOverSlowLinks) {
  ResultBlocks pool(8, 3);
  pool.run_values(16);
  for (size_t index = 0; index < 8; ++index) {
    HostOptions options = pool.cluster.get_host(index).get_options();
    options.link_mbit = 4;
    pool.cluster.get_host(index).set_options(options);
  }
  const size_t block_count = pool.list_block_holders().size();
  for (size_t index = 3; index < 8; ++index) {
    pool.cluster.stop_site(index);
  }
  for (size_t index = 3; index < 8; ++index) {
    ASSERT_TRUE(pool.cluster.wait_until_exited(index));
  }
  EXPECT_EQ(pool.list_block_holders().size(), block_count);
  EXPECT_THAT(pool.list_block_holders(), Each(testing::Pair(testing::_, testing::SizeIs(testing::Ge(2)))));
}

TEST(ResultBlock, IsStoredAgainOnceAReadHasFoundItsFilesMissing) {
  ResultBlocks pool(3);
  pool.run_values(3);
  pool.run_for(11s);
  const uint64_t byte_count = pool.count_file_bytes();
  for (const size_t index : {0, 1}) {
    std::erase_if(pool.cluster.get_host(index).get_disk().files, [](const auto& file) {
      return file.second.size() == kValueBytes && !file.first.starts_with(kCacheFilePrefix);
    });
  }
  // A site reads its own copy first.
  for (const size_t index : {0, 1}) {
    SimulatedClient& client = pool.cluster.add_client({index});
    for (const auto& block : client.run_request<catalog::OutputPage>(catalog::GetOutput{pool.program}).blocks) {
      SimulatedClient& reader = pool.cluster.add_client({index});
      reader.run_request<ResultBlock>(catalog::GetResultBlock{pool.program, block.object, 1});
    }
  }
  pool.run_for(1min);
  EXPECT_EQ(pool.count_file_bytes(), byte_count);
}

TEST(ResultBlock, WithNoLiveHolderKeepsItsProgramFromSucceeding) {
  for (const bool do_holders_return : {false, true}) {
    SCOPED_TRACE(do_holders_return);
    ResultBlocks pool(12, 3);
    pool.step_count = 1;
    pool.program = pool.client.submit_program(
        {.module_path = NEAP_MODULE_DIRECTORY "/large_values.so",
         .arguments = {std::to_string(kChainCount), "1", std::to_string(kValueBytes), "80"}});
    pool.run_for(30s);
    const std::vector<uint64_t> frame_counts = pool.read_counter(&EngineCounters::frame_count);
    const auto blocks = pool.list_block_holders();
    const auto block = std::ranges::find_if(blocks, [&](const auto& entry) {
      return std::ranges::all_of(entry.second, [&](size_t index) { return index >= 3 && frame_counts[index] == 0; });
    });
    ASSERT_NE(block, blocks.end());
    pool.cut_power(block->second);
    pool.run_for(25s);
    EXPECT_FALSE(pool.get_info().has_ended());
    EXPECT_THAT(explain_program(pool.client, pool.program).front(), testing::HasSubstr("a block of its output"));
    if (do_holders_return) {
      pool.restart_sites(block->second);
    }
    pool.expect_output();
    EXPECT_EQ(pool.count_fault_point("output.block_lost"), do_holders_return ? 0 : 1);
  }
}

TEST(ResultBlock, IsNotUsedByADurableProgram) {
  ResultBlocks pool(4);
  pool.submit_values(2, /*is_verified=*/false, /*is_durable=*/true);
  pool.expect_output();
  EXPECT_THAT(pool.list_block_holders(), IsEmpty());
}

TEST(EarlyOutput, EqualsTheOutputAfterARollback) {
  ResultBlocks pool(4);
  pool.submit_values(24);
  std::string cursor;
  std::vector<ProgramOutput> values;
  size_t restart_count = 0;
  const auto read_values = [&] {
    read_early_output(
        pool.client, pool.program, cursor,
        [&](std::string_view key, std::string_view value) {
          values.push_back({std::string(key), std::string(value)});
        },
        [&] {
          values.clear();
          ++restart_count;
        });
  };
  pool.run_until_fault_point("checkpoint.committed");
  pool.run_for(3s);
  read_values();
  EXPECT_GT(values.size(), kChainCount);
  EXPECT_FALSE(pool.get_info().has_ended());
  pool.interrupt_power(pool.list_running_sites());
  pool.client.wait_for_program(pool.program);
  read_values();
  read_values();
  EXPECT_EQ(restart_count, 1);
  std::ranges::sort(values, {},
                    [](const ProgramOutput& output) { return std::pair(output.key, output.value == "end"); });
  EXPECT_TRUE(values == pool.compute_expected_output());
}

TEST(EarlyOutput, OfAVerifiedProgramIsEmptyUntilItHasSucceeded) {
  ResultBlocks pool(4);
  pool.submit_values(8, /*is_verified=*/true);
  std::string cursor;
  size_t value_count = 0;
  const auto read_values = [&] {
    read_early_output(
        pool.client, pool.program, cursor, [&](std::string_view, std::string_view) { ++value_count; }, [] { FAIL(); });
  };
  pool.run_for(5s);
  read_values();
  EXPECT_EQ(value_count, 0);
  pool.client.wait_for_program(pool.program);
  read_values();
  EXPECT_EQ(value_count, 2 * 8 * kChainCount);
}

}  // namespace
}  // namespace neap
