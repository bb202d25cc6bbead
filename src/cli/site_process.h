#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/system_call.h"

namespace neap::cli {

/// A `neap site` process on this machine. It is held by a pidfd, so a signal never reaches a later process that has the
/// same pid. The process outlives the object.
class SiteProcess {
 public:
  /// Starts `neap site --data-dir <data_directory> <arguments>` in the background, appending its output to `log_path`.
  static SiteProcess start_site(const std::filesystem::path& data_directory, std::vector<std::string> arguments,
                                const std::filesystem::path& log_path);
  /// Returns process `pid` only if it is running, and its command line is that of a site with `data_directory`.
  static std::optional<SiteProcess> find_site(pid_t pid, const std::filesystem::path& data_directory);
  /// Returns, for each of `log_paths`, the site that writes to that file. This needs neither its pid nor its original
  /// path.
  static std::vector<std::optional<SiteProcess>> find_sites_by_log(const std::vector<std::filesystem::path>& log_paths);

  pid_t get_pid() const { return pid_; }
  /// Does nothing if the process has exited.
  void send_signal(int signal_number) const;
  /// Returns whether the process has exited, after waiting until `deadline` at most.
  bool wait_for_exit(std::chrono::steady_clock::time_point deadline) const;
  bool has_exited() const { return wait_for_exit({}); }

 private:
  explicit SiteProcess(pid_t pid);

  pid_t pid_;
  std::shared_ptr<FileDescriptor> pidfd_;
};

/// Makes all `sites` leave at once, kills those that are still running after `timeout`, and returns their number.
size_t stop_sites(const std::vector<SiteProcess>& sites, std::chrono::milliseconds timeout);

}  // namespace neap::cli
