#include <gtest/gtest.h>

#include "membership/membership_service.h"
#include "membership/view_replica.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(Closure, IsWrittenIfAVoterIsAdmittedAfterItHasClosed) {
  constexpr SiteId kWitness = 7;
  Simulator simulator(1);
  SimulatedHost& host = simulator.add_host("site:7000", {});
  Platform& platform = host.start_process();
  initialize_cluster(platform.storage, {1, 2}, [] {});
  simulator.run_for(1s);
  const ViewReplica::Handlers handlers{[](SiteId, const RaftMessage&) {}, [](const ViewAdvance&) {}, [] {}, [] {}};
  auto& replica = host.emplace_object<ViewReplica>(platform, 1h, handlers);
  replica.close_voter(kWitness);

  View admitting_view = replica.get_view();
  ++admitting_view.number;
  admitting_view.sites.at(replica.get_process().site).process = replica.get_process();
  replica.apply_update({.snapshot = admitting_view});
  simulator.run_for(1s);

  ASSERT_TRUE(replica.was_admitted());
  const RaftClosure closure = read_site_record(platform.storage).value().raft.closure.value_or(RaftClosure{});
  EXPECT_EQ(closure.incarnation, replica.get_process().incarnation);
  EXPECT_EQ(closure.witness, kWitness);
}

}  // namespace
}  // namespace neap
