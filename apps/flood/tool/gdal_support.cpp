#include "tool/gdal_support.h"

#include <vrtdataset.h>

#include <cmath>
#include <mutex>

#include "tool/error.h"
#include "tool/input_sandbox.h"

namespace flood {
namespace {

template <typename Value>
std::vector<Value> read_box(GDALRasterBand& band, const Box& box, GDALDataType type) {
  std::vector<Value> values(box.get_cell_count());
  const int width = box.columns.get_length();
  const int height = box.rows.get_length();
  check_decoding([&] {
    return band.RasterIO(GF_Read, box.columns.begin, box.rows.begin, width, height, values.data(), width, height, type,
                         0, 0) == CE_None;
  });
  return values;
}

std::set<std::string> list_vrt_sources(GDALDataset& dataset) {
  const CPLStringList paths(dataset.GetFileList());
  std::set<std::string> names(paths.List(), paths.List() + paths.size());
  // That list omits sources that are not paths, such as NETCDF:"file":variable.
  auto* band = dynamic_cast<VRTSourcedRasterBand*>(dataset.GetRasterBand(1));
  for (int index = 0; band != nullptr && index < band->nSources; ++index) {
    const auto* source = dynamic_cast<VRTSimpleSource*>(band->papoSources[index]);
    if (source != nullptr && source->GetRasterBand() != nullptr && source->GetRasterBand()->GetDataset() != nullptr) {
      names.insert(source->GetRasterBand()->GetDataset()->GetDescription());
    }
  }
  return names;
}

/// Returns a copy of the VRT of `band` that reads 1 in the cells that no source supplies.
GDALDatasetUniquePtr open_with_background(VRTRasterBand& band) {
  GDALDataset& mosaic = *band.GetDataset();
  const std::string directory = std::filesystem::path(mosaic.GetDescription()).parent_path();
  const CPLXMLTreeCloser xml(CPLParseXMLString(CSLGetField(mosaic.GetMetadata("xml:VRT"), 0)));
  check_gdal(xml != nullptr);
  CPLSetXMLValue(xml.get(), "VRTRasterBand.NoDataValue", "1");
  if (CPLXMLNode* options = CPLGetXMLNode(xml.get(), "GDALWarpOptions")) {
    // Of options with one name, the last applies.
    CPLAddXMLAttributeAndValue(CPLCreateXMLElementAndValue(options, "Option", "1"), "name", "INIT_DEST");
  }
  const std::unique_ptr<char, void (*)(void*)> text(CPLSerializeXMLTree(xml.get()), VSIFree);
  GDALDatasetUniquePtr copy(VRTDataset::OpenXML(text.get(), directory.c_str()));
  check_gdal(copy != nullptr);
  return copy;
}

GDALRasterBand* find_last_alpha_band(GDALDataset& dataset) {
  GDALRasterBand* band = dataset.GetRasterCount() > 1 ? dataset.GetRasterBand(dataset.GetRasterCount()) : nullptr;
  return band != nullptr && band->GetColorInterpretation() == GCI_AlphaBand ? band : nullptr;
}

}  // namespace

void initialize_gdal() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    GDALAllRegister();
    CPLSetErrorHandler(CPLQuietErrorHandler);
    // The default, float32, rounds elevations at 1,700 m to 0.1 mm.
    CPLSetConfigOption("AAIGRID_DATATYPE", "Float64");
    // GDAL 3.6 displaces a global grid when it rewraps it, unless a column is at exactly 180 degrees.
    CPLSetConfigOption("GRIB_ADJUST_LONGITUDE_RANGE", "NO");
    CPLSetConfigOption("GDAL_ERROR_ON_LIBJPEG_WARNING", "TRUE");
  });
  CPLErrorReset();
}

void check_gdal(bool is_successful) {
  if (!is_successful) {
    throw_error("{}", CPLGetLastErrorMsg());
  }
}

std::string identify_format(const std::string& name) {
  GDALDriverH driver = GDALIdentifyDriverEx(name.c_str(), GDAL_OF_RASTER, nullptr, nullptr);
  return driver == nullptr ? "" : GDALGetDriverShortName(driver);
}

GDALDatasetUniquePtr open_raster(const std::string& name) {
  initialize_gdal();
  // The index beside a GRIB file may be that of an earlier download. With @, other drivers ignore the option.
  const std::array<const char*, 2> options = {"@USE_IDX=NO", nullptr};
  GDALDatasetUniquePtr dataset(
      GDALDataset::Open(name.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, nullptr, options.data()));
  check_gdal(dataset != nullptr);
  return dataset;
}

void close_dataset(GDALDatasetUniquePtr dataset) {
  CPLErrorReset();
  dataset.reset();  // It reports a failure only through the error state.
  check_gdal(CPLGetLastErrorType() < CE_Failure);
}

GDALRasterBand& get_first_band(GDALDataset& dataset) {
  if (dataset.GetRasterCount() == 0) {
    throw_error("the file has no raster band; extract one with gdal_translate");
  }
  GDALRasterBand& band = *dataset.GetRasterBand(1);
  if (band.GetColorInterpretation() == GCI_RedBand ||
      (band.GetColorInterpretation() == GCI_PaletteIndex && band.GetRasterDataType() == GDT_Byte)) {
    throw_error("band 1 holds the colours of an image; supply the raster of values from which it was drawn");
  }
  return band;
}

