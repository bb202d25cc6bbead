#include "tool/gdal_support.h"

#include <cmath>
#include <mutex>

#include "tool/error.h"

namespace flood {
namespace {

template <typename Value>
std::vector<Value> read_box(GDALRasterBand& band, const Box& box, GDALDataType type) {
  std::vector<Value> values(box.get_cell_count());
  const int width = box.columns.get_length();
  const int height = box.rows.get_length();
  check_gdal(band.RasterIO(GF_Read, box.columns.begin, box.rows.begin, width, height, values.data(), width, height,
                           type, 0, 0) == CE_None);
  return values;
}

}  // namespace

void initialize_gdal() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    GDALAllRegister();
    CPLSetErrorHandler(CPLQuietErrorHandler);
    // The default, float32, rounds elevations at 1,700 m to 0.1 mm.
    CPLSetConfigOption("AAIGRID_DATATYPE", "Float64");
  });
  CPLErrorReset();
}

void check_gdal(bool is_successful) {
  if (!is_successful) {
    throw_error("{}", CPLGetLastErrorMsg());
  }
}

GDALDatasetUniquePtr open_raster(const std::string& name) {
  initialize_gdal();
  GDALDatasetUniquePtr dataset(GDALDataset::Open(name.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR));
  check_gdal(dataset != nullptr);
  return dataset;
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

std::array<double, 6> get_transform(GDALDataset& dataset) {
  std::array<double, 6> transform{};
  if (dataset.GetGeoTransform(transform.data()) != CE_None) {
    throw_error("the raster has no cell size; georeference it with gdal_translate -a_ullr");
  }
  return transform;
}

std::vector<double> read_values(GDALRasterBand& band, const Box& box) {
  std::vector<double> values = read_box<double>(band, box, GDT_Float64);
  const std::vector<uint8_t> mask = read_box<uint8_t>(*band.GetMaskBand(), box, GDT_Byte);
  const double scale = band.GetScale();
  const double offset = band.GetOffset();
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = mask[index] == 0 ? NAN : values[index] * scale + offset;
  }
  return values;
}

}  // namespace flood
