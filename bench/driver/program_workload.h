#pragma once

#include "driver/program_run.h"
#include "driver/workload.h"

namespace neap::bench {

/// A workload whose timed run is one submission of the benchmark module.
class ProgramWorkload : public Workload {
 public:
  explicit ProgramWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<double> measure_costs() override;
  std::vector<double> plan_work(const ClusterResources& resources, HostGroup& hosts) override;
  void run_workload(const ReadyCluster& cluster, double deadline_s) override;
  bool verify_answers(const ReadyCluster& cluster) override;
  std::vector<Phase> list_phases() const override;
  void add_figures(Json& report) const override;

 protected:
  const WorkloadContext& get_context() const { return context_; }

 private:
  WorkloadContext context_;
  Json sizes_;
  std::optional<ProgramRun> run_;
  double submission_s_ = 0;
};

}  // namespace neap::bench
