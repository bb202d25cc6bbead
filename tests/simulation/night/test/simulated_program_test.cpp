#include "night/simulated_program.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

TEST(SimulatedProgram, ChurnKeepsTheAnswersAndTheCensusCountsEachMessageOnce) {
  const cli::Json report = simulate_program(
      {.benchmark = {.workload = "churn", .site_count = 12, .duration_s = 12, .data_mib = 8, .crash_interval_s = 4},
       .machine = kStormMachine,
       .counts_messages = true});
  ASSERT_TRUE(report.at("correct")) << report.at("errors");
  EXPECT_GT(report.at("counters").value("promotion_count", 0), 0);
  double count = 0;
  for (const cli::Json& type : report.at("messages")) {
    count += type.value("type", "").starts_with("in channel") ? 0 : type.value("count", 0.0);
  }
  // The counters lack the last sample interval of each process that ends, and the census lacks the client's messages.
  EXPECT_NEAR(count / report.at("counters").value("network_sent_message_count", 0.0), 1, 0.1);
}

}  // namespace
}  // namespace neap
