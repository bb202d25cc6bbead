#include "driver/program_workload.h"

#include "driver/program_sizing.h"
#include "driver/timing.h"

namespace neap::bench {

std::vector<double> ProgramWorkload::measure_costs() {
  return measure_kernel_costs(context_.options.get_local_core_count());
}

std::vector<double> ProgramWorkload::plan_work(const ClusterResources& resources, HostGroup& hosts) {
  if (!hosts.is_leader()) {
    return {};
  }
  const SizedProgram program = size_program(context_.options, context_.schedule, resources);
  sizes_ = program.sizes;
  return run_.emplace(program.spec, program.mesh, context_.options.module_path).get_work_amounts();
}

void ProgramWorkload::run_workload(const ReadyCluster& cluster, double deadline_s) {
  const double start_s = get_time_s();
  run_->submit_program(cluster.client);
  submission_s_ = get_time_s() - start_s;
  run_->wait_for_output(cluster.client, deadline_s);
}

bool ProgramWorkload::verify_answers(const ReadyCluster& /*cluster*/) { return run_->verify_answers(); }

std::vector<Phase> ProgramWorkload::list_phases() const {
  return {{"inputs_uploaded", {{submission_s_, "the program"}}}};
}

void ProgramWorkload::add_figures(Json& report) const {
  const double makespan_s = report["makespan_s"];
  // Unlike the sites' counters, this counts a task once even if a crash made it run again.
  report["task_count"] = run_->get_program().task_count;
  report["attempt_count"] = run_->get_program().attempt_number;
  report["submission_s"] = submission_s_;
  report["sizes"].update(sizes_);
  if (sizes_.contains("update_count")) {
    report["updates_per_s"] = report["correct"] ? sizes_["update_count"].get<double>() / makespan_s : NAN;
  }
  if (context_.options.workload == "shared-mesh") {
    // Each site also copies the module, and one the specification.
    report["received_mesh_count"] =
        (report["counters"].value("copied_item_count", 0.0) - context_.options.site_count - 1) /
        sizes_["mesh_chunk_count"].get<double>();
  }
  if (context_.options.workload == "sealed-input") {
    report["distribution_s"] = report["ramp_up_s"].get<double>() - submission_s_;
    report["one_transfer_s"] = sizes_["mesh_bytes"].get<double>() * 8 / (context_.options.link_mbit * 1e6);
  }
}

std::unique_ptr<Workload> create_program_workload(const WorkloadContext& context) {
  return std::make_unique<ProgramWorkload>(context);
}

}  // namespace neap::bench
