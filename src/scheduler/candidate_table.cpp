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

double CandidateTable::compute_mean_load_s() const {
  double mean_s = 0;
  for (double count = 0; const Candidate& candidate : list_candidates()) {
    mean_s += (candidate.site.load_s - mean_s) / ++count;
  }
  return mean_s;
}

std::vector<CandidateTable::Candidate> CandidateTable::list_candidates() const {
  std::vector<Candidate> candidates;
  for (Candidate candidate : candidates_) {
    // An idle site is silent.
    if (const Duration age = loop_.get_time() - candidate.time; age < kLifetime || candidate.site.load_s == 0) {
      candidate.site.transfer_backlog_s = std::max(candidate.site.transfer_backlog_s - convert_to_seconds(age), 0.0);
      candidates.push_back(candidate);
    }
  }
  return candidates;
}

}  // namespace neap
