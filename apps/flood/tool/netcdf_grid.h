// The horizontal grid of a NetCDF variable, from its coordinate variables, their bounds and its grid mapping.
#pragma once

#include "tool/grid_geometry.h"
#include "tool/netcdf_variable.h"

namespace flood {

/// Columns run from the west and rows from the north, whatever the order and direction of the file's dimensions.
class NetcdfGrid {
 public:
  explicit NetcdfGrid(NetcdfVariable variable);

  [[nodiscard]] const GridGeometry& get_geometry() const { return geometry_; }
  /// Returns the unit from which a geometry that `is_in_metres` was converted, and otherwise 1.
  [[nodiscard]] double get_axis_unit_m() const { return axis_unit_m_; }
  [[nodiscard]] bool is_horizontal(size_t dimension) const {
    return dimension == x_.dimension || dimension == y_.dimension;
  }

  /// A field is the grid at one index of each other dimension. Fields are numbered in row-major order.
  [[nodiscard]] size_t get_field_count() const;
  /// Returns the field's index in each of the variable's dimensions, with 0 in the horizontal ones.
  [[nodiscard]] std::vector<GUInt64> get_dimension_indexes(size_t field_index) const;
  /// Returns the row-major values of `box`, with NaN for missing ones.
  [[nodiscard]] std::vector<double> read_field(size_t field_index, const Box& box) const;

 private:
  struct AxisLayout {
    size_t dimension = 0;
    bool is_reversed = false;
  };

  NetcdfVariable variable_;
  GridGeometry geometry_;
  double axis_unit_m_ = 1;
  AxisLayout x_;
  AxisLayout y_;
};

}  // namespace flood
