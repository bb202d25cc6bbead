#pragma once

#include <numeric>

#include "dataflow_fixture.h"

namespace neap {

/// The link and CPU costs that were measured on virtual machines with a P-384 key exchange.
inline const HostOptions kCostlyHost{.link_mbit = 440,
                                     .message_cpu_time = std::chrono::microseconds(25),
                                     .kibibyte_cpu_time = std::chrono::nanoseconds(1500),
                                     .handshake_cpu_time = std::chrono::milliseconds(4)};

/// One-worker sites on office links, whose tasks all take about the same simulated time.
class ScaleFixture : public DataflowFixture {
 public:
  using DataflowFixture::DataflowFixture;
  ScaleFixture(size_t site_count, Duration task_time, uint64_t seed = 1)
      : DataflowFixture(
            {.seed = seed,
             .site_count = site_count,
             .executor = {.min_task_duration = task_time * 98 / 100, .max_task_duration = task_time * 102 / 100}}) {}

  ProgramUid submit_tree(uint64_t leaf_count, uint64_t fan_out, size_t item_bytes = 1) {
    return submit_module("fan_out", {std::to_string(leaf_count), std::to_string(fan_out), std::to_string(item_bytes)});
  }

  ProgramUid submit_stencil(int side, int step_count, int tile_bytes) {
    return submit_module("grid_stencil", {std::to_string(side), std::to_string(side), std::to_string(step_count),
                                          std::to_string(tile_bytes)});
  }

  double sum_counter(uint64_t EngineCounters::*counter) {
    const std::vector<uint64_t> values = read_counter(counter);
    return std::accumulate(values.begin(), values.end(), 0.0);
  }

  /// Runs for `duration`, in which no site may start or stop, and returns the fraction of it that workers ran tasks.
  double measure_utilization(Duration duration) {
    const double start_ns = sum_counter(&EngineCounters::run_time_ns);
    simulator.run_for(duration);
    const auto online_ns =
        static_cast<double>(duration.count() * std::ssize(read_counter(&EngineCounters::run_time_ns)));
    return record_figure("utilization", (sum_counter(&EngineCounters::run_time_ns) - start_ns) / online_ns);
  }

  /// Returns the number of messages that each site has received, in ascending order.
  std::vector<uint64_t> list_message_counts() {
    std::vector<uint64_t> counts(cluster.get_site_count());
    for (size_t index = 0; index < counts.size(); ++index) {
      counts[index] = cluster.get_host(index).get_traffic().received_message_count;
    }
    std::ranges::sort(counts);
    record_figure("median_message_count", static_cast<double>(counts[counts.size() / 2]));
    record_figure("max_message_count", static_cast<double>(counts.back()));
    return counts;
  }

  double measure_seconds_since(const std::string& name, TimePoint start_time) const {
    return record_figure(name, std::chrono::duration<double>(simulator.get_time() - start_time).count());
  }

  static double record_figure(const std::string& name, double value) {
    fmt::print("{}: {:.3f}\n", name, value);
    return value;
  }

  Simulator& simulator = cluster.get_simulator();
};

}  // namespace neap
