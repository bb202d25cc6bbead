#pragma once

#include "faults/check_failure.h"
#include "faults/random_source.h"
#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

/// In some scenarios, one host computes wrong results for some or all tasks of one program.
class FaultySite {
 public:
  explicit FaultySite(uint64_t seed) : random_(seed), is_enabled_(random_.draw_chance(0.2)) {}

  bool is_enabled() const { return is_enabled_; }

  void begin_errors(SimulatedCluster& cluster, const ProgramUid& program) {
    cluster_ = &cluster;
    program_ = program;
    error_probability_ = random_.draw_value({0.02, 0.3, 1.0});
  }

  /// The first site that runs a task of the program is the faulty one.
  uint8_t select_error(size_t index, const Task& task) {
    if (task.program != program_) {
      return 0;
    }
    const SiteId site = cluster_->get_site(index).get_report().process.site;
    site_ = site_ == kNoSite ? site : site_;
    return site == site_ && random_.draw_chance(error_probability_) ? 1 : 0;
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
  SimulatedCluster* cluster_ = nullptr;
  std::optional<ProgramUid> program_;
  double error_probability_ = 0;
  SiteId site_ = kNoSite;
};

}  // namespace neap::faults
