// The keyed frames of one anchor stay within the bounds of records and channels.
#include "dataflow_fixture.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

TEST(AnchorLimits, TooManyRunsOfFiredKeysFailOnlyTheirProgram) {
  DataflowFixture fixture({.host = {.limits = {.max_key_range_count = 50}}});
  const auto fire_keys = [&](int key_count, int key_step) {
    return fixture.wait_for_output(
        fixture.submit_module("invalid_programs", {"keys", std::to_string(key_count), std::to_string(key_step)}));
  };
  EXPECT_THAT(fire_keys(51, 2), testing::HasSubstr("exceeds the limit of 50 runs of consecutive keys"));
  EXPECT_EQ(fire_keys(50, 2), "");
  EXPECT_EQ(fire_keys(200, 1), "");
}

TEST(AnchorLimits, MovingAnchorSendsTheArgumentsOfAWaitingFrameOnce) {
  DataflowFixture fixture({.site_count = 3, .executor = {.min_task_duration = 20ms, .max_task_duration = 20ms}});
  EXPECT_EQ(fixture.wait_for_output(fixture.submit_module("many_tokens", {"moving_anchor"})), "1000");
  EXPECT_GT(fixture.cluster.get_simulator().get_fault_point_count("ownership.sent"), 0);
  for (size_t index = 0; index < 3; ++index) {
    // One copy for each token would be 50 MB.
    EXPECT_LT(fixture.client.get_status().sites.at(index).counters.at("sent_channel_bytes"), 5'000'000);
  }
}

}  // namespace
}  // namespace neap
