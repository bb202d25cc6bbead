// The bugs that seeds of the fault simulation have found, as scenarios that do not depend on a seed.
#include "faults/stored_records.h"
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

TEST(Regression, DepthMarksOnNamedItemsEndWithTheirProgram) {
  MonitoredCluster cluster(make_cluster_options(4, 5ms));
  // The items keep moving between the longer programs while the shorter ones end.
  std::vector<ProgramCase> programs;
  for (int round_count = 1; round_count <= 12; ++round_count) {
    const std::string number = std::to_string(round_count);
    programs.push_back(cluster.start_program("named_operations", {number, number, "1", "3", "1"}, true));
  }
  for (const ProgramCase& program : programs) {
    cluster.wait_for_result(program);
  }
  for (const char* name : {"key0", "key1", "key2"}) {
    delete_item(cluster.get_client(), name);
  }
  cluster.expect_reclamation();
}

TEST(Regression, ACopyThatIsGrantedAfterACancellationIsEvicted) {
  MonitoredCluster cluster(make_cluster_options(4, 5ms));
  for (int delay_ms = 0; delay_ms < 40; ++delay_ms) {
    const ProgramCase program = cluster.start_program("named_item_programs", {"await", std::to_string(delay_ms)});
    cluster.run_for(delay_ms * 1ms);
    cancel_program(cluster.get_client(), program.id);
    cluster.expect_reclamation();
  }
}

TEST(Regression, NamedItemsReturnToTheCatalogAfterACancellation) {
  MonitoredCluster cluster(make_cluster_options(4, 5ms));
  // The cancellations fall before, during and after the transfers of ownership.
  for (int delay_ms = 0; delay_ms < 60; ++delay_ms) {
    const std::string number = std::to_string(delay_ms);
    const ProgramCase program = cluster.start_program("named_operations", {number, "12", "1", "3", "1"}, true);
    cluster.run_for(delay_ms * 1ms);
    cancel_program(cluster.get_client(), program.id);
    cluster.run_for(1s);
    for (const auto& [shard, config] : cluster.get_view().shards) {
      const bool is_catalog = config.kind == ShardKind::kCatalog;
      scan_item_states(cluster.get_site(cluster.get_holders(shard)[0]).get_replica_manager(), shard,
                       [&](std::string_view /*key*/, const ItemId& /*id*/, const ItemState& state) {
                         EXPECT_TRUE(is_catalog && state.is_owned && state.holders.empty()) << "delay_ms " << delay_ms;
                       });
    }
  }
}

TEST(Regression, ProgressCountsSurviveAFailoverOfTheCoordinator) {
  MonitoredCluster cluster(make_cluster_options(5, 50ms));
  const ProgramUid program = cluster.get_client().submit_program(
      {.module_path = NEAP_MODULE_DIRECTORY "/memory_load.so", .arguments = {"hold", "300", "8"}});
  cluster.run_for(2s);
  ProgramInfo previous = get_program(cluster.get_client(), program);
  ASSERT_GT(previous.completed_units, 0);
  cluster.kill_site(cluster.get_holders(get_catalog_shard(program))[0]);
  for (int poll_count = 0; poll_count < 500; ++poll_count) {
    const ProgramInfo current = get_program(cluster.get_client(), program);
    ASSERT_GE(current.task_count, previous.task_count);
    ASSERT_GE(current.completed_units, previous.completed_units);
    ASSERT_GE(current.total_units, current.completed_units);
    previous = current;
    cluster.run_for(10ms);
  }
  cluster.get_client().put_item("resume", "1");
  EXPECT_EQ(cluster.get_client().wait_for_program(program).completed_units, 300);
}

TEST(Regression, ASiteThatLeavesDuringItsJoinTakesNoVoteAway) {
  for (Duration delay{}; delay < 400ms; delay += 10ms) {
    SCOPED_TRACE(delay.count());
    // A round trip then takes longer than the exit of a process.
    SimulatedClusterOptions options = make_cluster_options(3, 1ms);
    options.host.latency = 10ms;
    MonitoredCluster cluster(options);
    const size_t index = cluster.add_site();
    cluster.run_for(delay);
    cluster.stop_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index));
    const auto is_leaver = [&](SiteId site) {
      return cluster.get_view().sites.at(site).address == cluster.get_host(index).get_address();
    };
    EXPECT_FALSE(cluster.get_simulator().run_until(
        [&] { return std::ranges::any_of(cluster.get_view().voters, is_leaver); }, 1s));
  }
}

TEST(Regression, ARemovalThatIsRepeatedAfterAFailoverSucceeds) {
  MonitoredCluster cluster(make_cluster_options(4, 1ms));
  const ProgramCase program = cluster.start_program("fibonacci", {"3"});
  cluster.wait_for_result(program);
  cluster.run_for(1s);
  ReplyFuture reply = cluster.get_client().start_request(catalog::RemoveProgram{program.id});
  const size_t primary = cluster.run_to_fault_point("request.applied");
  cluster.run_to_fault_point("replication.batch_applied");
  cluster.kill_site(primary);
  EXPECT_NO_THROW(await_success(std::move(reply)));
  EXPECT_THAT(list_programs(cluster.get_client()), testing::IsEmpty());
}

}  // namespace
}  // namespace neap::faults