void visit_vrt_sources(GDALDataset& mosaic, std::set<std::filesystem::path>& visited_paths,
                       const std::function<void(GDALDataset&)>& visit_source) {
  visited_paths.insert(std::filesystem::weakly_canonical(mosaic.GetDescription()));
  if (mosaic.GetRasterCount() == 0) {
    return;
  }
  for (const std::string& name : list_vrt_sources(mosaic)) {
    try {
      if (!VSIIsLocal(name.c_str())) {
        throw_error("input files have no network access, so use a local copy");
      }
      if (name.ends_with(".ovr") || name.ends_with(".msk") ||
          !visited_paths.insert(std::filesystem::weakly_canonical(name)).second) {
        continue;
      }
      // A file that does not open is a sidecar file, or else reading the mosaic fails.
      if (const GDALDatasetUniquePtr source{GDALDataset::Open(name.c_str(), GDAL_OF_RASTER)}) {
        visit_source(*source);
      }
    } catch (const std::runtime_error& error) {
      throw_error("source {}: {}", name, error.what());
    }
  }
}

std::array<double, 6> get_transform(GDALDataset& dataset) {
  std::array<double, 6> transform{};
  if (dataset.GetGeoTransform(transform.data()) != CE_None) {
    throw_error("the raster has no cell size; georeference it with gdal_translate -a_ullr");
  }
  return transform;
}

std::string format_wkt(const OGRSpatialReference& system) {
  if (system.IsEmpty()) {
    return "";
  }
  // WKT 1 cannot express a rotated pole.
  const std::array<const char*, 2> options = {"FORMAT=WKT2", nullptr};
  char* text = nullptr;
  const OGRErr result = system.exportToWkt(&text, options.data());
  const std::unique_ptr<char, void (*)(void*)> owner(text, VSIFree);
  check_gdal(result == OGRERR_NONE);
  return text;
}

bool has_signed_bytes(GDALRasterBand& band) {
  return band.GetRasterDataType() == GDT_Byte &&
         std::string_view(CSLFetchNameValueDef(band.GetMetadata("IMAGE_STRUCTURE"), "PIXELTYPE", "")) == "SIGNEDBYTE";
}

std::vector<size_t> list_uncovered_cells(GDALRasterBand& band, const Box& box) {
  auto* mosaic_band = dynamic_cast<VRTRasterBand*>(&band);
  std::vector<size_t> offsets;
  if (mosaic_band == nullptr || band.GetMaskFlags() != GMF_ALL_VALID) {
    return offsets;
  }
  const std::vector<float> values = read_box<float>(band, box, GDT_Float32);
  if (std::ranges::count(values, 0) == 0) {
    return offsets;
  }
  const std::vector<float> others =
      read_box<float>(*open_with_background(*mosaic_band)->GetRasterBand(1), box, GDT_Float32);
  for (size_t offset = 0; offset < values.size(); ++offset) {
    if (values[offset] == 0 && others[offset] == 1) {
      offsets.push_back(offset);
    }
  }
  return offsets;
}

GDALRasterBand* find_alpha_band(GDALDataset& dataset) {
  GDALRasterBand* band = find_last_alpha_band(dataset);
  if (band == nullptr || dataset.GetRasterBand(1)->GetMaskFlags() != GMF_ALL_VALID) {
    return nullptr;
  }
  // The transparent cells of one source overwrite the alpha of another.
  const auto* mosaic_band = dynamic_cast<VRTSourcedRasterBand*>(dataset.GetRasterBand(1));
  return mosaic_band != nullptr && mosaic_band->nSources > 1 ? nullptr : band;
}

void apply_scale_and_offset(GDALRasterBand& band, std::vector<double>& values) {
  const double scale = band.GetScale();
  const double offset = band.GetOffset();
  for (double& value : values) {
    value = value * scale + offset;
  }
}

std::vector<double> read_values(GDALRasterBand& band, const Box& box) {
  GDALRasterBand* alpha_band = find_alpha_band(*band.GetDataset());
  GDALRasterBand& mask_band = alpha_band != nullptr ? *alpha_band : *band.GetMaskBand();
  std::vector<double> values = read_box<double>(band, box, GDT_Float64);
  const std::vector<uint8_t> mask = read_box<uint8_t>(mask_band, box, GDT_Byte);
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = mask[index] == 0 ? NAN : values[index];
  }
  // Any other alpha band may hide valid cells, but a transparent 0 is gdalwarp's background.
  if (GDALRasterBand* other_band = find_last_alpha_band(*band.GetDataset());
      other_band != nullptr && alpha_band == nullptr) {
    const std::vector<uint8_t> alphas = read_box<uint8_t>(*other_band, box, GDT_Byte);
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = alphas[index] == 0 && values[index] == 0 ? NAN : values[index];
    }
  }
  for (const size_t offset : list_uncovered_cells(band, box)) {
    values[offset] = NAN;
  }
  if (has_signed_bytes(band)) {
    int has_nodata = 0;
    const double nodata = band.GetNoDataValue(&has_nodata);
    for (double& value : values) {
      value -= value > INT8_MAX ? 256 : 0;
      value = has_nodata != 0 && value == nodata ? NAN : value;
    }
  }
  apply_scale_and_offset(band, values);
  return values;
}

}  // namespace flood
