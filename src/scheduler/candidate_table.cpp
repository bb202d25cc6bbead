#include "scheduler/candidate_table.h"

#include "execution/frames/anchor_loads.h"

namespace neap {
namespace {

constexpr size_t kMaxCandidateCount = 32;
constexpr Duration kLifetime = std::chrono::seconds(2);

}  // namespace

void CandidateTable::record_site(SiteId id, const placement::Site& site) {
  remove_site(id);
  if (candidates_.size() == kMaxCandidateCount) {
    candidates_.erase(candidates_.begin());
  }
  candidates_.push_back({id, site, loop_.get_time()});
}

void CandidateTable::remove_site(SiteId id) {
  std::erase_if(candidates_, [id](const Candidate& candidate) { return candidate.id == id; });
}

std::vector<CandidateTable::Candidate> CandidateTable::list_candidates(bool is_spanning) const {
  std::vector<Candidate> candidates;
  for (Candidate candidate : candidates_) {
    // An idle site is silent.
    if (const Duration age = loop_.get_time() - candidate.time; age < kLifetime || candidate.site.load_s == 0) {
      candidate.site.transfer_backlog_s = std::max(candidate.site.transfer_backlog_s - convert_to_seconds(age), 0.0);
      candidates.push_back(candidate);
    }
  }
  std::ranges::stable_sort(candidates, {}, [=](const Candidate& candidate) {
    return is_spanning ? candidate.site.load_s + candidate.site.spanning_load_s
                       : candidate.site.compute_backfill_time_s();
  });
  return candidates;
}

}  // namespace neap
