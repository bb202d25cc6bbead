// The speed of client requests on office links, and the shortcuts that it depends on.
#include "catalog/part_table.h"
#include "cluster_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

class TransferTest : public ClusterFixture {
 public:
  /// Returns the index of the site that is the primary for `name`.
  size_t find_primary(std::string_view name) {
    for (size_t index = 0;; ++index) {
      if (cluster.is_running(index)) {
        const View& view = cluster.get_site(index).get_view();
        const SiteId primary = view.shards.at(make_named_item_id(name).directory_shard).primary.site;
        if (view.find_site(primary)->address == cluster.get_host(index).get_address()) {
          return index;
        }
      }
    }
  }

  /// Returns the name of an item whose primary is not the client's site, after the client has learned the route.
  std::string create_routed_item() {
    std::string name = "a";
    while (find_primary(name) == 0) {
      name += 'a';
    }
    for (int count = 0; count < 10; ++count) {
      client.put_item(name, "value");
    }
    return name;
  }

  Duration measure_time(const std::function<void()>& action) {
    const TimePoint start_time = client.get_time();
    action();
    return client.get_time() - start_time;
  }

  uint64_t count_held_bytes() {
    uint64_t byte_count = 0;
    for (const auto& site : client.get_status().sites) {
      byte_count += site.counters.at("held_bytes");
    }
    return byte_count;
  }
};

std::string make_value(size_t byte_count, char fill) {
  std::string value(byte_count, fill);
  for (size_t offset = 0; offset + sizeof offset <= byte_count; offset += 1000) {
    std::memcpy(&value[offset], &offset, sizeof offset);
  }
  return value;
}

/// Returns the time for `byte_count` bytes at 80% of 1 Gbit/s.
Duration get_time_limit(size_t byte_count) { return Duration(byte_count * 10); }

