#pragma once

#include <neap/client.h>

#include <map>
#include <memory>

#include "base/system_call.h"
#include "cli/port_reservations.h"
#include "driver/child_process.h"
#include "driver/options.h"

namespace neap::bench {

/// The directory of one host's run. Without --dir it is temporary; with --dir, all but the bulk data is kept.
class RunDirectory {
 public:
  explicit RunDirectory(const Options& options);
  RunDirectory(const RunDirectory&) = delete;
  RunDirectory& operator=(const RunDirectory&) = delete;
  ~RunDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  const std::filesystem::path& get_data_path() const { return data_path_; }
  /// What --resume needs.
  std::filesystem::path get_state_file() const { return path_ / "run-state"; }
  std::filesystem::path get_key_file() const { return get_data_path() / "key"; }

 private:
  std::filesystem::path path_;
  std::filesystem::path data_path_;
  bool is_temporary_;
  FileDescriptor lock_;
};

/// The addresses, files and command lines of this host's sites. On the host of site 0, it creates the cluster.
class SiteLauncher {
 public:
  SiteLauncher(const Options& options, const RunDirectory& directory);

  const Options& get_options() const { return options_; }
  /// The address of site 0.
  const std::string& get_join_address() const { return join_address_; }
  /// By site index.
  const std::map<uint32_t, std::string>& get_addresses() const { return addresses_; }
  /// Each start of a site has a `process_index` of its own.
  std::filesystem::path get_counter_file(uint32_t site, size_t process_index) const;
  /// Returns the last `max_byte_count` bytes of the log of each site that was started.
  std::vector<std::pair<uint32_t, std::string>> read_log_tails(size_t max_byte_count) const;
  std::unique_ptr<ChildProcess> start_site(uint32_t site, size_t process_index) const;
  /// Tells the present and later processes of `site` that they will be stopped after `delay_s`.
  void announce_leave(uint32_t site, double delay_s) const;
  /// Runs `neap status`, since the sites of --installation may not speak this executable's protocol. It fills only the
  /// fields that show whether the cluster is ready, and throws std::runtime_error if no site answers.
  ClusterStatus read_status(const ConnectOptions& connection) const;

 private:
  std::filesystem::path get_log_file(uint32_t site) const;
  std::filesystem::path get_leave_time_file(uint32_t site) const;
  /// Returns the output of `neap` with `arguments`. Throws std::runtime_error if it fails.
  std::string run_neap(std::vector<std::string> arguments) const;

  const Options& options_;
  const RunDirectory& directory_;
  cli::PortReservations ports_;
  std::map<uint32_t, std::string> addresses_;
  std::string join_address_;
};

}  // namespace neap::bench
