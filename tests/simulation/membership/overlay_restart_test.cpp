#include <gtest/gtest.h>

#include "base/codec.h"
#include "membership/overlay_router.h"
#include "platform/simulation/simulator.h"

namespace neap {
namespace {

TEST(OverlayRestart, StreamsOfTwoProcessesOfASiteAreIndependent) {
  const ProcessId local{1, 1};
  const ProcessId old_process{2, 1};
  const ProcessId new_process{2, 2};
  Simulator simulator(1);
  Platform& platform = simulator.add_host("site:1").start_process();
  View view;
  view.sites[old_process.site].process = old_process;
  SiteTransport transport(platform, local, view, nullptr);
  std::vector<ProcessId> senders;
  OverlayRouter router(
      platform, local, view, transport,
      {.deliver_message = [&](const ProcessId& sender, Service, const Message&) { senders.push_back(sender); }});
  const auto receive_first_packet = [&](const ProcessId& sender) {
    router.handle_packet(
        sender, encode(OverlayRouter::Packet{.sender = sender, .receiver = local, .content = OverlayContent{}}));
  };

  receive_first_packet(new_process);
  EXPECT_FALSE(router.try_send(old_process.site, Service::kScheduler, Priority::kControl, {}));
  receive_first_packet(new_process);
  receive_first_packet(old_process);
  receive_first_packet(new_process);
  EXPECT_EQ(senders, (std::vector{new_process, old_process}));
}

}  // namespace
}  // namespace neap
