// The workloads `night` and `member` of `neap bench` in the simulator: real sites and a real client, with modelled
// tasks, links and CPU costs (docs/testing.md).
#pragma once

#include "cli/json_output.h"
#include "driver/schedule.h"
#include "night/modelled_forecast.h"
#include "platform/trade_offs.h"

namespace neap {

/// The defaults are those of 52 virtual machines with spare cores for the network. Also see kFullNightMachine.
struct MachineModel {
  double link_mbit = 711;
  double link_rtt_ms = 2.7;
  /// The ratio of the fastest machine's speed to the slowest one's.
  double speed_ratio = 1.7;
  // These multiply the times that flood::kSequentialUpdateNs gives to the sequential program and to tasks.
  double sequential_slowdown = 1;
  double task_slowdown = 1;
  // The daemon's CPU time: for each message that it sends or receives, each KiB of those, each task and each token.
  double message_cpu_us = 60;
  double kibibyte_cpu_us = 4;
  double task_cpu_us = 130;
  double token_cpu_us = 5;
  // The CPU time of the kernel and the tunnel, outside the daemon: for each message sent or received, and each KiB.
  double kernel_message_cpu_us = 0;
  double kernel_kibibyte_cpu_us = 0;
  /// The share of each core that the hypervisor and the kernel of an idle machine take.
  double stolen_fraction = 0;
  double daemon_interference = 1;  ///< See WorkerModel, as for the next.
  int max_thread_count = 5;
};

/// The machines on which the full night was measured (journal/night-order.md). The simulated network packs nothing, so
/// the link and the costs of bytes apply to the bytes before packing.
inline constexpr MachineModel kFullNightMachine{.link_mbit = 1000,
                                                .link_rtt_ms = 4,
                                                .speed_ratio = 1.4,
                                                .sequential_slowdown = 1,
                                                .task_slowdown = 0.88,
                                                .message_cpu_us = 40,
                                                .kibibyte_cpu_us = 2.6,
                                                .task_cpu_us = 350,
                                                .kernel_message_cpu_us = 45,
                                                .kernel_kibibyte_cpu_us = 3,
                                                .stolen_fraction = 0.075,
                                                .max_thread_count = 4};

inline constexpr double kFullNightHaloSizeFactor = 0.8;

/// Befalls the site that runs most of the largest forecast. A killed or frozen site returns, as in bench::Schedule.
struct Incident {
  double time_s = 0;
  bench::Action action = bench::Action::kKill;
};

struct NightOptions {
  /// The simulation uses the workload, the seed, the numbers of sites and workers, the churn and `run_timeout_s`.
  bench::Options benchmark{.workload = "night", .variant = "mixed", .site_count = 52, .worker_count = 7};
  bench::NightSize size;
  ForecastModel forecast;
  MachineModel machine;
  bool takes_checkpoints = true;
  /// Like neap-flood, the client uploads the next forecast while the last one gets its third copy.
  bool overlaps_uploads = false;
  /// See ModelledBodies. Without cached_checksums.cpp, it makes the simulation several times as slow.
  bool has_distinct_bodies = false;
  TradeOffs trade_offs;
  /// If set, only the largest forecast and this many of the smallest ones run.
  std::optional<size_t> backfill_count;
  std::vector<Incident> incidents;
  /// The events, and the fault points whose names contain one of these, are printed to stderr.
  std::vector<std::string> trace_patterns;
  bool counts_messages = false;  ///< Adds the MessageCensus to the report.
};

/// Returns a report with fields of `neap bench --json`. `correct` means that every program succeeded, and
/// `stalls` has the periods in which the largest forecast completed no round.
cli::Json simulate_night(const NightOptions& options);

}  // namespace neap
