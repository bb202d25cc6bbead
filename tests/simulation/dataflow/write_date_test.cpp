// The dates of writes come from the sites' clocks, which may be wrong.
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(WriteDates, WritesSucceedAfterTheClocksWereAhead) {
  DataflowFixture fixture({.host = {.clock_offset = 24h}});
  const ShardId shard = make_named_item_id("name").directory_shard;
  UploadPipeline pipeline(fixture.client);
  // More writes than a shard remembers.
  for (int index = 0, write_count = 0; write_count < 17'000; ++index) {
    if (const std::string name = std::to_string(index); make_named_item_id(name).directory_shard == shard) {
      pipeline.start_upload(catalog::DeleteItem{name}, 0);
      ++write_count;
    }
  }
  pipeline.finish_uploads();
  for (size_t index = 0; index < fixture.cluster.get_site_count(); ++index) {
    fixture.cluster.get_host(index).set_options({});
  }
  SimulatedClient& client = fixture.cluster.add_client();
  client.put_item("name", "value");
  EXPECT_EQ(get_item(client, "name"), "value");
  EXPECT_TRUE(delete_item(fixture.cluster.add_client(), "name"));
}

}  // namespace
}  // namespace neap
