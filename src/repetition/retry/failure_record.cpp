#include "repetition/retry/failure_record.h"

#include <fmt/core.h>

namespace neap {
namespace {

/// With a tenth of the sites broken, one in 10^7 of their tasks meets only broken sites in this many runs.
constexpr uint32_t kMaxFailureCount = 8;
/// A machine seldom causes a crash or an exception, and an author waits for the message.
constexpr size_t kMaxErrorSiteCount = 3;
/// A run outside the attempt's sites may cost a verified program another attempt, so it comes after this many failures.
constexpr uint32_t kFilteredSiteRank = kMaxFailureCount / 2;

}  // namespace

bool FailureRecord::add_failure(SiteId site, TaskResult failure) {
  if (counts_.size() == 1 && !counts_.contains(site) && has_reached_limit()) {
    total_count_ = counts_.begin()->second = 1;  // The first site has used up the runs while it was the only one.
  }
  const bool is_informative = !has_reached_limit() && !error_sites_.contains(site);
  ++counts_[site];
  ++total_count_;
  if (failure.error_kind != TaskErrorKind::kSiteFault) {
    error_sites_.insert(site);
  }
  if (failure.error_kind != TaskErrorKind::kSiteFault || error_sites_.empty()) {
    reported_failure_ = std::move(failure);
  }
  return is_informative;
}

bool FailureRecord::has_reached_limit() const {
  return total_count_ >= kMaxFailureCount || error_sites_.size() >= kMaxErrorSiteCount;
}

std::vector<SiteId> FailureRecord::list_untried_sites(const View& view, const SiteFilter& filter) const {
  std::vector<SiteId> sites = list_working_sites(view, filter);
  std::erase_if(sites, [this](SiteId site) { return has_reached_limit() || counts_.contains(site); });
  return sites;
}

std::vector<SiteId> FailureRecord::list_next_sites(const View& view, const SiteFilter& filter, SiteId origin) const {
  std::map<uint32_t, std::vector<SiteId>> sites_by_rank;
  bool has_absent_site = false;
  const bool is_sole_site_exhausted = counts_.size() == 1 && has_reached_limit();
  for (const auto& [site, info] : view.sites) {
    if (info.worker_count == 0 || error_sites_.contains(site) || (site != origin && is_quarantined(view, site))) {
      continue;
    }
    if (is_sole_site_exhausted && counts_.contains(site)) {
      continue;
    }
    if (site != origin && info.state != SiteState::kActive) {
      has_absent_site |= info.state == SiteState::kSuspect;
      continue;
    }
    const uint32_t base_rank = !may_run_tasks(view, site)          ? 1
                               : may_run_tasks(view, site, filter) ? 0
                                                                   : kFilteredSiteRank;
    sites_by_rank[base_rank + (counts_.contains(site) ? counts_.at(site) : 0)].push_back(site);
  }
  const bool is_error_confirmed = error_sites_.size() > 1 && !sites_by_rank.contains(0);
  if (!sites_by_rank.empty() && (is_sole_site_exhausted || !has_reached_limit()) && !is_error_confirmed) {
    return sites_by_rank.begin()->second;
  }
  // One site's failures prove nothing while a second site may return.
  return counts_.empty() || (counts_.size() == 1 && has_absent_site) ? std::vector{origin} : std::vector<SiteId>();
}

bool FailureRecord::may_blame_sole_site(const View& view) const {
  return counts_.size() == 1 && error_sites_.empty() && view.sites.size() > 1;
}

TaskResult FailureRecord::make_verdict() const {
  TaskResult verdict = reported_failure_;
  if (verdict.error_kind == TaskErrorKind::kSiteFault) {
    verdict.error +=
        fmt::format("; the task failed in each of {} runs on {} sites, and may need more memory than they have",
                    total_count_, counts_.size());
  }
  return verdict;
}

}  // namespace neap
