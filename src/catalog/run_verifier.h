// Steers and compares the runs of a program that was submitted with `is_verified`.
//
// Two runs proceed at the same time on the two sides of a SitePartition, each with its own attempts and checkpoints.
// The output run stores its output in the catalog shard, and the digest run only the hash of each value. An outcome is
// published once two results from disjoint sets of sites agree on it. The partition only steers the runs: what counts
// are the sites that did run their tasks.
//
// - If both runs have finished with no agreement, a new pair follows, which avoids the sites that may be faulty. Its
//   runs are compared with the earlier ones too.
// - If a run has no working site, it takes sites that the other has not used. If there are none, it waits until the
//   other has finished, and briefly after that. It then continues on half of the sites, and a third run takes the rest.
//   Only if its own sites are suspended does the third run replace the other one at once.
// - If only one site works, the output run has it first. Once one run has finished, the other waits briefly and then
//   shares the site, provided that an unconfirmed outcome may be published or that the second site is suspended.
//
// With parameters::use_active_backups, the first run has all sites instead, and the second waits. Each of its tasks is
// repeated on another site, so its success is confirmed. Whatever that run cannot confirm is left to the two runs,
// which then start from the entry frame: a failure, a mismatch that no third site settles, or a pool of one site.
#pragma once

#include <deque>

#include "catalog/run_coordinator.h"

namespace neap {

class RunVerifier {
 public:
  RunVerifier(const CheckpointServices& services, RunHost& host, ProgramRecord& program,
              std::deque<RunCoordinator>& runs);

  /// To be called when the view, the blamed sites or the state of a run may have changed.
  void advance();
  SiteFilter get_site_filter(size_t run_index) const;
  /// Adds the earlier runs to `counts`, which has those of the current ones, and sets the expected total.
  void add_counts(ProgramCounts& counts) const;
  /// Returns which sites the program waits for, or an empty string.
  std::string describe_wait() const;

 private:
  const View& get_view() const { return services_.get_view(); }
  std::vector<RunResult> list_results() const;
  /// Returns whether `result` may be published if no run on other sites is possible.
  bool allows_unconfirmed_result(const RunResult& result) const;
  /// Returns whether the working sites permit no run beside one on `sites`, and no new pair.
  bool lacks_second_site(const std::set<SiteId>& sites) const;
  /// Returns the working sites in ascending order, without blamed and avoided ones if two others work.
  std::vector<SiteId> list_usable_sites() const;
  /// Returns the unfinished run that has none of `sites`.
  std::optional<size_t> find_starved_run(std::span<const SiteId> sites) const;

  bool has_active_backups() const { return runs_.front().has_active_backups(); }
  /// Returns whether no run has started yet, and the program and the pool suit active backups.
  bool should_use_active_backups() const;
  /// Closes the program, or leaves it to two runs, if its run with active backups has ended or cannot go on.
  void advance_active_run();

  void compare_results();
  void handle_unconfirmed_pair();
  void restart_run(RunCoordinator& run, const std::string& reason);
  /// These two return whether they have changed the partition.
  bool assign_new_sites(std::span<const SiteId> sites);
  bool supply_starved_run(std::span<const SiteId> sites);
  /// The wait for absent sites costs about as much as the run that it may save.
  Duration compute_wait_time() const;
  /// Returns false once the program has waited long enough for absent sites. Until then, it repeats advance().
  bool wait_for_sites();

  CheckpointServices services_;
  RunHost& host_;
  ProgramRecord& program_;
  Verification& state_ = program_.verification.value();
  std::deque<RunCoordinator>& runs_;
  std::optional<TimePoint> wait_end_time_;
  Timer wait_timer_{services_.platform.loop};
};

}  // namespace neap
