#include "tool/file_integrity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <rawdataset.h>
#include <vrtdataset.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "tool/binary_file.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/saga_grid.h"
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

uint64_t compute_array_end(GDALRasterBand& band, uint64_t offset, int64_t column_stride, int64_t row_stride) {
  return offset + std::max<int64_t>(row_stride, 0) * (band.GetYSize() - 1) +
         std::max<int64_t>(column_stride, 0) * (band.GetXSize() - 1) +
         GDALGetDataTypeSizeBytes(band.GetRasterDataType());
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
    const uint64_t expected_size =
        compute_array_end(*raw, raw->GetImgOffset(), raw->GetPixelOffset(), raw->GetLineOffset());
    const bool ends_file = (format == "ENVI" || format == "EHdr") && raw->GetBand() == dataset.GetRasterCount();
    if (size < expected_size || (ends_file && size >= expected_size + std::abs(raw->GetLineOffset()))) {
      throw_error("the file {}: it has {} bytes, but its header declares {}",
                  size < expected_size ? "is truncated" : "does not match its header", size, expected_size);
    }
  }
}

void check_raw_vrt_size(VRTRawRasterBand& band) {
  const std::filesystem::path directory = std::filesystem::path(band.GetDataset()->GetDescription()).parent_path();
  const CPLXMLTreeCloser xml(band.SerializeToXML(directory.c_str()));
  const auto get_number = [&](const char* name) { return CPLAtoGIntBig(CPLGetXMLValue(xml.get(), name, "0")); };
  const std::filesystem::path name = CPLGetXMLValue(xml.get(), "SourceFilename", "");
  const BinaryFile file(get_number("SourceFilename.relativeToVRT") != 0 ? directory / name : name);
  file.check_range(
      0, compute_array_end(band, get_number("ImageOffset"), get_number("PixelOffset"), get_number("LineOffset")));
}

/// GDAL's PCRaster driver ignores a short read.
void check_pcraster_size(GDALDataset& dataset) {
  constexpr uint64_t kHeaderSize = 256;
  const BinaryFile file(dataset.GetDescription());
  // The low two bits of the cell representation, which is a byte in a word of either byte order, give the cell's size.
  const uint64_t representation = file.read_big_endian(66, 1) | file.read_big_endian(67, 1);
  file.check_range(kHeaderSize,
                   (uint64_t{1} << (representation & 3)) * dataset.GetRasterXSize() * dataset.GetRasterYSize());
}

/// GDAL's ILWIS driver ignores a short read of the last row. A band's type may differ from the stored one.
void check_ilwis_size(GDALDataset& dataset) {
  static const std::map<std::string, uint64_t> kCellSizes = {
      {"byte", 1}, {"int", 2}, {"long", 4}, {"float", 4}, {"real", 8}};
  std::filesystem::path path = dataset.GetDescription();
  const auto cell_size = kCellSizes.find(read_header_value(path, "[MapStore]", "Type"));
  if (cell_size == kCellSizes.end()) {
    throw_error("the file is not a single ILWIS raster map; name its .mpr file");
  }
  BinaryFile(path.replace_extension(".mp#"))
      .check_range(0, cell_size->second * dataset.GetRasterXSize() * dataset.GetRasterYSize());
}

/// A mosaic passes on the bytes of a source without its type, and 0 where a nested mosaic has no source.
void check_vrt_source_values(GDALDataset& mosaic, GDALDataset& source) {
  if (source.GetRasterCount() == 0) {
    return;
  }
  GDALRasterBand& band = *source.GetRasterBand(1);
  if (has_signed_bytes(band) != has_signed_bytes(*mosaic.GetRasterBand(1))) {
    throw_error(
        "only one of the source and the mosaic has signed bytes; convert the source to Int16 with gdal_calc.py");
  }
  check_saga_source(source);
  if (find_alpha_band(source) != nullptr && find_alpha_band(mosaic) == nullptr) {
    throw_error("the mosaic ignores its alpha band; give it a NODATA value with `gdalwarp -dstnodata -9999`");
  }
  if (!list_uncovered_cells(band, {{0, band.GetXSize()}, {0, band.GetYSize()}}).empty()) {
    throw_error("its own sources do not cover it, and it has no NODATA value; rebuild it with gdalbuildvrt -vrtnodata");
  }
}

/// The tests show for these drivers that values and positions are right, and that a truncated file is refused.
void check_format(const std::string& format) {
  static const std::set<std::string> kFormats = {
      "AAIGrid", "AIG",     "BT",   "DTED",  "EHdr",    "ENVI",    "ERS",         "GPKG",   "GRASSASCIIGrid",
      "GS7BG",   "GSAG",    "GSBG", "GTiff", "HFA",     "ILWIS",   "JP2OpenJPEG", "netCDF", "PCRaster",
      "PNG",     "RRASTER", "RST",  "SAGA",  "SRTMHGT", "USGSDEM", "VRT",         "XYZ"};
  if (!kFormats.contains(format)) {
    throw_error("the format {} is not supported{}; convert the file to GeoTIFF with gdal_translate", format,
                format.starts_with("WM") || format == "WCS" ? ", because input files have no network access" : "");
  }
}

