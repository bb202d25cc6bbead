// One neap-flood process on host 0 generates the terrain, submits all forecasts and writes their output files.
#include <fmt/format.h>

#include "driver/night_reference.h"
#include "driver/statistics.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr double kStateBytesPerSite = kFullStateBytes / 420;
/// Two replicas, items in transit, the output, and a reserve.
constexpr double kMemoryPerStateByte = 6;

/// Each phase of the time table, and the field of list_forecast_times() at which it ends.
constexpr auto kForecastPhases = std::to_array<std::pair<const char*, const char*>>(
    {{"inputs_uploaded", "submit_s"}, {"results_saved", "finish_s"}, {"files_written", "collect_s"}});

using SystemClock = std::chrono::system_clock;

/// Returns the size of a run for which Options::has_fixed_forecasts().
NightSize get_fixed_size(const Options& options) {
  NightSize size = options.workload == "member" ? kLoneMemberSize : kFullNightSize;
  size.task_ms = std::clamp(options.task_ms, 0.1, 1e4);
  size.simulated_s = options.simulated_s.value_or(size.simulated_s);
  if (options.data_mib) {
    size.cell_count *= *options.data_mib * kMebibyte / size.get_state_bytes();
  }
  size.member_count = options.member_count.value_or(size.member_count);
  return size;
}

Json run_sequentially(const Options& options, const RunDirectory& directory, const ForecastScenario& scenario,
                      size_t copy_index) {
  const std::filesystem::path path = directory.get_data_path() / fmt::format("sample-{}", copy_index);
  return FloodCommand{options.installation, path, {"--sequential"}, get_host_cores(options)}.run_forecast(scenario);
}

/// Returns the seconds from `start_time` to each stage of `forecast` that its neap-flood reports.
Json list_forecast_times(const Json& forecast, SystemClock::time_point start_time) {
  const auto get_elapsed_s = [&](SystemClock::time_point time) {
    return round_figure(std::chrono::duration<double>(time - start_time).count());
  };
  Json times;
  const Json reported_times = forecast.value("times_unix_ms", Json::object());
  for (const auto& stage : reported_times.items()) {
    times[stage.key() + "_s"] =
        get_elapsed_s(SystemClock::time_point(std::chrono::milliseconds(stage.value().get<int64_t>())));
  }
  if (reported_times.empty()) {
    const std::filesystem::path directory = forecast.at("output_directory").get<std::string>();
    times["collect_s"] = get_elapsed_s(std::chrono::file_clock::to_sys(last_write_time(directory / "summary.json")));
  }
  return times;
}

class NightWorkload final : public Workload {
 public:
  explicit NightWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<double> measure_costs() override {
    // A host with no site needs the sample's digests too.
    const uint32_t copy_count = std::max(context_.options.get_local_core_count(), 1U);
    const std::vector<ForecastScenario> members = scenarios_.empty()
                                                      ? std::vector{generate_sample_forecast()}
                                                      : generate_timed_members(size_, context_.options.seed);
    std::atomic<double> mean_cost_s = 0;
    run_in_parallel(copy_count, copy_count, [&](size_t copy_index) {
      const Json sample =
          run_sequentially(context_.options, context_.directory, members[copy_index % members.size()], copy_index);
      mean_cost_s +=
          sample.at("useful_cpu_s").get<double>() / get_update_count(sample, "owned_update_count") / copy_count;
      if (copy_index == 0 && scenarios_.empty()) {
        sample_digests_ = hash_forecast_output(sample);
      }
    });
    return {mean_cost_s};
  }

  bool has_costs_that_depend_on_plan() const override { return true; }

  std::vector<double> plan_work(const ClusterResources& resources, HostGroup& hosts) override {
    const Options& options = context_.options;
    size_ = options.has_fixed_forecasts() ? get_fixed_size(options) : fit_size(resources);
    scenarios_ = generate_night(size_, options.seed);
    // Releases up to 0.4.0 have no --no-verify, and run each forecast once.
    if (options.runs_forecasts_twice ||
        FloodCommand{options.installation, context_.directory.get_data_path() / "night"}.has_option("--no-verify")) {
      verification_option_ = options.runs_forecasts_twice ? "--verify" : "--no-verify";
    }
    references_.emplace(options, context_.directory, scenarios_, sample_digests_,
                        hosts.is_leader() || exists(options.cache_file) ? options.cache_file : "");
    if (!options.allows_unverified && !options.is_resumed) {
      references_->compute_on_all_hosts(hosts);
    }
    return *get_final_work();
  }

