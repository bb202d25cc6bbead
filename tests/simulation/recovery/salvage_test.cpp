#include <gtest/gtest-spi.h>

// Three of five servers are destroyed while named items move, or have deltas in several work shards.
#include "catalog/chunk_manifest.h"
#include "client/recovery_operations.h"
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The servers have the votes and the catalog. So the remaining catalog shards stall, with messages on their way.
class Salvage : public testing::TestWithParam<uint64_t>, public DataflowFixture {
 protected:
  static constexpr size_t kServerCount = 5;
  static constexpr std::array<size_t, 3> kDestroyedIndexes{0, 1, 2};

  Salvage()
      : DataflowFixture({.seed = GetParam(),
                         .site_count = 9,
                         .executor = {.max_task_duration = 20ms},
                         .configure_site = [](size_t index, MembershipOptions& site) {
                           site.is_always_on = index < kServerCount;
                           site.worker_count = index < kServerCount ? 0 : 1;
                         }}) {
    for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
      const auto is_holder = [&](size_t index) {
        Site& site = cluster.get_site(index);
        return site.get_view().shards.at(shard).has_holder(site.get_report().process.site);
      };
      if (std::ranges::count_if(kDestroyedIndexes, is_holder) == 2) {
        lost_shards.insert(shard);
      }
    }
  }

  static std::string encode_counter(uint64_t value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

  bool is_name_lost(const std::string& name) const {
    return lost_shards.contains(make_named_item_id(name).directory_shard);
  }

  std::string find_name(bool is_lost) {
    while (is_name_lost(std::to_string(++last_name_number_)) != is_lost) {
    }
    return std::to_string(last_name_number_);
  }

  std::vector<std::string> list_stored_names() {
    std::vector<std::string> names;
    for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
      for (const auto& entry : client.run_request<catalog::ItemList>(catalog::ListItems{shard}).entries) {
        names.push_back(entry.name);
      }
    }
    return names;
  }

  RecoveryPlan destroy_servers() {
    for (const size_t index : kDestroyedIndexes) {
      cluster.kill_site(index);
    }
    cluster.get_simulator().run_for(2s);
    RecoveryPlan plan = plan_recovery(client);
    EXPECT_TRUE(plan.replaces_voters && !lost_shards.empty());
    EXPECT_EQ(plan.lost_catalog_shard_count, lost_shards.size());
    recover_cluster(client, plan);
    return plan;
  }

  std::set<ShardId> lost_shards;

 private:
  int last_name_number_ = 0;
};

