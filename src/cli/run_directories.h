// The output directory of `neap exec`.
#pragma once

#include <map>

#include "command/client/job_output.h"
#include "command/file_tree.h"

namespace neap::cli {

/// DIRECTORY/N appears complete or not at all, also after a power cut. The file .job has the job's fingerprint, so that
/// jobs are never mixed, and then the indexes of the runs that are not verified.
class RunDirectories final : public command::JobOutputHandler {
 public:
  explicit RunDirectories(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Creates and locks the directory. Throws if it has another job's files, or another command has locked it.
  void handle_fingerprint(std::string_view fingerprint) override;
  void handle_part(uint64_t index, std::string_view part) override;
  void handle_end(uint64_t index, const command::RunEnd& end, bool is_verified) override;
  /// Moves the runs that have ended since the last call to their directories.
  void publish_runs();

  std::filesystem::path get_path(uint64_t index) const { return directory_ / std::to_string(index); }
  bool has_run(uint64_t index) const { return std::filesystem::exists(get_path(index) / "exit_code"); }
  bool has_matching_file(uint64_t index, const std::string& pattern) const;
  bool are_all_verified() const { return unverified_indexes_.empty(); }
  /// Has an entry for each run that was read, which is empty if the run is not missing.
  const std::map<uint64_t, std::string>& get_missing_reasons() const { return missing_reasons_; }

 private:
  std::filesystem::path get_staging_path() const { return directory_ / ".partial"; }
  void write_job_file() const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  std::string fingerprint_;
  std::optional<command::TreeWriter> writer_;
  std::map<uint64_t, bool> staged_runs_;  ///< Whether each is verified.
  std::set<uint64_t> unverified_indexes_;
  std::map<uint64_t, std::string> missing_reasons_;
};

}  // namespace neap::cli
