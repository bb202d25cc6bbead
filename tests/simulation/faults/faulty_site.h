#pragma once

#include "faults/check_failure.h"
#include "faults/random_source.h"
#include "membership/quarantine.h"
#include "membership/working_sites.h"
#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

/// In some scenarios, one host computes wrong results for some or all tasks of one program.
class FaultySite {
 public:
  /// `cluster` may be constructed later.
  FaultySite(SimulatedCluster* cluster, uint64_t seed, bool always_errs)
      : random_(seed),
        is_enabled_(random_.draw_chance(0.2) || always_errs),
        always_errs_(always_errs),
        cluster_(cluster) {}

  bool is_enabled() const { return is_enabled_; }
  bool always_errs() const { return always_errs_; }

  void begin_errors(const ProgramUid& program) {
    program_ = program;
    error_probability_ = always_errs_ ? 1.0 : random_.draw_value({0.02, 0.3, 1.0});
  }

  /// The first site that runs a task of the program is the faulty one.
  uint8_t select_error(size_t index, const Task& task) {
    if (!is_enabled_) {
      return 0;
    }
    const SiteId site = cluster_->get_site(index).get_report().process.site;
    if (!task.is_audit) {
      task_sites_.emplace(task.program, site);
    }
    if (task.program != program_) {
      return 0;
    }
    site_ = site_ == kNoSite ? site : site_;
    const bool is_wrong = site == site_ && random_.draw_chance(error_probability_);
    if (is_wrong && !task.is_audit) {
      miscomputed_programs_.insert(task.program);
    }
    return is_wrong ? 1 : 0;
  }

  /// Returns whether a task of `program`, other than an audit, had a wrong result.
  bool has_miscomputed(const ProgramUid& program) const { return miscomputed_programs_.contains(program); }

  /// Returns whether the faulty site has run a task of `program`, other than an audit, and is quarantined in `view`.
  bool is_quarantined_site_of(const ProgramUid& program, const View& view) const {
    return task_sites_.contains({program, site_}) && is_quarantined(view, site_);
  }

  void record_view(const View& view) {
    if (always_errs_ && site_ != kNoSite) {
      has_lacked_auditor_ |=
          std::ranges::all_of(list_working_sites(view), [this](SiteId site) { return site == site_; });
    }
  }

  /// Returns whether a view since the first error had no other working site. No audit is possible in such a view.
  bool has_lacked_auditor() const { return has_lacked_auditor_; }

  void check_attribution(const View& view) const {
    for (const auto& [site, record] : *view.audit_records) {
      if (site != site_) {
        fail_check("attribution", fmt::format("the healthy site {} is blamed for a wrong result", record.address));
      }
    }
  }

 private:
  RandomSource random_;
  bool is_enabled_;
  bool always_errs_;
  bool has_lacked_auditor_ = false;
  SimulatedCluster* cluster_;
  std::set<std::pair<ProgramUid, SiteId>> task_sites_;
  std::set<ProgramUid> miscomputed_programs_;
  std::optional<ProgramUid> program_;
  double error_probability_ = 0;
  SiteId site_ = kNoSite;
};

}  // namespace neap::faults
