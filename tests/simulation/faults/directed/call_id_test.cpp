#include "monitored_cluster.h"

namespace neap::faults {
namespace {

using namespace client_protocol;

TEST(CallId, LateReplyToAReleasedCallDoesNotAnswerTheNextCallWithItsId) {
  for (const Request& released_request : {Request(ReadmitSite{"absent:1"}), Request(RecoverCluster{})}) {
    SimulatedCluster cluster({.site_count = 3});
    ASSERT_TRUE(cluster.wait_until_stable());
    cluster.get_host(2).pause_process();  // The status then takes longer than the released call.
    Network& network = cluster.get_simulator().add_host("client:1", {}).start_process().network;
    std::vector<Reply> replies;
    network.set_message_handler(Port::kClient, [&](const Address& /*sender*/, const Message& message) {
      replies.push_back(std::get<Answer>(decode_site_message(message)).reply);
    });
    for (const ClientMessage& message :
         std::vector<ClientMessage>{Call{1, released_request}, Release{1}, Call{1, GetStatus{}}}) {
      send_message(network, cluster.get_host(1).get_address(), encode_client_message(message));
    }
    cluster.get_simulator().run_for(std::chrono::seconds(20));
    ASSERT_EQ(replies.size(), 1);
    EXPECT_TRUE(std::holds_alternative<ClusterStatus>(replies.front()));
  }
}

}  // namespace
}  // namespace neap::faults