TEST_P(Salvage, KeepsEachItemWhoseShardsRemain) {
  constexpr size_t kItemCount = 6;
  constexpr size_t kWriterCount = 3;
  Simulator& simulator = cluster.get_simulator();
  std::map<std::string, std::vector<ProgramUid>> writers;  // Each adds 1.
  std::vector<ReplyFuture> replies;
  const Buffer module = read_module_file(NEAP_MODULE_DIRECTORY "/named_item_programs.so");
  ProgramUid program{1, 0};
  for (size_t index = 0; index < kItemCount; ++index) {
    const std::string name = find_name(false);
    client.put_item(name, encode_counter(0));
    while (writers[name].size() < kWriterCount) {
      if (++program.low; !lost_shards.contains(get_catalog_shard(program))) {
        const catalog::ProgramSpec spec{.module_digest = compute_sha256(module.as_span()),
                                        .arguments = {index % 2 == 0 ? "increment" : "accumulate", name, "1"},
                                        .is_durable = true};
        await_success(client.start_request(catalog::CreateProgram{program, spec}));
        await_success(client.start_request(catalog::PutInput{program, "", module}));
        writers[name].push_back(program);
      }
    }
  }
  for (const auto& [name, programs] : writers) {
    for (const ProgramUid& writer : programs) {
      replies.push_back(client.start_request(catalog::StartProgram{writer}));
    }
  }
  const char* fault_point = std::array{"ownership.sent", "ownership.returned", "permission.released"}[GetParam() % 3];
  const uint64_t count = 1 + simulator.generate_random() % kItemCount;
  (void)simulator.run_until([&] { return simulator.get_fault_point_count(fault_point) >= count; }, 1s);
  simulator.run_for(simulator.generate_duration(12ms));
  if (GetParam() % 4 == 0) {
    cluster.kill_site(kServerCount);
    cluster.kill_site(kServerCount + 1 + simulator.generate_random() % 3);
  }
  const RecoveryPlan plan = destroy_servers();
  for (const auto& [name, programs] : writers) {
    std::vector<std::string> possible_values{encode_counter(kWriterCount)};
    for (const ProgramUid& writer : programs) {
      if (!wait_for_output(writer).empty()) {
        possible_values.push_back(encode_counter(kWriterCount - possible_values.size()));
      }
    }
    try {
      EXPECT_THAT(get_item(client, name), testing::AnyOfArray(possible_values)) << name;
    } catch (const ClientError& error) {
      EXPECT_TRUE(error.get_code() == ClientError::Code::kLost && plan.lost_work_shard_count > 0) << error.what();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Salvage, testing::Range<uint64_t>(1, 97));

using LostCatalogShard = Salvage;

TEST_P(LostCatalogShard, LeavesNoChunkOfItsLargeItems) {
  const auto list_chunk_names = [](const Uid& upload_id) {
    std::vector<std::string> names;
    for (size_t index = 0; index <= abi::kMaxItemBytes / kItemChunkBytes; ++index) {
      names.push_back(make_chunk_prefix(upload_id) + std::to_string(index));
    }
    return names;
  };
  const std::string value(abi::kMaxItemBytes + 1, 'x');
  const std::string remaining_name = find_name(false);
  Uid upload_id{1, 0};
  for (const std::string& name : {find_name(true), remaining_name}) {
    do {
      ++upload_id.low;
    } while (
        std::ranges::any_of(list_chunk_names(upload_id), [this](const auto& chunk) { return is_name_lost(chunk); }));
    put_item(client, name, value, upload_id);
  }
  destroy_servers();
  cluster.get_simulator().run_for(1min);
  std::vector<std::string> stored_names = list_stored_names();
  std::erase(stored_names, remaining_name);
  EXPECT_THAT(stored_names, testing::UnorderedElementsAreArray(list_chunk_names(upload_id)));
  EXPECT_TRUE(get_item(client, remaining_name) == value);
}

// An expected failure: journal/bugs/lost-large-item-keeps-chunks.md.
TEST_P(LostCatalogShard, KnownBugLeavesNoOtherChunkOfAnItemWhoseChunkItHad) {
  Uid upload_id{1, 1};
  while (!is_name_lost(make_chunk_prefix(upload_id) + "0")) {
    ++upload_id.low;
  }
  const std::string name = find_name(false);
  put_item(client, name, std::string(abi::kMaxItemBytes + 1, 'x'), upload_id);
  destroy_servers();
  cluster.get_simulator().run_for(1min);
  std::vector<std::string> chunk_names = list_stored_names();
  std::erase(chunk_names, name);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(chunk_names.empty()), "chunk_names");
}

TEST_P(LostCatalogShard, FailsASubmissionWhoseUploadItInterrupts) {
  ProgramUid program{1, 1};
  while (lost_shards.contains(get_catalog_shard(program))) {
    ++program.low;
  }
  const Submission submission{.module_path = NEAP_MODULE_DIRECTORY "/fibonacci.so", .arguments = {"5"}};
  const auto declare_work = [this] {
    destroy_servers();
    return WorkDeclaration{};
  };
  EXPECT_THAT(
      [&] { submit_program(client, program, read_module_file(submission.module_path), submission, declare_work); },
      testing::ThrowsMessage<ClientError>(HasSubstr("was not started, so submit it again: a recovery")));
  EXPECT_THAT([&] { get_program(client, program); }, testing::ThrowsMessage<ClientError>(HasSubstr("no program has")));
}

TEST_P(LostCatalogShard, FailsALargePutWhoseUploadItInterrupts) {
  const std::string name = find_name(false);
  client.put_item(name, "old");
  Uid upload_id{1, 1};
  while (!is_name_lost(make_chunk_prefix(upload_id) + "0")) {
    ++upload_id.low;
  }
  size_t byte_count = 0;
  const ValueSource source = [&](size_t max_byte_count) {
    if (byte_count > abi::kMaxItemBytes) {
      destroy_servers();
      return Buffer();
    }
    byte_count += max_byte_count;
    return Buffer::copy_from(std::string(max_byte_count, 'x'));
  };
  EXPECT_THAT([&] { put_item(client, name, source, upload_id); },
              testing::ThrowsMessage<ClientError>(HasSubstr("put it again")));
  EXPECT_EQ(get_item(client, name), "old");
}

TEST_P(LostCatalogShard, IsNamedInTheExplanationOfAnAwait) {
  const std::string name = find_name(true);
  client.put_item(name, "old");
  destroy_servers();
  const ProgramUid program = submit_module("named_item_programs", {"await", name});
  cluster.get_simulator().run_for(5s);
  EXPECT_THAT(explain_program(client, program), testing::Contains(HasSubstr("was lost in a recovery")));
  client.put_item(name, "new");
  EXPECT_THAT(wait_for_output(program), HasSubstr("new"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostCatalogShard, testing::Values(1));

}  // namespace
}  // namespace neap
