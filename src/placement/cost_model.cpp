#include "placement/cost_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/assert.h"

namespace neap::placement {
namespace {

/// Of a site with anchors and no cores. It is finite, so that gains can still be compared.
constexpr double kUnboundedTimeS = 1e9;
/// An anchor is saved by the sender and by the receiver, which then requests the frame's other items.
constexpr double kTransferRoundTripCount = 4;
/// Assumed to remain of a new collection that reports no progress.
constexpr double kMinRemainingRoundCount = 4;
/// Among the assignments that meet the target, this prefers the one that finishes first.
constexpr double kEarlyFinishWeight = 0.02;
constexpr double kMinWasteWeight = 0.3;
constexpr int kBisectionStepCount = 40;

}  // namespace

size_t count_parts(std::span<const Part> parts) {
  return parts.size() - std::ranges::count(parts, 0U, &Part::anchor_count);
}

CostModel::CostModel(const Snapshot& snapshot, const Parameters& parameters)
    : snapshot_(snapshot), parameters_(parameters) {
  NEAP_ASSERT(!snapshot.anchors.empty() && snapshot.remaining_fraction > 0);
  for (const Anchor& anchor : snapshot.anchors) {
    NEAP_ASSERT(anchor.site < snapshot.sites.size() && anchor.work_s > 0);
    total_work_s_ += anchor.work_s;
  }
  double save_time_s = snapshot.round_trip_s;
  double sample_count = 0;
  for (uint32_t index = 0; index < snapshot.sites.size(); ++index) {
    const Site& site = snapshot.sites[index];
    NEAP_ASSERT(site.core_count >= 0 && site.speed > 0 && site.bytes_per_s > 0);
    total_capacity_ += site.get_capacity();
    save_time_s += site.save_time_s > 0 && snapshot.get_distance_s(index) == 0
                       ? (site.save_time_s - save_time_s) / ++sample_count
                       : 0;
  }
  token_latency_s_ = parameters.token_delay_factor * (save_time_s + snapshot.round_trip_s / 2);
  waste_weight_ = std::lerp(kMinWasteWeight, 1.0, std::min(2 * snapshot.contention, 1.0));
  // Independent anchors gain nothing by a target, unless other collections keep their sites busy.
  if ((snapshot.is_coupled || snapshot.foreign_fraction > 0) && snapshot.pool_load_s > 0) {
    const double site_count = snapshot.remaining_fraction * total_work_s_ / total_capacity_ / snapshot.pool_load_s *
                              static_cast<double>(snapshot.sites.size());
    target_time_s_ = snapshot.pool_load_s * std::pow(site_count, -parameters.lead_exponent);
  }
}

bool CostModel::is_spanning(size_t part_count) const {
  return snapshot_.is_coupled && part_count + snapshot_.missing_part_count > 1;
}

double CostModel::apply_target(double finish_time_s, double target_factor) const {
  return std::max(finish_time_s, std::lerp(target_factor * target_time_s_, finish_time_s, kEarlyFinishWeight));
}

double CostModel::compute_slack(size_t part_count) const {
  const auto count = static_cast<double>(part_count + snapshot_.missing_part_count);
  return is_spanning(part_count) ? 1 + parameters_.spanning_slack * (1 - 1 / count) +
                                       parameters_.crash_stall_s * snapshot_.crash_rate * (count - 1)
                                 : 1;
}

double CostModel::scale_finish_time(double finish_time_s, size_t part_count) const {
  if (!is_spanning(part_count)) {
    return finish_time_s;
  }
  return apply_target(finish_time_s) *
         std::pow(part_count + snapshot_.missing_part_count, waste_weight_ * parameters_.part_count_exponent);
}

double CostModel::compute_cut_work_s(const Part& part) const {
  return 2 * part.cut_edge_count * parameters_.token_cpu_s + part.cut_bytes * parameters_.token_byte_cpu_s;
}

std::vector<Part> CostModel::list_parts(const Assignment& assignment) const {
  NEAP_ASSERT(assignment.size() == snapshot_.anchors.size());
  std::vector<Part> parts(snapshot_.sites.size());
  for (size_t index = 0; index < assignment.size(); ++index) {
    const Anchor& anchor = snapshot_.anchors[index];
    Part& part = parts.at(assignment[index]);
    ++part.anchor_count;
    part.work_s += anchor.work_s;
    part.span_s = std::max(part.span_s, anchor.span_s);
    for (const Edge& edge : anchor.edges) {
      if (assignment[edge.anchor] != assignment[index]) {
        ++part.cut_edge_count;
        part.cut_bytes += edge.byte_count;
      }
    }
  }
  return parts;
}

double CostModel::compute_finish_time_s(uint32_t site_index, const Part& part, size_t part_count) const {
  const Site& site = snapshot_.sites[site_index];
  if (part.anchor_count == 0 || site.core_count == 0) {
    return part.anchor_count == 0 ? 0 : kUnboundedTimeS;
  }
  const double weight = snapshot_.remaining_fraction;
  const double part_load_s = weight * (part.work_s + compute_cut_work_s(part)) / site.get_capacity();
  const double frame_time_s = part.span_s / site.speed;
  if (!is_spanning(part_count)) {
    // A site with no backfill idles while its spanning parts wait.
    const bool has_backfill = site.load_s > site.spanning_load_s + kEarlyFinishWeight * part_load_s;
    return apply_target(std::max(site.load_s + part_load_s, weight * frame_time_s),
                        has_backfill ? 1 : 1 / (1 + parameters_.spanning_slack));
  }
  // The more work a site has, the more of it overlaps the wait for tokens, above all that of anchors with no cut edge.
  const double border_share = part.anchor_count > 1 ? std::min(2 * part.cut_edge_count / part.anchor_count, 1.0) : 1;
  // A distant site's tokens cross that distance, and may have to wait for a backup beyond it.
  const double latency_s =
      token_latency_s_ + parameters_.token_delay_factor * 1.5 * snapshot_.get_distance_s(site_index);
  const double wait_s = weight * (frame_time_s + latency_s);
  const double spanning_time_s = std::max(
      std::hypot(parameters_.spanning_interference * site.spanning_load_s + part_load_s, border_share * wait_s),
      weight * (frame_time_s + latency_s / 2));
  return std::max({site.load_s + part_load_s, compute_slack(part_count) * spanning_time_s,
                   weight * part.cut_bytes / site.bytes_per_s});
}

double CostModel::compute_largest_finish_time_s(std::span<const Part> parts) const {
  const size_t part_count = count_parts(parts);
  double finish_time_s = 0;
  for (uint32_t site = 0; site < parts.size(); ++site) {
    finish_time_s = std::max(finish_time_s, compute_finish_time_s(site, parts[site], part_count));
  }
  return finish_time_s;
}

double CostModel::compute_cost(const Assignment& assignment) const {
  const std::vector<Part> parts = list_parts(assignment);
  double cut_work_s = 0;
  for (const Part& part : parts) {
    cut_work_s += compute_cut_work_s(part);
  }
  return scale_finish_time(compute_largest_finish_time_s(parts), count_parts(parts)) *
         std::pow(1 + cut_work_s / total_work_s_, waste_weight_);
}

double CostModel::bound_cost(const Shares& shares) const {
  return scale_finish_time(shares.finish_time_s, shares.works_s.size() - std::ranges::count(shares.works_s, 0));
}

Shares CostModel::divide_work(std::span<const uint32_t> sites, double work_s, size_t part_count) const {
  const double slack = compute_slack(part_count);
  const double weight = snapshot_.remaining_fraction;
  Shares shares{INFINITY, std::vector<double>(sites.size())};
  const auto fill_sites = [&](double finish_time_s) {
    std::ranges::transform(sites, shares.works_s.begin(), [&](uint32_t index) {
      const Site& site = snapshot_.sites[index];
      const double load_s = std::min(finish_time_s - site.load_s,
                                     finish_time_s / slack - parameters_.spanning_interference * site.spanning_load_s);
      return std::max(load_s, 0.0) * site.get_capacity() / weight;
    });
    return std::reduce(shares.works_s.begin(), shares.works_s.end());
  };
  for (const uint32_t index : sites) {
    if (const Site& site = snapshot_.sites[index]; site.core_count > 0) {
      const double load_s = std::max(site.load_s, parameters_.spanning_interference * site.spanning_load_s) +
                            weight * work_s / site.get_capacity();
      shares.finish_time_s = std::min(shares.finish_time_s, 2 * slack * load_s);
    }
  }
  if (sites.size() == 1) {
    return {compute_finish_time_s(sites.front(), {1, work_s}, part_count), {work_s}};
  }
  NEAP_ASSERT(std::isfinite(shares.finish_time_s) && work_s > 0);
  double lower_bound_s = 0;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const double middle_s = (lower_bound_s + shares.finish_time_s) / 2;
    (fill_sites(middle_s) < work_s ? lower_bound_s : shares.finish_time_s) = middle_s;
  }
  const double scale = work_s / fill_sites(shares.finish_time_s);
  std::ranges::for_each(shares.works_s, [scale](double& share_s) { share_s *= scale; });
  return shares;
}

