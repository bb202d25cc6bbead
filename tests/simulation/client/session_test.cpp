// The retry core against real client services whose engines are scripted.
#include "catalog/request_routing.h"
#include "membership/local_membership.h"
#include "simulation_support/client_error_matcher.h"
#include "simulation_support/simulated_client.h"
#include "site/client_service.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Code = ClientError::Code;

/// Records the requests that reach it, and answers each with `reply` unless that is empty.
class ScriptedSite final : public Engine, public SiteLifeCycle {
 public:
  explicit ScriptedSite(Platform& platform)
      : loop_(platform.loop),
        membership_(loop_),
        messenger_(loop_),
        status_service_(loop_, membership_, membership_.get_view(), messenger_, "",
                        [] { return SiteReport{LocalMembership::kProcess}; }),
        client_service_(platform, *this, status_service_, *this) {}

  RequestId submit_request(catalog::Request request, ReplyHandler on_reply) override {
    requests.push_back(std::move(request));
    return loop_.schedule_timer(reply ? 1ms : 1000h,
                                [this, on_reply = std::move(on_reply)]() mutable { on_reply(*reply); });
  }
  void cancel_request(RequestId request) override {
    loop_.cancel_timer(request);
    ++cancelled_count;
  }
  std::string explain_request(RequestId /*request*/) const override { return "only one site is live"; }
  void stop_workers() override {}
  void set_replica_reader(std::function<std::optional<Message>(ShardId, const std::string&)> /*reader*/) override {}
  EngineCounters get_counters() const override { return {}; }
  std::set<ShardId> list_shards_awaiting_result_copies() const override { return {}; }
  std::unique_ptr<StateMachine> restore_state_machine(Shard& /*shard*/, const RecordMap& /*records*/) override {
    return nullptr;
  }
  bool is_member() const override { return is_admitted; }
  bool is_leaving() const override { return has_begun_leave; }
  std::string describe_wait() const override { return "no seed answers"; }
  void begin_leave() override { has_begun_leave = true; }

  size_t get_open_call_count() const { return client_service_.get_open_call_count(); }
  catalog::WriteId get_write_id(size_t index) const { return std::get<catalog::PutItem>(requests.at(index)).write_id; }

  std::optional<catalog::Reply> reply = catalog::WriteReply{};
  std::vector<catalog::Request> requests;
  size_t cancelled_count = 0;
  bool is_admitted = true;
  bool has_begun_leave = false;

 private:
  EventLoop& loop_;
  LocalMembership membership_;
  LocalMessenger messenger_;
  StatusService status_service_;
  ClientService client_service_;
};

class SessionTest : public testing::Test {
 public:
  ScriptedSite& start_site(const Address& address) {
    SimulatedHost& host = simulator.add_host(address);
    return host.emplace_object<ScriptedSite>(host.start_process());
  }

  Duration get_elapsed_time() const { return simulator.get_time().time_since_epoch(); }

  Simulator simulator{1};
  ScriptedSite& first = start_site("first:1");
  ScriptedSite& second = start_site("second:1");
  SimulatedClient client{simulator,
                         simulator.add_host("client", {.is_listening = false, .clock_offset = 24h}),
                         {.seed_addresses = {"first:1", "second:1"}},
                         60s};
};

TEST_F(SessionTest, RetriedWriteKeepsItsIdAndUsesTheSiteClock) {
  first.reply.reset();
  ReplyFuture put = client.start_request(catalog::PutItem{"name"});
  simulator.run_for(5s);
  const catalog::WriteId original = first.get_write_id(0);
  EXPECT_NEAR(original.unix_time_ms, simulator.get_unix_time_ms() - 5000, 100);
  simulator.get_host(0).crash_process();
  await_success(std::move(put));

  const catalog::WriteId retried = second.get_write_id(0);
  EXPECT_EQ(retried.client, original.client);
  EXPECT_EQ(retried.sequence_number, original.sequence_number);
  EXPECT_EQ(retried.unix_time_ms, original.unix_time_ms);
  EXPECT_LT(get_elapsed_time(), 5100ms);
}

