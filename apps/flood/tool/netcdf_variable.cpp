#include "tool/netcdf_variable.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tool/error.h"
#include "tool/file_integrity.h"
#include "tool/gdal_support.h"
#include "tool/input_sandbox.h"

namespace flood {
namespace {

constexpr size_t kMaxCoordinateCount = 10'000'000;

/// Returns libnetcdf's fill value, which values that were never written have. GDAL reports 0 instead for a variable
/// in no-fill mode. Bytes have none that a reader may assume.
std::optional<double> get_default_fill_value(GDALDataType type, bool is_stored_signed) {
  if (GDALDataTypeIsFloating(type) != 0) {
    return 9.9692099683868690e+36;
  }
  const int bit_count = GDALGetDataTypeSizeBits(type);
  if (bit_count <= 8) {
    return std::nullopt;
  }
  return is_stored_signed ? 1 - std::ldexp(1, bit_count - 1) : std::ldexp(1, bit_count) - 1;
}

bool has_unsigned_attribute(const NetcdfVariable& variable) {
  return absl::AsciiStrToLower(variable.get_text("_Unsigned")) == "true";
}

/// GDAL's multidimensional API widens signed bytes to 16 bits, and its classic API does not.
bool is_stored_as_byte(const GDALMDArray& array) {
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  const GDALDatasetUniquePtr dataset(GDALDataset::Open(
      fmt::format("NETCDF:\"{}\":{}", array.GetFilename(), array.GetFullName()).c_str(), GDAL_OF_RASTER));
  return dataset != nullptr && dataset->GetRasterCount() > 0 &&
         GDALGetDataTypeSizeBits(dataset->GetRasterBand(1)->GetRasterDataType()) == 8;
}

void append_variables(const std::shared_ptr<GDALGroup>& root, const GDALGroup& group,
                      std::vector<NetcdfVariable>& variables) {
  constexpr std::array<const char*, 3> kListOptions = {"SHOW_COORDINATES=NO", "SHOW_BOUNDS=NO", nullptr};
  for (const std::string& name : group.GetMDArrayNames(kListOptions.data())) {
    const std::shared_ptr<GDALMDArray> array = group.OpenMDArray(name);
    if (array != nullptr && array->GetDimensionCount() >= 2 && array->GetDataType().GetClass() == GEDTC_NUMERIC) {
      variables.emplace_back(root, array);
    }
  }
  for (const std::string& name : group.GetGroupNames()) {
    if (const std::shared_ptr<GDALGroup> child = group.OpenGroup(name)) {
      append_variables(root, *child, variables);
    }
  }
}

}  // namespace

bool is_netcdf_file(const std::filesystem::path& path) {
  if (!is_regular_file(path)) {
    return false;
  }
  // GDAL does not identify CDF-5, and identifies NetCDF-4 as HDF5 unless the file has a known extension.
  const std::string format = identify_format(path);
  return format == "netCDF" || format == "HDF5" || is_classic_netcdf(path);
}

std::string NetcdfVariable::get_name() const {
  return array_->GetFullName().rfind('/') == 0 ? array_->GetName() : array_->GetFullName();
}

std::optional<size_t> NetcdfVariable::find_dimension(const GDALDimension& dimension) const {
  const auto& dimensions = array_->GetDimensions();
  const auto match = std::ranges::find(dimensions, dimension.GetFullName(), &GDALDimension::GetFullName);
  return match == dimensions.end() ? std::nullopt : std::optional<size_t>(match - dimensions.begin());
}

std::string NetcdfVariable::get_text(const std::string& attribute) const {
  const std::shared_ptr<GDALAttribute> value = array_->GetAttribute(attribute);
  const char* text = value == nullptr || value->GetTotalElementsCount() == 0 ? nullptr : value->ReadAsString();
  return text == nullptr ? "" : std::string(absl::StripAsciiWhitespace(text));
}

std::vector<double> NetcdfVariable::get_numbers(const std::string& attribute) const {
  const std::shared_ptr<GDALAttribute> value = array_->GetAttribute(attribute);
  if (value != nullptr && value->GetDataType().GetClass() == GEDTC_NUMERIC) {
    return value->ReadAsDoubleArray();
  }
  const std::string text = get_text(attribute);
  std::vector<double> numbers;
  for (const absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" ,"), absl::SkipEmpty())) {
    if (!absl::SimpleAtod(word, &numbers.emplace_back())) {
      throw_error("the attribute {} of {} is \"{:.40}\", but must be a number; correct it with ncatted", attribute,
                  get_name(), text);
    }
  }
  return numbers;
}

