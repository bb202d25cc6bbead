#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct EdgeCase : testing::Test, DataflowFixture {
  EdgeCase() : DataflowFixture({.site_count = 4}) {}

  std::string run_program(std::vector<std::string> arguments, bool is_durable = false) {
    return wait_for_output(submit_module("edge_cases", std::move(arguments), is_durable));
  }
};

TEST_F(EdgeCase, ReadOfAnEmptyRangeRacesWithAWrite) {
  EXPECT_THAT(run_program({"existence_race"}), HasSubstr("data race"));
}

TEST_F(EdgeCase, ElementsThatARewriteOmitsAreZero) { EXPECT_EQ(run_program({"partial_rewrite"}), "42"); }

TEST_F(EdgeCase, LargeRangeWriteWithManyPatchesIsReplicated) {
  const ProgramUid program = submit_module("edge_cases", {"patched_range"});
  cluster.get_simulator().run_for(5s);
  const std::vector<uint64_t> item_counts = read_counter(&EngineCounters::private_item_count);
  cluster.kill_site(std::ranges::max_element(item_counts) - item_counts.begin());
  client.put_item("trigger", "1");
  EXPECT_EQ(wait_for_output(program), std::to_string(262'144 + 256));
}

TEST_F(EdgeCase, TooManyRangeWritesFailOnlyTheProgram) {
  EXPECT_THAT(run_program({"scattered_ranges", "1100000"}), HasSubstr("separate range writes"));
}

TEST_F(EdgeCase, LateCopyOfARefusedPutIsRefusedToo) {
  client.put_item("name", "sealed");
  ASSERT_EQ(run_program({"seal"}, true), "");
  SimulatedClient& writer = cluster.add_client({0});
  writer.get_status();
  cluster.get_simulator().block_link(cluster.get_host(0), writer.get_host());
  ReplyFuture put = writer.start_request(catalog::PutItem{.name = "name", .value = Buffer::copy_from("refused")});
  cluster.get_simulator().run_for(200ms);
  ASSERT_TRUE(delete_item(client, "name"));
  EXPECT_THAT(std::get<client_protocol::Error>(put()).message, HasSubstr("sealed"));
  EXPECT_TRUE(list_items(client).empty());
}

TEST_F(EdgeCase, TaskCannotReplaceAChunkedValue) {
  client.put_item("name", std::string(abi::kMaxItemBytes + 1, 'x'));
  EXPECT_THAT(run_program({"replace"}, true), HasSubstr("which has more than"));
}

}  // namespace
}  // namespace neap
