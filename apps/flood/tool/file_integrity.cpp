#include "tool/file_integrity.h"

#include <rawdataset.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "tool/binary_file.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/text_grid.h"

namespace flood {
namespace {

uint64_t pad_to_word(uint64_t byte_count) { return (byte_count + 3) / 4 * 4; }

/// The header of the formats CDF-1, CDF-2 and CDF-5. libnetcdf does not expose the offsets of variables.
class NetcdfHeader {
 public:
  explicit NetcdfHeader(const BinaryFile& file) : file_(file), version_(file.read_big_endian(3, 1)) {}

  /// Returns the offset after the last value.
  uint64_t read_data_end() {
    const uint64_t record_count = read_count();
    for (uint64_t count = read_list_length(); count > 0; --count) {
      skip_array(1);
      dimension_lengths_.push_back(read_count());
    }
    skip_attributes();
    std::vector<Variable> variables;
    for (uint64_t count = read_list_length(); count > 0; --count) {
      variables.push_back(read_variable());
    }
    const bool pads_records = std::ranges::count(variables, true, &Variable::has_records) > 1;
    uint64_t record_size = 0;
    for (const Variable& variable : variables) {
      record_size += !variable.has_records ? 0 : pads_records ? pad_to_word(variable.size) : variable.size;
    }
    uint64_t end = offset_;
    for (const Variable& variable : variables) {
      if (const uint64_t count = variable.has_records ? record_count : 1; count > 0) {
        end = std::max(end, variable.offset + (count - 1) * record_size + variable.size);
      }
    }
    return end;
  }

 private:
  struct Variable {
    uint64_t offset = 0;
    uint64_t size = 1;  ///< In bytes; of one record if it has records.
    bool has_records = false;
  };

  uint64_t read_integer(uint64_t size) { return file_.read_big_endian(std::exchange(offset_, offset_ + size), size); }
  uint64_t read_count() { return read_integer(version_ == 5 ? 8 : 4); }

  uint64_t read_list_length() {
    offset_ += 4;  // The list's tag.
    return read_count();
  }

  uint64_t get_element(const std::vector<uint64_t>& table, uint64_t index) const {
    if (index >= table.size()) {
      throw_error("the NetCDF header is damaged before offset {}", offset_);
    }
    return table[index];
  }

  uint64_t read_type_size() { return get_element({1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8}, read_integer(4) - 1); }

  void skip_array(uint64_t element_size) {
    const uint64_t count = read_count();
    file_.check_range(offset_, count);
    offset_ += pad_to_word(count * element_size);
  }

  void skip_attributes() {
    for (uint64_t count = read_list_length(); count > 0; --count) {
      skip_array(1);
      skip_array(read_type_size());
    }
  }

  Variable read_variable() {
    Variable variable;
    skip_array(1);
    for (uint64_t count = read_count(); count > 0; --count) {
      const uint64_t length = get_element(dimension_lengths_, read_count());
      variable.has_records = variable.has_records || length == 0;
      variable.size *= std::max<uint64_t>(length, 1);
    }
    skip_attributes();
    variable.size *= read_type_size();
    read_count();  // The padded size, which saturates at 4 GiB.
    variable.offset = read_integer(version_ == 1 ? 4 : 8);
    return variable;
  }

