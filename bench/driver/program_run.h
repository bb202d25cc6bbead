#pragma once

#include "driver/program_job.h"

namespace neap::bench {

/// The progress of one ProgramJob on a cluster.
class ProgramRun {
 public:
  ProgramRun(Submission submission, std::vector<ProgramOutput> expected_output)
      : job_{std::move(submission), std::move(expected_output)} {}
  ProgramRun(const ProgramSpec& spec, const MeshSpec& mesh, const std::filesystem::path& module_path)
      : job_(make_program_job(spec, mesh, module_path)) {}

  const std::vector<double>& get_work_amounts() const { return job_.work_amounts; }
  /// The last state that was read.
  const ProgramInfo& get_program() const { return program_; }

  void submit_program(Client& client);
  /// Returns once the program has reported all its progress units. Throws as wait_for_output() does.
  void wait_for_progress(Client& client, double deadline_s);
  /// Returns once a checkpoint includes all tasks so far. Throws as wait_for_output() does.
  void wait_for_checkpoint(Client& client, double deadline_s);
  /// Throws if the program fails, or has not ended at `deadline_s`.
  void wait_for_output(Client& client, double deadline_s);
  bool verify_answers() const { return output_ == job_.expected_output; }

 private:
  void check_program(Client& client, double deadline_s) const;

  ProgramJob job_;
  ProgramInfo program_;
  std::vector<ProgramOutput> output_;
};

}  // namespace neap::bench
