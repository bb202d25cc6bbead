// The runs of a program that was submitted with `is_verified`.
//
// Each run is an attempt that has ended on a part of the pool. Its outcome, an output or a failure, is published once
// two runs on disjoint sets of sites have the same. Runs come in pairs: the first takes half of the sites, and the
// second the others. If the first pair disagrees, a second pair avoids the sites of run 1, and then a third those of
// run 2. So with three or more sites, one faulty site cannot prevent an agreement.
//
// The filter only steers a run, and changes while it goes on if sites join or disappear. What counts are the sites that
// did run its tasks. A run that shares a site with the first of its pair becomes the first of the pair itself.
#pragma once

#include <optional>
#include <span>

#include "base/appended_field.h"
#include "membership/working_sites.h"

namespace neap {

struct Verification {
  static constexpr size_t kMaxPairCount = 3;
  /// Of the runs that no run on other sites has followed.
  static constexpr size_t kMaxUnpairedCount = 4;

  /// The `output_digest` of every failed run, since it depends on timing which task fails first.
  static constexpr Uid kFailureDigest{UINT64_MAX, UINT64_MAX};

  struct Run {
    Uid output_digest;
    std::set<SiteId> sites;  ///< Those that ran its tasks.
  };

  /// Of all completed runs, also those that `runs` has forgotten.
  struct Totals {
    uint32_t run_count = 0;
    uint64_t run_time_ns = 0;
    uint64_t units_per_run = 0;
  };

  struct Selection {
    SiteFilter filter;
    bool wastes_run = false;  ///< With `filter`, more runs are needed than if absent sites returned.
  };

  void forget_quarantined_runs(const View& view);
  /// Returns the best filter for a run that has had `used_sites` so far, or nullopt if the pool is too small.
  /// It avoids `blamed_sites` if two others work.
  std::optional<Selection> select_filter(const View& view, const std::set<SiteId>& used_sites,
                                         const std::set<SiteId>& blamed_sites, bool prefers_high_ids) const;
  /// Returns whether `selection` should replace `site_filter` while the run goes on.
  bool is_filter_due(const View& view, const std::set<SiteId>& used_sites, const Selection& selection) const;
  /// Returns whether an earlier run on other sites has the output of `run`.
  bool confirms_run(const Run& run) const;
  /// Returns whether the outcome of `run` may be published if no run on other sites is possible.
  bool allows_unconfirmed_run(const Run& run) const;
  /// Returns whether a run that has had `used_sites` so far is expected to be the last.
  bool is_last_run(const View& view, const std::set<SiteId>& used_sites) const;
  size_t count_pairs() const;
  size_t count_unpaired_runs() const { return runs.size() - 2 * count_pairs(); }

  std::vector<Run> runs;
  SiteFilter site_filter;           ///< Of the current attempt.
  AppendedField<bool> is_optional;  ///< See Submission::is_verification_optional.
  AppendedField<bool> is_confirmed;
  AppendedField<Totals> totals;
};

uint64_t count_workers(const View& view, std::span<const SiteId> sites);
/// Returns false, and leaves `filter` unchanged, if no working site would remain.
bool bar_sites(const View& view, const std::set<SiteId>& sites, SiteFilter& filter);
/// Returns whether the working sites permit no run beside one on `sites`, and no new pair of runs.
bool lacks_second_site(const View& view, const std::set<SiteId>& sites);

}  // namespace neap
