#include "tool/grib_packing.h"

#include <libdeflate.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

/// Corrections of GDAL's values.
struct ValueCorrections {
  std::optional<double> constant_value;  ///< GDAL 3.6 applies the binary scale factor to a constant GRIB1 field.
  std::vector<double> missing_values;    ///< GDAL masks only the primary one of a message's first field.
};

[[noreturn]] void reject_packing(const std::string& description, std::string_view setting = "packingType=grid_simple") {
  throw_error("{} is not supported; convert it with `grib_set -r -s {}`", description, setting);
}

/// Returns the number of points that have a value.
int64_t count_values(const GribField& field, int64_t point_count) {
  if (field.bitmap.size == 0) {
    return point_count;
  }
  if ((field.is_grib1 ? field.bitmap.read_unsigned(5, 2) : field.bitmap.read_unsigned(6)) != 0) {
    reject_packing("a bitmap that the message does not contain");
  }
  int64_t value_count = 0;
  for (const char byte : field.bitmap.read_bytes(7, (point_count + 7) / 8)) {
    value_count += std::popcount(unsigned{static_cast<uint8_t>(byte)} >> std::max<int64_t>(8 - point_count, 0));
    point_count -= 8;
  }
  return value_count;
}

void check_data_size(const GribSection& data, int64_t header_size, int64_t value_count, int64_t bits_per_value) {
  // Encoders pad a section to a whole number of words.
  constexpr uint64_t kMaxPaddingSize = 8;
  const uint64_t expected_size = header_size + (value_count * bits_per_value + 7) / 8;
  if (data.size < expected_size || data.size > expected_size + kMaxPaddingSize) {
    throw_error("the GRIB section at offset {} is damaged: it has {} bytes, but {} values of {} bits need {}",
                data.offset, data.size, value_count, bits_per_value, expected_size);
  }
}

/// ecCodes stores a constant field unscaled, and other encoders apply the decimal scale factor.
void check_constant_value(double reference_value, int64_t decimal_exponent) {
  if (reference_value != 0 && decimal_exponent != 0) {
    throw_error(
        "the constant field is ambiguous: decoders read it as {:.6g} or {:.6g}; if the first is right, convert it with "
        "`grib_set -w bitsPerValue=0 -s decimalScaleFactor=0`",
        reference_value, reference_value / std::pow(10, decimal_exponent));
  }
}

/// GDAL 3.6 ignores the status of its PNG decoder.
void check_png_data(const GribSection& data, int64_t value_count, int64_t bits_per_value) {
  constexpr std::string_view kSignature = "\x89PNG\r\n\x1A\n";
  constexpr uint64_t kHeaderOctet = 6 + kSignature.size();
  bool is_intact = data.read_bytes(6, kSignature.size()) == kSignature;
  std::string chunk;
  for (uint64_t octet = kHeaderOctet; is_intact && chunk != "IEND"; octet += chunk.size() + 8) {
    chunk = data.read_bytes(octet + 4, 4 + data.read_unsigned(octet, 4));
    is_intact = libdeflate_crc32(0, chunk.data(), chunk.size()) == data.read_unsigned(octet + 4 + chunk.size(), 4);
  }
  const uint64_t width = data.read_unsigned(kHeaderOctet + 8, 4);
  if (!is_intact || std::cmp_not_equal(width * data.read_unsigned(kHeaderOctet + 12, 4), value_count)) {
    throw_error("the PNG data of the GRIB section at offset {} is damaged", data.offset);
  }
  constexpr int kGrey = 0;
  constexpr int kRgb = 2;
  const int64_t colour_type = data.read_unsigned(kHeaderOctet + 17);
  const int64_t channel_count = colour_type == kGrey ? 1 : colour_type == kRgb ? 3 : 0;
  if (bits_per_value % 8 != 0 || channel_count * data.read_unsigned(kHeaderOctet + 16) != bits_per_value) {
    reject_packing(fmt::format("PNG packing with {} bits for each value", bits_per_value));
  }
}