std::optional<NetcdfVariable> NetcdfVariable::find_variable(const std::string& name) const {
  const std::string group = std::filesystem::path(array_->GetFullName()).parent_path();
  const auto array = name.empty() ? nullptr : root_->ResolveMDArray(name, group);
  return array == nullptr ? std::nullopt : std::optional(NetcdfVariable(root_, array));
}

std::vector<NetcdfVariable> NetcdfVariable::list_coordinates() const {
  std::vector<NetcdfVariable> coordinates;
  const auto add_coordinate = [&](const std::string& name) {
    const std::optional<NetcdfVariable> variable = find_variable(name);
    if (variable && std::ranges::count(coordinates, variable->get_name(), &NetcdfVariable::get_name) == 0 &&
        std::ranges::all_of(variable->array_->GetDimensions(),
                            [this](const auto& dimension) { return find_dimension(*dimension).has_value(); })) {
      coordinates.push_back(*variable);
    }
  };
  for (const std::shared_ptr<GDALDimension>& dimension : array_->GetDimensions()) {
    if (const std::shared_ptr<GDALMDArray> variable = dimension->GetIndexingVariable()) {
      add_coordinate(variable->GetFullName());
    }
  }
  for (const absl::string_view name : absl::StrSplit(get_text("coordinates"), absl::ByAnyChar(" ,"))) {
    add_coordinate(std::string(name));
  }
  return coordinates;
}

std::vector<double> NetcdfVariable::list_missing_values() const {
  std::vector<double> values = get_numbers("_FillValue");
  const GDALDataType type = array_->GetDataType().GetNumericDataType();
  const std::optional<double> default_value =
      values.empty() ? get_default_fill_value(type, GDALDataTypeIsSigned(type) != 0 || has_unsigned_attribute(*this))
                     : std::nullopt;
  std::ranges::copy(get_numbers("missing_value"), std::back_inserter(values));
  if (default_value) {
    values.push_back(*default_value);
  }
  return values;
}

/// Readers disagree on whether the default fill value of a byte is missing.
void NetcdfVariable::check_unwritten_bytes(const std::vector<double>& stored_values) const {
  const GDALDataType type = array_->GetDataType().GetNumericDataType();
  const double fill_value = type == GDT_Byte ? 255 : -127;
  if (std::ranges::count(stored_values, fill_value) > 0 && get_numbers("_FillValue").empty() &&
      std::ranges::count(list_missing_values(), fill_value) == 0 &&
      (type == GDT_Byte || (type == GDT_Int16 && is_stored_as_byte(*array_)))) {
    throw_error("the byte {} in {} may be a value or unwritten; give the variable a _FillValue with ncatted",
                fill_value, get_name());
  }
}

void NetcdfVariable::unpack_values(std::vector<double>& values) const {
  check_unwritten_bytes(values);
  const auto read_attribute = [this](const char* name, size_t count) {
    std::vector<double> numbers = get_numbers(name);
    if (!numbers.empty() && numbers.size() != count) {
      throw_error("the attribute {} of {} has {} values, but must have {}; correct it with ncatted", name, get_name(),
                  numbers.size(), count);
    }
    return numbers;
  };
  const GDALDataType type = array_->GetDataType().GetNumericDataType();
  const bool is_integer = GDALDataTypeIsInteger(type) != 0;
  const double modulus = is_integer && has_unsigned_attribute(*this) ? std::ldexp(1, GDALGetDataTypeSizeBits(type)) : 0;
  const auto convert_to_stored = [&](double value) {
    return type == GDT_Float32 ? GDALAdjustValueToDataType(type, value, nullptr, nullptr)
                               : value + (value < 0 ? modulus : 0);
  };
  std::vector<double> missing_values = list_missing_values();
  std::ranges::transform(missing_values, missing_values.begin(), convert_to_stored);
  const double scale = read_attribute("scale_factor", 1).empty() ? 1 : get_numbers("scale_factor")[0];
  const double offset = read_attribute("add_offset", 1).empty() ? 0 : get_numbers("add_offset")[0];
  const auto get_limit = [&](const char* name, size_t range_index) -> double {
    const char* attribute = read_attribute("valid_range", 2).empty() ? name : "valid_range";
    const std::vector<double> limits = get_numbers(attribute);
    if (limits.empty()) {
      return NAN;
    }
    // A floating-point limit of packed integers is in the unpacked unit.
    const double limit = limits[std::min(range_index, limits.size() - 1)];
    const GDALDataType limit_type = array_->GetAttribute(attribute)->GetDataType().GetNumericDataType();
    return is_integer && GDALDataTypeIsFloating(limit_type) != 0 ? std::round((limit - offset) / scale)
                                                                 : convert_to_stored(limit);
  };
  const double minimum = get_limit("valid_min", 0);
  const double maximum = get_limit("valid_max", 1);
  for (double& value : values) {
    value += value < 0 ? modulus : 0;
    const bool is_missing = value < minimum || value > maximum || std::ranges::count(missing_values, value) > 0;
    value = is_missing ? NAN : value * scale + offset;
  }
}

