// Client operations against whole sites.
#include "cluster_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Code = ClientError::Code;

class OperationsTest : public ClusterFixture {
 public:
  /// Counts chunks too, after their deletions have had time to cross the channels.
  size_t count_stored_items() {
    cluster.get_simulator().run_for(1s);
    size_t item_count = 0;
    for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
      item_count += client.run_request<catalog::ItemList>(catalog::ListItems{shard}).entries.size();
    }
    return item_count;
  }

  void drop_answers_of_site(size_t index) {
    cluster.get_simulator().block_link(cluster.get_host(index), client.get_host());
  }
};

/// Returns a value of five chunks, all different.
std::string make_chunked_value(char first_letter) {
  std::string value(abi::kMaxItemBytes + 1000, ' ');
  for (size_t offset = 0; offset < value.size(); offset += kItemChunkBytes) {
    value[offset] = first_letter++;
  }
  return value;
}

TEST_P(OperationsTest, ClientWithOneAddressSurvivesThatSite) {
  client.put_item("name", "value");
  const ProgramUid program = submit_fibonacci();
  cluster.kill_site(0);
  EXPECT_EQ(get_item(client, "name"), "value");
  expect_fibonacci_output(program);
}

TEST_P(OperationsTest, ClientLeavesASiteThatIsCutOffFromTheCluster) {
  client.put_item("name", "before");
  cluster.get_simulator().isolate_host(cluster.get_host(0));
  cluster.get_simulator().unblock_link(cluster.get_host(0), client.get_host());
  cluster.get_simulator().unblock_link(client.get_host(), cluster.get_host(0));
  const TimePoint start_time = client.get_time();
  client.put_item("name", "after");
  EXPECT_LT(client.get_time() - start_time, 10s);
  EXPECT_EQ(get_item(client, "name"), "after");
}

TEST_P(OperationsTest, RetriedWriteDoesNotUndoALaterWrite) {
  SimulatedClient& other_client = cluster.add_client({1});
  client.put_item("name", "initial");
  drop_answers_of_site(0);
  ReplyFuture put = client.start_request(catalog::PutItem{.name = "name", .value = Buffer::copy_from("retried")});
  cluster.get_simulator().run_for(200ms);
  ASSERT_EQ(get_item(other_client, "name"), "retried");
  other_client.put_item("name", "later");
  await_success(std::move(put));
  EXPECT_EQ(get_item(client, "name"), "later");
}

TEST_P(OperationsTest, WriteOfUnknownOutcomeFollowsOnlyTheDeletionOfAnotherClient) {
  SimulatedClient& other_client = cluster.add_client({1});
  client.get_status();
  cluster.get_host(0).pause_process();
  for (const char* name : {"own", "other"}) {
    const catalog::PutItem put{.name = name, .value = Buffer::copy_from("late")};
    EXPECT_THAT([&] { await_success(client.start_timed_request(put, 20ms)); },
                throws_client_error(Code::kOutcomeUnknown));
  }
  delete_item(client, "own");
  delete_item(other_client, "other");
  cluster.get_host(0).resume_process();
  cluster.get_simulator().run_for(10s);
  EXPECT_THAT([&] { get_item(other_client, "own"); }, throws_client_error(Code::kNotFound));
  EXPECT_EQ(get_item(other_client, "other"), "late");
}

TEST_P(OperationsTest, RetriedDeletionReportsItsOriginalResult) {
  client.put_item("name", "value");
  drop_answers_of_site(0);
  EXPECT_TRUE(delete_item(client, "name"));
  EXPECT_FALSE(delete_item(client, "name"));
}

TEST_P(OperationsTest, RetriedSubmissionCountsOnce) {
  client.get_status();
  drop_answers_of_site(0);
  expect_fibonacci_output(submit_fibonacci());
  EXPECT_EQ(list_programs(client).size(), 1);
}

TEST_P(OperationsTest, RetriedRemovalSucceeds) {
  const ProgramUid program = submit_fibonacci();
  expect_fibonacci_output(program);
  drop_answers_of_site(0);
  remove_program(client, program);
  EXPECT_THAT([&] { get_program(client, program); }, throws_client_error(Code::kNotFound));
}

TEST_P(OperationsTest, RetriedRemovalOfAnUnfinishedProgramHasAnUnknownOutcome) {
  const ProgramUid program{1, 1};
  await_success(client.start_request(catalog::CreateProgram{program}));
  EXPECT_THAT([&] { remove_program(client, program); }, throws_client_error(Code::kInvalid));
  drop_answers_of_site(0);
  EXPECT_THAT([&] { remove_program(client, program); }, throws_client_error(Code::kOutcomeUnknown));
}

TEST_P(OperationsTest, ChunksEndWithTheirValue) {
  client.put_item("name", make_chunked_value('a'));
  const std::string value = make_chunked_value('k');
  client.put_item("name", value);
  EXPECT_TRUE(get_item(client, "name") == value);
  EXPECT_EQ(count_stored_items(), 6);
  EXPECT_THAT(list_items(client), testing::ElementsAre(testing::FieldsAre("name", value.size(), false)));
  EXPECT_TRUE(delete_item(client, "name"));
  EXPECT_EQ(count_stored_items(), 0);
}

