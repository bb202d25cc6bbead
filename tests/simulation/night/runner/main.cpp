// The command simulate_night (docs/testing.md).
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "driver/time_table.h"
#include "night/module/tile_model.h"
#include "night/simulated_night.h"
#include "night/simulated_program.h"
#include "parameters/batches.h"
#include "parameters/placement.h"
#include "parameters/replication.h"
#include "parameters/scheduler.h"
#include "parameters/table.h"

namespace neap {
namespace {

using cli::Json;

constexpr size_t kListedForecastCount = 4;
/// Of more stalls than this, only the long ones are listed.
constexpr size_t kMaxListedStallCount = 20;
constexpr double kLongStallS = 2;
constexpr double kSitesPerMember = 420.0 / bench::kNightMemberCount;

struct CommandOptions {
  NightOptions night{
      .benchmark = {.workload = "night", .variant = "mixed", .site_count = 52, .worker_count = 4, .time_scale = 1},
      .forecast = {.halo_size_factor = kFullNightHaloSizeFactor},
      .machine = kFullNightMachine,
      .overlaps_uploads = true,
      .has_distinct_bodies = true};
  std::optional<int> simulated_s;
  std::optional<uint32_t> member_count;
  std::optional<double> link_rtt_ms;
  double cell_fraction = 1;
  std::vector<std::string> timeline_patterns;
  std::map<bench::Action, std::vector<double>> incident_times_s;
  bool is_json = false;
};

void add_options(CLI::App& app, CommandOptions& options) {
  app.option_defaults()->always_capture_default();
  bench::Options& benchmark = options.night.benchmark;
  app.add_option("WORKLOAD", benchmark.workload, "As for neap bench")
      ->check(CLI::IsMember({"night", "member", "join-storm", "drain", "churn", "hot-items"}))
      ->each([&options, &benchmark](const std::string& workload) {
        if (workload != "night" && workload != "member") {
          benchmark.worker_count = 1;
          benchmark.time_scale.reset();
          benchmark.variant = workload == "hot-items" ? "accumulate" : benchmark.variant;
          options.night.machine = kStormMachine;
        }
      });
  app.add_option("--duration", benchmark.duration_s, "join-storm, drain, churn, hot-items: seconds at efficiency 1")
      ->check(CLI::PositiveNumber);
  app.add_option("--task-ms", benchmark.task_ms, "The same: mean task duration")->check(CLI::Range(1.0, 1e4));
  app.add_option("--data-mib", benchmark.data_mib, "join-storm, churn: size of the mesh")->check(CLI::PositiveNumber);
  app.add_option("--sites", benchmark.site_count, "Peak number of sites")->check(CLI::Range(3, 4096));
  app.add_option("--workers", benchmark.worker_count, "Workers and cores of each site")->check(CLI::Range(1, 1024));
  app.add_option("--seed", benchmark.seed, "Generates the forecasts, the schedule and the simulation");
  app.add_flag("!--no-churn", benchmark.has_churn, "All sites start before the run, and none leaves or crashes");
  app.add_option("--crash-interval", benchmark.crash_interval_s, "Seconds between crashes; 0 means none")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--time-scale", benchmark.time_scale, "Multiplies the times of the churn")->check(CLI::PositiveNumber);
  app.add_option("--run-timeout", benchmark.run_timeout_s, "Report after this many simulated seconds of the pool")
      ->check(CLI::PositiveNumber);

  for (const auto& [name, action] : {std::pair("--kill-at", bench::Action::kKill),
                                     {"--freeze-at", bench::Action::kFreeze},
                                     {"--leave-at", bench::Action::kLeave}}) {
    app.add_option(name, options.incident_times_s[action],
                   "Seconds; applies to the busiest site of the largest forecast")
        ->check(CLI::PositiveNumber);
  }

  app.add_option("--set", "NAME=VALUE of a tuning parameter")
      ->delimiter(',')
      ->take_all()
      ->each(parameters::set_parameter);
  app.add_option("--backfill", options.night.backfill_count, "Run the largest forecast and this many of the smallest");
  app.add_option("--length", options.simulated_s, "Seconds of weather (default: that of the night or of member)")
      ->check(CLI::Range(60, 1'000'000));
  app.add_option("--members", options.member_count, "Of each forecast (default: 8 for 420 sites, and in proportion)")
      ->check(CLI::Range(1, flood::kMaxMemberCount));
  app.add_flag("--verify", options.night.forecast.is_verified, "Verifies each forecast, as neap-flood does by default");
  app.add_option("--cell-fraction", options.cell_fraction, "Multiplies the catchments' areas")
      ->check(CLI::Range(1e-3, 1.0));
  app.add_option("--tile-size", options.night.forecast.tile_size, "As in a scenario (default: as neap-flood chooses)")
      ->check(CLI::Range(16, 1664));
  app.add_option("--round-stride", options.night.forecast.round_stride,
                 "Rounds that each simulated round stands for; faster, but less exact")
      ->check(CLI::Range(1, 10));

  MachineModel& machine = options.night.machine;
  app.add_option("--link-mbit", machine.link_mbit, "Bandwidth of each machine")->check(CLI::NonNegativeNumber);
  app.add_option("--link-rtt-ms", options.link_rtt_ms, "Round trip (default: the machines', times the stride)")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--speed-ratio", machine.speed_ratio, "Fastest to slowest machine")->check(CLI::Range(1.0, 100.0));
  app.add_option("--task-slowdown", machine.task_slowdown, "Multiplies the times of all tasks")
      ->check(CLI::PositiveNumber);
  for (const auto& [name, cost_us, help] :
       {std::tuple("--message-cpu-us", &machine.message_cpu_us, "A daemon's, for each message sent or received"),
        {"--kibibyte-cpu-us", &machine.kibibyte_cpu_us, "A daemon's, for each KiB sent or received"},
        {"--task-cpu-us", &machine.task_cpu_us, "A daemon's, for each task"},
        {"--kernel-message-cpu-us", &machine.kernel_message_cpu_us, "The kernel's and the tunnel's, for each message"},
        {"--kernel-kibibyte-cpu-us", &machine.kernel_kibibyte_cpu_us, "The kernel's and the tunnel's, for each KiB"}}) {
    app.add_option(name, *cost_us, help)->check(CLI::NonNegativeNumber);
  }
  app.add_option("--stolen-fraction", machine.stolen_fraction, "The share of each core that the hypervisor takes")
      ->check(CLI::Range(0.0, 0.5));
  app.add_flag("--no-checkpoints{false}", options.night.takes_checkpoints, "Shows what checkpoints cost");
  app.add_option("--daemon-interference", machine.daemon_interference,
                 "Time that busy workers lose for each second of their daemon; 0 models a spare core")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--task-threads", machine.max_thread_count, "Idle cores join a tile's task until it has this many")
      ->check(CLI::Range(1, 64));
  app.add_flag("--no-speculation", options.night.trade_offs.withholds_unsaved_tokens, "As for neap site");
  app.add_option("--timeline", options.timeline_patterns,
                 "Adds the counters whose names contain one of these to the timeline");
  app.add_option("--trace", options.night.trace_patterns, "Prints the fault points whose names contain one of these");
  app.add_flag("--messages", options.night.counts_messages, "Counts the messages and their bytes by type");
  app.add_flag("--json", options.is_json, "Print one JSON object");
}

NightOptions complete_options(const CommandOptions& options) {
  NightOptions night = options.night;
  const bool is_member = night.benchmark.workload == "member";
  night.size = is_member ? bench::kLoneMemberSize : bench::kFullNightSize;
  night.size.simulated_s = options.simulated_s.value_or(night.size.simulated_s);
  for (const auto& [action, times_s] : options.incident_times_s) {
    for (const double time_s : times_s) {
      night.incidents.push_back({time_s, action});
    }
  }
  const auto proportional_count = static_cast<uint32_t>(std::lround(night.benchmark.site_count / kSitesPerMember));
  night.size.member_count = options.member_count.value_or(
      is_member ? 1 : std::clamp<uint32_t>(proportional_count, 1, flood::kMaxMemberCount));
  night.size.cell_count *= options.cell_fraction;
  night.machine.link_rtt_ms = options.link_rtt_ms.value_or(night.machine.link_rtt_ms * night.forecast.round_stride);
  return night;
}

/// Lengthens the runtime's delays and costs that each round pays once, as simulate_night() does with the machine's.
void scale_round_parameters(int round_stride) {
  for (Duration* parameter :
       {&parameters::batch_delay_per_mutation, &parameters::max_batch_delay, &parameters::min_preview_gain,
        &parameters::max_token_delay, &parameters::time_slice, &parameters::min_backfill_time,
        &parameters::backfill_retry_delay, &parameters::replay_stall_time, &parameters::receipt_delay}) {
    *parameter *= round_stride;
  }
  parameters::placement_model.token_cpu_s *= round_stride;
  parameters::placement_model.default_work_s *= round_stride;
}

/// Returns `value` with three digits and a metric prefix. If `name` is that of nanoseconds, it returns seconds.
std::string format_figure(std::string_view name, double value) {
  value /= name.ends_with("_ns") || name.ends_with("_ns_per_s") ? 1e9 : 1;
  constexpr std::array kPrefixes = {"", "k", "M", "G", "T"};
  size_t index = 0;
  for (; value >= 999.5 && index + 1 < kPrefixes.size(); ++index) {
    value /= 1e3;
  }
  return fmt::format("{:.3g}{}", value, kPrefixes[index]);
}

void print_figures(std::string_view title, const Json& figures) {
  fmt::print("{}:", title);
  for (const auto& figure : figures.items()) {
    if (const double value = figure.value().is_object() ? figure.value().at("peak") : figure.value(); value > 0) {
      fmt::print(" {}={}{}", figure.key(), format_figure(figure.key(), value),
                 figure.key().ends_with("_ns") ? "s" : "");
    }
  }
  fmt::print("\n");
}

void print_timeline(const Json& timeline, std::vector<std::string> patterns) {
  patterns.insert(patterns.end(),
                  {"end_s", "online_cores", "run_time_ns", "network_sent_bytes", "migrated_item_count"});
  for (const auto& series : timeline.items()) {
    if (std::ranges::any_of(patterns,
                            [&](const std::string& text) { return series.key().find(text) != std::string::npos; })) {
      fmt::print("{:28}", series.key());
      for (size_t index = 1; index < series.value().size(); index += 2) {
        const double value = series.value()[index];
        const double mean = (series.value()[index - 1].get<double>() + value) / 2;
        fmt::print(" {:>5}", format_figure(series.key(), series.key() == "end_s" ? value : mean));
      }
      fmt::print("\n");
    }
  }
}

void print_forecasts(std::string_view title, std::span<const Json> forecasts) {
  fmt::print("{} forecasts (submit/finish/collect s, shards):", title);
  for (const Json& forecast : forecasts.first(std::min(forecasts.size(), kListedForecastCount))) {
    fmt::print(" {} {:.0f}/{:.0f}/{:.0f} {};", forecast.value("name", ""), forecast.value("submit_s", NAN),
               forecast.value("finish_s", NAN), forecast.value("collect_s", NAN), forecast.value("shard_count", 0));
  }
  fmt::print("\n");
}

void print_stalls(const Json& stalls) {
  double total_s = 0;
  fmt::print("stalls of the largest forecast (begin+duration s):");
  for (const Json& stall : stalls) {
    const double duration_s = stall.value("duration_s", 0.0);
    total_s += duration_s;
    if (stalls.size() <= kMaxListedStallCount || duration_s >= kLongStallS) {
      fmt::print(" {:.1f}+{:.2f}", stall.value("begin_s", 0.0), duration_s);
    }
  }
  fmt::print("; total {:.1f} s\n", total_s);
}

void print_report(const Json& report, const std::vector<std::string>& timeline_patterns) {
  const auto get_figure = [&](const char* name) { return report.at(name).get<double>(); };
  const double work_s = get_figure("sequential_cpu_s");
  fmt::print(
      "simulated: efficiency {:.1f}% in {:.1f} s; busy {:.1f}%; useful {:.0f} s; task/sequential {:.2f}; daemon {:.0f} "
      "s; "
      "sent {:.1f} GB, {:.1f} MB a useful s; moved {} items\n",
      100 * get_figure("efficiency"), get_figure("makespan_s"),
      100 * get_figure("worker_busy_s") / get_figure("online_core_s"), work_s, get_figure("worker_busy_s") / work_s,
      get_figure("daemon_cpu_s"), get_figure("sent_bytes") / 1e9, get_figure("sent_bytes") / 1e6 / work_s,
      report.at("counters").value("migrated_item_count", 0));
  for (const Json& error : report.at("errors")) {
    fmt::print("error: {}\n", error.get<std::string>());
  }
  fmt::print("{}", bench::format_time_table(report.at("time_table")));
  print_figures("counters", report.at("counters"));
  print_figures("gauge peaks", report.at("gauges"));
  print_timeline(report.at("coarse_timeline"), timeline_patterns);
  fmt::print("first commit, s: {}\nmessages of a site, a second: {}\n", report.at("first_commit_s").dump(),
             report.at("per_site").at("messages_per_s").dump());
  for (const Json& type : report.value("messages", Json::array())) {
    fmt::print("{:>7} messages {:>7}B {:>7} to one site  {}\n", format_figure("", type.at("count")),
               format_figure("", type.at("byte_count")), format_figure("", type.at("max_site_count")),
               type.value("type", ""));
  }
  if (!report.contains("forecasts")) {
    return;
  }
  print_stalls(report.at("stalls"));
  std::vector<Json> forecasts = report.at("forecasts");
  print_forecasts("largest", forecasts);
  std::ranges::sort(forecasts, std::greater(),
                    [](const Json& forecast) { return forecast.value("collect_s", INFINITY); });
  print_forecasts("last", forecasts);
  fmt::print("median collect {:.0f} s\n", forecasts[forecasts.size() / 2].value("collect_s", NAN));
}

}  // namespace
}  // namespace neap

int main(int argc, char** argv) try {
  CLI::App app("Simulates the night of neap bench: by default, an eighth of the night.");
  neap::CommandOptions options;
  neap::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  neap::scale_round_parameters(options.night.forecast.round_stride);
  const neap::NightOptions night = neap::complete_options(options);
  const neap::cli::Json report =
      night.benchmark.runs_forecasts() ? neap::simulate_night(night) : neap::simulate_program(night);
  if (options.is_json) {
    fmt::print("{}\n", report.dump());
  } else {
    neap::print_report(report, options.timeline_patterns);
  }
  return report.at("correct") ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  fmt::print(stderr, "simulate_night: {}\n", error.what());
  return EXIT_FAILURE;
}
