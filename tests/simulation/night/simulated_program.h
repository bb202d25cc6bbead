// The workloads `join-storm` and `drain` of `neap bench` in the simulator, and `churn`, which is the program of the
// first under the night's schedule of joins, crashes and leaves. The tasks compute their real answers, but their
// durations are modelled. `drain` has no holders of idle state.
#pragma once

#include "night/simulated_night.h"

namespace neap {

/// Fitted to the CPU times of a storm of 504 one-core sites (journal/storm-on-separate-machines.md).
inline constexpr MachineModel kStormMachine{.link_mbit = 1000,
                                            .link_rtt_ms = 3.5,
                                            .speed_ratio = 1.2,
                                            .task_slowdown = 1.08,
                                            .kibibyte_cpu_us = 3.8,
                                            .task_cpu_us = 400,
                                            .kernel_message_cpu_us = 70,
                                            .kernel_kibibyte_cpu_us = 4.3,
                                            .stolen_fraction = 0.075};

/// Returns a report with fields of `neap bench --json`. `correct` means that the answers are the sequential program's.
cli::Json simulate_program(const NightOptions& options);

}  // namespace neap
