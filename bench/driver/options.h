#pragma once

#include <cmath>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace neap::bench {

/// The command line, which docs/benchmarks.md describes. All hosts of a run pass the same one, except for `host_index`.
struct Options {
  std::string workload;
  std::string variant;
  uint32_t site_count = 0;
  uint32_t worker_count = 1;
  uint64_t seed = 1;
  double task_ms = 10;
  std::optional<uint64_t> task_count;
  std::optional<double> duration_s;
  std::optional<double> time_scale;
  std::optional<double> data_mib;
  uint32_t round_task_count = 32;
  bool has_churn = true;
  bool is_all_at_once = false;
  uint32_t server_count = 0;  ///< The first sites are always on. If there are any, a drain includes all others.
  bool announces_leaves = false;
  std::optional<uint32_t> holder_count;
  std::optional<double> crash_interval_s;
  uint32_t max_crash_count = 1000;
  uint32_t slow_site_count = 0;
  uint32_t broken_site_count = 0;
  std::vector<std::pair<double, uint32_t>> power_cuts;  ///< The time of each, and its number of sites.

  std::optional<int> simulated_s;
  std::optional<uint32_t> member_count;
  std::vector<std::string> scenario_settings;
  double max_sequential_s = 1200;
  double max_reference_s = INFINITY;
  bool allows_unverified = false;
  bool runs_forecasts_twice = false;

  std::filesystem::path installation;  ///< Holds the bin/neap and bin/neap-flood that are measured.
  bool is_confined = false;
  std::string memory_cap;  ///< The sites' --memory, or empty for their default.
  double link_mbit = 0;
  double link_rtt_ms = 0;
  std::vector<std::string> site_arguments;

  uint32_t host_index = 0;
  uint32_t host_count = 1;
  bool has_client_host = false;  ///< Host 0 runs no site.
  std::string join_address;
  std::string control_address;
  std::string listen_host;
  uint16_t base_port = 0;  ///< 0 selects free ports.
  uint32_t core_count = 0;
  std::filesystem::path key_file;

  std::filesystem::path directory;
  std::filesystem::path data_directory;
  bool is_resumed = false;
  std::filesystem::path cache_file;
  std::filesystem::path module_path;
  std::optional<uint32_t> sample_ms;
  double timeout_s = 120;
  std::optional<double> run_timeout_s;
  bool is_plan_only = false;
  bool is_json = false;

  bool runs_forecasts() const { return workload == "night" || workload == "member"; }
  /// Returns whether the forecasts are independent of the hosts' cores and memory.
  bool has_fixed_forecasts() const { return workload == "member" || member_count || simulated_s; }
  bool plans_without_cluster() const { return is_plan_only && has_fixed_forecasts() && join_address.empty(); }

  uint32_t get_site_host_count() const { return host_count - (has_client_host ? 1 : 0); }
  /// Sites are assigned in turn to the hosts that run any.
  bool is_local_site(uint32_t site) const {
    return site % get_site_host_count() + (has_client_host ? 1 : 0) == host_index;
  }
  uint32_t get_local_site_count() const {
    return has_client_host && host_index == 0 ? 0 : (site_count + host_count - 1 - host_index) / get_site_host_count();
  }
  /// A host counts for at most its cores.
  uint32_t get_local_core_count() const { return std::min(core_count, get_local_site_count() * worker_count); }
};

/// Returns the root of the installation or build tree of this executable.
inline std::filesystem::path get_own_installation() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace neap::bench
