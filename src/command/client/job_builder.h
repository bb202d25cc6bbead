// Collects what a job needs from this machine's files. Failures throw std::runtime_error that names the file.
#pragma once

#include <neap/client.h>

#include "command/file_tree.h"

namespace neap::command {

inline constexpr size_t kMaxRunCount = 100'000;

/// A file or directory, and its path in a tree.
struct TreeSource {
  std::filesystem::path source;
  std::string path;
};

struct CommandOptions {
  /// A name in the image's `bin` or in PATH, or a path in the inputs or on this machine. It may be a script.
  std::string executable;
  std::vector<TreeSource> image;
  /// Plugins of `executable`, whose shared libraries are added to the image as its own are.
  std::vector<std::filesystem::path> linked_files;
  std::vector<std::filesystem::path> input_directories;
  std::vector<std::filesystem::path> excluded_directories;  ///< Of the image and the inputs.
  std::vector<std::string> environment;
  std::vector<std::string> output_patterns;
  uint64_t timeout_ms = 0;
  bool is_checked = false;
};

struct PartSource {
  size_t byte_count = 0;
  std::function<std::string()> copy_part;
};

using PartMap = std::map<std::string, PartSource>;  ///< By digest.

/// The part of a job that its runs share. It holds the packed files in memory.
struct PackedCommand {
  Command command;
  PartMap parts;
};

PackedCommand pack_command(const CommandOptions& options);

class JobBuilder {
 public:
  explicit JobBuilder(const PackedCommand& command) : job_{.command = command.command}, parts_(command.parts) {}

  /// `files` are added to the run's working directory.
  void add_run(uint64_t index, std::vector<std::string> arguments, std::span<const FilePart> files = {});
  const Job& get_job() const { return job_; }
  /// Identifies the command and all runs that were added, whatever their timeout.
  std::string compute_fingerprint() const;
  /// Omits the runs for which `is_complete` returns true. Returns nothing if none remains.
  std::optional<Submission> make_submission(const std::function<bool(uint64_t index)>& is_complete,
                                            bool is_verified) const;

 private:
  Job job_;
  PartMap parts_;
};

}  // namespace neap::command