double CostModel::compute_gain_s(double old_cost, double new_cost, double moved_bytes, double added_time_s) const {
  if (old_cost >= kUnboundedTimeS) {
    return (parameters_.settled_time_factor * snapshot_.settled_s +
            kMinRemainingRoundCount * total_work_s_ / total_capacity_) *
           std::log(old_cost / new_cost);
  }
  const double round_time_s = old_cost / snapshot_.remaining_fraction;
  // A program that reports no progress is expected to run for as long again.
  const double remaining_s = snapshot_.total_round_count > 0
                                 ? round_time_s * snapshot_.remaining_fraction * snapshot_.total_round_count
                                 : std::max(snapshot_.age_s, kMinRemainingRoundCount * round_time_s);
  const double horizon_s = added_time_s + parameters_.settled_time_factor * snapshot_.settled_s +
                           kMinRemainingRoundCount * std::min(round_time_s, total_work_s_);
  const double used_core_count = total_work_s_ / round_time_s;
  return std::min(horizon_s * std::log(old_cost / new_cost), remaining_s * (1 - new_cost / old_cost)) -
         snapshot_.contention * moved_bytes * parameters_.transfer_byte_cpu_s / used_core_count;
}

double CostModel::compute_stall_s(const Assignment& assignment) const {
  std::vector<double> sent_bytes(snapshot_.sites.size());
  std::vector<double> received_bytes(snapshot_.sites.size());
  for (size_t index = 0; index < assignment.size(); ++index) {
    if (const Anchor& anchor = snapshot_.anchors[index]; anchor.site != assignment[index]) {
      sent_bytes[anchor.site] += anchor.byte_count;
      received_bytes[assignment[index]] += anchor.byte_count;
    }
  }
  std::ranges::transform(sent_bytes, received_bytes, sent_bytes.begin(), std::ranges::max);
  return compute_stall_s(sent_bytes);
}

