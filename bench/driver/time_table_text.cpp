// The time table as text.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "driver/time_table.h"

namespace neap::bench {
namespace {

using cli::Json;

std::string format_name(const std::string& name) { return absl::StrReplaceAll(name, {{"_", " "}}); }

/// Returns "-" for a figure that does not exist.
std::string format_number(const Json& value, int decimal_count, double factor = 1, std::string_view unit = "") {
  return value.is_number() && std::isfinite(value.get<double>())
             ? fmt::format("{:.{}f}{}", value.get<double>() * factor, decimal_count, unit)
             : "-";
}

std::string format_time(const Json& time_s) {
  return format_number(time_s, time_s.is_number() && time_s.get<double>() < 10 ? 2 : 1, 1, " s");
}

std::string format_share(const Json& share) { return format_number(share, 1, 100, "%"); }

std::string format_bytes(const Json& bytes) {
  return bytes.get<double>() < 1e10 ? format_number(bytes, 1, 1e-6, " MB") : format_number(bytes, 1, 1e-9, " GB");
}

std::string format_row(std::string_view label, const std::vector<std::string>& cells, std::string_view remark = "") {
  return fmt::format("{:<26}{:>12}{}{}\n", label, fmt::join(cells, ""), remark.empty() ? "" : "  ", remark);
}

std::string format_limit(const Json& table) {
  std::string text = format_row("Makespan", {format_time(table["makespan_s"])});
  const auto format_limit_row = [&](const char* name, uint32_t execution_count) {
    return format_row("Limit", {format_time(table[name])},
                      fmt::format("when the cores online add up to {} x {} of sequential CPU time", execution_count,
                                  format_time(table["sequential_cpu_s"])));
  };
  text += format_limit_row("limit_s", table["execution_count"]);
  if (table["execution_count"] > 1) {
    text += format_limit_row("one_execution_limit_s", 1);
  }
  return text + format_row("Makespan over the limit", {format_number(table["makespan_to_limit"], 2)}) +
         format_row("Long tail", {format_time(table["long_tail_s"])}, "from 90% of the sites finishing to the end");
}

std::string format_phases(const Json& phases) {
  std::vector<std::pair<double, std::string>> rows;
  for (const auto& entry : phases.items()) {
    const Json& phase = entry.value();
    rows.emplace_back(phase["last_s"], format_row("  " + format_name(entry.key()),
                                                  {phase["count"].dump(), format_time(phase["half_s"]),
                                                   format_time(phase["p90_s"]), format_time(phase["last_s"])},
                                                  phase["last"].get<std::string>()));
  }
  std::ranges::sort(rows);
  std::string text = format_row("Phase", {"count", "half", "90%", "last"});
  for (const auto& [last_s, row] : rows) {
    text += row;
  }
  return text;
}

std::string format_periods(const Json& table) {
  const Json& periods = table["periods"];
  std::vector<std::string> names;
  for (const auto& period : periods.items()) {
    names.push_back(period.key() == "up_to_90" ? "up to 90%" : format_name(period.key()));
  }
  const auto format_figure = [&](const std::string& label, const std::string& pointer, auto format_cell) {
    std::vector<std::string> cells;
    for (const Json& period : periods) {
      cells.push_back(format_cell(period.at(Json::json_pointer(pointer))));
    }
    return format_row("  " + label, cells);
  };
  std::string text = format_row("Period", names) + format_figure("from", "/begin_s", format_time) +
                     format_figure("to", "/end_s", format_time);
  const auto add_shares = [&](const char* group, const std::string& heading) {
    text += heading + "\n";
    for (const auto& share : periods.front()[group].items()) {
      text += format_figure(format_name(share.key()), fmt::format("/{}/{}", group, share.key()), format_share);
    }
  };
  add_shares("cores", table["spare_core_count"] == 0
                          ? "CPU time of the cores online"
                          : fmt::format("CPU time of the cores online; with {} spare cores, the sum can exceed 100%",
                                        table["spare_core_count"].dump()));
  add_shares("workers", "Elapsed time of the workers: in tasks, in audits and retries, and idle by cause");
  add_shares("devices", fmt::format("Devices busy, with links of {} Mbit/s", format_number(table["link_mbit"], 0)));
  return text;
}

std::string format_totals(const Json& table) {
  std::string text = "For each sequential second and execution\n";
  for (const auto& cost : table["per_sequential_s"].items()) {
    text +=
        format_row("  " + format_name(cost.key()),
                   {cost.key().ends_with("_bytes") ? format_number(cost.value(), 2, 1e-6, " MB")
                                                   : format_number(cost.value(), cost.key().ends_with("_s") ? 3 : 0)});
  }
  text += "\nBytes: all that were sent, and each kind before packing; the flushes are part of background and log\n";
  for (const auto& kind : table["bytes"].items()) {
    text += format_row("  " + format_name(kind.key()), {format_bytes(kind.value())});
  }
  return text;
}

std::string format_last_sites(const Json& table) {
  std::string text = format_row("Last sites", {"from", "to", "in tasks", "speed", "hypervisor", "link"});
  for (const Json& site : table["last_sites"]) {
    text += format_row(
        fmt::format("  site {} on host {}", site["site"].dump(), site["host"].dump()),
        {format_time(site["begin_s"]), format_time(site["finish_s"]), format_share(site["workers"]["tasks"]),
         format_number(site["relative_speed"], 2), format_share(site["hypervisor"]), format_share(site["link"])},
        site["reason"].get<std::string>());
  }
  text += "Most bytes sent in the long tail\n";
  for (const Json& sender : table["tail_senders"]) {
    text += format_row("  site " + sender["site"].dump(), {format_bytes(sender["sent_bytes"])});
  }
  return text;
}

}  // namespace

std::string format_time_table(const Json& table) {
  return fmt::format("{}\n{}\n{}\n{}\n{}", format_limit(table), format_phases(table["phases"]), format_periods(table),
                     format_totals(table), format_last_sites(table));
}

}  // namespace neap::bench
