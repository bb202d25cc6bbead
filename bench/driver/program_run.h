#pragma once

#include <neap/client.h>

#include "driver/sequential.h"

namespace neap::bench {

/// One submission of the benchmark module.
class ProgramRun {
 public:
  /// Computes the expected answers and generates the inputs.
  ProgramRun(const ProgramSpec& spec, const MeshSpec& mesh, const std::filesystem::path& module_path);

  const std::vector<double>& get_work_amounts() const { return expected_.work_amounts; }
  /// The last state that was read.
  const ProgramInfo& get_program() const { return program_; }

  void submit_program(Client& client);
  /// Returns once the program has reported all its progress units. Throws as wait_for_output() does.
  void wait_for_progress(Client& client, double deadline_s);
  /// Throws if the program fails, or has not ended at `deadline_s`.
  void wait_for_output(Client& client, double deadline_s);
  bool verify_answers() const;

 private:
  void check_program(Client& client, double deadline_s) const;

  SequentialResult expected_;
  Submission submission_;
  ProgramInfo program_;
  std::vector<ProgramOutput> output_;
};

}  // namespace neap::bench
