#include "placement/plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "placement/partitioner.h"
#include "placement/refinement.h"

namespace neap::placement {
namespace {

/// Only the most promising sets of sites are partitioned.
constexpr size_t kMaxPartitionCount = 4;
/// Below this fraction of the work, single anchors may also go straight to where they are needed, adjacent or not.
constexpr double kMaxDirectMoveFraction = 0.2;
constexpr double kLongTermHorizonCount = 2;
/// Beside other work, a plan must lower the cost by this much more. A site that keeps too much work idles no core until
/// the others run out, and by then its excess is a large fraction of what remains. So early moves would be wasted.
constexpr double kMinBackfillGain = 0.25;
/// The same for a collection that spans sites, whose waits backfill fills.
constexpr double kMinSpanningGain = 0.05;

struct SiteSet {
  std::vector<uint32_t> sites;  ///< Ascending.
  Shares shares;
  double moved_work_s = 0;  ///< At least.
  double estimated_net_gain_s = 0;
};

class Planner {
 public:
  Planner(const Snapshot& snapshot, const Parameters& parameters) : snapshot_(snapshot), parameters_(parameters) {
    for (uint32_t site = 0; site < parts_.size(); ++site) {
      if (snapshot.sites[site].core_count > 0) {
        usable_sites_.push_back(site);
      } else {
        is_evacuation_ |= parts_[site].anchor_count > 0;
      }
    }
    for (const Anchor& anchor : snapshot.anchors) {
      const double share = anchor.work_s / model_.get_total_work_s();
      bytes_per_work_s_ += anchor.byte_count / model_.get_total_work_s();
      typical_anchor_.work_s += share * anchor.work_s;
      typical_anchor_.span_s += share * anchor.span_s;
    }
  }

  Plan choose_plan() const {
    Plan best = evaluate_assignment(current_);
    best.reason = usable_sites_.empty() ? Reason::kNoReceiver : Reason::kBalanced;
    const auto get_rank = [](const Plan& plan) {
      return std::pair(plan.reason > Reason::kBalanced, plan.long_term_gain_s - plan.stall_s);
    };
    for (const SiteSet& set : list_site_sets()) {
      std::vector<Assignment> assignments{partition_anchors(model_, set.sites)};
      if (is_evacuation_ || set.moved_work_s < kMaxDirectMoveFraction * model_.get_total_work_s()) {
        assignments.push_back(current_);
      }
      for (Assignment& assignment : assignments) {
        refine_assignment(model_, set.sites, set.shares.finish_time_s, assignment);
        if (Plan plan = evaluate_assignment(std::move(assignment)); get_rank(plan) > get_rank(best)) {
          best = std::move(plan);
        }
      }
    }
    return best;
  }

 private:
  double add_uncertainty(double cost, double moved_work_s) const {
    return cost * (1 + parameters_.transfer_uncertainty * moved_work_s / model_.get_total_work_s());
  }

  bool is_clearly_lower(double cost, double moved_work_s, size_t part_count) const {
    double min_gain = parameters_.min_relative_gain * model_.get_waste_weight();
    if (!snapshot_.is_coupled || std::max(old_part_count_, part_count) == 1) {
      min_gain += kMinBackfillGain * std::max(2 * snapshot_.foreign_fraction - 1, 0.0);
    } else if (old_part_count_ > 1) {
      min_gain += kMinSpanningGain * std::min(2 * snapshot_.foreign_fraction, 1.0);
    }
    return add_uncertainty(cost, moved_work_s) * (1 + min_gain) < old_cost_;
  }

  double compute_gain_s(double new_cost, double moved_work_s, bool is_long_term) const {
    const auto part_count = static_cast<double>(old_part_count_);
    return model_.compute_gain_s(old_cost_, add_uncertainty(new_cost, moved_work_s), moved_work_s * bytes_per_work_s_,
                                 is_long_term && !is_evacuation_ ? kLongTermHorizonCount * parameters_.horizon_s : 0) *
           part_count / (part_count + snapshot_.missing_part_count);
  }

  Plan evaluate_assignment(Assignment assignment) const {
    Plan plan{.old_part_count = old_part_count_,
              .new_part_count = count_parts(model_.list_parts(assignment)),
              .old_cost = old_cost_,
              .new_cost = model_.compute_cost(assignment),
              .stall_s = model_.compute_stall_s(assignment)};
    double moved_work_s = 0;
    for (size_t index = 0; index < assignment.size(); ++index) {
      moved_work_s += assignment[index] != current_[index] ? snapshot_.anchors[index].work_s : 0;
    }
    plan.assignment = std::move(assignment);
    plan.gain_s = compute_gain_s(plan.new_cost, moved_work_s, false);
    plan.long_term_gain_s = compute_gain_s(plan.new_cost, moved_work_s, true);
    if (is_evacuation_) {
      plan.reason = Reason::kEvacuation;
    } else if (is_clearly_lower(plan.new_cost, moved_work_s, plan.new_part_count)) {
      plan.reason = plan.gain_s > plan.stall_s ? Reason::kGain : Reason::kStallTooLong;
    }
    return plan;
  }

  /// Returns the `count` sites that would finish an equal share first.
  std::vector<uint32_t> select_sites(size_t count, bool prefers_owners) const {
    const double share_s = model_.get_total_work_s() / static_cast<double>(count);
    std::vector<double> times_s(parts_.size());
    for (const uint32_t site : usable_sites_) {
      times_s[site] = model_.compute_finish_time_s(site, {1, share_s, typical_anchor_.span_s}, count) /
                      (prefers_owners ? 1 + std::min(parts_[site].work_s / share_s, 1.0) : 1);
    }
    std::vector<uint32_t> sites = usable_sites_;
    std::ranges::stable_sort(sites, {}, [&](uint32_t site) { return times_s[site]; });
    sites.resize(count);
    std::ranges::sort(sites);
    return sites;
  }

