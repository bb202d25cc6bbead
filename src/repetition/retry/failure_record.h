#pragma once

#include "repetition/task_description.h"

namespace neap {

/// The failed runs of one task. They decide where it runs next, and when its program is at fault.
class FailureRecord {
 public:
  /// Returns false if the failure changes nothing, so that the next run should not follow at once.
  bool add_failure(SiteId site, TaskResult failure);
  bool is_empty() const { return counts_.empty(); }
  /// Returns the sites that suit the next run best, in ascending order. None does if the program is at fault.
  std::vector<SiteId> list_next_sites(const View& view, const SiteFilter& filter, SiteId origin) const;
  /// Returns the working sites on which the task has not failed, unless it has failed too often.
  std::vector<SiteId> list_untried_sites(const View& view, const SiteFilter& filter) const;
  /// Returns whether the task has had only site faults, all on one site, in a cluster that has further members.
  bool may_blame_sole_site(const View& view) const;
  /// Returns the failure to report for the program.
  TaskResult make_verdict() const;
  bool has_reached_limit() const;

 private:
  std::map<SiteId, uint32_t> counts_;
  uint32_t total_count_ = 0;
  std::set<SiteId> error_sites_;  ///< Their failure was no site fault, so it would repeat there.
  TaskResult reported_failure_;
};

}  // namespace neap
