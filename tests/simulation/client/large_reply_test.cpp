// Requests and replies that are large, or many at once.
#include "cluster_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class LargeReplyTest : public ClusterFixture {
 public:
  static constexpr size_t kValueBytes = size_t{4} << 20U;

  /// Returns a request whose reply has kValueBytes, and reaches `client` through the gateway of site 0.
  catalog::GetModule store_remote_module() {
    const View& view = cluster.get_site(0).get_view();
    ProgramUid program{1, 1};
    while (view.shards.at(make_input_item_id(program, "").directory_shard).primary ==
           cluster.get_site(0).get_report().process) {
      program = {cluster.get_simulator().generate_random(), cluster.get_simulator().generate_random()};
    }
    await_success(client.start_request(catalog::CreateProgram{program}));
    await_success(
        client.start_request(catalog::PutInput{program, "", Buffer::copy_from(std::string(kValueBytes, 'm'))}));
    return {program};
  }

  uint64_t get_max_queued_bytes() {
    uint64_t byte_count = 0;
    for (size_t index = 1; index < kSiteCount; ++index) {
      byte_count = std::max(byte_count, cluster.get_host(index).get_traffic().max_queued_bytes);
    }
    return byte_count;
  }
};

TEST_P(LargeReplyTest, ConcurrentRepliesShareOneLimitOfTheSendQueue) {
  const catalog::GetModule request = store_remote_module();
  std::vector<ReplyFuture> futures(30);
  std::ranges::generate(futures, [&] { return client.start_request(request); });
  for (ReplyFuture& future : futures) {
    await_success(std::move(future));
  }
  // Each reply joins the queue before the previous one has left it, but never behind a whole one.
  EXPECT_GT(get_max_queued_bytes(), kValueBytes / 4);
  EXPECT_LT(get_max_queued_bytes(), kValueBytes);
}

TEST_P(LargeReplyTest, AbandonedRepliesDoNotDelayLaterOnes) {
  const catalog::GetModule request = store_remote_module();
  cluster.get_host(0).set_options({.link_mbit = 100});
  std::vector<ReplyFuture> futures(300);  // Their replies need 100 s.
  std::ranges::generate(futures, [&] { return client.start_timed_request(request, 1s); });
  std::ranges::for_each(futures, [](ReplyFuture& future) { future(); });
  EXPECT_NO_THROW(await_success(client.start_timed_request(request, 30s)));
}

TEST_P(LargeReplyTest, OversizedRequestsAreInvalid) {
  const std::string long_text(2000, 'a');
  for (const client_protocol::Request& request : std::initializer_list<client_protocol::Request>{
           client_protocol::ReadmitSite{long_text}, client_protocol::LeaveCluster{long_text},
           catalog::OpenUpload{long_text}}) {
    const auto error = std::get<client_protocol::Error>(client.start_request(request)());
    EXPECT_EQ(error.code, ClientError::Code::kInvalid);
    EXPECT_THAT(error.message, testing::HasSubstr("has 2000 bytes"));
  }
  const auto error = std::get<client_protocol::Error>(
      client.start_request(catalog::ListItems{1, std::string(size_t{2} * abi::kMaxItemBytes, 'a')})());
  EXPECT_THAT(error.message, testing::HasSubstr("the request has"));
}

TEST_P(LargeReplyTest, ProgramsAreListedInPages) {
  constexpr size_t kPageSize = catalog::ProgramList::kPageSize;
  std::vector<std::string> expected_ids;
  for (ProgramUid program{1, 1}; expected_ids.size() <= 2 * kPageSize; ++program.high) {
    await_success(client.start_request(catalog::CreateProgram{program}));
    await_success(client.start_request(catalog::StartProgram{program}));
    expected_ids.push_back(format_uid(program));
  }
  const catalog::ListPrograms request{get_catalog_shard(ProgramUid{1, 1})};
  EXPECT_EQ(client.run_request<catalog::ProgramList>(request).programs.size(), kPageSize);
  std::vector<std::string> ids;
  std::ranges::transform(list_programs(client), std::back_inserter(ids), &ProgramInfo::id);
  std::ranges::sort(ids);
  EXPECT_EQ(ids, expected_ids);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeReplyTest, testing::Values(1));

}  // namespace
}  // namespace neap