  /// Adds those of `sites` that would get work to `sets`, unless they are there or cannot lower the cost.
  void add_site_set(const std::vector<uint32_t>& sites, std::vector<SiteSet>& sets) const {
    SiteSet set{.shares = model_.divide_work(sites, model_.get_total_work_s(), sites.size())};
    std::vector<double> byte_counts(parts_.size());
    std::ranges::transform(parts_, byte_counts.begin(),
                           [&](const Part& part) { return part.work_s * bytes_per_work_s_; });
    double finish_time_s = 0;
    for (size_t index = 0; index < sites.size(); ++index) {
      if (const double work_s = set.shares.works_s[index]; work_s > 0) {
        const uint32_t site = set.sites.emplace_back(sites[index]);
        byte_counts[site] = std::abs(byte_counts[site] - work_s * bytes_per_work_s_);
        set.moved_work_s += std::max(work_s - parts_[site].work_s, 0.0);
        // A site whose share is under half of an anchor will get none.
        const Part part{1, work_s, 2 * work_s > typical_anchor_.work_s ? typical_anchor_.span_s : 0};
        finish_time_s = std::max(finish_time_s, model_.compute_finish_time_s(site, part, sites.size()));
      }
    }
    if (is_clearly_lower(model_.bound_cost(set.shares), set.moved_work_s, set.sites.size()) &&
        std::ranges::count(sets, set.sites, &SiteSet::sites) == 0) {
      set.estimated_net_gain_s =
          compute_gain_s(model_.bound_cost({finish_time_s, set.shares.works_s}), set.moved_work_s, true) -
          model_.compute_stall_s(byte_counts);
      sets.push_back(std::move(set));
    }
  }

  std::vector<SiteSet> list_site_sets() const {
    const double min_work_s = model_.get_total_work_s() / static_cast<double>(current_.size()) / 4;
    const size_t anchor_count =
        std::ranges::count_if(snapshot_.anchors, [=](const Anchor& anchor) { return anchor.work_s > min_work_s; });
    const size_t max_count = std::min(usable_sites_.size(), anchor_count);
    if (max_count == 0) {
      return {};
    }
    std::vector<size_t> counts{max_count, std::min(old_part_count_ + 1, max_count),
                               std::clamp<size_t>(old_part_count_ - 1, 1, max_count)};
    if (const size_t near_count =
            std::ranges::count(usable_sites_, 0, std::bind_front(&Snapshot::get_distance_s, &snapshot_));
        near_count > 0 && near_count < max_count) {
      counts.push_back(near_count);
    }
    for (size_t count = 1; count < max_count; count += 1 + count / 3) {
      counts.push_back(count);
    }
    // The estimates favour many sites, since they ignore cuts and rounding. So the present number is always tried.
    std::vector<SiteSet> sets;
    add_site_set(select_sites(std::min(old_part_count_, max_count), old_part_count_ > 1), sets);
    const ptrdiff_t kept_count = std::ssize(sets);
    for (const size_t count : counts) {
      add_site_set(select_sites(count, true), sets);
      add_site_set(select_sites(count, false), sets);
    }
    std::ranges::stable_sort(sets.begin() + kept_count, sets.end(), std::greater(), &SiteSet::estimated_net_gain_s);
    sets.resize(std::min(sets.size(), kMaxPartitionCount));
    return sets;
  }

  const Snapshot& snapshot_;
  const Parameters& parameters_;
  CostModel model_{snapshot_, parameters_};
  Assignment current_ = get_current_assignment(snapshot_);
  std::vector<Part> parts_ = model_.list_parts(current_);
  size_t old_part_count_ = count_parts(parts_);
  double old_cost_ = model_.compute_cost(current_);
  std::vector<uint32_t> usable_sites_;
  bool is_evacuation_ = false;
  double bytes_per_work_s_ = 0;
  Part typical_anchor_;  ///< The means over all anchors, weighted by their work.
};

}  // namespace

Plan plan_moves(const Snapshot& snapshot, const Parameters& parameters) {
  return Planner(snapshot, parameters).choose_plan();
}

std::string describe_plan(const Snapshot& snapshot, const Plan& plan) {
  constexpr std::array kReasons{"rejected, a part is missing",          "rejected, no site has cores",
                                "rejected, the cost falls too little",  "rejected, the stall exceeds the gain",
                                "accepted, the gain exceeds the stall", "accepted, a site must give up its anchors"};
  size_t move_count = 0;
  double byte_count = 0;
  for (size_t index = 0; index < plan.assignment.size(); ++index) {
    if (const Anchor& anchor = snapshot.anchors[index]; anchor.site != plan.assignment[index]) {
      ++move_count;
      byte_count += anchor.byte_count;
    }
  }
  return fmt::format(
      "{}: sites={} parts={}->{} missing_parts={} moved_anchors={}/{} moved_mb={:.1f} cost_ms={:.3f}->{:.3f} "
      "gain_s={:.3f} stall_s={:.3f} remaining_fraction={:.3f}",
      kReasons.at(static_cast<size_t>(plan.reason)), snapshot.sites.size(), plan.old_part_count, plan.new_part_count,
      snapshot.missing_part_count, move_count, snapshot.anchors.size(), byte_count / 1e6, plan.old_cost * 1e3,
      plan.new_cost * 1e3, plan.gain_s, plan.stall_s, snapshot.remaining_fraction);
}

}  // namespace neap::placement
