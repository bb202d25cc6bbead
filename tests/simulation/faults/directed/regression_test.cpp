// The bugs that seeds of the fault simulation have found, as scenarios that do not depend on a seed.
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

TEST(Regression, DepthMarksOnNamedItemsEndWithTheirProgram) {
  MonitoredCluster cluster(make_cluster_options(4, 5ms));
  for (int plan = 0; plan < 12; ++plan) {
    cluster.wait_for_result(
        cluster.start_program("named_operations", {std::to_string(plan), "1", "2", "3", "1"}, true));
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

TEST(Regression, ASiteThatLeavesDuringItsJoinTakesNoVoteAway) {
  for (Duration delay{}; delay < 20ms; delay += 500us) {
    SCOPED_TRACE(delay.count());
    MonitoredCluster cluster(make_cluster_options(3, 1ms));
    const size_t index = cluster.add_site();
    cluster.run_for(delay);
    cluster.stop_site(index);
    ASSERT_TRUE(cluster.wait_until_exited(index));
    for (const SiteId voter : cluster.get_view().voters) {
      EXPECT_NE(cluster.get_view().sites.at(voter).address, cluster.get_host(index).get_address());
    }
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
