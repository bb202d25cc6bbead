#pragma once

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
  bool is_all_at_once = false;
  std::optional<double> crash_interval_s;
  uint32_t max_crash_count = 1000;

  std::string memory_cap;  ///< The sites' --memory, or empty for their default.
  double link_mbit = 0;
  double link_rtt_ms = 0;
  std::vector<std::string> site_arguments;

  uint32_t host_index = 0;
  uint32_t host_count = 1;
  std::string join_address;
  std::string listen_host;
  uint16_t base_port = 0;  ///< 0 selects free ports.
  uint32_t core_count = 0;
  std::filesystem::path key_file;

  std::filesystem::path directory;
  std::filesystem::path cache_file;
  std::filesystem::path module_path;
  std::optional<uint32_t> sample_ms;
  double timeout_s = 120;
  std::optional<double> run_timeout_s;
  bool is_plan_only = false;
  bool is_json = false;

  /// Sites are dealt to the hosts in turn, so site 0 is on host 0.
  bool is_local_site(uint32_t site) const { return site % host_count == host_index; }
  uint32_t get_local_site_count() const { return (site_count + host_count - 1 - host_index) / host_count; }
  /// A host counts for at most its cores.
  uint32_t get_local_core_count() const { return std::min(core_count, get_local_site_count() * worker_count); }
};

/// Returns the path of `relative_path` in the installation or build tree of this executable.
inline std::filesystem::path get_installed_path(const std::filesystem::path& relative_path) {
  static const auto root = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  return root / relative_path;
}

}  // namespace neap::bench
