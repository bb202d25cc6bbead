#pragma once

#include <fmt/format.h>

#include <cmath>
#include <functional>

#include "fixtures.h"
#include "tool/hydrographs.h"
#include "tool/result_files.h"
#include "tool/sequential.h"

namespace flood {

/// Runs one member of a scenario file over "terrain.asc".
class ModelTest : public FileTest {
 protected:
  /// Cells are 10 m wide, and the south-west corner is the origin. `get_value` receives a cell's centre, and returns
  /// NaN for NODATA.
  void write_raster(const std::string& name, int column_count, int row_count,
                    const std::function<double(double x_m, double y_m)>& get_value) {
    std::string text = fmt::format("ncols {}\nnrows {}\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999\n",
                                   column_count, row_count);
    for (int row = row_count - 1; row >= 0; --row) {
      for (int column = 0; column < column_count; ++column) {
        const double value = get_value(10 * column + 5, 10 * row + 5);
        text += fmt::format("{:.4f} ", std::isnan(value) ? -9999 : value);
      }
      text += '\n';
    }
    write_file(name, text);
  }

  void write_raster(const std::string& name, int column_count, int row_count,
                    const std::function<double(int column)>& get_value) {
    write_raster(name, column_count, row_count,
                 [&](double x_m, double /*y_m*/) { return get_value(static_cast<int>(x_m / 10)); });
  }

  void run_scenario(const std::string& settings) {
    scenario = load_scenario(write_file("scenario.toml", "terrain = 'terrain.asc'\n" + settings));
    const MemberRun run = run_member(scenario, 0, *list_kernel_variants().rbegin()->second, [](double) {});
    result = combine_members(scenario.forecast, {&run, 1});
    max_depths_m = result.layers.front().unpack_values();
    arrival_times_s = result.layers.back().unpack_values();
    EXPECT_EQ(get_volume_error(result), 0);
  }

  std::vector<double> list_values(size_t gauge_index, GaugeQuantity quantity) {
    return list_gauge_values(scenario.forecast, result, gauge_index, quantity).front();
  }

  double get_peak_depth_m(double x_m, double y_m) {
    const Box raster = scenario.forecast.grid.get_raster_box();
    return max_depths_m.at(
        raster.get_offset(static_cast<int>(x_m / 10), raster.rows.end - 1 - static_cast<int>(y_m / 10)));
  }

  Scenario scenario;
  ForecastResult result;
  Layer max_depths_m;
  Layer arrival_times_s;
};

}  // namespace flood
