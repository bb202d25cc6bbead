// What an assignment of a collection's anchors costs, and what changing to it gains.
//
//   part_load   = remaining_fraction * (work + CPU time of the cut edges) / (core_count * speed)
//   finish_time = max(load + part_load, cut bytes / bandwidth,
//                     slack * hypot(interference * spanning_load + part_load, longest frame + token latency))
//   waste       = part_count ^ part_count_exponent * (1 + CPU time of the cut edges / work)
//   target      = pool_load / (sites that the collection needs to finish by pool_load) ^ lead_exponent
//   cost        = max(largest finish_time, target) * waste ^ waste_weight
//   gain        = the time that the fall in cost saves, over the horizon or the remaining rounds,
//                 less the CPU time that the transfers take from other collections
//   stall       = the time until the last transfer has ended
//
// The waste charges a collection for what its cuts take from the others. Its weight is below 1 if the sites have
// little other work. So a collection takes the fewest sites on which it meets its target.
#pragma once

#include <span>

#include "parameters/placement.h"
#include "placement/snapshot.h"

namespace neap::placement {

struct Part {
  uint32_t anchor_count = 0;
  double work_s = 0;
  double span_s = 0;  ///< The largest of its anchors.
  double cut_edge_count = 0;
  double cut_bytes = 0;
};

/// A division of work among sites that gives all that get any the same finish time.
struct Shares {
  double finish_time_s = 0;
  std::vector<double> works_s;  ///< In the order of the sites that were passed.
};

class CostModel {
 public:
  /// Both must outlive the model. `snapshot` has an anchor.
  CostModel(const Snapshot& snapshot, const Parameters& parameters);

  const Snapshot& get_snapshot() const { return snapshot_; }
  double get_waste_weight() const { return waste_weight_; }
  double get_total_work_s() const { return total_work_s_; }

  /// Returns the part of each site.
  std::vector<Part> list_parts(const Assignment& assignment) const;
  /// `part_count` is the number of sites that have anchors. An empty part has a finish time of 0.
  double compute_finish_time_s(uint32_t site, const Part& part, size_t part_count) const;
  double compute_cost(const Assignment& assignment) const;
  /// Returns a lower bound of the cost of assignments that have `shares`.
  double bound_cost(const Shares& shares) const;
  /// Divides `work_s` among `sites`, one of which has cores, as if anchors were infinitely small and had no edges.
  Shares divide_work(std::span<const uint32_t> sites, double work_s, size_t part_count) const;

  /// Counts the gain for `added_time_s` more than the collection has been settled.
  double compute_gain_s(double old_cost, double new_cost, double moved_bytes, double added_time_s) const;
  double compute_stall_s(const Assignment& assignment) const;
  /// `byte_counts` has the larger of each site's sent and received bytes.
  double compute_stall_s(std::span<const double> byte_counts) const;

  /// Returns the relative rise in cost if `edge` is cut.
  double compute_edge_price(const Edge& edge) const;
  /// Returns the relative fall in cost that pays for the transfer of `anchor`.
  double compute_transfer_price(const Anchor& anchor, size_t part_count) const;

 private:
  bool is_spanning(size_t part_count) const;
  /// Returns `finish_time_s`, or nearly the target if it is below that.
  double apply_target(double finish_time_s, double target_factor = 1) const;
  double compute_slack(size_t part_count) const;
  double compute_largest_finish_time_s(std::span<const Part> parts) const;
  /// Returns the cost of an assignment, apart from its cut edges.
  double scale_finish_time(double finish_time_s, size_t part_count) const;
  double compute_cut_work_s(const Part& part) const;

  const Snapshot& snapshot_;
  const Parameters& parameters_;
  double total_work_s_ = 0;
  double total_capacity_ = 1e-9;
  double target_time_s_ = 0;
  double token_latency_s_ = 0;
  double waste_weight_ = 1;
};

size_t count_parts(std::span<const Part> parts);

}  // namespace neap::placement
