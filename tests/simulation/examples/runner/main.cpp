// simulate_example: prints the simulated efficiency of an example program.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "examples/simulated_example.h"
#include "parameters/table.h"

int main(int argc, char** argv) try {
  neap::ExampleOptions options;
  bool prints_counters = false;
  CLI::App app("Simulates `neap bench example` on one-core sites.");
  app.option_defaults()->always_capture_default();
  app.add_option("EXAMPLE", options.name)->required()->check(CLI::IsMember(neap::bench::kExampleNames));
  app.add_option("--sites", options.site_count)->check(CLI::Range(2, 4096));
  app.add_option("--duration", options.duration_s, "Seconds at efficiency 1")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_option("--link-mbit", options.link_mbit)->check(CLI::PositiveNumber);
  app.add_option("--link-rtt-ms", options.link_rtt_ms)->check(CLI::PositiveNumber);
  app.add_option("--message-cpu-us", options.message_cpu_us)->check(CLI::NonNegativeNumber);
  app.add_option("--kibibyte-cpu-us", options.kibibyte_cpu_us)->check(CLI::NonNegativeNumber);
  app.add_option("--speed-ratio", options.speed_ratio, "Of the fastest site to the slowest")
      ->check(CLI::PositiveNumber);
  app.add_option("--set", "NAME=VALUE of a tuning parameter")
      ->delimiter(',')
      ->take_all()
      ->each(neap::parameters::set_parameter);
  app.add_flag("--counters", prints_counters, "Also print the sums of the sites' counters");
  CLI11_PARSE(app, argc, argv);
  const neap::ExampleReport report = neap::simulate_example(options);
  fmt::print("{}: efficiency {:.3f}, roofline {:.3f}, makespan {:.2f} s, sent {:.0f} MB\nbusy: {:.2f}\n", options.name,
             report.efficiency, report.roofline, report.makespan_s, report.sent_bytes / 1e6,
             fmt::join(report.busy_fractions, " "));
  for (const auto& [name, value] : report.counters) {
    if (prints_counters && value != 0) {
      fmt::print("{} {}\n", name, value);
    }
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "simulate_example: {}\n", error.what());
  return 1;
}
