#pragma once

#include <map>

#include "membership/view.h"
#include "placement/snapshot.h"
#include "platform/event_loop.h"

namespace neap {

/// The last known loads of a few other sites, from which a plan draws those that may get a new part. They come from
/// steal requests, and load gossip leads the lightest sites' requests to the heaviest sites.
class CandidateTable {
 public:
  struct Candidate {
    SiteId id = kNoSite;
    placement::Site site;
    TimePoint time;
  };

  explicit CandidateTable(const EventLoop& loop) : loop_(loop) {}

  void record_site(SiteId id, const placement::Site& site);
  void remove_site(SiteId id);
  /// Returns the sites that were empty, or whose loads are recent.
  std::vector<Candidate> list_candidates() const;
  double compute_mean_load_s() const;

 private:
  const EventLoop& loop_;
  std::vector<Candidate> candidates_;  ///< Oldest first.
};

}  // namespace neap
