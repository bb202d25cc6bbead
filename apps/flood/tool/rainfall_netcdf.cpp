#include <algorithm>
#include <cmath>
#include <regex>

#include "tool/error.h"
#include "tool/netcdf_grid.h"
#include "tool/netcdf_time.h"
#include "tool/rainfall_bands.h"

namespace flood {
namespace {

constexpr size_t kMaxBandCount = 10'000'000;

NetcdfVariable select_variable(const std::filesystem::path& path, const std::string& name) {
  const std::vector<NetcdfVariable> variables = list_netcdf_variables(path);
  std::set<std::string> names;
  std::ranges::transform(variables, std::inserter(names, names.end()), &NetcdfVariable::get_name);
  check_variable(names, name);
  return name.empty() ? variables[0] : *std::ranges::find(variables, name, &NetcdfVariable::get_name);
}

bool is_member_label(const std::string& label) {
  static const std::regex kPattern(
      R"(member|ensemble|reali[sz]ation|perturbation|^(n_?)?(ens|eps|mem|number|e)(\d*$|_))", std::regex::icase);
  return std::regex_search(label, kPattern);
}

bool is_member_dimension(const NetcdfVariable& variable, const GDALDimension& dimension) {
  std::vector<std::string> labels = {dimension.GetName()};
  for (const NetcdfVariable& coordinate : variable.list_coordinates()) {
    if (coordinate.get_array().GetDimensionCount() == 1 && coordinate.find_dimension(dimension)) {
      for (const char* attribute : {"standard_name", "long_name", "axis", "_CoordinateAxisType"}) {
        labels.push_back(coordinate.get_text(attribute).substr(0, 100));
      }
    }
  }
  return std::ranges::any_of(labels, is_member_label);
}

/// Takes the numbers from the first member coordinate that has an integer for each of `members`, if there is one.
void read_member_numbers(const NetcdfVariable& variable, const std::string& member_dimension,
                         std::vector<MemberBands>& members) {
  for (const NetcdfVariable& coordinate : variable.list_coordinates()) {
    const GDALMDArray& array = coordinate.get_array();
    const bool is_member = is_member_label(array.GetName()) || array.GetName() == member_dimension ||
                           coordinate.get_text("standard_name") == "realization";
    if (!is_member || array.GetDimensionCount() > 1 || array.GetTotalElementsCount() != members.size() ||
        array.GetDataType().GetClass() != GEDTC_NUMERIC) {
      continue;
    }
    const std::vector<double> numbers = coordinate.read_values({0}, {members.size()});
    if (std::ranges::all_of(numbers,
                            [](double number) { return std::abs(number) < 1e9 && number == std::round(number); })) {
      for (size_t index = 0; index < members.size(); ++index) {
        members[index].label = {.has_number = true, .number = static_cast<int>(numbers[index])};
      }
      return;
    }
  }
}

}  // namespace

RainfallBands list_netcdf_bands(const std::filesystem::path& path, const RainfallGridOptions& options) {
  const NetcdfVariable variable = select_variable(path, options.variable);
  const NetcdfGrid grid(variable);
  const NetcdfTimes times = read_netcdf_times(variable, options.accumulation == Accumulation::kRunning);
  RainfallBands file{grid.get_geometry(),
                     [grid](int number, const Box& box) { return grid.read_field(number - 1, box); },
                     variable.get_text("units")};
  // cfgrib keeps the unit of a rate for its integral, as GRIB does.
  file.is_accumulated = variable.get_text("GRIB_stepType") == "accum" && variable.get_text("GRIB_units") == file.unit;
  file.has_intervals =
      std::ranges::any_of(times.intervals, [](const auto& interval) { return interval.start < interval.end; });
  if (times.is_statistic && !file.has_intervals && options.accumulation == Accumulation::kNone) {
    throw_error(
        "the values are means or sums, but the file has no time bounds; set accumulation = \"interval\" if a time ends "
        "its interval, \"forward\" if it starts it, or \"running\" for running totals");
  }
  const auto& dimensions = variable.get_array().GetDimensions();
  std::vector<size_t> member_dimensions;
  for (size_t index = 0; index < dimensions.size(); ++index) {
    const GDALDimension& dimension = *dimensions[index];
    if (grid.is_horizontal(index) || index == times.dimension || dimension.GetSize() <= 1) {
      continue;
    }
    if (dimension.GetName() != options.member_dimension && !is_member_dimension(variable, dimension)) {
      throw_error(
          "the dimension {0} of length {1} is not marked as valid times, lead times or members; select one index with "
          "`ncks -d {0},INDEX`, give lead times their units, or set member_dimension = \"{0}\"",
          dimension.GetName(), dimension.GetSize());
    }
    member_dimensions.push_back(index);
  }
  const size_t band_count = grid.get_field_count();
  if (band_count == 0 || band_count > kMaxBandCount) {
    throw_error("the product of the numbers of times and members is {}, but must be 1 to {}", band_count,
                kMaxBandCount);
  }
  file.members.resize(band_count / times.intervals.size());
  read_member_numbers(variable, options.member_dimension, file.members);
  for (size_t band_index = 0; band_index < band_count; ++band_index) {
    const std::vector<GUInt64> indexes = grid.get_dimension_indexes(band_index);
    size_t member_index = 0;
    for (const size_t dimension : member_dimensions) {
      member_index = member_index * dimensions[dimension]->GetSize() + indexes[dimension];
    }
    const auto [start, end, reference_time] = times.intervals[times.dimension ? indexes[*times.dimension] : 0];
    if (!file.has_intervals || start < end) {
      file.members[member_index].bands.push_back({static_cast<int>(band_index) + 1, end, start, reference_time});
    }
  }
  return file;
}

}  // namespace flood
