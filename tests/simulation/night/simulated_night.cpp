#include "night/simulated_night.h"

#include <fmt/format.h>

#include "night/simulated_pool.h"
#include "night/stall_recorder.h"
#include "tool/pool_size.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using cli::Json;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kMinStallDuration = 100ms;
/// neap-flood uploads this many of the night's smallest forecasts first, and then the others by decreasing size.
constexpr size_t kEarlyForecastCount = 5;

std::vector<bench::ForecastScenario> select_scenarios(const NightOptions& options) {
  std::vector<bench::ForecastScenario> scenarios = bench::generate_night(options.size, options.benchmark.seed);
  if (options.backfill_count && *options.backfill_count < scenarios.size()) {
    scenarios.erase(scenarios.begin() + 1, scenarios.end() - static_cast<ptrdiff_t>(*options.backfill_count));
  }
  return scenarios;
}

class SimulatedNight {
 public:
  explicit SimulatedNight(const NightOptions& options)
      : options_(options),
        scenarios_(select_scenarios(options)),
        pool_(
            options,
            [this](Executor& executor, EventLoop& loop, const WorkerModel& model) {
              return std::make_unique<PlaceholderExecutor>(executor, loop, model, bodies_, options_.forecast);
            },
            std::bind_front(&StallRecorder::wrap_executor, &stall_recorder_)) {}

  Json run_night() {
    pool_.start_schedule(bench::sum_nominal_work_s(scenarios_));
    for (const Incident& incident : options_.incidents) {
      simulator_.schedule_timer(convert_seconds(incident.time_s), [this, incident] {
        pool_.apply_incident(stall_recorder_.find_busiest_host(), incident.action);
      });
    }
    pool_.run_workload([this] {
      submit_forecasts();
      collect_forecasts();
    });
    return build_report();
  }

 private:
  /// As neap-flood's, which knows only the initial sites.
  flood::TilingOptions make_tiling_options() const {
    flood::TilingOptions tiling_options{.is_in_batch = scenarios_.size() > 1};
    if (tiling_options.is_in_batch && options_.forecast.is_verified) {
      for (const bench::ForecastScenario& scenario : scenarios_) {
        tiling_options.verified_batch_cell_count += scenario.cell_count;
      }
      tiling_options.count_pool_tiles = [this] {
        return flood::count_pool_tiles(std::vector(bench::Schedule(options_.benchmark).get_initial_site_count(),
                                                   SiteStatus{.worker_count = options_.benchmark.worker_count}));
      };
    }
    return tiling_options;
  }

  void submit_forecasts() {
    if (options_.overlaps_uploads) {
      client_.skip_third_copy_wait();
    }
    const flood::TilingOptions tiling_options = make_tiling_options();
    const size_t early_count = std::min(kEarlyForecastCount, scenarios_.size());
    for (size_t position = 0; position < scenarios_.size(); ++position) {
      const size_t index = position < early_count ? scenarios_.size() - 1 - position : position - early_count;
      forecasts_[index] = {{"name", scenarios_[index].name}, {"upload_s", pool_.get_elapsed_s()}};
      const Submission submission = make_modelled_submission(scenarios_[index], options_.forecast, tiling_options);
      const ProgramUid program = client_.submit_program(submission);
      if (index == 0) {
        stall_recorder_.start_recording(simulator_, program);
      }
      pending_programs_[format_uid(program)] = {program, index};
      forecasts_[index]["submit_s"] = pool_.get_elapsed_s();
    }
  }

  void collect_forecasts() {
    while (!pending_programs_.empty()) {
      if (pool_.is_past_timeout()) {
        throw std::runtime_error(fmt::format("{} forecasts are unfinished at the timeout", pending_programs_.size()));
      }
      simulator_.run_for(kPollInterval);
      for (const ProgramInfo& info : list_programs(client_)) {
        if (info.has_ended()) {
          collect_forecast(info);
        }
      }
    }
  }

  void collect_forecast(const ProgramInfo& info) {
    const auto [program, index] = pending_programs_.at(info.id);
    if (info.state != ProgramInfo::State::kSucceeded) {
      throw std::runtime_error(fmt::format("{} failed: {}", info.name, info.error));
    }
    const double finish_s =
        pool_.get_elapsed_s() - static_cast<double>(simulator_.get_unix_time_ms() - info.end_unix_ms) / 1e3;
    double work_s = 0;
    read_output(client_, program, [&](std::string_view key, std::string_view value) {
      work_s += get_useful_work_s(options_.forecast, key, value) * options_.machine.sequential_slowdown;
    });
    forecasts_[index].update(Json{{"finish_s", finish_s},
                                  {"collect_s", pool_.get_elapsed_s()},
                                  {"task_count", info.task_count},
                                  {"sequential_cpu_s", work_s},
                                  {"shard_count", info.shard_count},
                                  {"is_verified", info.is_verified},
                                  {"attempt_number", info.attempt_number}});
    remove_program(client_, program);
    pending_programs_.erase(info.id);
  }

  Json build_report() const {
    double work_s = pool_.has_errors() ? NAN : 0;
    for (size_t index = 0; !pool_.has_errors() && index < forecasts_.size(); ++index) {
      work_s += forecasts_[index].at("sequential_cpu_s").get<double>();
    }
    std::vector<bench::Phase> phases;
    for (const auto& [name, field] :
         {std::pair("inputs_uploaded", "submit_s"), {"results_saved", "finish_s"}, {"files_written", "collect_s"}}) {
      bench::Phase& phase = phases.emplace_back(bench::Phase{name});
      for (const Json& forecast : forecasts_) {
        if (forecast.contains(field)) {
          phase.end_times_s.emplace_back(forecast.at(field), forecast.at("name"));
        }
      }
    }
    Json report = pool_.build_report(work_s, phases);
    report["forecasts"] = forecasts_;
    report["stalls"] = Json::array();
    for (const auto& [begin_time, duration] : stall_recorder_.get_stalls()) {
      report["stalls"].push_back({{"begin_s", (begin_time - start_time_) / 1.0s}, {"duration_s", duration / 1.0s}});
    }
    return report;
  }

  const NightOptions& options_;
  std::vector<bench::ForecastScenario> scenarios_;
  ModelledBodies bodies_{abi::kMaxItemBytes, options_.has_distinct_bodies};
  StallRecorder stall_recorder_{kMinStallDuration * options_.forecast.round_stride};
  SimulatedPool pool_;
  Simulator& simulator_ = pool_.get_simulator();
  SimulatedClient& client_ = pool_.get_client();
  TimePoint start_time_ = simulator_.get_time();
  /// By ProgramInfo::id, each program that has not been collected, and its index in `scenarios_`.
  std::map<std::string, std::pair<ProgramUid, size_t>> pending_programs_;
  std::vector<Json> forecasts_ = std::vector<Json>(scenarios_.size(), Json::object());
};

}  // namespace

Json simulate_night(const NightOptions& options) { return SimulatedNight(options).run_night(); }

}  // namespace neap
