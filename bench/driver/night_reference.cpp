#include "driver/night_reference.h"

#include <fmt/format.h>

#include <semaphore>
#include <sstream>

#include "driver/timing.h"

namespace neap::bench {
namespace {

/// The ratio of the core time of `neap-flood --local` to that of the sequential program.
constexpr double kLocalSlowdown = 1.3;

/// Holds `core_count` units of a semaphore.
class CoreReservation {
 public:
  CoreReservation(std::counting_semaphore<>& free_cores, std::mutex& mutex, uint32_t core_count)
      : free_cores_(free_cores), core_count_(core_count) {
    // Two threads that each held a part of their units could block each other.
    const std::lock_guard lock(mutex);
    for (uint32_t index = 0; index < core_count; ++index) {
      free_cores.acquire();
    }
  }
  CoreReservation(const CoreReservation&) = delete;
  CoreReservation& operator=(const CoreReservation&) = delete;
  ~CoreReservation() { free_cores_.release(core_count_); }

 private:
  std::counting_semaphore<>& free_cores_;
  uint32_t core_count_;
};

}  // namespace

ReferenceSet::ReferenceSet(const Options& options, const RunDirectory& directory,
                           std::vector<ForecastScenario> scenarios, OutputDigests sample_digests,
                           const std::filesystem::path& cache_file)
    : options_(options),
      directory_(directory),
      scenarios_(std::move(scenarios)),
      sample_digests_(std::move(sample_digests)) {
  std::ifstream input(cache_file);
  for (std::string line; std::getline(input, line);) {
    ForecastReference entry;
    std::istringstream fields(line);
    if (!(fields >> entry.key >> entry.digests.results >> entry.cell_update_count >> entry.owned_update_count >>
          entry.useful_cpu_s)) {
      throw std::runtime_error(fmt::format("--cache-file {} is not a cache of expected outputs", cache_file.string()));
    }
    // A line without these fields is from an earlier version, whose keys differ.
    if (fields >> entry.report_format >> entry.digests.reports) {
      references_[entry.key] = entry;
    }
  }
  file_.open(cache_file, std::ios::app);
  if (!cache_file.empty() && !file_) {
    throw fmt::system_error(errno, "cannot open --cache-file {}", cache_file.string());
  }
}

const ForecastReference* ReferenceSet::find_reference(size_t index) const {
  const auto entry = references_.find(get_reference_key(scenarios_.at(index), sample_digests_));
  return entry == references_.end() ? nullptr : &entry->second;
}

void ReferenceSet::compute_on_all_hosts(HostGroup& hosts) {
  const auto gather_references = [&](double timeout_s) {
    std::vector<ForecastReference> local_references;
    for (size_t index = 0; index < scenarios_.size(); ++index) {
      if (const ForecastReference* reference = find_reference(index)) {
        local_references.push_back(*reference);
      }
    }
    for (const auto& references : hosts.gather_values(local_references, timeout_s)) {
      std::ranges::for_each(references, std::bind_front(&ReferenceSet::add_reference, this));
    }
  };
  gather_references(options_.timeout_s);
  const std::vector<uint32_t> missing_indexes = hosts.broadcast_value(select_missing(list_affordable_indexes()));
  compute_references(select_local_share(missing_indexes));
  gather_references(options_.timeout_s + 2 * sum_nominal_work_s(scenarios_));
  if (hosts.is_leader() && !select_missing(missing_indexes).empty()) {
    throw std::runtime_error("the hosts have different flood models or options");
  }
}

void ReferenceSet::compute_local_share() {
  compute_references(select_missing(select_local_share(list_affordable_indexes())));
}

/// Gives each of `indexes` in turn to the host that has the least work.
std::vector<uint32_t> ReferenceSet::select_local_share(const std::vector<uint32_t>& indexes) const {
  std::vector<double> host_work_s(options_.host_count);
  std::vector<uint32_t> local_indexes;
  for (const uint32_t index : indexes) {
    const auto host = std::ranges::min_element(host_work_s);
    *host += scenarios_.at(index).nominal_work_s;
    if (host - host_work_s.begin() == options_.host_index) {
      local_indexes.push_back(index);
    }
  }
  return local_indexes;
}

std::vector<uint32_t> ReferenceSet::select_missing(std::vector<uint32_t> indexes) const {
  std::erase_if(indexes, [this](uint32_t index) { return find_reference(index) != nullptr; });
  return indexes;
}

/// Returns the scenarios whose references this host could compute within --max-reference-s.
std::vector<uint32_t> ReferenceSet::list_affordable_indexes() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < scenarios_.size(); ++index) {
    if (kLocalSlowdown * scenarios_[index].nominal_work_s / options_.core_count <= options_.max_reference_s) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void ReferenceSet::compute_references(const std::vector<uint32_t>& indexes) {
  print_progress(fmt::format("computing {} expected outputs on this host", indexes.size()));
  std::counting_semaphore<> free_cores(options_.core_count);
  std::mutex reservation_mutex;
  const double max_s = std::max(std::min(options_.max_sequential_s, options_.max_reference_s), 1e-3);
  run_in_parallel(indexes.size(), options_.core_count, [&](size_t job) {
    const ForecastScenario& scenario = scenarios_[indexes[job]];
    const bool is_sequential = scenario.nominal_work_s / scenario.member_count <= max_s;
    const auto core_count = static_cast<uint32_t>(std::min<double>(
        options_.core_count,
        is_sequential ? scenario.member_count : std::ceil(kLocalSlowdown * scenario.nominal_work_s / max_s)));
    const CoreReservation reservation(free_cores, reservation_mutex, core_count);
    const FloodCommand command{options_.installation,
                               directory_.get_data_path() / scenario.name,
                               {is_sequential ? "--sequential" : "--local",
                                fmt::format("{}={}", is_sequential ? "--jobs" : "--workers", core_count)}};
    const Json forecast = command.run_forecast(scenario);
    add_reference({get_reference_key(scenario, sample_digests_), hash_forecast_output(forecast),
                   sample_digests_.reports, get_update_count(forecast, "cell_update_count"),
                   get_update_count(forecast, "owned_update_count"), forecast.value("useful_cpu_s", 0.0)});
    std::filesystem::remove_all(command.directory);
  });
}

void ReferenceSet::add_reference(const ForecastReference& reference) {
  const std::lock_guard lock(mutex_);
  if (references_.emplace(reference.key, reference).second) {
    file_ << fmt::format("{} {} {:.0f} {:.0f} {} {} {}", reference.key, reference.digests.results,
                         reference.cell_update_count, reference.owned_update_count, reference.useful_cpu_s,
                         reference.report_format, reference.digests.reports)
          << std::endl;
  }
}

}  // namespace neap::bench