std::vector<double> NetcdfVariable::read_values(const std::vector<GUInt64>& starts,
                                                const std::vector<size_t>& counts) const {
  if (array_->GetDataType().GetClass() != GEDTC_NUMERIC) {
    throw_error("the variable {} is not numeric", get_name());
  }
  std::vector<double> values(std::accumulate(counts.begin(), counts.end(), size_t{1}, std::multiplies()));
  // GDAL reads one value at a time if it has to convert the type.
  const GDALExtendedDataType& type = array_->GetDataType();
  std::vector<std::byte> bytes(values.size() * type.GetSize());
  check_decoding([&] { return array_->Read(starts.data(), counts.data(), nullptr, nullptr, type, bytes.data()); });
  GDALCopyWords64(bytes.data(), type.GetNumericDataType(), static_cast<int>(type.GetSize()), values.data(), GDT_Float64,
                  sizeof(double), std::ssize(values));
  unpack_values(values);
  return values;
}

std::vector<double> NetcdfVariable::read_coordinates() const {
  if (const GUInt64 count = array_->GetTotalElementsCount(); count == 0 || count > kMaxCoordinateCount) {
    throw_error("the coordinate {} has {} values, but must have 1 to {}", get_name(), count, kMaxCoordinateCount);
  }
  std::vector<size_t> counts(array_->GetDimensionCount());
  std::ranges::transform(array_->GetDimensions(), counts.begin(), &GDALDimension::GetSize);
  std::vector<double> values = read_values(std::vector<GUInt64>(counts.size()), counts);
  if (const auto value = std::ranges::find_if(values, [](double element) { return !std::isfinite(element); });
      value != values.end()) {
    throw_error("the coordinate {} has a missing value at index {}", get_name(), value - values.begin());
  }
  return values;
}

std::optional<NetcdfVariable> NetcdfVariable::find_bounds() const {
  std::optional<NetcdfVariable> bounds = find_variable(get_text("bounds"));
  if (!bounds) {
    return {};
  }
  const auto& dimensions = bounds->array_->GetDimensions();
  if (bounds->array_->GetTotalElementsCount() != 2 * array_->GetTotalElementsCount() ||
      dimensions.back()->GetSize() != 2 || find_dimension(*dimensions.back())) {
    throw_error("the bounds {} must have the dimensions of {}, followed by one of length 2", bounds->get_name(),
                get_name());
  }
  return bounds;
}

std::vector<NetcdfVariable> list_netcdf_variables(const std::filesystem::path& path) {
  check_netcdf_size(path);
  const GDALDatasetUniquePtr dataset(
      GDALDataset::Open(fmt::format("NETCDF:\"{}\"", canonical(path).string()).c_str(), GDAL_OF_MULTIDIM_RASTER));
  if (dataset == nullptr) {
    throw_error("the file cannot be opened as NetCDF; it is truncated, damaged or still being written");
  }
  // The groups and arrays keep the file open.
  const std::shared_ptr<GDALGroup> root = dataset->GetRootGroup();
  std::vector<NetcdfVariable> variables;
  append_variables(root, *root, variables);
  return variables;
}

}  // namespace flood
