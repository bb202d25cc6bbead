#pragma once

#include <neap/client.h>

#include "driver/sequential.h"

namespace neap::bench {

/// One submission, and its expected output.
struct ProgramJob {
  Submission submission;
  std::vector<ProgramOutput> expected_output;
  std::vector<double> work_amounts = {};  ///< See SequentialResult.
};

/// Computes the expected answers of the benchmark module, and generates its inputs.
ProgramJob make_program_job(const ProgramSpec& spec, const MeshSpec& mesh, const std::filesystem::path& module_path);

}  // namespace neap::bench