TEST_P(OperationsTest, FailedChunkUploadChangesNothing) {
  client.put_item("name", "old");
  int part_count = 0;
  const auto read_part = [&part_count](size_t max_byte_count) {
    if (++part_count == 3) {
      throw std::runtime_error("read error");
    }
    return Buffer::copy_from(std::string(max_byte_count, 'x'));
  };
  EXPECT_THROW(put_item(client, "name", read_part, {1, 2}), std::runtime_error);
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(get_item(client, "name"), "old");
  EXPECT_EQ(count_stored_items(), 1);
}

TEST_P(OperationsTest, RangesOfAReadBelongToOneValue) {
  std::string value;
  while (value.size() < 20'000'000) {
    value += std::to_string(value.size()) + std::string(1000, 'a');
  }
  client.put_item("name", value);
  const TimePoint start_time = client.get_time();
  EXPECT_TRUE(get_item(client, "name") == value);
  const Duration read_time = client.get_time() - start_time;
  EXPECT_LT(read_time, 200ms);  // 80% of the link.

  SimulatedClient& writer = cluster.add_client();
  cluster.get_simulator().schedule_timer(read_time / 8, [&writer] {
    writer.start_request(catalog::PutItem{.name = "name", .value = Buffer::copy_from(std::string_view("new"))});
  });
  EXPECT_TRUE(get_item(client, "name") == "new");
}

TEST_P(OperationsTest, ReadRestartsAfterAConcurrentOverwrite) {
  struct OverwritingSink final : ValueSink {
    void begin_value(uint64_t /*byte_count*/) override { values.emplace_back(); }
    void append_part(std::string_view part) override {
      if (writer != nullptr) {
        std::exchange(writer, nullptr)->put_item("name", make_chunked_value('k'));
      }
      values.back() += part;
    }

    SimulatedClient* writer = nullptr;
    std::vector<std::string> values;
  } sink;
  sink.writer = &cluster.add_client();
  client.put_item("name", make_chunked_value('a'));
  get_item(client, "name", sink);
  EXPECT_EQ(sink.values.size(), 2);
  EXPECT_TRUE(sink.values.back() == make_chunked_value('k'));
}

TEST_P(OperationsTest, WaitThatTimesOutLeavesTheProgramRunning) {
  const ProgramUid program = submit_fibonacci();
  EXPECT_THAT([&] { client.wait_for_program(program, 10ms); },
              throws_client_error(Code::kUnavailable, "has not ended"));
  expect_fibonacci_output(program);
}

TEST_P(OperationsTest, WaitOutlastsAnOutageOfAllSites) {
  const ProgramUid program = submit_fibonacci();
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).cut_power();
    cluster.get_simulator().schedule_timer(3min, [this, index] { cluster.restart_site(index); });
  }
  const auto limit_wait = [&](const ProgramInfo& /*info*/) {
    if (client.get_time().time_since_epoch() > 20min) {
      throw std::runtime_error("the program has not ended after 20 minutes");
    }
  };
  wait_for_program(client, program, limit_wait, std::nullopt);
  expect_fibonacci_output(program);
}

TEST_P(OperationsTest, IdleClientFollowsThePoolThroughThreeDisjointSetsOfSites) {
  client.put_item("name", "value");
  for (size_t first_index = 0; first_index < 2 * kSiteCount; first_index += kSiteCount) {
    for (size_t count = 0; count < kSiteCount; ++count) {
      cluster.add_site();
    }
    ASSERT_TRUE(cluster.wait_until_stable());
    for (size_t index = first_index; index < first_index + kSiteCount; ++index) {
      cluster.stop_site(index);
    }
    cluster.get_simulator().run_for(1min);
  }
  EXPECT_EQ(get_item(client, "name"), "value");
}

TEST_P(OperationsTest, ChunksOfAStalledUploadExpireAndItsManifestIsRefused) {
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).set_options({.limits = {.upload_timeout = 60s}});
    cluster.restart_site(index);
  }
  const std::string value = make_chunked_value('a');
  client.put_item("name", value);
  int part_count = 0;
  const auto read_part = [&](size_t max_byte_count) {
    if (++part_count < 3) {
      return Buffer::copy_from(std::string(max_byte_count, 'x'));
    }
    EXPECT_GT(count_stored_items(), 6);
    cluster.restart_site(1);
    cluster.get_simulator().run_for(90s);
    EXPECT_EQ(count_stored_items(), 6);
    return Buffer();
  };
  EXPECT_THROW(put_item(client, "name", read_part, {1, 2}), ClientError);
  EXPECT_TRUE(get_item(client, "name") == value);
}

TEST_P(OperationsTest, ClocksThatJumpAYearDeleteNoResult) {
  const ProgramUid program = submit_fibonacci();
  expect_fibonacci_output(program);
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).set_options({.clock_offset = std::chrono::days(365)});
  }
  cluster.get_simulator().run_for(30min);
  expect_fibonacci_output(program);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperationsTest, generate_seeds());

}  // namespace
}  // namespace neap
