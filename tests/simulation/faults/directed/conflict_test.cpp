// Two running processes with one site id or one advertised address.
#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSiteCount = 7;

struct Duplication {
  bool copies_disk = false;
  bool copies_address = false;
};

class Conflict : public testing::TestWithParam<Duplication> {
 protected:
  static size_t start_duplicate(MonitoredCluster& cluster, size_t original_index) {
    const size_t index = cluster.add_site();
    cluster.kill_site(index);
    if (GetParam().copies_disk) {
      cluster.get_host(index).get_disk().records = cluster.get_host(original_index).get_disk().records;
    }
    if (GetParam().copies_address) {
      cluster.get_host(index).set_advertised_address(cluster.get_host(original_index).get_address());
    }
    cluster.restart_site(index);
    return index;
  }
};

TEST_P(Conflict, NewProcessIsRefusedAndChangesNoSite) {
  for (size_t original_index = 0; original_index < kSiteCount; ++original_index) {
    SCOPED_TRACE(original_index);
    MonitoredCluster cluster(make_cluster_options(kSiteCount, 10ms, original_index));
    const ProgramCase program = cluster.start_program("stencil", {"14", "10", "200"});
    cluster.run_for(1s);
    const auto sites = cluster.get_view().sites;
    ASSERT_TRUE(cluster.wait_until_exited(start_duplicate(cluster, original_index)));
    cluster.expect_single_machine_result(program);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.get_view().sites == sites);
  }
}

TEST_P(Conflict, OneProcessIsRefusedIfTheFirstWasPaused) {
  for (size_t original_index = 0; original_index < kSiteCount; ++original_index) {
    SCOPED_TRACE(original_index);
    MonitoredCluster cluster(make_cluster_options(kSiteCount, 1ms, original_index));
    cluster.get_client().put_item("saved", "value");
    cluster.get_host(original_index).pause_process();
    const size_t index = start_duplicate(cluster, original_index);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_site(index).is_member(); }));
    cluster.run_for(original_index * 1s);
    cluster.get_host(original_index).resume_process();
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.is_running(original_index) || !cluster.is_running(index); }));
    cluster.run_for(10s);
    EXPECT_NE(cluster.is_running(index), cluster.is_running(original_index));
    EXPECT_EQ(get_item(cluster.get_client(), "saved"), "value");
    cluster.expect_single_machine_result(cluster.start_program("fibonacci", {"12"}));
  }
}

INSTANTIATE_TEST_SUITE_P(, Conflict,
                         testing::Values(Duplication{true, false}, Duplication{false, true}, Duplication{true, true}),
                         [](const auto& test) {
                           return std::string(test.param.copies_disk ? "Disk" : "") +
                                  (test.param.copies_address ? "Address" : "");
                         });

}  // namespace
}  // namespace neap::faults