double CostModel::compute_stall_s(std::span<const double> byte_counts) const {
  double longest_s = 0;
  double total_s = 0;
  double site_count = 0;
  for (size_t index = 0; index < byte_counts.size(); ++index) {
    if (const Site& site = snapshot_.sites[index]; byte_counts[index] > 0) {
      const double time_s = byte_counts[index] / site.bytes_per_s;
      longest_s = std::max(
          longest_s, site.transfer_backlog_s + time_s + kTransferRoundTripCount * snapshot_.get_distance_s(index));
      total_s += time_s;
      ++site_count;
    }
  }
  // Each link also carries the transfers of the sites for which it is the backup.
  return site_count == 0 ? 0 : longest_s + total_s / site_count / 2 + kTransferRoundTripCount * snapshot_.round_trip_s;
}

double CostModel::compute_edge_price(const Edge& edge) const {
  // Both sites pay, and the cost has the CPU time as a factor and in the finish time.
  return 4 * compute_cut_work_s({.cut_edge_count = 1, .cut_bytes = edge.byte_count}) / total_work_s_;
}

double CostModel::compute_transfer_price(const Anchor& anchor, size_t part_count) const {
  // The busiest link carries about twice the mean.
  const double stall_s = 2 * anchor.byte_count / snapshot_.sites.front().bytes_per_s;
  return stall_s / static_cast<double>(part_count) / parameters_.horizon_s +
         parameters_.transfer_uncertainty * anchor.work_s / total_work_s_;
}

}  // namespace neap::placement
