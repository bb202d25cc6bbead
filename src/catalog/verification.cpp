#include "catalog/verification.h"

#include <numeric>

namespace neap {
namespace {

using Run = Verification::Run;

/// A run keeps its filter while its workers differ from those of the best one by at most this part.
constexpr uint64_t kWorkerToleranceDivisor = 8;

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

/// Narrows `filter` to half of two or more ascending `sites`. A range of ids also divides the sites that join later.
SiteFilter halve_filter(const View& view, SiteFilter filter, const std::vector<SiteId>& sites, bool prefers_high_ids) {
  const size_t middle = find_middle_index(view, sites, prefers_high_ids);
  const SiteId boundary = std::clamp(filter.max_site / 2, sites[middle - 1] + 1, sites[middle]);
  if (prefers_high_ids) {
    filter.min_site = boundary;
  } else {
    filter.max_site = boundary - 1;
  }
  std::erase_if(filter.exceptions, [&filter](SiteId site) { return !filter.is_in_range(site); });
  return filter;
}

/// Returns the workers that a first run with `filter` leaves for the second.
uint64_t count_spare_workers(const View& view, const SiteFilter& filter, const std::set<SiteId>& used_sites) {
  std::vector<SiteId> sites = list_working_sites(view);
  std::erase_if(sites, [&](SiteId site) { return used_sites.contains(site) || may_run_tasks(view, site, filter); });
  return count_workers(view, sites);
}

/// Narrows `filter` to the preferred half of its sites, unless that leaves the second run far fewer workers than the
/// other half.
SiteFilter select_half(const View& view, SiteFilter filter, const std::set<SiteId>& used_sites, bool prefers_high_ids) {
  const std::vector<SiteId> sites = list_working_sites(view, filter);
  if (sites.size() > 1) {
    SiteFilter preferred_half = halve_filter(view, filter, sites, prefers_high_ids);
    filter = halve_filter(view, filter, sites, !prefers_high_ids);
    if (2 * count_spare_workers(view, preferred_half, used_sites) >= count_spare_workers(view, filter, used_sites)) {
      return preferred_half;
    }
  }
  // The run takes no site that joins, so that it can still move to the preferred half.
  if (const std::vector<SiteId> half = list_working_sites(view, filter); half.size() == 1) {
    filter = {half.front(), half.front()};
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
  SiteFilter filter{.exceptions = blamed_sites};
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
  filter = select_half(view, filter, used_sites, prefers_high_ids);
  reserve_always_on_site(view, used_sites, filter);
  return Selection{filter, has_open_pair || (working_count == 1 && !used_sites.empty())};
}

bool Verification::is_filter_due(const View& view, const std::set<SiteId>& used_sites,
                                 const Selection& selection) const {
  const uint64_t old_count = count_workers(view, list_working_sites(view, site_filter));
  const uint64_t new_count = count_workers(view, list_working_sites(view, selection.filter));
  if (old_count == 0 || selection.wastes_run) {
    return old_count == 0;
  }
  const uint64_t old_spare_count = count_spare_workers(view, site_filter, used_sites);
  const uint64_t new_spare_count = count_spare_workers(view, selection.filter, used_sites);
  const bool is_released =
      site_filter.min_site == site_filter.max_site && selection.filter.min_site != selection.filter.max_site;
  const bool grows = new_count > old_count + old_count / kWorkerToleranceDivisor;
  const bool shrinks = old_count > new_count + new_count / kWorkerToleranceDivisor;
  return ((is_released || grows) && (new_spare_count > 0 || old_spare_count == 0)) ||
         (shrinks && new_spare_count > old_spare_count);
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
  for (const SiteId site : sites) {
    narrower.set_admission(site, false);
  }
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
