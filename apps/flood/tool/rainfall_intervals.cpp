#include "tool/rainfall_intervals.h"

#include <algorithm>

#include "tool/error.h"

namespace flood {
namespace {

/// Returns the interval from the time of `previous` to that of `current`. All bands of a span have the same time.
RainInterval find_interval(std::span<const RainfallBand> previous, std::span<const RainfallBand> current) {
  const absl::Time start_time = previous.empty() ? current[0].start_time : previous[0].time;
  for (const RainfallBand& band : current) {
    const auto baseline = std::ranges::find(previous, band.start_time, &RainfallBand::start_time);
    if (band.start_time == start_time || baseline != previous.end()) {
      return {start_time, band.time, &band, baseline == previous.end() ? nullptr : &*baseline};
    }
  }
  throw_error("the interval of {} starts at {}, but the previous one ends at {}; supply consecutive intervals",
              describe_band(current[0]), format_timestamp({current[0].start_time, true}),
              format_timestamp({start_time, true}));
}

/// Removes the baseline of each of `intervals` at which the running total restarts with a new weather forecast.
void restart_running_totals(std::span<const RainfallBand> bands, std::span<RainInterval> intervals) {
  if (std::ranges::all_of(bands, [](const RainfallBand& band) { return band.reference_time == band.time; })) {
    return;  // The file has no lead times.
  }
  if (bands.size() > 2 && std::ranges::adjacent_find(bands, {}, &RainfallBand::reference_time) == bands.end()) {
    throw_error(
        "each time has a reference time of its own, so the start of its running total is unknown; set accumulation = "
        "\"interval\" if a value is the rain since the previous time, or else give all one reference time");
  }
  for (RainInterval& interval : intervals) {
    if (interval.band->reference_time == interval.baseline->reference_time) {
      continue;
    }
    if (interval.band->reference_time != interval.start_time) {
      throw_error(
          "the running total of {} restarts at its reference time {}, but the previous total, of the reference time "
          "{}, ends at {}; end each weather forecast at the reference time of the next, and omit the next one's lead "
          "time 0",
          describe_band(*interval.band), format_timestamp({interval.band->reference_time, true}),
          format_timestamp({interval.baseline->reference_time, true}), format_timestamp({interval.start_time, true}));
    }
    interval.baseline = nullptr;
  }
}

/// Returns whether the step that ends at `index` is a forecast's change to longer steps, so that no later one is
/// shorter. A last step that is longer than all others may be a missing time, which is harmless only in a running
/// total.
bool is_step_increase(std::span<const double> times_s, size_t index, bool is_running_total) {
  const double step_s = times_s[index] - times_s[index - 1];
  const std::span later_s = times_s.subspan(index);
  const auto is_shorter = [&](double start_s, double end_s) { return end_s - start_s < 0.95 * step_s; };
  const bool is_repeated = index > 1 && !is_shorter(times_s[index - 2], times_s[index - 1]);
  return (is_running_total || is_repeated || later_s.size() > 1) &&
         std::ranges::adjacent_find(later_s, is_shorter) == later_s.end();
}

/// Consecutive steps of about one length. A step has the index of its end.
struct StepRun {
  size_t first_index = 0;
  size_t count = 0;
  double step_s = INFINITY;
};

/// Returns the steps that are gaps among their neighbours, even if other parts of the file have longer steps: those of
/// a short run before shorter steps, and a single one after shorter steps, which is harmless only in a running total.
std::vector<size_t> list_local_gaps(std::span<const double> times_s, bool is_running_total) {
  std::vector<StepRun> runs(1);
  for (size_t index = 1; index < times_s.size(); ++index) {
    if (const double step_s = times_s[index] - times_s[index - 1];
        std::abs(step_s - runs.back().step_s) > step_s / 100) {
      runs.push_back({index, 0, step_s});
    }
    ++runs.back().count;
  }
  runs.emplace_back();
  std::vector<size_t> indexes;
  for (auto run = runs.begin() + 1; run + 1 != runs.end(); ++run) {
    const bool is_gap = (run->step_s > 1.5 * run[1].step_s && run->count <= std::max(run[-1].count, run[1].count)) ||
                        (run->step_s > 1.5 * run[-1].step_s && run->count == 1 && !is_running_total);
    for (size_t offset = 0; is_gap && offset < run->count; ++offset) {
      indexes.push_back(run->first_index + offset);
    }
  }
  return indexes;
}

}  // namespace

std::string describe_band(const RainfallBand& band) {
  return fmt::format("band {} ({})", band.number, format_timestamp({band.time, true}));
}

std::vector<RainInterval> list_implied_intervals(std::span<const RainfallBand> bands, Accumulation accumulation) {
  std::vector<RainInterval> intervals;
  const bool is_forward = accumulation == Accumulation::kNone || accumulation == Accumulation::kForward;
  if (accumulation == Accumulation::kInterval) {
    intervals.push_back({bands[0].time - (bands[1].time - bands[0].time), bands[0].time, bands.data()});
  }
  for (size_t index = 0; index + 1 < bands.size(); ++index) {
    intervals.push_back({bands[index].time, bands[index + 1].time, &bands[is_forward ? index : index + 1],
                         accumulation == Accumulation::kRunning ? &bands[index] : nullptr});
  }
  if (accumulation == Accumulation::kRunning) {
    restart_running_totals(bands, intervals);
  }
  if (is_forward) {
    const RainInterval last = intervals.back();
    intervals.push_back({last.end_time, last.end_time + (last.end_time - last.start_time), &bands.back()});
  }
  return intervals;
}

std::vector<RainInterval> list_declared_intervals(std::span<const RainfallBand> bands, Accumulation accumulation) {
  std::vector<RainInterval> intervals;
  for (std::span<const RainfallBand> previous; !bands.empty(); bands = bands.subspan(previous.size())) {
    const std::span current(bands.begin(), std::ranges::upper_bound(bands, bands[0].time, {}, &RainfallBand::time));
    const RainInterval& interval = intervals.emplace_back(find_interval(previous, current));
    if (!previous.empty() &&
        accumulation == (interval.baseline == nullptr ? Accumulation::kRunning : Accumulation::kInterval)) {
      throw_error("{} declares an interval from {}, which contradicts accumulation; remove that key",
                  describe_band(*interval.band), format_timestamp({interval.band->start_time, true}));
    }
    previous = current;
  }
  // In an extract of later steps, the first running total covers all omitted ones, and serves only as a baseline.
  if (intervals.size() > 1 && intervals[1].baseline != nullptr &&
      intervals[0].end_time - intervals[0].start_time > intervals[1].end_time - intervals[1].start_time) {
    intervals.erase(intervals.begin());
  }
  return intervals;
}

std::vector<RainInterval> select_intervals(std::vector<RainInterval> intervals, TimeAxis& axis) {
  const Timestamp start = axis.start.value_or(Timestamp{intervals[0].start_time, true});
  if (!start.has_offset) {
    throw_error("its times are in UTC, so start_time needs a UTC offset, such as Z");
  }
  axis.start = start;
  std::vector<const RainfallBand*> bands;
  if (intervals[0].baseline != nullptr) {
    bands.push_back(intervals[0].baseline);
  }
  for (RainInterval& interval : intervals) {
    interval.end_s = absl::ToDoubleSeconds(interval.end_time - start.time);
    bands.push_back(interval.band);
  }
  std::vector<double> times_s(bands.size());
  std::ranges::transform(bands, times_s.begin(),
                         [&](const RainfallBand* band) { return absl::ToDoubleSeconds(band->time - start.time); });
  const bool is_running_total = intervals.back().baseline != nullptr;
  // A band that declares the whole interval since the previous one leaves no gap, however long that is.
  const auto is_declared = [&](size_t index) { return bands[index]->start_time == bands[index - 1]->time; };
  axis.check_times(
      times_s, [&](size_t index) { return describe_band(*bands[index]); },
      [&](const TimeGap& gap) {
        return is_declared(gap.end_index) || is_step_increase(times_s, gap.end_index, is_running_total);
      });
  for (const size_t index : list_local_gaps(times_s, is_running_total)) {
    if (axis.max_gap_s == 0 && times_s[index] > 0 && times_s[index - 1] < axis.duration_s && !is_declared(index)) {
      throw_error(
          "{0} follows a gap of {1} s, which is longer than the adjacent intervals; supply the missing values, or set "
          "max_gap_s to at least {1} in the scenario",
          describe_band(*bands[index]), times_s[index] - times_s[index - 1]);
    }
  }
  if (intervals.front().start_time > start.time || intervals.back().end_time <= start.time) {
    throw_error("its times from {} to {} do not cover the start time {}; check start_time",
                format_timestamp({intervals.front().start_time, true}),
                format_timestamp({intervals.back().end_time, true}), format_timestamp(start));
  }
  std::erase_if(intervals, [&](const RainInterval& interval) {
    return interval.end_time <= start.time || interval.start_time >= start.time + absl::Seconds(axis.duration_s);
  });
  return intervals;
}

}  // namespace flood
