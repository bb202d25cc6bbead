#pragma once

#include "driver/workload.h"
#include "model/program_spec.h"

namespace neap::bench {

struct SizedProgram {
  ProgramSpec spec;
  MeshSpec mesh;
  Json sizes;  ///< For the report.
};

/// Chooses the parts of the workload's program, their task counts, their padding and the size of the mesh.
SizedProgram size_program(const Options& options, const Schedule& schedule, const ClusterResources& resources);

}  // namespace neap::bench
