// One neap-flood process on host 0 generates the terrain, submits all forecasts and writes their output files.
#include <fmt/format.h>

#include "driver/flood_command.h"
#include "driver/night_reference.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr double kFullStateBytes = 40e9;
constexpr double kStateBytesPerSite = kFullStateBytes / 420;
/// Two replicas, items in transit, the output, and a reserve.
constexpr double kMemoryPerStateByte = 6;

class NightWorkload final : public Workload {
 public:
  explicit NightWorkload(const WorkloadContext& context) : context_(context) {}

  std::vector<double> measure_costs() override {
    const uint32_t core_count = context_.options.get_local_core_count();
    const ForecastScenario scenario = timed_member_.value_or(generate_sample_forecast());
    std::atomic<double> mean_cost_s = 0;
    run_in_parallel(core_count, core_count, [&](size_t copy) {
      const Json sample =
          run_flood_sequentially(context_.directory.get_data_path() / fmt::format("sample-{}", copy), scenario, 1);
      mean_cost_s +=
          sample.at("useful_cpu_s").get<double>() / sample.at("owned_update_count").get<double>() / core_count;
      if (copy == 0) {
        sample_digest_ = hash_forecast_output(sample);
      }
    });
    return {mean_cost_s};
  }

  bool has_costs_that_depend_on_plan() const override { return true; }

  std::vector<double> plan_work(const ClusterResources& resources, HostGroup& hosts) override {
    const Options& options = context_.options;
    const double work_s = options.task_count ? *options.task_count * options.task_ms / 1e3
                                             : context_.schedule.get_default_work_s(resources.core_count);
    const double site_bytes = std::min(kStateBytesPerSite, resources.memory_bytes_per_site / kMemoryPerStateByte);
    const double default_bytes =
        std::min({kFullStateBytes, site_bytes * options.site_count, get_max_state_bytes(work_s)});
    size_ = size_night(work_s, options.task_ms,
                       options.data_mib ? *options.data_mib * kMebibyte : std::max(default_bytes, kMebibyte));
    scenarios_ = generate_night(size_, options.seed);
    timed_member_ = select_timed_member(scenarios_, work_s);
    references_ = obtain_references(context_, hosts, scenarios_, sample_digest_, options.timeout_s + work_s);
    double owned_update_count = 0;
    for (const ForecastReference& reference : references_) {
      owned_update_count += reference.owned_update_count;
      reference_cpu_s_ += reference.useful_cpu_s;
      cell_update_count_ += reference.cell_update_count;
    }
    return {owned_update_count};
  }

  void run_workload(const ReadyCluster& cluster, double deadline_s) override {
    const auto initial_addresses = std::span(cluster.addresses).first(context_.schedule.get_initial_site_count());
    result_ = run_flood(
        context_.directory.get_data_path() / "night", scenarios_,
        {fmt::format("--connect={}", fmt::join(initial_addresses, ",")),
         "--key-file=" + cluster.connection.key_file.string(), fmt::format("--timeout={}", context_.options.timeout_s)},
        deadline_s);
  }

  bool verify_answers(const ReadyCluster& /*cluster*/) override {
    run_in_parallel(scenarios_.size(), context_.options.core_count, [this](size_t index) {
      if (const std::string digest = hash_forecast_output(result_.forecasts.at(index));
          digest != references_[index].output_digest) {
        print_progress(fmt::format("{} differs from the sequential program's output: its digest is {}",
                                   scenarios_[index].name, digest));
        ++wrong_forecast_count_;
      }
    });
    return wrong_forecast_count_ == 0;
  }

  void add_figures(Json& report) const override {
    if (!result_.forecasts.empty()) {
      uint64_t task_count = 0;
      for (const Json& forecast : result_.forecasts) {
        task_count += forecast.at("task_count").get<uint64_t>();
      }
      report.update(Json{{"task_count", task_count},
                         {"useful_cell_updates_per_s", cell_update_count_ / report["makespan_s"].get<double>()},
                         {"reference_cpu_s", reference_cpu_s_},
                         {"client_cpu_s", result_.process_cpu_s},
                         {"wrong_forecast_count", wrong_forecast_count_.load()}});
    }
    report["sizes"].update(Json{{"forecast_count", scenarios_.size()},
                                {"cell_count", std::llround(size_.cell_count)},
                                {"state_bytes", std::llround(size_.get_state_bytes())},
                                {"simulated_s", size_.simulated_s},
                                {"useful_cell_update_count", std::llround(cell_update_count_)}});
  }

 private:
  WorkloadContext context_;
  std::string sample_digest_;
  NightSize size_;
  std::vector<ForecastScenario> scenarios_;
  std::optional<ForecastScenario> timed_member_;
  std::vector<ForecastReference> references_;
  double cell_update_count_ = 0;
  double reference_cpu_s_ = 0;
  FloodResult result_;
  std::atomic<uint32_t> wrong_forecast_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_night_workload(const WorkloadContext& context) {
  return std::make_unique<NightWorkload>(context);
}

}  // namespace neap::bench
