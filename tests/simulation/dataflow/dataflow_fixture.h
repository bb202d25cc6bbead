#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "simulation_support/simulated_cluster.h"

namespace neap {

/// A stable simulated cluster with one client.
class DataflowFixture {
 public:
  explicit DataflowFixture(const SimulatedClusterOptions& options) : cluster(options), client(cluster.add_client()) {
    EXPECT_TRUE(cluster.wait_until_stable());
  }

  ProgramUid submit_module(std::string_view name, std::vector<std::string> arguments, bool is_durable = false) {
    return client.submit_program({.module_path = fmt::format("{}/{}.so", NEAP_MODULE_DIRECTORY, name),
                                  .arguments = std::move(arguments),
                                  .is_durable = is_durable});
  }

  /// Returns the concatenated output, or the error of a program that did not succeed.
  std::string wait_for_output(const ProgramUid& program) {
    const ProgramInfo info = client.wait_for_program(program);
    if (info.state != ProgramInfo::State::kSucceeded) {
      return "error: " + info.error;
    }
    std::string text;
    for (const ProgramOutput& output : get_output(client, program)) {
      text += output.value;
    }
    return text;
  }

  /// Returns one counter of each running site.
  std::vector<uint64_t> read_counter(uint64_t EngineCounters::*counter) {
    std::vector<uint64_t> values;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      if (cluster.is_running(index)) {
        values.push_back(cluster.get_site(index).get_report().engine.*counter);
      }
    }
    return values;
  }

  uint64_t count_fault_point(std::string_view name) { return cluster.get_simulator().get_fault_point_count(name); }

  uint64_t count_sent_bytes() {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < cluster.get_site_count(); ++index) {
      byte_count += cluster.get_host(index).get_traffic().sent_byte_count;
    }
    return byte_count;
  }

  void expect_no_program_state() {
    cluster.get_simulator().run_for(std::chrono::seconds(5));
    EXPECT_THAT(read_counter(&EngineCounters::program_count), testing::Each(0));
  }

  SimulatedCluster cluster;
  SimulatedClient& client;
};

}  // namespace neap