  const BinaryFile& file_;
  uint64_t version_;
  uint64_t offset_ = 4;
  std::vector<uint64_t> dimension_lengths_;
};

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

/// A GRIB2 message may have several fields. Each has a data section, and uses the latest grid section.
void append_grib2_grid_hashes(const BinaryFile& file, uint64_t offset, uint64_t end, std::vector<size_t>& hashes) {
  constexpr uint64_t kGridSection = 3;
  constexpr uint64_t kDataSection = 7;
  size_t hash = 0;
  while (offset < end) {
    const uint64_t size = file.read_big_endian(offset, 4);
    const uint64_t number = file.read_big_endian(offset + 4, 1);
    if (size < 5 || size > end - offset || number > kDataSection) {
      throw_error("the GRIB section at offset {} is damaged", offset);
    }
    if (number == kGridSection) {
      hash = std::hash<std::string>()(file.read_bytes(offset, size));
    } else if (number == kDataSection) {
      hashes.push_back(hash);
    }
    offset += size;
  }
}

size_t hash_grib1_grid(const BinaryFile& file, uint64_t product_offset) {
  if (const bool has_grid_section = (file.read_big_endian(product_offset + 7, 1) & 0x80) != 0; !has_grid_section) {
    return file.read_big_endian(product_offset + 6, 1);
  }
  // Octets 6 to 28 have the grid's type, size and position. The vertical coordinates around them may differ.
  return std::hash<std::string>()(file.read_bytes(product_offset + file.read_big_endian(product_offset, 3) + 5, 23));
}

/// For formats such as ENVI, whose values are an uncompressed array.
void check_raw_size(GDALDataset& dataset) {
  const std::string format = dataset.GetDriverName();
  for (GDALRasterBand* band : dataset.GetBands()) {
    auto* raw = dynamic_cast<RawRasterBand*>(band);
    if (raw == nullptr || raw->GetFPL() == nullptr || VSIFSeekL(raw->GetFPL(), 0, SEEK_END) != 0) {
      continue;
    }
    const uint64_t size = VSIFTellL(raw->GetFPL());
    const uint64_t expected_size = raw->GetImgOffset() + GDALGetDataTypeSizeBytes(raw->GetRasterDataType()) +
                                   std::max<int64_t>(raw->GetLineOffset(), 0) * (raw->GetYSize() - 1) +
                                   std::max<int64_t>(raw->GetPixelOffset(), 0) * (raw->GetXSize() - 1);
    const bool ends_file = (format == "ENVI" || format == "EHdr") && raw->GetBand() == dataset.GetRasterCount();
    if (size < expected_size || (ends_file && size >= expected_size + std::abs(raw->GetLineOffset()))) {
      throw_error("the file {}: it has {} bytes, but its header declares {}",
                  size < expected_size ? "is truncated" : "does not match its header", size, expected_size);
    }
  }
}

void check_projection_file(GDALDataset& dataset) {
  const std::filesystem::path path = std::filesystem::path(dataset.GetDescription()).replace_extension(".prj");
  const bool uses_projection_file = is_ascii_grid(dataset) || std::string_view(dataset.GetDriverName()) == "EHdr";
  if (uses_projection_file && dataset.GetSpatialRef() == nullptr && exists(path)) {
    throw_error("{} is not a projection that GDAL reads; rewrite it with `gdalsrsinfo --single-line -o wkt_esri`",
                path.string());
  }
}

void check_files_recursively(GDALDataset& dataset, std::set<std::filesystem::path>& visited_paths) {
  visited_paths.insert(std::filesystem::weakly_canonical(dataset.GetDescription()));
  check_raw_size(dataset);
  check_projection_file(dataset);
  const std::string format = dataset.GetDriverName();
  const CPLStringList paths(dataset.GetFileList());
  if (format == "netCDF" && !paths.empty()) {
    check_netcdf_size(paths[0]);
  } else if (format == "GRIB") {
    scan_grib_messages(dataset.GetDescription());
  } else if (format == "XYZ") {
    check_xyz_grid(dataset);
  }
  for (int index = 0; format == "VRT" && index < paths.size(); ++index) {
    try {
      if (!VSIIsLocal(paths[index])) {
        throw_error("input files have no network access, so use a local copy");
      }
      if (visited_paths.contains(std::filesystem::weakly_canonical(paths[index]))) {
        continue;
      }
      const GDALDatasetUniquePtr source(GDALDataset::Open(paths[index], GDAL_OF_RASTER));
      if (source == nullptr) {
        // It is a sidecar file, or else reading the mosaic fails.
        continue;
      }
      check_files_recursively(*source, visited_paths);
      if (is_ascii_grid(*source)) {
        read_ascii_grid(*source, false);
      }
    } catch (const std::runtime_error& error) {
      throw_error("source {}: {}", paths[index], error.what());
    }
  }
}

}  // namespace

bool is_classic_netcdf(const std::string& path) {
  const BinaryFile file(path);
  const std::string magic = file.read_bytes(0, std::min<uint64_t>(4, file.get_size()));
  return magic == "CDF\1" || magic == "CDF\2" || magic == "CDF\5";
}

void check_netcdf_size(const std::string& path) {
  if (is_classic_netcdf(path)) {
    const BinaryFile file(path);
    file.check_range(0, NetcdfHeader(file).read_data_end());
  }
}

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
      layout.grid_hashes.push_back(hash_grib1_grid(file, offset + header_size));
    } else {
      append_grib2_grid_hashes(file, offset + header_size, end, layout.grid_hashes);
    }
    layout.end_offset = offset + size;
    offset = find_grib_message(file, layout.end_offset);
  }
  return layout;
}

void check_raster_files(GDALDataset& dataset) {
  std::set<std::filesystem::path> visited_paths;
  check_files_recursively(dataset, visited_paths);
}

}  // namespace flood
