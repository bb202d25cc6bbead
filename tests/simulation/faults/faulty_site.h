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
  /// `cluster` may be constructed later. Unless the site `always_errs`, it exists with `probability`.
  FaultySite(SimulatedCluster* cluster, uint64_t seed, bool always_errs, double probability)
      : random_(seed),
        is_enabled_(random_.draw_chance(probability) || always_errs),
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
    has_lacked_auditor_ &= task.is_audit;
    const bool is_wrong = site == site_ && random_.draw_chance(error_probability_);
    if (is_wrong && !task.is_audit) {
      miscomputed_programs_.insert(task.program);
    }
    return is_wrong ? 1 : 0;
  }

  /// Returns whether `reason`, for refusing the output of `program`, is a true statement about the faulty site.
  bool is_valid_refusal(const ProgramUid& program, std::string_view reason, const View& view) const {
    if (is_quarantined(view, site_) && task_sites_.contains({program, site_}) &&
        reason == fmt::format("it used results of {}, which is quarantined", view.audit_records->at(site_).address)) {
      return true;
    }
    if (has_lacked_third_site_ && miscomputed_programs_.contains(program) &&
        reason.ends_with("and no third site could run it")) {
      return true;
    }
    // If every result is wrong, the required audits precede the output, so a late verdict needs a lack of auditors.
    return miscomputed_programs_.contains(program) && (!always_errs_ || has_lacked_auditor_) &&
           reason.find(" computed a wrong result of ") != std::string_view::npos;
  }

  /// A site whose workers fail an audit cannot take part in a verdict, although the view lists it as working.
  void record_worker_fault(const Task& task, const WorkerFault& fault) {
    has_lacked_third_site_ |= task.is_audit && task.program == program_ && fault.kind != WorkerFault::Kind::kNone;
  }

  void record_view(const View& view) {
    if (site_ != kNoSite) {
      const size_t healthy_count =
          std::ranges::count_if(list_working_sites(view), [this](SiteId site) { return site != site_; });
      has_lacked_auditor_ |= healthy_count == 0;
      has_lacked_third_site_ |= healthy_count < 2;
    }
  }

  /// Returns whether `program` had a wrong result, and a view since the start of its last task had no other working
  /// site. A required audit outlasts any earlier such view.
  bool may_end_unaudited(const ProgramUid& program) const {
    return miscomputed_programs_.contains(program) && has_lacked_auditor_;
  }

  /// Returns whether `status` is the failure of a program whose wrong results too few sites were left to outvote.
  bool is_undecidable(const catalog::ProgramStatus& status) const {
    const auto has_error = [&status](std::string_view text) { return status.error.find(text) != std::string::npos; };
    return status.phase == catalog::ProgramPhase::kFailed && has_lacked_third_site_ &&
           (has_error("no third site") || has_error("no two of"));
  }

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
  bool has_lacked_third_site_ = false;
  SimulatedCluster* cluster_;
  std::set<std::pair<ProgramUid, SiteId>> task_sites_;
  std::set<ProgramUid> miscomputed_programs_;
  std::optional<ProgramUid> program_;
  double error_probability_ = 0;
  SiteId site_ = kNoSite;
};

}  // namespace neap::faults
