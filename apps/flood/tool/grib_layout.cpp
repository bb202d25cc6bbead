#include "tool/grib_layout.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tool/binary_file.h"
#include "tool/error.h"

namespace flood {
namespace {

constexpr std::string_view kGribStart = "GRIB";
constexpr std::string_view kGribEnd = "7777";

/// Skips the padding or bulletin header before a message. Returns the file's size if there is no further message.
uint64_t find_grib_message(const BinaryFile& file, uint64_t offset) {
  constexpr uint64_t kBlockSize = 256;
  for (; offset < file.get_size(); offset += kBlockSize) {
    const std::string block = file.read_bytes(offset, std::min(kBlockSize + 3, file.get_size() - offset));
    const size_t start = block.find(kGribStart);
    if (const size_t end = block.find(kGribEnd); end < start) {
      throw_error("the GRIB message that ends at offset {} is damaged: it has no start marker", offset + end);
    }
    if (start != std::string::npos) {
      return offset + start;
    }
    if (kGribStart.starts_with(block)) {
      file.check_range(offset, kGribStart.size());
    }
  }
  return file.get_size();
}

bool has_high_bit(const BinaryFile& file, uint64_t offset) { return file.read_big_endian(offset, 1) >= 0x80; }

GribField read_grib2_grid(const BinaryFile& file, uint64_t offset, uint64_t size) {
  // By template: latitude-longitude, rotated, Mercator, polar stereographic, Lambert and Gaussian.
  static const std::map<uint64_t, uint64_t> kScanningModeOffsets = {{0, 71},  {1, 71},  {10, 59},
                                                                    {20, 64}, {30, 64}, {40, 71}};
  const auto entry = kScanningModeOffsets.find(file.read_big_endian(offset + 12, 2));
  return {std::hash<std::string>()(file.read_bytes(offset, size)),
          entry != kScanningModeOffsets.end() && has_high_bit(file, offset + entry->second)};
}

/// A GRIB2 message may have several fields. Each has a data section, and uses the latest grid section.
void append_grib2_fields(const BinaryFile& file, uint64_t offset, uint64_t end, std::vector<GribField>& fields) {
  constexpr uint64_t kGridSection = 3;
  constexpr uint64_t kDataSection = 7;
  GribField field;
  while (offset < end) {
    const uint64_t size = file.read_big_endian(offset, 4);
    const uint64_t number = file.read_big_endian(offset + 4, 1);
    if (size < 5 || size > end - offset || number > kDataSection) {
      throw_error("the GRIB section at offset {} is damaged", offset);
    }
    if (number == kGridSection) {
      field = read_grib2_grid(file, offset, size);
    } else if (number == kDataSection) {
      fields.push_back(field);
    }
    offset += size;
  }
}

GribField read_grib1_field(const BinaryFile& file, uint64_t product_offset) {
  const auto read_octet = [&](uint64_t number) {
    return static_cast<int>(file.read_big_endian(product_offset + number - 1, 1));
  };
  const auto skip_section = [&](uint64_t start) { return start + file.read_big_endian(start, 3); };
  const auto read_sign = [&](uint64_t start) { return has_high_bit(file, start) ? -1 : 1; };
  GribField field{static_cast<size_t>(read_octet(7))};
  uint64_t offset = skip_section(product_offset);
  // Only ECMWF's local definitions for forecasts, 1 and 30, are known to number the members.
  constexpr int kEcmwf = 98;
  if (read_octet(5) == kEcmwf && offset - product_offset >= 51 && (read_octet(41) == 1 || read_octet(41) == 30)) {
    field.member = read_octet(50);
    field.member_count = read_octet(51);
  }
  if (const bool has_grid_section = (read_octet(8) & 0x80) != 0; has_grid_section) {
    // Octets 6 to 28 have the grid's type, size and position. The vertical coordinates around them may differ.
    field.grid_hash = std::hash<std::string>()(file.read_bytes(offset + 5, 23));
    field.scans_westward = has_high_bit(file, offset + 27);
    offset = skip_section(offset);
  }
  if (const bool has_bitmap = (read_octet(8) & 0x40) != 0; has_bitmap) {
    offset = skip_section(offset);
  }
  if (const uint64_t bits_per_value = file.read_big_endian(offset + 10, 1); bits_per_value == 0) {
    // The reference value is an IBM float: a sign, a base-16 exponent in excess 64, and a 24-bit fraction.
    const int exponent = static_cast<int>(file.read_big_endian(offset + 6, 1) & 0x7F) - 64;
    const double magnitude = std::ldexp(static_cast<double>(file.read_big_endian(offset + 7, 3)), 4 * exponent - 24);
    const int decimal_exponent = read_sign(product_offset + 26) * ((read_octet(27) & 0x7F) << 8 | read_octet(28));
    field.constant_value = read_sign(offset + 6) * magnitude / std::pow(10, decimal_exponent);
  }
  return field;
}

}  // namespace

GribLayout scan_grib_messages(const std::string& path) {
  const BinaryFile file(path);
  GribLayout layout;
  for (uint64_t offset = find_grib_message(file, 0); offset < file.get_size();) {
    const bool is_grib1 = file.read_big_endian(offset + 7, 1) == 1;
    const uint64_t header_size = is_grib1 ? 8 : 16;
    const uint64_t size = is_grib1 ? file.read_big_endian(offset + 4, 3) : file.read_big_endian(offset + 8, 8);
    file.check_range(offset, size);
    const uint64_t end = offset + size - kGribEnd.size();
    if (size < header_size || file.read_bytes(end, kGribEnd.size()) != kGribEnd) {
      throw_error("the GRIB message at offset {} is truncated or damaged: it has no end marker", offset);
    }
    if (is_grib1) {
      layout.fields.push_back(read_grib1_field(file, offset + header_size));
    } else {
      append_grib2_fields(file, offset + header_size, end, layout.fields);
    }
    layout.end_offset = offset + size;
    offset = find_grib_message(file, layout.end_offset);
  }
  return layout;
}

}  // namespace flood
