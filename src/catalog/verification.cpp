#include "catalog/verification.h"

#include <numeric>

namespace neap {
namespace {

using Run = Verification::Run;

bool are_disjoint(const std::set<SiteId>& first, const std::set<SiteId>& second) {
  return std::ranges::none_of(first, [&second](SiteId site) { return second.contains(site); });
}

struct Pairing {
  std::vector<const Run*> paired_runs;
  const Run* open_run = nullptr;  ///< The last run, if it is the first of a pair.

  bool is_completed_by(const std::set<SiteId>& sites) const {
    return open_run != nullptr && are_disjoint(sites, open_run->sites);
  }
};

Pairing pair_runs(const std::vector<Run>& runs) {
  Pairing pairing;
  for (const Run& run : runs) {
    if (pairing.is_completed_by(run.sites)) {
      pairing.paired_runs.insert(pairing.paired_runs.end(), {std::exchange(pairing.open_run, nullptr), &run});
    } else {
      pairing.open_run = &run;
    }
  }
  return pairing;
}

/// Returns the index that divides the workers of two or more `sites` most evenly. In a tie, the preferred half is the
/// smaller, so that the next run can do without one of three sites.
size_t find_middle_index(const View& view, std::span<const SiteId> sites, bool prefers_high_ids) {
  const uint64_t total_count = count_workers(view, sites);
  uint64_t low_count = view.sites.at(sites.front()).worker_count;
  size_t index = 1;
  for (; index + 1 < sites.size(); ++index) {
    const uint32_t site_worker_count = view.sites.at(sites[index]).worker_count;
    if (2 * low_count + site_worker_count >= total_count + (prefers_high_ids ? 1 : 0)) {
      break;
    }
    low_count += site_worker_count;
  }
  return index;
}

/// Narrows `filter` to half of `sites`, which ascend. A range of ids also divides the sites that join later, even if
/// `sites` has only one.
SiteFilter halve_filter(const View& view, SiteFilter filter, const std::vector<SiteId>& sites, bool prefers_high_ids) {
  SiteId boundary = filter.max_site / 2;
  if (sites.size() == 1) {
    prefers_high_ids = sites.front() >= boundary;
  } else {
    const size_t middle = find_middle_index(view, sites, prefers_high_ids);
    boundary = std::clamp(boundary, sites[middle - 1] + 1, sites[middle]);
  }
  if (prefers_high_ids) {
    filter.min_site = boundary;
  } else {
    filter.max_site = boundary - 1;
  }
  return filter;
}

/// Keeps an always-on site for the second run of a pair, so that it has a site after all desktops have left.
void reserve_always_on_site(const View& view, const std::set<SiteId>& used_sites, SiteFilter& filter) {
  std::vector<SiteId> sites = list_working_sites(view);
  std::erase_if(sites, [&view](SiteId site) { return !view.sites.at(site).is_always_on; });
  const size_t always_on_count = sites.size();
  std::erase_if(sites, [&used_sites](SiteId site) { return used_sites.contains(site); });
  if (always_on_count >= 2 && !sites.empty() &&
      std::ranges::all_of(sites, [&](SiteId site) { return may_run_tasks(view, site, filter); })) {
    bar_sites(view, {sites.front()}, filter);
  }
}

}  // namespace

void Verification::forget_quarantined_runs(const View& view) {
  std::erase_if(runs, [&view](const Run& run) { return find_quarantined_site(view, run.sites) != kNoSite; });
}

std::optional<Verification::Selection> Verification::select_filter(const View& view, const std::set<SiteId>& used_sites,
                                                                   const std::set<SiteId>& blamed_sites,
                                                                   bool prefers_high_ids) const {
  const Pairing pairing = pair_runs(runs);
  const bool has_open_pair = pairing.is_completed_by(used_sites);
  SiteFilter filter{.barred_sites = blamed_sites};
  if (list_working_sites(view, filter).size() < 2) {
    filter = {};
  }
  const bool completes_pair = has_open_pair && bar_sites(view, pairing.open_run->sites, filter);
  if (!pairing.paired_runs.empty()) {
    bar_sites(view, pairing.paired_runs[pairing.paired_runs.size() / 2 - 1]->sites, filter);
  }
  if (completes_pair) {
    return Selection{filter};
  }
  const size_t working_count = list_working_sites(view).size();
  // A site that fails every task is suspended ever longer. Runs without it bring the program to its limit of runs.
  const bool has_suspended_site = std::ranges::any_of(std::views::keys(*view.suspensions), [&view](SiteId site) {
    return view.is_site_live(site) && !is_quarantined(view, site);
  });
  if (working_count < (has_suspended_site || allows_unconfirmed_run(runs.empty() ? Run() : runs.front()) ? 1 : 2)) {
    return std::nullopt;
  }
  // The other half may be able to run all tasks itself.
  prefers_high_ids ^= count_unpaired_runs() % 2 == 1;
  const std::vector<SiteId> sites = list_working_sites(view, filter);
  filter = std::ranges::max(
      {halve_filter(view, filter, sites, prefers_high_ids), halve_filter(view, filter, sites, !prefers_high_ids)}, {},
      [&](const SiteFilter& half) {
        return std::ranges::count_if(used_sites, [&](SiteId site) { return is_working_site(view, site, half); });
      });
  reserve_always_on_site(view, used_sites, filter);
  return Selection{filter, has_open_pair || (working_count == 1 && !used_sites.empty())};
}

bool Verification::confirms_run(const Run& run) const {
  return std::ranges::any_of(runs, [&run](const Run& earlier) {
    return earlier.output_digest == run.output_digest && are_disjoint(earlier.sites, run.sites);
  });
}

bool Verification::allows_unconfirmed_run(const Run& run) const {
  return (*is_optional || run.output_digest == kFailureDigest) &&
         std::cmp_equal(std::ranges::count(runs, run.output_digest, &Run::output_digest), runs.size());
}

bool Verification::is_last_run(const View& view, const std::set<SiteId>& used_sites) const {
  return pair_runs(runs).is_completed_by(used_sites) ||
         (*is_optional && !used_sites.empty() && lacks_second_site(view, used_sites));
}

size_t Verification::count_pairs() const { return pair_runs(runs).paired_runs.size() / 2; }

uint64_t count_workers(const View& view, std::span<const SiteId> sites) {
  return std::transform_reduce(sites.begin(), sites.end(), uint64_t{0}, std::plus(),
                               [&view](SiteId site) { return view.sites.at(site).worker_count; });
}

bool bar_sites(const View& view, const std::set<SiteId>& sites, SiteFilter& filter) {
  SiteFilter narrower = filter;
  narrower.barred_sites.insert(sites.begin(), sites.end());
  if (list_working_sites(view, narrower).empty()) {
    return false;
  }
  filter = std::move(narrower);
  return true;
}

bool lacks_second_site(const View& view, const std::set<SiteId>& sites) {
  const std::vector<SiteId> working_sites = list_working_sites(view);
  return working_sites.empty() || (working_sites.size() == 1 && sites.contains(working_sites.front()));
}

}  // namespace neap