TEST_F(SessionTest, PausedSiteIsLeftAfterAboutOneSecond) {
  client.put_item("name", "before");
  simulator.get_host(0).pause_process();
  client.put_item("name", "after");
  EXPECT_EQ(second.requests.size(), 1);
  EXPECT_LT(get_elapsed_time(), 1300ms);
}

TEST_F(SessionTest, SilentSeedDelaysTheFirstRequestByOneTick) {
  simulator.get_host(0).cut_power();
  client.put_item("name", "value");
  EXPECT_LT(get_elapsed_time(), 150ms);
}

TEST_F(SessionTest, SlowTransfersKeepTheirSite) {
  client.get_host().set_options({.link_mbit = 2, .is_listening = false});
  const std::string value(size_t{8} << 20, 'x');
  client.put_item("name", value);
  first.reply = catalog::ItemReply{.value = Buffer::copy_from(value)};
  EXPECT_EQ(get_item(client, "name").size(), value.size());

  EXPECT_GT(get_elapsed_time(), 60s);
  EXPECT_EQ(first.requests.size(), value.size() / kPartBytes + 2);  // No request is repeated.
  EXPECT_TRUE(second.requests.empty());
}

TEST_F(SessionTest, WriteThatWasNeverSentIsUnavailable) {
  simulator.get_host(0).crash_process();
  simulator.get_host(1).pause_process();
  EXPECT_THAT([&] { client.put_item("name", "value"); },
              throws_client_error(Code::kUnavailable, "no site is reachable"));
}

TEST_F(SessionTest, UnansweredWriteIsUnknownAndUnansweredReadIsUnavailable) {
  first.reply.reset();
  EXPECT_THAT([&] { client.put_item("name", "value"); }, throws_client_error(Code::kOutcomeUnknown, "only one site"));
  EXPECT_THAT([&] { get_item(client, "name"); }, throws_client_error(Code::kUnavailable, "only one site"));
  simulator.run_for(1s);
  EXPECT_EQ(first.cancelled_count, 2);
}

TEST_F(SessionTest, RefusedWriteIsUnavailable) {
  client.put_item("name", "before");
  first.is_admitted = false;
  second.is_admitted = false;
  EXPECT_THAT([&] { client.put_item("name", "after"); }, throws_client_error(Code::kUnavailable, "no seed answers"));
  EXPECT_EQ(first.requests.size(), 1);
}

TEST_F(SessionTest, RequestWaitsForAnAdmittedSite) {
  first.is_admitted = false;
  second.is_admitted = false;
  simulator.schedule_timer(10s, [&] { second.is_admitted = true; });
  client.put_item("name", "value");
  EXPECT_TRUE(first.requests.empty());
  EXPECT_LT(get_elapsed_time(), 10500ms);
}

TEST_F(SessionTest, OpenCallMovesOffALeavingSite) {
  first.reply.reset();
  simulator.schedule_timer(1s, [&] { first.begin_leave(); });
  client.put_item("name", "value");
  EXPECT_EQ(first.cancelled_count, 1);
  EXPECT_LT(get_elapsed_time(), 1500ms);
}

TEST_F(SessionTest, WritesToOneNameAreSentOneAtATime) {
  first.reply.reset();
  client.start_timed_request(catalog::PutItem{"name"}, 2s);
  client.start_request(catalog::PutItem{"name"});
  client.start_request(catalog::PutItem{"other name"});
  simulator.run_for(1s);
  EXPECT_EQ(first.requests.size(), 2);
  simulator.run_for(2s);
  EXPECT_EQ(first.get_write_id(2).sequence_number, 3);
}

