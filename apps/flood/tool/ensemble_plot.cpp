#include "tool/ensemble_plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace flood {
namespace {

// The plot area, within an image of 520 by 250.
constexpr double kLeft = 64;
constexpr double kRight = 490;
constexpr double kTop = 10;
constexpr double kBottom = 208;
constexpr size_t kMaxPointCount = 450;
constexpr size_t kMaxMemberLineCount = 20;

struct Axes {
  double duration_s = 0;
  double minimum = 0;
  double maximum = 0;
  double tick = 0;

  [[nodiscard]] double get_x(double time_s) const { return std::lerp(kLeft, kRight, time_s / duration_s); }
  [[nodiscard]] double get_y(double value) const {
    return std::lerp(kBottom, kTop, (value - minimum) / (maximum - minimum));
  }
};

std::string render_value_axis(const Axes& axes) {
  std::string svg;
  for (int64_t index = std::lround(axes.minimum / axes.tick); index <= std::lround(axes.maximum / axes.tick); ++index) {
    const double value = static_cast<double>(index) * axes.tick;
    svg += fmt::format(R"(<path class="grid" d="M{0} {2:.1f}H{1}"/>)"
                       R"(<text x="{0}" y="{2:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
                       kLeft, kRight, axes.get_y(value), value);
  }
  return svg;
}

/// Ticks are at round times of day. The first, and each that starts a new day, has the date.
std::string render_clock_axis(const Axes& axes, const Timestamp& start) {
  constexpr auto kTickMinutes = std::to_array({1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440, 2880, 7200});
  const absl::Duration tick =
      absl::Minutes(*std::lower_bound(kTickMinutes.begin(), kTickMinutes.end() - 1, axes.duration_s / 60 / 6));
  const auto format_time = [](const char* format, absl::Time time) {
    return absl::FormatTime(format, time, absl::UTCTimeZone());
  };
  std::string svg = start.has_offset ? R"(<text x="0" y="245">UTC</text>)" : "";
  std::string last_date;
  for (absl::Time time = absl::UnixEpoch() + absl::Ceil(start.time - absl::UnixEpoch(), tick);
       time <= start.time + absl::Seconds(axes.duration_s); time += tick) {
    const double x = axes.get_x(absl::ToDoubleSeconds(time - start.time));
    svg += fmt::format(
        R"(<path class="grid" d="M{0:.1f} {1}V{2}"/><text x="{0:.1f}" y="227" text-anchor="middle">{3}</text>)", x,
        kTop, kBottom, format_time("%H:%M", time));
    if (const std::string date = format_time("%d %b", time); date != std::exchange(last_date, date)) {
      svg += fmt::format(R"(<text x="{:.1f}" y="245" text-anchor="middle">{}</text>)", x, date);
    }
  }
  return svg;
}

std::string render_elapsed_time_axis(const Axes& axes) {
  std::string svg;
  const TimeScale scale = select_time_scale(axes.duration_s);
  const double tick = round_up_to_tick(axes.duration_s / scale.unit_s / 8);
  for (int index = 0; index * tick * scale.unit_s <= axes.duration_s; ++index) {
    svg += fmt::format(R"(<text x="{:.1f}" y="225" text-anchor="middle">{:g}</text>)",
                       axes.get_x(index * tick * scale.unit_s), index * tick);
  }
  return svg +
         fmt::format(R"(<text x="278" y="244" text-anchor="middle">Time from the start ({})</text>)", scale.unit_name);
}

/// A long series is reduced to the value of largest magnitude in each group of intervals, which keeps its peaks.
std::vector<std::string> list_points(const Forecast& forecast, const Axes& axes, std::span<const double> values) {
  const size_t group_size = (values.size() - 1) / kMaxPointCount + 1;
  std::vector<std::string> points;
  if (values.size() == 1) {  // A line needs two points.
    points.push_back(fmt::format("{},{:.1f}", kLeft, axes.get_y(values.front())));
  }
  for (size_t first = 0; first < values.size(); first += group_size) {
    const auto group = values.subspan(first, std::min(group_size, values.size() - first));
    const size_t index =
        first + (std::ranges::max_element(group, {}, [](double value) { return std::abs(value); }) - group.begin());
    points.push_back(
        fmt::format("{:.1f},{:.1f}", axes.get_x(get_interval_end_s(forecast, index)), axes.get_y(values[index])));
  }
  return points;
}

}  // namespace

TimeScale select_time_scale(double duration_s) {
  return duration_s > 3 * 3600 ? TimeScale{3600, "h"} : TimeScale{60, "min"};
}

double round_up_to_tick(double value) {
  for (double thousandths = 1;; thousandths *= 10) {
    for (const double factor : {1, 2, 5}) {
      if (factor * thousandths / 1000 >= value) {
        return factor * thousandths / 1000;
      }
    }
  }
}

std::string render_ensemble_plot(const Forecast& forecast, const std::optional<Timestamp>& start_time,
                                 const EnsembleSeries& series, std::span<const double> thresholds,
                                 std::span<const double> peaks) {
  std::vector<double> minima;
  std::vector<double> medians;
  std::vector<double> maxima;
  std::vector<double> values(series.size());
  for (size_t interval = 0; interval < series.front().size(); ++interval) {
    std::ranges::transform(series, values.begin(), [&](const std::vector<double>& member) { return member[interval]; });
    std::ranges::sort(values);
    minima.push_back(values.front());
    medians.push_back((values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2);
    maxima.push_back(values.back());
  }
  const double minimum = std::min(std::ranges::min(minima), 0.0);
  double maximum = std::max({std::ranges::max(maxima), peaks.empty() ? 0 : peaks.back(), 0.01});
  if (const auto next = std::ranges::upper_bound(thresholds, maximum);
      next != thresholds.end() && *next < 3 * maximum) {
    maximum = *next;
  }
  const double tick = round_up_to_tick((maximum - minimum) / 6);
  const Axes axes{forecast.duration_s, std::floor(minimum / tick) * tick, (std::floor(maximum / tick) + 1) * tick,
                  tick};

  std::string svg =
      R"(<svg class="plot" viewBox="0 0 520 250">)" + render_value_axis(axes) +
      (start_time && axes.duration_s >= 60 ? render_clock_axis(axes, *start_time) : render_elapsed_time_axis(axes));
  const std::vector<std::string> lower_points = list_points(forecast, axes, minima);
  svg += fmt::format(R"(<polygon class="range" points="{} {}"/>)", fmt::join(list_points(forecast, axes, maxima), " "),
                     fmt::join(lower_points.rbegin(), lower_points.rend(), " "));
  const auto add_line = [&](std::string_view css_class, std::span<const double> line) {
    svg += fmt::format(R"(<polyline class="{}" points="{}"/>)", css_class,
                       fmt::join(list_points(forecast, axes, line), " "));
  };
  for (size_t member = 0; series.size() <= kMaxMemberLineCount && member < series.size(); ++member) {
    add_line("member", series[member]);
  }
  add_line("median", medians);
  if (!peaks.empty()) {
    add_line("peak", peaks);
  }
  for (const double threshold : thresholds) {
    if (threshold <= maximum) {
      svg += fmt::format(R"(<path class="threshold" d="M{} {:.1f}H{}"/>)", kLeft, axes.get_y(threshold), kRight);
    }
  }
  return svg + "</svg>";
}

}  // namespace flood
