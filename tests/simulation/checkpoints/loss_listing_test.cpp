// After a loss, listings agree with reads.
#include "checkpoint_fixture.h"
#include "client/recovery_operations.h"

namespace neap {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

TEST(ListingAfterALoss, OmitsAnItemWithALostChunk) {
  CheckpointFixture fixture(CheckpointFixture::make_options(7));
  const Uid upload_id{1, 2};
  put_item(fixture.client, "large", std::string(abi::kMaxItemBytes + 1, 'x'), upload_id);
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  std::vector<size_t> sites;
  for (int index = 0; sites.empty() || sites == fixture.find_replicas(make_named_item_id("large").directory_shard);
       ++index) {
    sites = fixture.find_replicas(
        make_named_item_id(fmt::format(".neap/chunk/{}/{}", format_uid(upload_id), index)).directory_shard);
  }
  fixture.cut_power(sites);
  fixture.run_for(5s);
  recover_cluster(fixture.client, plan_recovery(fixture.client));
  EXPECT_THAT(list_items(fixture.client), IsEmpty());
  EXPECT_THAT([&] { get_item(fixture.client, "large"); },
              ThrowsMessage<ClientError>(HasSubstr("item 'large' was lost")));
}

TEST(ListingAfterALoss, HasTheItemsThatATaskCreatedDuringTheOutage) {
  size_t readable_count = 0;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    CheckpointFixture fixture(CheckpointFixture::make_options(3, seed));
    fixture.submit_module("named_item_programs", {"store", "name"}, true);
    fixture.run_until_fault_point("ownership.received");
    // In some seeds, the task commits on the only remaining site.
    std::vector<size_t> sites = fixture.list_running_sites();
    sites.erase(sites.begin() + static_cast<int>(seed % 3));
    fixture.cut_power(sites);
    fixture.run_for(15s);
    recover_cluster(fixture.client, plan_recovery(fixture.client));
    fixture.cluster.add_site();
    ASSERT_TRUE(fixture.cluster.wait_until_stable());
    const bool is_readable =
        std::holds_alternative<catalog::Reply>(fixture.client.start_request(catalog::GetItem{"name"})());
    EXPECT_EQ(list_items(fixture.client).size(), is_readable ? 1 : 0) << seed;
    readable_count += is_readable ? 1 : 0;
  }
  EXPECT_GT(readable_count, 0);
}

TEST(ListingAfterALoss, OmitsALostItemThatAWorkShardOwns) {
  CheckpointFixture fixture(CheckpointFixture::make_options(5));
  fixture.client.put_item("counter", std::string(sizeof(uint64_t), '\0'));
  fixture.cut_power(fixture.find_replicas(make_named_item_id("counter").directory_shard));
  fixture.run_for(5s);
  recover_cluster(fixture.client, plan_recovery(fixture.client));
  // A work shard keeps its items while it has any program.
  fixture.submit_chains({.chain_count = 6}, true);
  fixture.run_for(5s);
  EXPECT_THAT(
      fixture.wait_for_output(fixture.submit_module("named_item_programs", {"increment", "counter", "1"}, true)),
      HasSubstr("was lost"));
  EXPECT_THAT(list_items(fixture.client), IsEmpty());
}

TEST(ListingAfterALoss, OmitsASubmissionThatHasFailed) {
  CheckpointFixture fixture(CheckpointFixture::make_options(3));
  SimulatedClient& client = fixture.cluster.add_client({0}, 1s);
  fixture.cluster.get_host(1).pause_process();
  fixture.cluster.get_host(2).pause_process();
  for (int count = 0; count < 12; ++count) {
    EXPECT_THROW(client.submit_program({.module_path = NEAP_MODULE_DIRECTORY "/long_chains.so"}), ClientError);
  }
  fixture.cluster.get_host(1).resume_process();
  fixture.cluster.get_host(2).resume_process();
  ASSERT_TRUE(fixture.cluster.wait_until_stable());
  EXPECT_THAT(list_programs(fixture.client), IsEmpty());
}

TEST(WorkDeclarations, SiteRefusesTooManyRoundCounts) {
  CheckpointFixture fixture(CheckpointFixture::make_options(2));
  const catalog::StartProgram start{{1, 2}, 1, std::vector<float>(catalog::kMaxDeclaredPartCount + 1, 1)};
  fixture.client.run_request<catalog::ProgramStatus>(catalog::CreateProgram{start.program});
  EXPECT_THAT([&] { fixture.client.run_request<catalog::ProgramStatus>(start); },
              ThrowsMessage<ClientError>(HasSubstr("round_counts has 257 elements")));
}

}  // namespace
}  // namespace neap
