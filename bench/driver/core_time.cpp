#include "driver/core_time.h"

#include <algorithm>
#include <cmath>

namespace neap::bench {
namespace {

TimelineBin sum_bins(std::span<const TimelineBin> bins) {
  TimelineBin total;
  for (const TimelineBin& bin : bins) {
    total.online_core_s += bin.online_core_s;
    total.busy_s += bin.busy_s;
  }
  return total;
}

/// Returns {0, 0} if there is no such event.
Window find_window(std::span<const Event> events, Action action) {
  std::optional<Window> window;
  for (const Event& event : events) {
    if (event.action == action) {
      window = Window{window ? window->begin_s : event.time_s, event.time_s};
    }
  }
  return window.value_or(Window{});
}

}  // namespace

cli::Json summarize_core_time(std::span<const TimelineBin> timeline, double bin_s, std::span<const Event> events,
                              double sequential_s) {
  const double useful_share = sequential_s / sum_bins(timeline).busy_s;
  const auto summarize_phase = [&](size_t begin, size_t end) -> cli::Json {
    const TimelineBin total = sum_bins(timeline.subspan(begin, end - begin));
    const double busy_fraction = total.busy_s / total.online_core_s;
    return {{"end_s", static_cast<double>(end) * bin_s},
            {"online_core_s", total.online_core_s},
            {"useful", busy_fraction * useful_share},
            {"other_task_time", busy_fraction * (1 - useful_share)},
            {"idle", 1 - busy_fraction}};
  };
  const auto is_busy = [](const TimelineBin& bin) { return bin.busy_s >= bin.online_core_s / 2; };
  const size_t tail_begin = timeline.rend() - std::find_if(timeline.rbegin(), timeline.rend(), is_busy);
  cli::Json phases;
  size_t begin = 0;
  const auto add_phase = [&](const char* name, size_t end) {
    if (end > begin) {
      phases[name] = summarize_phase(begin, end);
      begin = end;
    }
  };
  const auto find_bin = [&](double time_s) {
    return std::min(static_cast<size_t>(std::ceil(time_s / bin_s)), tail_begin);
  };
  const Window drain = find_window(events, Action::kLeave);
  add_phase("start", std::ranges::find_if(timeline.first(tail_begin), is_busy) - timeline.begin());
  add_phase("storm", find_bin(find_window(events, Action::kJoin).end_s));
  add_phase("steady", drain.end_s > 0 ? find_bin(drain.begin_s) : tail_begin);
  add_phase("drain", find_bin(drain.end_s));
  add_phase("after_drain", tail_begin);
  add_phase("tail", timeline.size());
  phases["total"] = summarize_phase(0, timeline.size());
  return phases;
}

}  // namespace neap::bench
