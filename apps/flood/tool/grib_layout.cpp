#include "tool/grib_layout.h"

#include <algorithm>
#include <array>
#include <bit>
#include <regex>
#include <utility>

#include "tool/error.h"

namespace flood {
namespace {

constexpr std::string_view kGribStart = "GRIB";
constexpr std::string_view kGribEnd = "7777";

/// Returns whether the digits at `offset` are part of the length that precedes a bulletin, as in ****0000017777****.
bool is_in_bulletin_length(const BinaryFile& file, uint64_t offset) {
  static const std::regex kPattern(R"(\*{4}\d{10}\*{4})");
  const uint64_t start = offset - std::min<uint64_t>(offset, 10);
  return std::regex_search(file.read_bytes(start, std::min(offset + 14, file.get_size()) - start), kPattern);
}

/// Skips the padding or bulletin header before a message. Returns the file's size if there is no further message.
uint64_t find_grib_message(const BinaryFile& file, uint64_t offset) {
  constexpr uint64_t kBlockSize = 256;
  for (; offset < file.get_size(); offset += kBlockSize) {
    const std::string block = file.read_bytes(offset, std::min(kBlockSize + 3, file.get_size() - offset));
    const size_t start = block.find(kGribStart);
    for (size_t end = block.find(kGribEnd); end < start; end = block.find(kGribEnd, end + 1)) {
      if (!is_in_bulletin_length(file, offset + end)) {
        throw_error("the GRIB message that ends at offset {} is damaged: it has no start marker", offset + end);
      }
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

/// Advances `offset` to the next section. The section's first `length_size` octets are its size.
GribSection read_section(const BinaryFile& file, uint64_t& offset, uint64_t end, uint64_t length_size) {
  const uint64_t size = file.read_big_endian(offset, length_size);
  if (size < 5 || offset + size > end) {
    throw_error("the GRIB section at offset {} is damaged", offset);
  }
  return {&file, std::exchange(offset, offset + size), size};
}

/// A GRIB2 message may have several fields. Each has the sections 4 to 7, and uses the latest grid section.
void append_grib2_fields(const BinaryFile& file, uint64_t offset, uint64_t end, std::vector<GribField>& fields) {
  enum : uint8_t { kIdentification = 1, kLocal, kGrid, kProduct, kPacking, kBitmap, kData };
  constexpr int kPreviousBitmap = 254;
  constexpr int kNoBitmap = 255;
  std::array<GribSection, kData + 1> sections;
  GribSection latest_bitmap;
  for (int64_t previous_number = 0; offset < end || previous_number != kData;) {
    const GribSection section = read_section(file, offset, end, 4);
    const int64_t number = section.read_unsigned(5);
    const bool is_in_order = previous_number == kData ? number >= kLocal && number <= kProduct
                                                      : number == previous_number + 1 ||
                                                            (previous_number == kIdentification && number == kGrid);
    if (!is_in_order) {
      throw_error("the GRIB section at offset {} is damaged", section.offset);
    }
    sections[number] = section;
    previous_number = number;
    if (number == kData) {
      const int64_t indicator = sections[kBitmap].read_unsigned(6);
      if (indicator < kPreviousBitmap || latest_bitmap.size == 0) {
        latest_bitmap = sections[kBitmap];
      }
      fields.push_back({false, sections[kIdentification], sections[kProduct], sections[kGrid], sections[kPacking],
                        indicator == kNoBitmap ? GribSection() : latest_bitmap, section});
    }
  }
}

GribField read_grib1_field(const BinaryFile& file, uint64_t offset, uint64_t end) {
  GribField field{.is_grib1 = true, .product = read_section(file, offset, end, 3)};
  const int64_t flags = field.product.read_unsigned(8);
  if ((flags & 0x80) != 0) {
    field.grid = read_section(file, offset, end, 3);
  }
  if ((flags & 0x40) != 0) {
    field.bitmap = read_section(file, offset, end, 3);
  }
  field.data = read_section(file, offset, end, 3);
  return field;
}

}  // namespace

void GribSection::check_range(uint64_t octet, uint64_t byte_count) const {
  if (byte_count > size || octet - 1 > size - byte_count) {
    throw_error("the GRIB section at offset {} is damaged: it has only {} bytes", offset, size);
  }
}

std::string GribSection::read_bytes(uint64_t octet, uint64_t byte_count) const {
  check_range(octet, byte_count);
  return file->read_bytes(offset + octet - 1, byte_count);
}

int64_t GribSection::read_unsigned(uint64_t octet, uint64_t byte_count) const {
  check_range(octet, byte_count);
  return static_cast<int64_t>(file->read_big_endian(offset + octet - 1, byte_count));
}

int64_t GribSection::read_signed(uint64_t octet, uint64_t byte_count) const {
  const int64_t sign_bit = int64_t{1} << (8 * byte_count - 1);
  const int64_t value = read_unsigned(octet, byte_count);
  return value < sign_bit ? value : sign_bit - value;
}

float GribSection::read_float(uint64_t octet) const {
  return std::bit_cast<float>(static_cast<uint32_t>(read_unsigned(octet, 4)));
}

bool GribSection::is_missing(uint64_t octet, uint64_t byte_count) const {
  return read_bytes(octet, byte_count) == std::string(byte_count, '\xFF');
}

GribLayout scan_grib_messages(const BinaryFile& file) {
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
      layout.fields.push_back(read_grib1_field(file, offset + header_size, end));
    } else {
      append_grib2_fields(file, offset + header_size, end, layout.fields);
    }
    layout.end_offset = offset + size;
    offset = find_grib_message(file, layout.end_offset);
  }
  if (layout.fields.empty()) {
    throw_error("the file has no GRIB message");
  }
  return layout;
}

}  // namespace flood