TEST_P(TransferTest, ALargePutUsesTheWholeLinkAndIsStoredTwice) {
  const std::string value = make_value(32'000'001, 'a');
  EXPECT_LT(measure_time([&] { client.put_item("name", value); }), get_time_limit(value.size()));
  EXPECT_NEAR(count_held_bytes(), 2 * value.size(), 100'000);
  client.put_item("name", "small");
  EXPECT_LT(count_held_bytes(), 100'000);
}

TEST_P(TransferTest, AValueInPartsSurvivesAFailoverAndAPowerLoss) {
  client.put_item("name", make_value(500'000, 'a'));
  client.put_item("name", make_value(2'000'000, 'b'));
  const std::string value = make_value(3'000'000, 'c');
  const size_t primary = find_primary("name");
  cluster.get_simulator().schedule_timer(15ms, [&] { cluster.restart_site(primary); });
  client.put_item("name", value);
  ASSERT_TRUE(cluster.wait_until_stable());
  cluster.kill_site(find_primary("name"));
  EXPECT_TRUE(get_item(client, "name") == value);
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.get_host(index).cut_power();
    cluster.restart_site(index);
  }
  EXPECT_TRUE(get_item(client, "name") == value);
  EXPECT_GE(cluster.get_simulator().get_fault_point_count("parts.restored"), 2);
}

TEST_P(TransferTest, AClientWhosePartsExpireSendsTheValueWhole) {
  client.get_status();
  Simulator& simulator = cluster.get_simulator();
  simulator.schedule_timer(10ms, [&] { client.get_host().pause_process(); });
  simulator.schedule_timer(3 * PartTable::kExpiryInterval, [&] { client.get_host().resume_process(); });
  const std::string value = make_value(3'000'000, 'a');
  client.put_item("name", value);
  EXPECT_EQ(simulator.get_fault_point_count("parts.expired"), 1);
  simulator.run_for(2 * PartTable::kExpiryInterval);  // The parts that followed the pause expire too.
  EXPECT_TRUE(get_item(client, "name") == value);
  EXPECT_NEAR(count_held_bytes(), 2 * value.size(), 100'000);
}

TEST_P(TransferTest, ALargeInputUsesTheWholeLinkSurvivesRestartsAndEndsWithItsProgram) {
  const std::string value = make_value(32'000'001, 'a');
  uint64_t start_count = 0;
  cluster.get_simulator()
      .add_host("observer")
      .start_process()
      .loop.schedule_timer(get_time_limit(value.size()) + 20ms,  // For its creation and start.
                           [&] { start_count = cluster.get_simulator().get_fault_point_count("attempt.started"); });
  const ProgramUid program = client.submit_program(
      {.module_path = ECHO_INPUTS_MODULE, .arguments = {"key"}, .inputs = {{.key = "key", .value = value}}});
  EXPECT_EQ(start_count, 1);
  for (size_t index = 0; index < kSiteCount; ++index) {
    cluster.restart_site(index);
  }
  client.wait_for_program(program);
  EXPECT_TRUE(get_output(client, program).at(0).value == value);
  remove_program(client, program);
  cluster.get_simulator().run_for(1s);
  EXPECT_LT(count_held_bytes(), 100'000);
}

TEST_P(TransferTest, ASubmissionWithoutAThirdCopyTakesOneTransfer) {
  const std::string value = make_value(32'000'001, 'a');
  Submission submission{
      .module_path = ECHO_INPUTS_MODULE, .arguments = {"key"}, .inputs = {{.key = "key", .value = value}}};
  submission.is_durable = true;
  EXPECT_LT(measure_time([&] { client.submit_program(submission); }), get_time_limit(value.size()) + 20ms);
}

TEST_P(TransferTest, TheThirdCopyOfASubmissionTakesTwoMoreTransfers) {
  const std::string value = make_value(32'000'001, 'a');
  // The program outlasts the copy, and does not share the link by reading the large input.
  const Submission submission{.module_path = ECHO_INPUTS_MODULE,
                              .arguments = std::vector<std::string>(3000, "small"),
                              .inputs = {{.key = "key", .value = value}, {.key = "small", .value = "a"}}};
  // The third site gets the blocks, and so does the backup, whose records have the value in smaller parts.
  EXPECT_LT(measure_time([&] { client.submit_program(submission); }), 3 * get_time_limit(value.size()) + 20ms);
  EXPECT_EQ(cluster.get_simulator().get_fault_point_count("archive.committed"), 1);
}

TEST_P(TransferTest, APartOutsideItsValueIsRefused) {
  for (const uint64_t offset : {uint64_t{8}, UINT64_MAX}) {
    const catalog::PutPart put{1, {{{1, 2}, 10}, offset, Buffer::copy_from("abc")}};
    EXPECT_THAT([&] { client.run_request<catalog::Done>(put); }, throws_client_error(ClientError::Code::kInvalid));
  }
}

TEST_P(TransferTest, AReadTakesTwoRoundTripsOnceItsRouteIsKnown) {
  const std::string name = create_routed_item();
  EXPECT_LT(measure_time([&] { get_item(client, name); }), 5ms);
}

TEST_P(TransferTest, CallsLeaveAPrimaryThatIsPaused) {
  const std::string name = create_routed_item();
  cluster.get_host(find_primary(name)).pause_process();
  cluster.get_simulator().run_for(10s);
  EXPECT_LT(measure_time([&] { client.put_item(name, "new"); }), 700ms);
  EXPECT_LT(measure_time([&] { EXPECT_EQ(get_item(client, name), "new"); }), 20ms);
}

TEST_P(TransferTest, APrimaryThatTheClientCannotReachCostsNothing) {
  for (size_t index = 1; index < kSiteCount; ++index) {
    cluster.get_simulator().block_link(client.get_host(), cluster.get_host(index));
  }
  EXPECT_LT(measure_time([&] { create_routed_item(); }), 150ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TransferTest, generate_seeds());

}  // namespace
}  // namespace neap