TEST_F(SessionTest, OpenCallsAreBoundedAndCancelledOnDisconnect) {
  first.reply.reset();
  for (int index = 0; index < 1000; ++index) {
    client.start_request(catalog::GetItem{"name"});
  }
  simulator.run_for(1s);
  EXPECT_EQ(first.get_open_call_count(), 256);
  client.get_host().crash_process();
  simulator.run_for(1s);
  EXPECT_EQ(first.get_open_call_count(), 0);
  EXPECT_EQ(first.cancelled_count, 256);
}

TEST_F(SessionTest, LongPollsDelayNoOtherCall) {
  first.reply.reset();
  for (int index = 0; index < 1100; ++index) {
    client.start_request(catalog::GetProgram{{}, 5000});
  }
  simulator.run_for(1s);
  const size_t poll_count = first.requests.size();
  for (int index = 0; index < 100; ++index) {
    client.start_request(catalog::GetItem{"name"});
  }
  simulator.run_for(100ms);
  EXPECT_EQ(first.requests.size(), poll_count + 100);

  // The queued polls have then waited long enough.
  first.reply = catalog::ProgramStatus{};
  simulator.run_for(4500ms);
  ASSERT_EQ(first.requests.size(), 1200);
  EXPECT_EQ(std::get<catalog::GetProgram>(first.requests.back()).wait_ms, 0);
}

TEST_F(SessionTest, StalledShardDelaysNoCallForAnother) {
  ASSERT_NE(get_request_shard(catalog::GetItem{"stalled"}), get_request_shard(catalog::GetItem{"name"}));
  first.reply.reset();
  for (int index = 0; index < 1000; ++index) {
    client.start_request(catalog::GetItem{"stalled"});
  }
  simulator.run_for(1s);
  first.reply = catalog::WriteReply{};
  client.put_item("name", "value");
  client.get_status();
  EXPECT_LT(get_elapsed_time(), 2s);
}

TEST_F(SessionTest, LargeAnswersWaitForTheClient) {
  first.reply = catalog::ItemReply{.value = Buffer::allocate(size_t{32} << 20)};
  std::vector<ReplyFuture> reads(20);
  std::ranges::generate(reads, [&] { return client.start_request(catalog::GetItem{"name"}); });
  ASSERT_TRUE(simulator.run_until([&] { return first.requests.size() == reads.size(); }, 1s));
  client.get_host().pause_process();
  simulator.run_for(5s);
  EXPECT_LT(simulator.get_host(0).get_traffic().sent_byte_count, size_t{170} << 20);

  client.get_host().resume_process();
  for (ReplyFuture& read : reads) {
    await_success(std::move(read));
  }
  simulator.run_for(1s);
  EXPECT_EQ(first.get_open_call_count(), 0);
  EXPECT_TRUE(second.requests.empty());
}

TEST_F(SessionTest, LeaveRequestMustNameItsSite) {
  const auto request_leave = [&](const Address& address) {
    await_success(client.start_request(client_protocol::LeaveCluster{address}));
  };
  EXPECT_THAT([&] { request_leave("second:1"); }, throws_client_error(Code::kInvalid, "first:1"));
  EXPECT_FALSE(first.has_begun_leave);
  request_leave("first:1");
  EXPECT_TRUE(first.has_begun_leave);
}

TEST_F(SessionTest, SubmissionWhoseRecordIsGoneAtItsStartHasAnUnknownOutcome) {
  for (const auto code : {catalog::Failure::Code::kNotFound, catalog::Failure::Code::kLost}) {
    first.reply = catalog::Done{};
    const auto remove_record = [&] {
      first.reply = catalog::Failure{code, "no such program"};
      return WorkDeclaration();
    };
    EXPECT_THAT(
        [&] {
          submit_program(client, {1, 2}, Buffer::copy_from("module"), {}, remove_record);
        },
        throws_client_error(Code::kOutcomeUnknown, format_uid({1, 2})));
  }
}

}  // namespace
}  // namespace neap
