// Parameters of the placement of anchors. They affect only speed, sites may differ in them, and the fault
// simulation randomizes them. journal/placement.md has the measurements.
#pragma once

#include <cstdint>

namespace neap::placement {

struct Parameters {
  // The cost model.

  /// A collection's target time is the pool's mean load, divided by this power of the number of sites that it needs.
  /// Each of them can stall it, and the small collections must last until the end.
  double lead_exponent = 0.15;
  /// The load of a much smaller collection counts with this factor, since that collection can move away.
  double displaced_load_factor = 0.2;
  /// Spanning parts on one site delay each other by this multiple of their loads.
  double spanning_interference = 1.5;
  /// A token between two sites costs each of them this much CPU time, plus `token_byte_cpu_s` for each byte.
  double token_cpu_s = 30e-6;
  double token_byte_cpu_s = 8e-9;
  /// A round waits for its slowest token, which takes this multiple of the mean.
  double token_delay_factor = 2;
  /// A collection that spans many sites takes this much longer than its work, in waits and stalls. Backfill runs then.
  double spanning_slack = 0.2;
  /// The crash of any of its sites stalls a spanning collection for this long.
  double crash_stall_s = 6;
  /// The cost of a collection whose anchors wait for each other grows with this power of its number of sites.
  double part_count_exponent = 0.15;
  /// A moved byte takes this much CPU time from other collections, with its new backup and its new pages.
  double transfer_byte_cpu_s = 40e-9;
  /// For about this long, loads and the pool stay as they are.
  double horizon_s = 10;
  /// A plan is credited with its gain for this multiple of the time since the collection last moved. So a collection
  /// moves once a bad placement has cost it as much as the stall will.
  double settled_time_factor = 2;
  /// A relative fall in cost below this, times the weight of the waste, is taken for measurement noise.
  double min_relative_gain = 0.05;
  /// The same, for a plan that moves all of the work: its run times on the new sites are only estimates.
  double transfer_uncertainty = 0.1;

  // The estimators.

  /// The time constant of an anchor's mean run time.
  double smoothing_time_s = 3;
  /// Assumed for a frame until those of its collection have been measured.
  double default_work_s = 0.01;
  /// Assumed for a site's transfers until they have been measured.
  double default_bytes_per_s = 100e6;

  // The protocol.

  /// A plan covers at most this many sites with a part of the collection, and as many without one.
  uint32_t max_plan_site_count = 32;
  uint32_t max_plan_anchor_count = 8192;
  /// The interval between a collection's plans doubles from the first to the second while they move nothing.
  double min_plan_interval_s = 0.004;
  double max_plan_interval_s = 0.5;
  /// A site whose transfers will take longer than this neither sends nor gets a collection that spans no sites.
  double max_transfer_backlog_s = 0.5;
  /// A transfer that has not ended this long after its expected end no longer blocks further plans.
  double transfer_timeout_s = 5;
};

}  // namespace neap::placement

namespace neap::parameters {
inline placement::Parameters placement_model;
}
