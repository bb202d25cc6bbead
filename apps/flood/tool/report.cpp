#include "tool/report.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "tool/coordinates.h"
#include "tool/ensemble_plot.h"
#include "tool/html_text.h"
#include "tool/map_frame.h"
#include "tool/map_image.h"
#include "tool/result_files.h"

namespace flood {
namespace {

constexpr std::string_view kPageStart = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2733; background: #fff; max-width: 1120px; margin: 24px auto;
  padding: 0 16px; overflow-wrap: break-word; print-color-adjust: exact }
h1 { margin-bottom: 0 }
h2 { margin-top: 32px; border-bottom: 1px solid #ccd3da }
p, .legend { color: #4a5866 }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; margin-bottom: 20px }
th, td { padding: 4px 0 4px 28px; text-align: right; vertical-align: top; border-bottom: 1px solid #e3e8ec }
th { vertical-align: bottom }
tr > :first-child { text-align: left; padding-left: 0 }
td:first-child, .legend { overflow-wrap: anywhere }
td small { display: block; color: #4a5866 }
section { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(420px, 100%), 1fr)); gap: 24px }
figure { margin: 0; break-inside: avoid }
figcaption { font-weight: 600; margin-bottom: 6px }
.map { position: relative; outline: 1px solid #ccd3da; margin: 0 0 22px 18px }
.map img { position: absolute; width: 100%; height: 100%; image-rendering: pixelated }
.marker { display: inline-block; width: 18px; font: 600 11px/18px sans-serif; text-align: center; color: #1c2733;
  background: #fff; border: 1px solid; border-radius: 50%; white-space: nowrap }
.map .marker { position: absolute; transform: translate(-50%, -50%); width: 14px; height: 14px; background: none;
  box-shadow: 0 0 0 1.5px #fff }
.map .marker span { position: absolute; left: 15px; bottom: 8px; line-height: 1; text-shadow: 0 0 2px #fff }
.coordinate, .coordinate span { position: absolute; font-size: 11px; color: #4a5866; white-space: nowrap }
.from-left { left: var(--position); height: 100%; border-left: 1px solid #0002 }
.from-left span { top: 100%; translate: calc(-1 * var(--position)) }
.from-bottom { bottom: var(--position); width: 100%; border-top: 1px solid #0002 }
.from-bottom span { right: 100%; writing-mode: vertical-rl; rotate: 180deg; translate: 0 calc(var(--position) - 100%) }
.legend { display: flex; flex-wrap: wrap; align-items: center; gap: 2px 14px; font-size: 13px; margin: 4px 0 0 18px }
.scale { gap: 6px }
.scale-bar { box-sizing: border-box; height: 7px; border: solid; border-width: 0 2px 2px }
.north { margin-left: 20px; font-weight: 600 }
.north svg { width: 18px; fill: currentColor; vertical-align: -4px }
.legend i { display: inline-block; width: 12px; height: 12px; margin-right: 4px; vertical-align: -1px }
.quality { background: #fff4d6; border-left: 4px solid #d98e04; padding: 8px 8px 8px 28px }
.plot { font-size: 12px; fill: #4a5866 }
.grid { stroke: #e3e8ec }
.range { fill: #6baed6; opacity: .3 }
.member { fill: none; stroke: #4292c6; stroke-width: .6 }
.median { fill: none; stroke: #08306b; stroke-width: 2 }
.peak { fill: none; stroke: #1c2733; stroke-width: 1.5; stroke-dasharray: 1 3; stroke-linecap: round }
.threshold { stroke: #c2261d; stroke-dasharray: 5 4 }
@media (max-width: 520px) {
  h1 { font-size: 24px }
  table { width: 100%; font-size: 12px }
  th, td { padding-left: 6px }
  td:first-child { min-width: 60px }
  td small { display: none }
  .plot { font-size: 16px }
}
</style>
)";

std::string format_clock_time(const Timestamp& start, double elapsed_s) {
  return absl::FormatTime(start.has_offset ? "%d %b %Y %H:%M&nbsp;UTC" : "%d %b %Y %H:%M",
                          start.time + absl::Seconds(elapsed_s), absl::UTCTimeZone());
}

/// A gauge records only the output interval of an event. One of over a minute is shown with its end.
std::string format_interval(const Scenario& scenario, double start_s) {
  const Forecast& forecast = scenario.forecast;
  const auto format_range = [&](const auto& format_time) {
    const double end_s = std::min(start_s + forecast.outflow_interval_s, forecast.duration_s);
    return forecast.outflow_interval_s <= 60
               ? format_time(start_s)
               : fmt::format("{} to {}", format_time(start_s), format_time(60 * std::ceil(end_s / 60)));
  };
  std::string elapsed = format_range([](double time_s) {
    const auto minutes = static_cast<int>(time_s / 60);
    return fmt::format("{} h {:02} min", minutes / 60, minutes % 60);
  });
  if (!scenario.start_time) {
    return elapsed;
  }
  return fmt::format("{} <small>after {}</small>",
                     format_range([&](double time_s) { return format_clock_time(*scenario.start_time, time_s); }),
                     elapsed);
}

std::string format_quality_warnings(std::span<const std::string> warnings) {
  std::string items;
  for (const std::string& warning : warnings) {
    items += fmt::format("<li>{}\n", escape_html(warning));
  }
  return items.empty() ? "" : "<h2>Check before use</h2>\n<ul class=\"quality\">\n" + items + "</ul>\n";
}

std::string format_warnings(const Scenario& scenario, std::span<const FloodWarning> warnings) {
  if (warnings.empty()) {
    return "<p>No member exceeds a warning depth.</p>\n";
  }
  std::string gauge_rows;
  std::string area_rows;
  for (const FloodWarning& warning : warnings) {
    if (warning.areas) {
      area_rows += fmt::format("<tr><td>{} m<td>{:.2f} ha<td>{:.2f} ha<td>{:.2f} ha\n", warning.warning_depth_m,
                               warning.areas->all_members_m2 / 1e4, warning.areas->half_of_members_m2 / 1e4,
                               warning.areas->any_member_m2 / 1e4);
    } else {
      gauge_rows += fmt::format("<tr><td>{}<td>{} m<td>{:.3g}%<td>{:.2f} m<td>{}\n", escape_html(warning.gauge_name),
                                warning.warning_depth_m, 100 * warning.probability, warning.max_depth_m,
                                format_interval(scenario, warning.earliest_time_s.value_or(0)));
    }
  }
  const auto format_table = [](std::string_view header, const std::string& rows) {
    return rows.empty() ? "" : fmt::format("<table><tr>{}\n{}</table>\n", header, rows);
  };
  return format_table("<th>Gauge<th>Warning depth<th>Members above it<th>Largest depth<th>Earliest", gauge_rows) +
         format_table("<th>Area deeper than<th>In all members<th>In at least half<th>In at least one", area_rows);
}

/// The legend shows the bounds of `style` divided by `legend_unit`.
std::string format_map(const Scenario& scenario, const MapFrame& frame, const std::string& caption,
                       const ResultRaster& layer, const MapStyle& style, double legend_unit) {
  std::string html = fmt::format(
      R"(<figure><figcaption>{0}</figcaption><div class="map" style="{1}">)"
      R"(<img alt="{0}" style="{2}" src="data:image/png;base64,{3}">{4}</div><div class="legend">)",
      caption, frame.size_style, frame.image_style,
      absl::Base64Escape(render_map(scenario.forecast.grid, scenario.shading, layer, style)), frame.overlay);
  for (size_t index = 0; index < kMapClassCount; ++index) {
    const double bound = style.lower_bounds[index] / legend_unit;
    html += fmt::format(R"(<span><i style="background:#{:06x}"></i>{}</span>)", style.colors[index],
                        index + 1 < kMapClassCount
                            ? fmt::format("{:g}–{:g}", bound, style.lower_bounds[index + 1] / legend_unit)
                            : fmt::format("over {:g}", bound));
  }
  return html + "</div>" + frame.key + "</figure>\n";
}

std::string format_maps(const Scenario& scenario, const ForecastResult& result) {
  constexpr MapStyle kDepthStyle{{0.05, 0.1, 0.5, 1, 2}, {0xa6d8f5, 0x5fb0e5, 0x2b7fc7, 0x11519c, 0x08285c}};
  constexpr MapStyle kProbabilityStyle{{0, 0.2, 0.4, 0.6, 0.8}, {0xfee187, 0xfeab49, 0xfc5b2e, 0xd41020, 0x800026}};
  const Forecast& forecast = scenario.forecast;
  const TimeScale scale = select_time_scale(forecast.duration_s);
  const double tick_s = round_up_to_tick(forecast.duration_s / scale.unit_s / 10) * scale.unit_s;
  const MapStyle arrival_style{
      {0, tick_s, 2 * tick_s, 3 * tick_s, 4 * tick_s}, {0x440154, 0x3b528b, 0x21918c, 0x5ec962, 0xfde725}, true};

  const MapFrame frame = make_map_frame(scenario);
  std::vector<std::future<std::string>> figures;
  const auto start_map = [&](const std::string& caption, const ResultRaster& layer, const MapStyle& style,
                             double legend_unit) {
    figures.push_back(std::async(std::launch::async, format_map, std::cref(scenario), std::cref(frame), caption,
                                 std::cref(layer), style, legend_unit));
  };
  start_map("Largest depth in any member (m)", result.layers.front(), kDepthStyle, 1);
  start_map(fmt::format("Earliest arrival of {} m of water ({})", forecast.arrival_depth_m, scale.unit_name),
            result.layers.back(), arrival_style, scale.unit_s);
  for (size_t index = 0; index < forecast.warning_depths_m.size(); ++index) {
    start_map(fmt::format("Members deeper than {} m (%)", forecast.warning_depths_m[index]),
              result.layers[get_exceedance_layer_index(forecast, index)], kProbabilityStyle, 0.01);
  }
  std::string html;
  for (std::future<std::string>& figure : figures) {
    html += figure.get();
  }
  return html;
}

/// Returns the largest depth of any member at any step up to the end of each interval.
std::vector<double> list_peak_depths_m(const Forecast& forecast, const ForecastResult& result, size_t gauge_index) {
  std::vector<double> peaks_m(forecast.get_outflow_interval_count());
  for (const std::vector<double>& member_m :
       list_gauge_values(forecast, result, gauge_index, GaugeQuantity::kPeakRise)) {
    std::ranges::transform(peaks_m, member_m, peaks_m.begin(), std::ranges::max);
  }
  return peaks_m;
}

std::string format_plots(const Scenario& scenario, const ForecastResult& result) {
  const Forecast& forecast = scenario.forecast;
  std::string html;
  const auto add_plot = [&](const std::string& caption, const EnsembleSeries& series,
                            std::span<const double> thresholds = {}, std::span<const double> peaks = {}) {
    html += fmt::format("<figure><figcaption>{}</figcaption>{}</figure>\n", escape_html(caption),
                        render_ensemble_plot(forecast, scenario.start_time, series, thresholds, peaks));
  };
  for (size_t index = 0; index < scenario.gauges.size(); ++index) {
    const Gauge& gauge = scenario.gauges[index];
    add_plot(fmt::format("{}. {}: depth (m)", index + 1, gauge.name),
             list_gauge_values(forecast, result, index, GaugeQuantity::kDepth), gauge.warning_depths_m,
             list_peak_depths_m(forecast, result, index));
    if (gauge.has_discharge) {
      add_plot(fmt::format("{}. {}: discharge (m³/s)", index + 1, gauge.name),
               list_gauge_values(forecast, result, index, GaugeQuantity::kDischarge));
    }
  }
  const std::string shares = format_outflow_shares(scenario, result);
  add_plot("Outflow from the terrain (m³/s)" + (shares.empty() ? "" : ": " + shares), list_outflows(forecast, result));
  return html;
}

}  // namespace

std::string format_report(const Scenario& scenario, const ForecastResult& result,
                          const std::shared_future<std::vector<FloodWarning>>& warnings) {
  const Forecast& forecast = scenario.forecast;
  const Grid& grid = forecast.grid;
  const TimeScale scale = select_time_scale(forecast.duration_s);
  std::string html(kPageStart);
  html += fmt::format("<title>Flood forecast: {0}</title>\n<h1>Flood forecast: {0}</h1>\n", escape_html(scenario.name));
  html += fmt::format(
      "<p>{} member{} over {:.4g} {}{}. The terrain spans {:.4g} × {:.4g} km in cells of {:.4g} × {:.4g} m.</p>\n",
      forecast.member_count, forecast.member_count == 1 ? "" : "s", forecast.duration_s / scale.unit_s, scale.unit_name,
      scenario.start_time ? " from " + format_clock_time(*scenario.start_time, 0) : "",
      grid.column_count * grid.cell_width_m / 1000, grid.row_count * grid.cell_height_m / 1000, grid.cell_width_m,
      grid.cell_height_m);
  const std::string maps = format_maps(scenario, result);
  html += format_quality_warnings(list_quality_warnings(scenario, result));
  html += "<h2>Warnings</h2>\n" + format_warnings(scenario, warnings.get());
  if (!forecast.permanent_water.empty()) {
    html +=
        fmt::format("<p>The areas exclude {:.2f} ha of permanent water, which is submerged at the lowest stage.</p>\n",
                    get_permanent_water_area_m2(forecast) / 1e4);
  }
  const std::string system_name = get_coordinate_system_name(scenario.terrain.georeference);
  html += fmt::format("<h2>Maps</h2>\n<p>{}.</p>\n<section>\n{}</section>\n",
                      system_name.empty() ? "The terrain names no coordinate system, so its y axis is taken as north"
                                          : "The coordinates are in " + escape_html(system_name),
                      maps);
  html += fmt::format(
      "<h2>Hydrographs</h2>\n<p>The band is the range of the members, and the thick line their median, with a value "
      "every {:g} s. The dotted line is the largest depth so far in any member, including peaks between those values. "
      "Dashed lines are warning depths.</p>\n",
      forecast.outflow_interval_s);
  html += "<section>\n" + format_plots(scenario, result) + "</section>\n";
  const auto has_volume = [&](auto volume) { return std::ranges::any_of(result.members, volume); };
  return html + fmt::format(
                    "<p>The forecast starts {}, and {} water is lost to infiltration or drains. The local-inertial "
                    "model does not "
                    "apply to supercritical flow, hydraulic jumps or dam breaks.</p>\n</html>\n",
                    has_volume(&MemberTotals::initial_volume) ? "with water on the terrain" : "from dry ground",
                    has_volume(&MemberTotals::loss_volume) ? "some" : "no");
}

}  // namespace flood