  void run_workload(const ReadyCluster& cluster, double deadline_s) override {
    const Options& options = context_.options;
    start_time_ = SystemClock::now();
    std::vector<ForecastScenario> scenarios = scenarios_;
    for (ForecastScenario& scenario : scenarios) {
      scenario.settings += fmt::to_string(fmt::join(options.scenario_settings, "\n"));
    }
    const auto initial_addresses = std::span(cluster.addresses).first(context_.schedule.get_initial_site_count());
    FloodCommand command{
        options.installation,
        context_.directory.get_data_path() / "night",
        {fmt::format("--connect={}", fmt::join(initial_addresses, ",")),
         "--key-file=" + cluster.connection.key_file.string(), fmt::format("--timeout={}", options.timeout_s)},
        get_host_cores(options),
        deadline_s};
    if (verification_option_) {
      command.arguments.push_back(*verification_option_);
    }
    result_ = command.run_forecasts(scenarios);
  }

  std::optional<std::vector<double>> get_final_work() const override {
    return {{sum_update_counts(&ForecastReference::owned_update_count, "owned_update_count")}};
  }

  bool verify_answers(const ReadyCluster& /*cluster*/) override {
    digests_.resize(scenarios_.size());
    run_in_parallel(scenarios_.size(), context_.options.core_count,
                    [this](size_t index) { digests_[index] = hash_forecast_output(result_.forecasts.at(index)); });
    for (size_t index = 0; index < scenarios_.size(); ++index) {
      const ForecastReference* reference = references_->find_reference(index);
      if (reference == nullptr) {
        ++unverified_forecast_count_;
        continue;
      }
      const bool has_same_format = reference->report_format == sample_digests_.reports;
      unchecked_report_count_ += has_same_format ? 0 : 1;
      if (digests_[index].results != reference->digests.results ||
          (has_same_format && digests_[index].reports != reference->digests.reports)) {
        print_progress(fmt::format("{} differs from the expected output: its digests are {} and {}",
                                   scenarios_[index].name, digests_[index].results, digests_[index].reports));
        ++wrong_forecast_count_;
      }
    }
    if (unverified_forecast_count_ > 0 && wrong_forecast_count_ == 0) {
      throw std::runtime_error(fmt::format("{} forecasts are unverified: --cache-file lacks their expected output",
                                           unverified_forecast_count_));
    }
    return wrong_forecast_count_ == 0;
  }

  std::vector<Phase> list_phases() const override {
    std::vector<Phase> phases;
    for (const auto& [name, field] : kForecastPhases) {
      Phase& phase = phases.emplace_back(Phase{name});
      for (size_t index = 0; index < result_.forecasts.size(); ++index) {
        if (const Json times = list_forecast_times(result_.forecasts[index], start_time_); times.contains(field)) {
          phase.end_times_s.emplace_back(times[field], scenarios_.at(index).name);
        }
      }
    }
    return phases;
  }

  void add_figures(Json& report) const override {
    const double cell_update_count = sum_update_counts(&ForecastReference::cell_update_count, "cell_update_count");
    if (!digests_.empty()) {
      report["useful_cell_updates_per_s"] = cell_update_count / report["makespan_s"].get<double>();
      add_forecasts(report);
    }
    report["sizes"].update(Json{{"forecast_count", scenarios_.size()},
                                {"member_count", size_.member_count},
                                {"cell_count", std::llround(size_.cell_count)},
                                {"state_bytes", std::llround(size_.get_state_bytes())},
                                {"simulated_s", size_.simulated_s},
                                {"runs_per_forecast", context_.options.runs_forecasts_twice ? 2 : 1},
                                {"scenario_settings", context_.options.scenario_settings},
                                {"useful_cell_update_count", std::llround(cell_update_count)}});
  }

