#include "tool/hydrographs.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <numeric>

#include "tool/location.h"

namespace flood {
namespace {

/// A spreadsheet would evaluate "=A1", and convert "0731" or "3-4", so such text gets a leading apostrophe.
std::string quote_csv_text(const std::string& text) {
  if (text.empty()) {
    return text;
  }
  const bool starts_with_letter = u_isalpha(icu::UnicodeString::fromUTF8(text).char32At(0)) != 0;
  return fmt::format("\"{}{}\"", starts_with_letter ? "" : "'", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

/// Excel needs a byte-order mark to read text that is not ASCII.
std::string select_byte_order_mark(const Scenario& scenario) {
  const auto is_ascii = [](const Gauge& gauge) { return std::ranges::all_of(gauge.name, absl::ascii_isascii); };
  return std::ranges::all_of(scenario.gauges, is_ascii) ? "" : "\uFEFF";
}

std::string format_time_fields(const Scenario& scenario, double time_s) {
  return fmt::format("{:.10g},{}", time_s, scenario.start_time ? format_timestamp(*scenario.start_time, time_s) : "");
}

/// `peaks_m` has each member's peak depth so far. The result's probability may be 0.
FloodWarning evaluate_warning(const Forecast& forecast, const EnsembleSeries& peaks_m, double warning_depth_m) {
  FloodWarning warning{.warning_depth_m = warning_depth_m};
  int exceedance_count = 0;
  for (const std::vector<double>& member_m : peaks_m) {
    warning.max_depth_m = std::max(warning.max_depth_m, member_m.back());
    if (const auto first = std::ranges::upper_bound(member_m, warning_depth_m); first != member_m.end()) {
      const double time_s = static_cast<double>(first - member_m.begin()) * forecast.outflow_interval_s;
      warning.earliest_time_s = std::min(time_s, warning.earliest_time_s.value_or(time_s));
      ++exceedance_count;
    }
  }
  warning.probability = static_cast<double>(exceedance_count) / forecast.member_count;
  return warning;
}

/// Permanent water is not counted.
FloodedAreas measure_flooded_areas(const Forecast& forecast, const ResultRaster& exceedance) {
  const Grid& grid = forecast.grid;
  const double cell_area_m2 = grid.cell_width_m * grid.cell_height_m;
  RasterReader reader(exceedance);
  FloodedAreas areas;
  std::vector<float> fractions(grid.column_count);
  for (int row = 0; row < grid.row_count; ++row) {
    std::ranges::copy(reader.read_next_row(), fractions.begin());
    for (const WaterRun& run : select_runs(forecast.permanent_water, {row, row + 1})) {
      std::fill_n(&fractions[run.columns.begin], run.columns.get_length(), 0);
    }
    int any_count = 0;
    int half_count = 0;
    int all_count = 0;
    for (const float fraction : fractions) {
      any_count += static_cast<int>(fraction > 0);
      half_count += static_cast<int>(fraction >= 0.5F);
      all_count += static_cast<int>(fraction >= 1);
    }
    areas.any_member_m2 += any_count * cell_area_m2;
    areas.half_of_members_m2 += half_count * cell_area_m2;
    areas.all_members_m2 += all_count * cell_area_m2;
  }
  return areas;
}

}  // namespace

double get_interval_end_s(const Forecast& forecast, size_t interval) {
  return std::min(static_cast<double>(interval + 1) * forecast.outflow_interval_s, forecast.duration_s);
}

double convert_to_cubic_metres(const Grid& grid, uint64_t volume) {
  return convert_to_metres(static_cast<double>(volume)) * grid.cell_width_m * grid.cell_height_m;
}

EnsembleSeries list_outflows(const Forecast& forecast, const ForecastResult& result) {
  EnsembleSeries series;
  for (const MemberTotals& member : result.members) {
    std::vector<double>& values = series.emplace_back();
    for (const int64_t volume : member.outflow_volumes) {
      const double start_s = static_cast<double>(values.size()) * forecast.outflow_interval_s;
      const double length_s = std::min(forecast.outflow_interval_s, forecast.duration_s - start_s);
      values.push_back(length_s > 0 ? convert_to_cubic_metres(forecast.grid, volume) / kOutflowShareCount / length_s
                                    : 0);
    }
  }
  return series;
}

EnsembleSeries list_gauge_values(const Forecast& forecast, const ForecastResult& result, size_t gauge_index,
                                 GaugeQuantity quantity) {
  const size_t interval_count = forecast.get_outflow_interval_count();
  EnsembleSeries series;
  for (const MemberTotals& member : result.members) {
    std::vector<double>& values = series.emplace_back(interval_count);
    std::ranges::transform(std::span(member.gauge_samples)
                               .subspan(get_series_index(gauge_index, quantity) * interval_count, interval_count),
                           values.begin(), convert_to_metres);
    if (quantity == GaugeQuantity::kPeakRise) {
      std::partial_sum(values.begin(), values.end(), values.begin());
    }
  }
  return series;
}

std::vector<FloodWarning> list_flood_warnings(const Scenario& scenario, const ForecastResult& result) {
  const Forecast& forecast = scenario.forecast;
  std::vector<FloodWarning> warnings;
  for (size_t gauge_index = 0; gauge_index < scenario.gauges.size(); ++gauge_index) {
    const Gauge& gauge = scenario.gauges[gauge_index];
    const EnsembleSeries peaks_m = list_gauge_values(forecast, result, gauge_index, GaugeQuantity::kPeakRise);
    for (size_t index = gauge.warning_depths_m.size(); index-- > 0;) {
      warnings.emplace_back(evaluate_warning(forecast, peaks_m, gauge.warning_depths_m[index])).gauge_name = gauge.name;
    }
  }
  EnsembleSeries peaks_m;
  for (const MemberTotals& member : result.members) {
    peaks_m.push_back({convert_to_metres(member.max_flood_depth)});
  }
  for (size_t index = forecast.warning_depths_m.size(); index-- > 0;) {
    FloodWarning& warning =
        warnings.emplace_back(evaluate_warning(forecast, peaks_m, forecast.warning_depths_m[index]));
    warning.earliest_time_s.reset();
    warning.areas = measure_flooded_areas(forecast, result.layers[get_exceedance_layer_index(forecast, index)]);
  }
  std::erase_if(warnings, [](const FloodWarning& warning) { return warning.probability == 0; });
  return warnings;
}

std::vector<std::pair<std::string, double>> list_outflow_shares(const Scenario& scenario,
                                                                const ForecastResult& result) {
  __int128_t total = 0;
  std::array<__int128_t, kEdgeCount> edge_totals = {};
  for (const MemberTotals& member : result.members) {
    if (member.edge_outflow_volumes.size() != kEdgeCount) {
      return {};
    }
    total += std::accumulate(member.outflow_volumes.begin(), member.outflow_volumes.end(), __int128_t{0}) /
             kOutflowShareCount;
    std::ranges::transform(edge_totals, member.edge_outflow_volumes, edge_totals.begin(), std::plus());
  }
  const auto get_share = [&](__int128_t volume) {
    return total == 0 ? 0 : static_cast<double>(volume) / static_cast<double>(total);
  };
  std::vector<std::pair<std::string, double>> shares;
  for (const std::string_view name : kEdgeNames) {
    const auto [column, row] = get_edge_normal(scenario.terrain, name);
    shares.emplace_back(name,
                        get_share(edge_totals[get_edge_index(column != 0 ? Axis::kX : Axis::kY, column + row > 0)]));
  }
  shares.emplace_back("stages",
                      get_share(std::accumulate(edge_totals.begin(), edge_totals.end(), total, std::minus())));
  return shares;
}

std::string format_outflow_shares(const Scenario& scenario, const ForecastResult& result) {
  std::vector<std::string> parts;
  for (const auto& [name, share] : list_outflow_shares(scenario, result)) {
    if (share > 0) {
      parts.push_back(fmt::format("{} {:.1f}%", name, 100 * share));
    }
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_outflow_csv(const Forecast& forecast, const ForecastResult& result) {
  const EnsembleSeries outflows = list_outflows(forecast, result);
  std::string text = "time_s";
  for (size_t index = 0; index < outflows.size(); ++index) {
    text += fmt::format(",member_{}_m3_per_s", index);
  }
  for (size_t interval = 0; interval < forecast.get_outflow_interval_count(); ++interval) {
    text += fmt::format("\n{:.10g}", static_cast<double>(interval) * forecast.outflow_interval_s);
    for (const std::vector<double>& member : outflows) {
      text += fmt::format(",{:.7g}", member[interval]);
    }
  }
  return text + "\n";
}

std::string format_gauges_csv(const Scenario& scenario, const ForecastResult& result) {
  std::string text =
      select_byte_order_mark(scenario) + "gauge,member,time_s,timestamp,depth_m,level_m,discharge_m3_per_s\n";
  for (size_t gauge_index = 0; gauge_index < scenario.gauges.size(); ++gauge_index) {
    const Gauge& gauge = scenario.gauges[gauge_index];
    const std::string name = quote_csv_text(gauge.name);
    const EnsembleSeries depths_m = list_gauge_values(scenario.forecast, result, gauge_index, GaugeQuantity::kDepth);
    const EnsembleSeries discharges =
        list_gauge_values(scenario.forecast, result, gauge_index, GaugeQuantity::kDischarge);
    for (size_t member = 0; member < depths_m.size(); ++member) {
      for (size_t interval = 0; interval < depths_m[member].size(); ++interval) {
        const double depth_m = depths_m[member][interval];
        text += fmt::format("{},{},{},{:.4f},{:.4f},{}\n", name, member,
                            format_time_fields(scenario, get_interval_end_s(scenario.forecast, interval)), depth_m,
                            gauge.elevation_m + depth_m,
                            gauge.has_discharge ? fmt::format("{:.4f}", discharges[member][interval]) : "");
      }
    }
  }
  return text;
}

std::string format_warnings_csv(const Scenario& scenario, std::span<const FloodWarning> warnings) {
  std::string text = select_byte_order_mark(scenario) +
                     "gauge,warning_depth_m,probability,max_depth_m,earliest_time_s,earliest_timestamp,area_m2,"
                     "half_of_members_area_m2,all_members_area_m2\n";
  for (const FloodWarning& warning : warnings) {
    text += fmt::format("{},{},{:.4g},{:.4f},{},{}\n", quote_csv_text(warning.gauge_name), warning.warning_depth_m,
                        warning.probability, warning.max_depth_m,
                        warning.earliest_time_s ? format_time_fields(scenario, *warning.earliest_time_s) : ",",
                        warning.areas ? fmt::format("{:.0f},{:.0f},{:.0f}", warning.areas->any_member_m2,
                                                    warning.areas->half_of_members_m2, warning.areas->all_members_m2)
                                      : ",,");
  }
  return text;
}

}  // namespace flood
