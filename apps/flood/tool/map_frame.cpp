#include "tool/map_frame.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "tool/coordinates.h"
#include "tool/ensemble_plot.h"
#include "tool/html_text.h"

namespace flood {
namespace {

constexpr double kMaxHeightPx = 640;
/// The labels are spaced for a map of this width, which a phone shows.
constexpr double kMinWidthPx = 300;
constexpr double kLabelSpacingPx = 65;
/// Above this, the key refers to the plots' captions.
constexpr size_t kMaxNamedGaugeCount = 12;

/// `start_side` is the CSS property that is 0 at `minimum`.
std::string format_coordinate_lines(std::string_view start_side, double minimum, double maximum, double length_px) {
  constexpr double kTickScale = 1e4;  // A small terrain in degrees needs ticks below those of round_up_to_tick.
  const double span = maximum - minimum;
  const double min_tick = span * kLabelSpacingPx / length_px;
  const double tick = round_up_to_tick(kTickScale * std::min(min_tick, span / 3)) / kTickScale;
  const int decimal_count = std::max(0, static_cast<int>(std::ceil(-std::log10(1.01 * tick))));
  const auto step = static_cast<int64_t>(std::ceil(min_tick / tick));
  std::string html;
  for (auto index = static_cast<int64_t>(std::ceil(minimum / tick)); static_cast<double>(index) * tick <= maximum;
       index += step) {
    const double value = static_cast<double>(index) * tick;
    html +=
        fmt::format(R"(<span class="coordinate from-{0}" style="--position:{1:.2f}%"><span>{2:.{3}f}</span></span>)",
                    start_side, 100 * (value - minimum) / span, value, decimal_count);
  }
  return html;
}

std::string format_scale_bar(double width_m, double max_width_px) {
  const double length_m = round_up_to_tick(width_m / 8);
  return fmt::format(R"(<span class="scale-bar" style="width:min({:.2f}%,{:.1f}px);"></span><span>{:g} {}</span>)",
                     100 * length_m / width_m, max_width_px * length_m / width_m,
                     length_m < 1000 ? length_m : length_m / 1000, length_m < 1000 ? "m" : "km");
}

/// Without a coordinate system, north is taken to be the direction of the y axis.
std::string format_north_arrow(const Georeference& georeference, Coordinates centre) {
  const double x_step = std::abs(georeference.transform[1]);
  const auto degrees = convert_to_degrees(
      georeference, std::array<Coordinates, 3>{centre, {centre.x + x_step, centre.y}, {centre.x, centre.y + x_step}});
  const double angle = degrees ? std::atan2((*degrees)[1].y - (*degrees)[0].y, (*degrees)[2].y - (*degrees)[0].y) : 0;
  return fmt::format(R"(<span class="north"><svg viewBox="-9 -9 18 18" style="rotate:{}deg" role="img" )"
                     R"(aria-label="North arrow"><path d="M0 -9L5 8L0 4L-5 8Z"/></svg>N</span>)",
                     std::lround(angle * 180 / std::numbers::pi));
}

std::string format_marker_key(std::span<const Gauge> gauges) {
  if (gauges.size() > kMaxNamedGaugeCount) {
    return R"(<span><b class="marker">1</b> A gauge, named above its hydrograph</span>)";
  }
  std::string html;
  for (size_t index = 0; index < gauges.size(); ++index) {
    html += fmt::format(R"(<span><b class="marker">{}</b> {}</span>)", index + 1, escape_html(gauges[index].name));
  }
  return gauges.empty() ? "" : "<span>Gauges:</span>" + html;
}

}  // namespace

MapFrame make_map_frame(const Scenario& scenario) {
  const Grid& grid = scenario.forecast.grid;
  const Georeference& georeference = scenario.terrain.georeference;
  const double width_m = grid.column_count * grid.cell_width_m;
  const double aspect = width_m / (grid.row_count * grid.cell_height_m);
  const double width_px = std::min(kMinWidthPx, kMaxHeightPx * aspect);
  const Coordinates first = get_coordinates(georeference, 0, 0);
  const Coordinates last = get_coordinates(georeference, grid.column_count, grid.row_count);
  const auto [min_x, max_x] = std::minmax(first.x, last.x);
  const auto [min_y, max_y] = std::minmax(first.y, last.y);
  // The label of a y coordinate can be longer than a flat map is high.
  const double label_margin_px = std::max(kLabelSpacingPx - width_px / aspect, 0.0);
  MapFrame frame{.size_style = fmt::format("aspect-ratio:{:.5f};max-width:{:.0f}px;margin-top:{:.0f}px", aspect,
                                           kMaxHeightPx * aspect, label_margin_px),
                 .image_style = fmt::format("scale:{} {}", first.x < last.x ? 1 : -1, first.y > last.y ? 1 : -1),
                 .overlay = format_coordinate_lines("left", min_x, max_x, width_px) +
                            format_coordinate_lines("bottom", min_y, max_y, width_px / aspect),
                 .key = fmt::format(R"(<div class="legend scale">{}{}</div><div class="legend">{}</div>)",
                                    format_scale_bar(width_m, kMaxHeightPx * aspect),
                                    format_north_arrow(georeference, {(min_x + max_x) / 2, (min_y + max_y) / 2}),
                                    format_marker_key(scenario.gauges))};
  for (size_t index = 0; index < scenario.gauges.size(); ++index) {
    const Gauge& gauge = scenario.gauges[index];
    const auto [x, y] = get_coordinates(georeference, gauge.cell.column + 0.5, gauge.cell.row + 0.5);
    frame.overlay += fmt::format(R"(<b class="marker" style="left:{:.2f}%;top:{:.2f}%" title="{}"><span>{}</span></b>)",
                                 100 * (x - min_x) / (max_x - min_x), 100 * (max_y - y) / (max_y - min_y),
                                 escape_html(gauge.name), index + 1);
  }
  return frame;
}

}  // namespace flood