 private:
  NightSize fit_size(const ClusterResources& resources) const {
    const Options& options = context_.options;
    const double work_s = options.task_count ? *options.task_count * options.task_ms / 1e3
                                             : context_.schedule.get_default_work_s(resources.core_count);
    const double site_bytes = std::min(kStateBytesPerSite, resources.memory_bytes_per_site / kMemoryPerStateByte);
    const double default_bytes =
        std::min({kFullStateBytes, site_bytes * options.site_count, get_max_state_bytes(work_s)});
    return size_night(work_s, options.task_ms,
                      options.data_mib ? *options.data_mib * kMebibyte : std::max(default_bytes, kMebibyte));
  }

  /// A forecast without a reference contributes the count `name` of the timed run, or before that an estimate.
  double sum_update_counts(double ForecastReference::*field, const char* name) const {
    double sum = 0;
    for (size_t index = 0; index < scenarios_.size(); ++index) {
      if (const ForecastReference* reference = references_->find_reference(index)) {
        sum += reference->*field;
      } else {
        sum += result_.forecasts.empty() ? scenarios_[index].nominal_work_s * kNominalUpdatesPerS
                                         : get_update_count(result_.forecasts.at(index), name);
      }
    }
    return sum;
  }

  void add_forecasts(Json& report) const {
    uint64_t task_count = 0;
    uint64_t state_bytes = 0;
    uint32_t local_reference_count = 0;
    double reference_cpu_s = 0;
    Json forecasts;
    for (size_t index = 0; index < scenarios_.size(); ++index) {
      const Json& forecast = result_.forecasts.at(index);
      task_count += forecast.at("task_count").get<uint64_t>();
      state_bytes += forecast.value("state_bytes", uint64_t{0});
      if (const ForecastReference* reference = references_->find_reference(index)) {
        local_reference_count += reference->useful_cpu_s == 0 ? 1 : 0;
        reference_cpu_s += reference->useful_cpu_s;
      }
      Json entry = {{"name", scenarios_[index].name}, {"cell_count", std::llround(scenarios_[index].cell_count)}};
      entry.update(list_forecast_times(forecast, start_time_));
      entry.update(Json{{"task_count", forecast.at("task_count")},
                        {"task_time_s", round_figure(forecast.at("cpu_s"))},
                        {"key", get_reference_key(scenarios_[index], sample_digests_)},
                        {"digest", digests_[index].results},
                        {"report_digest", digests_[index].reports}});
      forecasts.push_back(std::move(entry));
    }
    const auto terrain_bytes = static_cast<uint64_t>(size_.cell_count * kTerrainBytesPerCell);
    report.update(
        Json{{"task_count", task_count},
             {"live_state_bytes", state_bytes > 0 ? Json(state_bytes + terrain_bytes) : Json()},
             {"reference_cpu_s", local_reference_count + unverified_forecast_count_ == 0 ? reference_cpu_s : NAN},
             {"report_format", sample_digests_.reports},
             {"client_cpu_s", result_.process_cpu_s},
             {"wrong_forecast_count", wrong_forecast_count_},
             {"unverified_forecast_count", unverified_forecast_count_},
             {"unchecked_report_count", unchecked_report_count_},
             {"local_reference_count", local_reference_count},
             {"forecasts", std::move(forecasts)}});
  }

  WorkloadContext context_;
  OutputDigests sample_digests_;
  std::optional<std::string> verification_option_;
  NightSize size_;
  std::vector<ForecastScenario> scenarios_;
  std::optional<ReferenceSet> references_;
  SystemClock::time_point start_time_;
  FloodResult result_;
  std::vector<OutputDigests> digests_;
  uint32_t wrong_forecast_count_ = 0;
  uint32_t unverified_forecast_count_ = 0;
  uint32_t unchecked_report_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_night_workload(const WorkloadContext& context) {
  return std::make_unique<NightWorkload>(context);
}

void compute_expected_forecasts(const Options& options) {
  const RunDirectory directory(options);
  ReferenceSet(options, directory, generate_night(get_fixed_size(options), options.seed),
               hash_forecast_output(run_sequentially(options, directory, generate_sample_forecast(), 0)),
               options.cache_file)
      .compute_local_share();
}

}  // namespace neap::bench
