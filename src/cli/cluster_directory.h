// The directory of a local cluster:
//   key          the cluster key
//   addresses    one line for each site; the directory holds a cluster once this file exists
//   pids         the sites' latest processes, in the same order
//   options      the site options of earlier `up` commands, one "--name=value" a line
//   site-N/      the data directory of the site on line N (from 0), whose log is site-N.log
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/system_call.h"
#include "cli/site_config.h"
#include "cli/site_process.h"

namespace neap::cli {

class ClusterDirectory {
 public:
  /// Locks the existing directory `path`, after waiting for any other `up` or `down` in it.
  explicit ClusterDirectory(const std::filesystem::path& path);

  std::filesystem::path get_key_file() const { return path_ / "key"; }
  std::filesystem::path get_data_directory(size_t site_index) const;
  std::filesystem::path get_log_path(size_t site_index) const;

  std::vector<std::string> read_addresses() const;
  void write_addresses(const std::vector<std::string>& addresses) const;
  OptionValues read_site_options() const;
  void write_site_options(const OptionValues& options) const;
  /// Returns one element for each address: the site's process, if it is running.
  std::vector<std::optional<SiteProcess>> find_processes() const;
  void write_pids(const std::vector<SiteProcess>& sites) const;
  std::string read_last_log_line(size_t site_index) const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace neap::cli
