#include "driver/counter_totals.h"

#include <algorithm>
#include <numeric>

#include "driver/statistics.h"

namespace neap::bench {
namespace {

void merge_total(const CounterTotal& addend, std::vector<CounterTotal>& totals) {
  const auto total = std::ranges::find(totals, addend.name, &CounterTotal::name);
  if (total == totals.end()) {
    return totals.push_back(addend);
  }
  total->has_risen |= addend.has_risen;
  total->has_fallen |= addend.has_fallen;
  total->increase += addend.increase;
  std::ranges::transform(total->rates_per_s, addend.rates_per_s, total->rates_per_s.begin(), std::plus());
  std::ranges::transform(total->levels, addend.levels, total->levels.begin(), std::plus());
}

}  // namespace

void CounterTotals::add_series(const CounterSeries& series, Window lifetime, double makespan_s) {
  const std::vector<CounterSample>& samples = series.get_samples();
  const double interval_s = makespan_s / kCoarseIntervalCount;
  for (size_t column = 0; column < series.get_column_names().size(); ++column) {
    CounterTotal total{.name = series.get_column_names()[column]};
    if (total.name == kTimeColumnName) {
      continue;
    }
    const CounterField field = [column](const CounterSample& sample) { return sample.columns[column]; };
    for (size_t index = 1; index < samples.size(); ++index) {
      total.has_risen |= field(samples[index]) > field(samples[index - 1]);
      total.has_fallen |= field(samples[index]) < field(samples[index - 1]);
    }
    total.increase = series.get_increase(field, 0, makespan_s);
    for (size_t index = 0; index < kCoarseIntervalCount; ++index) {
      const double begin_s = static_cast<double>(index) * interval_s;
      total.rates_per_s[index] =
          static_cast<float>(series.get_increase(field, begin_s, begin_s + interval_s) / interval_s);
      if (const double middle_s = begin_s + interval_s / 2; middle_s < lifetime.end_s) {
        total.levels[index] = static_cast<float>(series.get_value(field, middle_s));
      }
    }
    merge_total(total, totals);
  }
}

void CounterTotals::add_totals(const CounterTotals& other) {
  for (const CounterTotal& total : other.totals) {
    merge_total(total, totals);
  }
}

void CounterTotals::add_figures(cli::Json& report) const {
  report["counters"] = cli::Json::object();
  report["gauges"] = cli::Json::object();
  for (const CounterTotal& total : totals) {
    const float peak_level = std::ranges::max(total.levels);
    const bool is_gauge = total.has_fallen || (!total.has_risen && peak_level > 0);
    if (is_gauge) {
      const double mean_level = std::accumulate(total.levels.begin(), total.levels.end(), 0.0) / kCoarseIntervalCount;
      report["gauges"][total.name] = {{"mean", round_figure(mean_level)}, {"peak", std::llround(peak_level)}};
    } else {
      report["counters"][total.name] = std::llround(total.increase);
    }
    if (peak_level > 0) {
      for (const float value : is_gauge ? total.levels : total.rates_per_s) {
        report["coarse_timeline"][is_gauge ? total.name : total.name + "_per_s"].push_back(round_figure(value));
      }
    }
  }
}

}  // namespace neap::bench
