#include "catalog/verification.h"

#include "base/injected_defect.h"

namespace neap {
namespace {

/// Returns the sites that all results with another digest than `digest` have in common. There must be such a result.
std::set<SiteId> list_common_dissenting_sites(std::span<const RunResult> results, const Uid& digest) {
  std::optional<std::set<SiteId>> sites;
  for (const RunResult& result : results) {
    if (result.output_digest != digest) {
      sites = sites.value_or(result.sites);
      std::erase_if(*sites, [&result](SiteId site) { return !result.sites.contains(site); });
    }
  }
  return sites.value();
}

}  // namespace

bool RunResult::shares_site(const RunResult& other) const {
  return std::ranges::any_of(sites, [&other](SiteId site) { return other.sites.contains(site); });
}

bool is_digest_confirmed(std::span<const RunResult> results, const Uid& digest) {
  for (size_t index = 0; index < results.size(); ++index) {
    const auto is_confirming = [&](const RunResult& other) {
      return (other.output_digest == digest || NEAP_HAS_DEFECT("uncompared_digest")) &&
             !other.shares_site(results[index]);
    };
    if (results[index].output_digest == digest && std::ranges::any_of(results.subspan(index + 1), is_confirming)) {
      return true;
    }
  }
  return false;
}

bool are_results_equal(std::span<const RunResult> results) {
  return std::ranges::adjacent_find(results, std::not_equal_to(), &RunResult::output_digest) == results.end();
}

std::set<SiteId> select_avoided_sites(std::span<const RunResult> results) {
  if (are_results_equal(results)) {
    return {};
  }
  const auto confirmed = std::ranges::find_if(
      results, [results](const RunResult& result) { return is_digest_confirmed(results, result.output_digest); });
  if (confirmed == results.end()) {
    // After an outage, two right results may have a site in common. One faulty site then explains only their digest.
    std::set<std::set<SiteId>> suspect_sets;
    for (const RunResult& result : results) {
      suspect_sets.insert(list_common_dissenting_sites(results, result.output_digest));
    }
    suspect_sets.erase(std::set<SiteId>());
    if (results.size() > 2 && suspect_sets.size() == 1) {
      return *suspect_sets.begin();
    }
    // The larger set can be divided again.
    return std::ranges::min(results.last(2), {}, [](const RunResult& result) { return result.sites.size(); }).sites;
  }
  std::set<SiteId> right_sites;
  std::set<SiteId> wrong_sites;
  for (const auto& [digest, sites] : results) {
    (digest == confirmed->output_digest ? right_sites : wrong_sites).insert(sites.begin(), sites.end());
  }
  std::erase_if(wrong_sites, [&right_sites](SiteId site) { return right_sites.contains(site); });
  return wrong_sites;
}

}  // namespace neap
