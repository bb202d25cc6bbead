// The input of a plan: the anchors of one collection, and the sites that have or could get them.
//
// *Work* is run time on a core of speed 1. A *round* is one frame on each anchor. A *part* is the anchors of one
// collection on one site. A *load* is the time for which a site's cores are occupied by a round, times the fraction of
// its collection's rounds that remain.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

namespace neap::placement {

/// A part of any collection, as a site reports it.
struct PartLoad {
  uint32_t collection_hash = 0;
  float collection_work_s = 0;  ///< Of a round of all parts.
  float load_s = 0;
  bool is_spanning = false;
};

struct Site {
  double core_count = 0;       ///< Those that the collection may use. With 0, the site must give up its anchors.
  double speed = 1;            ///< Of one core.
  double load_s = 0;           ///< Of all anchors that are not in the snapshot.
  double spanning_load_s = 0;  ///< The share of `load_s` that waits for other sites in each round.
  double bytes_per_s = 1;
  double transfer_backlog_s = 0;  ///< Until the transfers of earlier plans have ended.
  double save_time_s = 0;  ///< The mean time until its backup holds a token for another site, or 0 if it sends none.
  std::vector<PartLoad> part_loads = {};  ///< The largest terms of `load_s`.

  double get_capacity() const { return core_count * speed; }
};

struct Edge {
  uint32_t anchor = 0;
  float byte_count = 0;  ///< Of a round's tokens in both directions.
};

struct Anchor {
  uint32_t site = 0;
  double work_s = 0;      ///< Of one frame.
  double span_s = 0;      ///< The time of that frame if it gets all cores of speed 1 that it can use.
  double byte_count = 0;  ///< Of its transfer.
  absl::InlinedVector<Edge, 4> edges = {};
};

struct Snapshot {
  std::vector<Site> sites;
  std::vector<Anchor> anchors;  ///< In the order of their ids, in which neighbours tend to be close.
  bool is_coupled = false;      ///< The anchors wait for each other's tokens, so all parts have the slowest one's pace.
  double remaining_fraction = 1;
  double total_round_count = 0;  ///< 0 if the frames report no progress.
  double age_s = 0;              ///< For how long the program has run.
  double settled_s = 0;          ///< For how long the collection has run since it was last moved or stalled.
  double pool_load_s = 0;        ///< The mean load of a sample of the pool's sites.
  double contention = 0;         ///< The fraction of the sites' work that belongs to other collections.
  /// The same, without the collection's own anchors outside the snapshot, as independent ones on other sites are.
  double foreign_fraction = 0;
  double crash_rate = 0;  ///< Of one site, for each second.
  double round_trip_s = 0;
  /// For each site, its round trip to the office in which the collection should run, or 0 if it is there. Empty if all
  /// are.
  std::vector<double> distances_s;
  /// Parts that did not answer, and may hold back the collection whatever the plan is.
  uint32_t missing_part_count = 0;

  double get_distance_s(uint32_t site) const { return distances_s.empty() ? 0 : distances_s[site]; }
};

/// For each anchor of a snapshot, the index of its site.
using Assignment = std::vector<uint32_t>;

Assignment get_current_assignment(const Snapshot& snapshot);
/// Adds `byte_count` to the edge between two different anchors.
void add_edge(Snapshot& snapshot, uint32_t first, uint32_t second, double byte_count);
/// Removes the edges of each anchor that has over `max_edge_count`: a coordinator is next to no anchor in particular.
void remove_hub_edges(Snapshot& snapshot, size_t max_edge_count);

}  // namespace neap::placement