/// GDAL reads NODATA where a tile has become smaller since the mosaic was built.
void check_vrt_source_sizes(GDALDataset& mosaic) {
  auto* band = dynamic_cast<VRTSourcedRasterBand*>(mosaic.GetRasterBand(1));
  const CPLXMLTreeCloser xml(CPLParseXMLFile(mosaic.GetDescription()));
  const CPLXMLNode* band_node = CPLGetXMLNode(xml.get(), "=VRTDataset.VRTRasterBand");
  if (band == nullptr || band_node == nullptr) {
    return;
  }
  int index = 0;
  for (const CPLXMLNode* node = band_node->psChild; node != nullptr && index < band->nSources; node = node->psNext) {
    if (node->eType != CXT_Element || !std::string_view(node->pszValue).ends_with("Source")) {
      continue;
    }
    const auto* source = dynamic_cast<VRTSimpleSource*>(band->papoSources[index++]);
    GDALRasterBand* tile = source == nullptr ? nullptr : source->GetRasterBand();
    const int64_t column_count = CPLAtoGIntBig(CPLGetXMLValue(node, "SourceProperties.RasterXSize", "0"));
    const int64_t row_count = CPLAtoGIntBig(CPLGetXMLValue(node, "SourceProperties.RasterYSize", "0"));
    if (tile != nullptr && column_count > 0 && (tile->GetXSize() != column_count || tile->GetYSize() != row_count)) {
      throw_error("source {} has {} x {} cells, but the mosaic declares {} x {}; rebuild it with gdalbuildvrt",
                  CPLGetXMLValue(node, "SourceFilename", ""), tile->GetXSize(), tile->GetYSize(), column_count,
                  row_count);
    }
  }
}

void check_projection_file(GDALDataset& dataset) {
  const std::filesystem::path path = std::filesystem::path(dataset.GetDescription()).replace_extension(".prj");
  const bool uses_projection_file = is_ascii_grid(dataset) || std::string_view(dataset.GetDriverName()) == "EHdr";
  if (uses_projection_file && dataset.GetSpatialRef() == nullptr && exists(path)) {
    reject_projection_file(path);
  }
}

void check_files_recursively(GDALDataset& dataset, std::set<std::filesystem::path>& visited_paths) {
  check_format(dataset.GetDriverName());
  check_raw_size(dataset);
  check_projection_file(dataset);
  const std::string format = dataset.GetDriverName();
  if (format == "netCDF") {
    if (const CPLStringList paths(dataset.GetFileList()); !paths.empty()) {
      check_netcdf_size(paths[0]);
    }
  } else if (format == "PCRaster") {
    check_pcraster_size(dataset);
  } else if (format == "ILWIS") {
    check_ilwis_size(dataset);
  } else if (format == "SAGA") {
    check_saga_type(dataset);
  } else if (format == "XYZ") {
    check_xyz_grid(dataset);
  }
  if (format != "VRT" || dataset.GetRasterCount() == 0) {
    return;
  }
  if (auto* band = dynamic_cast<VRTRawRasterBand*>(dataset.GetRasterBand(1))) {
    check_raw_vrt_size(*band);
  }
  visit_vrt_sources(dataset, visited_paths, [&](GDALDataset& source) {
    check_files_recursively(source, visited_paths);
    check_vrt_source_values(dataset, source);
    if (is_ascii_grid(source)) {
      read_ascii_grid(source, false);
    }
  });
  check_vrt_source_sizes(dataset);
}

}  // namespace

std::string read_header_value(const std::filesystem::path& path, const std::string& section, const char* key) {
  const CPLStringList lines(CSLLoad(path.c_str()));
  std::string current_section;
  for (int index = 0; index < lines.size(); ++index) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(lines[index], absl::MaxSplits('=', 1));
    if (const std::string name(absl::StripAsciiWhitespace(entry.first)); name.starts_with('[')) {
      current_section = name;
    } else if (current_section == section && absl::EqualsIgnoreCase(name, key)) {
      return absl::AsciiStrToLower(absl::StripAsciiWhitespace(entry.second));
    }
  }
  return "";
}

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

void reject_projection_file(const std::string& path) {
  throw_error("{} is not a projection that GDAL reads; rewrite it with `gdalsrsinfo --single-line -o wkt_esri`", path);
}

void check_raster_files(GDALDataset& dataset) {
  std::set<std::filesystem::path> visited_paths;
  check_files_recursively(dataset, visited_paths);
}

}  // namespace flood
