#include "driver/night_reference.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "driver/flood_command.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

/// References by key, kept in a file with one on each line, unless the path is empty. Any thread may add one.
class ReferenceCache {
 public:
  explicit ReferenceCache(const std::filesystem::path& path) {
    std::ifstream input(path);
    for (std::string line; std::getline(input, line);) {
      ForecastReference entry;
      if (!(std::istringstream(line) >> entry.key >> entry.output_digest >> entry.cell_update_count >>
            entry.owned_update_count >> entry.useful_cpu_s)) {
        throw std::runtime_error(fmt::format("--cache-file {} is not a cache of expected outputs", path.string()));
      }
      references_[entry.key] = entry;
    }
    file_.open(path, std::ios::app);
    if (!path.empty() && !file_) {
      throw fmt::system_error(errno, "cannot open --cache-file {}", path.string());
    }
  }

  const std::map<std::string, ForecastReference>& get_references() const { return references_; }

  void add_reference(const ForecastReference& entry) {
    const std::lock_guard lock(mutex_);
    if (references_.emplace(entry.key, entry).second) {
      file_ << fmt::format("{} {} {:.0f} {:.0f} {}", entry.key, entry.output_digest, entry.cell_update_count,
                           entry.owned_update_count, entry.useful_cpu_s)
            << std::endl;
    }
  }

 private:
  std::mutex mutex_;
  std::map<std::string, ForecastReference> references_;
  std::ofstream file_;
};

/// Gives each of `missing_indexes` in turn to the host that has the fewest cells, and returns this host's.
std::vector<uint32_t> select_local_share(const Options& options, const std::vector<ForecastScenario>& scenarios,
                                         const std::vector<uint32_t>& missing_indexes) {
  std::vector<double> cell_counts(options.host_count);
  std::vector<uint32_t> local_indexes;
  for (const uint32_t index : missing_indexes) {
    const auto host = std::ranges::min_element(cell_counts);
    *host += scenarios.at(index).cell_count;
    if (host - cell_counts.begin() == options.host_index) {
      local_indexes.push_back(index);
    }
  }
  return local_indexes;
}

}  // namespace

std::vector<ForecastReference> obtain_references(const WorkloadContext& context, HostGroup& hosts,
                                                 const std::vector<ForecastScenario>& scenarios,
                                                 const std::string& sample_digest, double timeout_s) {
  const Options& options = context.options;
  ReferenceCache cache(hosts.is_leader() ? options.cache_file : "");
  std::vector<uint32_t> missing_indexes;
  for (uint32_t index = 0; index < scenarios.size(); ++index) {
    if (!cache.get_references().contains(get_reference_key(scenarios[index], sample_digest))) {
      missing_indexes.push_back(index);
    }
  }
  missing_indexes = hosts.broadcast_value(missing_indexes);
  const std::vector<uint32_t> local_indexes = select_local_share(options, scenarios, missing_indexes);
  print_progress(fmt::format("computing {} expected outputs, {} of them on this host", missing_indexes.size(),
                             local_indexes.size()));

  std::vector<ForecastReference> local_references(local_indexes.size());
  // One process more than the cores hold fills them while another's last members run.
  run_in_parallel(local_indexes.size(), options.core_count / kNightMemberCount + 1, [&](size_t job) {
    const ForecastScenario& scenario = scenarios[local_indexes[job]];
    const std::filesystem::path directory = context.directory.get_data_path() / scenario.name;
    const Json forecast = run_flood_sequentially(directory, scenario, std::min(options.core_count, kNightMemberCount));
    local_references[job] = {get_reference_key(scenario, sample_digest), hash_forecast_output(forecast),
                             forecast.at("cell_update_count"), forecast.at("owned_update_count"),
                             forecast.at("useful_cpu_s")};
    cache.add_reference(local_references[job]);
    std::filesystem::remove_all(directory);
  });
  for (const std::vector<ForecastReference>& host_references : hosts.gather_values(local_references, timeout_s)) {
    for (const ForecastReference& reference : host_references) {
      cache.add_reference(reference);
    }
  }
  std::vector<ForecastReference> references;
  for (size_t index = 0; hosts.is_leader() && index < scenarios.size(); ++index) {
    const auto entry = cache.get_references().find(get_reference_key(scenarios[index], sample_digest));
    if (entry == cache.get_references().end()) {
      throw std::runtime_error("the hosts have different flood models or options");
    }
    references.push_back(entry->second);
  }
  return references;
}

}  // namespace neap::bench
