// A variable of a NetCDF file, through GDAL's multidimensional API, with the attributes of the CF conventions.
#pragma once

#include <gdal_priv.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace flood {

bool is_netcdf_file(const std::filesystem::path& path);

class NetcdfVariable {
 public:
  NetcdfVariable(std::shared_ptr<GDALGroup> root, std::shared_ptr<GDALMDArray> array)
      : root_(std::move(root)), array_(std::move(array)) {}

  /// Outside the root group, the name is a path such as /forecast/rain.
  [[nodiscard]] std::string get_name() const;
  [[nodiscard]] const GDALMDArray& get_array() const { return *array_; }
  /// Returns the index of `dimension` among this variable's.
  [[nodiscard]] std::optional<size_t> find_dimension(const GDALDimension& dimension) const;

  /// These return an empty value if the attribute is absent. get_numbers throws if it is text other than numbers.
  [[nodiscard]] std::string get_text(const std::string& attribute) const;
  [[nodiscard]] std::vector<double> get_numbers(const std::string& attribute) const;

  /// Searches from this variable's group.
  [[nodiscard]] std::optional<NetcdfVariable> find_variable(const std::string& name) const;
  /// Returns the variables that index its dimensions, then those in its attribute `coordinates`.
  [[nodiscard]] std::vector<NetcdfVariable> list_coordinates() const;

  /// Returns unpacked row-major values, with NaN for missing ones.
  [[nodiscard]] std::vector<double> read_values(const std::vector<GUInt64>& starts,
                                                const std::vector<size_t>& counts) const;
  /// Returns all values. Throws if one is missing.
  [[nodiscard]] std::vector<double> read_coordinates() const;
  /// Returns the variable with the two bounds of each value. It may have units of its own.
  [[nodiscard]] std::optional<NetcdfVariable> find_bounds() const;
  /// Returns the stored values that mean a missing one: _FillValue, missing_value, and the default of _FillValue.
  [[nodiscard]] std::vector<double> list_missing_values() const;

 private:
  void check_unwritten_bytes(const std::vector<double>& stored_values) const;
  void unpack_values(std::vector<double>& values) const;

  std::shared_ptr<GDALGroup> root_;
  std::shared_ptr<GDALMDArray> array_;
};

/// Opens the file, and returns the numeric variables of two or more dimensions that are not coordinates or bounds.
std::vector<NetcdfVariable> list_netcdf_variables(const std::filesystem::path& path);

}  // namespace flood