ValueCorrections check_grib1_packing(const GribField& field, int64_t value_count) {
  const GribSection& data = field.data;
  // The flags for spherical harmonics, complex packing and further flags.
  if ((data.read_unsigned(4) & 0xD0) != 0) {
    reject_packing("second-order, IEEE or spectral packing in GRIB1");
  }
  const int64_t bits_per_value = data.read_unsigned(11);
  const int64_t decimal_exponent = field.product.read_signed(27, 2);
  if (bits_per_value > 32 || std::abs(decimal_exponent) > std::numeric_limits<float>::max_exponent10) {
    reject_packing(fmt::format("packing with {} bits and a scale of 10^{}", bits_per_value, decimal_exponent));
  }
  check_data_size(data, 11, value_count, bits_per_value);
  if (bits_per_value > 0 || value_count == 0) {
    return {};
  }
  // The reference value is an IBM float: a sign, a base-16 exponent in excess 64, and a 24-bit fraction.
  const int exponent = static_cast<int>(data.read_unsigned(7) & 0x7F) - 64;
  const double magnitude = std::ldexp(static_cast<double>(data.read_unsigned(8, 3)), 4 * exponent - 24);
  const double value = data.read_unsigned(7) >= 0x80 ? -magnitude : magnitude;
  check_constant_value(value, decimal_exponent);
  return {value};
}

/// For complex packing, which marks missing values without a bitmap.
std::vector<double> list_missing_substitutes(const GribSection& packing) {
  const int64_t substitute_count = packing.read_unsigned(23);
  if (substitute_count > 2) {
    reject_packing(fmt::format("missing value management {}", substitute_count));
  }
  const bool is_integer = packing.read_unsigned(21) == 1;
  std::vector<double> values;
  for (int64_t octet = 24; octet < 24 + 4 * substitute_count; octet += 4) {
    values.push_back(is_integer ? static_cast<double>(packing.read_signed(octet, 4)) : packing.read_float(octet));
  }
  return values;
}

ValueCorrections check_grib2_packing(const GribField& field, int64_t value_count) {
  enum : uint8_t { kSimple = 0, kComplex = 2, kDifferenced = 3, kIeee = 4, kJpeg = 40, kPng = 41, kCcsds = 42 };
  const GribSection& packing = field.packing;
  if (packing.read_unsigned(6, 4) != value_count) {
    throw_error("the GRIB section at offset {} is damaged: it declares {} values, but the grid and bitmap have {}",
                packing.offset, packing.read_unsigned(6, 4), value_count);
  }
  const int64_t number = packing.read_unsigned(10, 2);
  const bool is_complex = number == kComplex || number == kDifferenced;
  ValueCorrections corrections{.missing_values =
                                   is_complex ? list_missing_substitutes(packing) : std::vector<double>()};
  if (field.bitmap.size > 0) {
    constexpr double kGdalMissingValue = 9999;
    corrections.missing_values.push_back(kGdalMissingValue);
  }
  if (number == kIeee && (packing.read_unsigned(12) == 1 || packing.read_unsigned(12) == 2)) {
    check_data_size(field.data, 5, value_count, 32 * packing.read_unsigned(12));
    return corrections;
  }
  if (number != kSimple && !is_complex && number != kJpeg && number != kPng) {
    reject_packing(number == kCcsds ? "CCSDS packing" : fmt::format("the packing template 5.{}", number));
  }
  const int64_t bits_per_value = packing.read_unsigned(20);
  // GDAL decodes into signed integers of 32 bits.
  if (bits_per_value > 31) {
    reject_packing(fmt::format("packing with {} bits for each value", bits_per_value), "bitsPerValue=24");
  }
  if (number == kSimple) {
    check_data_size(field.data, 5, value_count, bits_per_value);
  } else if (number == kPng && bits_per_value > 0) {
    check_png_data(field.data, value_count, bits_per_value);
  }
  if (value_count > 0 && (is_complex ? packing.read_unsigned(32, 4) : bits_per_value) == 0) {
    check_constant_value(packing.read_float(12), packing.read_signed(18, 2));
  }
  return corrections;
}

}  // namespace

std::vector<double> read_grib_values(const GribField& field, GDALRasterBand& band, const Box& box) {
  const int64_t value_count = count_values(field, int64_t{band.GetXSize()} * band.GetYSize());
  const auto [constant_value, missing_values] =
      field.is_grib1 ? check_grib1_packing(field, value_count) : check_grib2_packing(field, value_count);
  std::vector<double> values = read_values(band, box);
  for (double& value : values) {
    value = std::isnan(value) || std::ranges::count(missing_values, value) > 0 ? NAN : constant_value.value_or(value);
  }
  return values;
}

}  // namespace flood
