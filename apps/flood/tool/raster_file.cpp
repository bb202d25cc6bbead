#include "tool/raster_file.h"

#include <gdal_priv.h>

#include <cmath>
#include <limits>
#include <mutex>

#include "tool/error.h"

namespace flood {
namespace {

constexpr double kMinElevationM = -990;  // Above the common NODATA value -999.
constexpr double kMaxElevationM = 9000;
constexpr float kDefaultNodata = -9999;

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

template <typename Value>
std::vector<Value> read_band(GDALRasterBand& band, GDALDataType type) {
  std::vector<Value> values(static_cast<size_t>(band.GetXSize()) * band.GetYSize());
  check_gdal(band.RasterIO(GF_Read, 0, 0, band.GetXSize(), band.GetYSize(), values.data(), band.GetXSize(),
                           band.GetYSize(), type, 0, 0) == CE_None);
  return values;
}

/// Returns NaN for NODATA.
std::vector<double> read_elevations_m(GDALRasterBand& band, double metres_per_unit) {
  std::vector<double> elevations = read_band<double>(band, GDT_Float64);
  const std::vector<uint8_t> mask = read_band<uint8_t>(*band.GetMaskBand(), GDT_Byte);
  const double scale = band.GetScale();
  const double offset = band.GetOffset();
  for (size_t index = 0; index < elevations.size(); ++index) {
    const double elevation_m = mask[index] == 0 ? std::numeric_limits<double>::quiet_NaN()
                                                : (elevations[index] * scale + offset) * metres_per_unit;
    if (elevation_m < kMinElevationM || elevation_m > kMaxElevationM) {
      throw_error(
          "the elevation {} at row {}, column {} is not between {} and {} m; declare it as NODATA "
          "(gdal_translate -a_nodata), or set vertical_unit",
          elevations[index], index / band.GetXSize() + 1, index % band.GetXSize() + 1, kMinElevationM, kMaxElevationM);
    }
    elevations[index] = elevation_m;
  }
  if (std::ranges::all_of(elevations, [](double elevation) { return std::isnan(elevation); })) {
    throw_error("every cell is NODATA");
  }
  return elevations;
}

float select_nodata(std::optional<double> terrain_nodata) {
  const double value = terrain_nodata.value_or(kDefaultNodata);
  const bool is_usable = std::isnan(value) || ((value < 0 || value > kMaxDepthM) && static_cast<float>(value) == value);
  return is_usable ? static_cast<float>(value) : kDefaultNodata;
}

/// Bypasses GDAL's block cache. All threads share it, so the order in which it writes a file's blocks can vary.
void write_blocks(GDALRasterBand& band, const Terrain& terrain, const Layer& values, float nodata) {
  const Box raster = terrain.grid.get_raster_box();
  int width = 0;
  int height = 0;
  band.GetBlockSize(&width, &height);
  Layer block;
  for (int first_row = 0; first_row < raster.rows.end; first_row += height) {
    for (int first_column = 0; first_column < raster.columns.end; first_column += width) {
      const Box box{{first_column, first_column + width}, {first_row, first_row + height}};
      block.assign(box.get_cell_count(), nodata);
      const auto [columns, rows] = intersect(box, raster);
      for (int row = rows.begin; row < rows.end; ++row) {
        for (int column = columns.begin; column < columns.end; ++column) {
          const size_t offset = raster.get_offset(column, row);
          block[box.get_offset(column, row)] = is_domain_bed(terrain.bed_m[offset]) ? values[offset] : nodata;
        }
      }
      check_gdal(band.WriteBlock(first_column / width, first_row / height, block.data()) == CE_None);
    }
  }
}

}  // namespace

Terrain read_terrain(const std::filesystem::path& path, const TerrainUnits& units) try {
  initialize_gdal();
  const GDALDatasetUniquePtr dataset(GDALDataset::Open(path.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR));
  check_gdal(dataset != nullptr);
  if (dataset->GetRasterCount() == 0) {
    throw_error("the file has no raster band; extract one with gdal_translate");
  }
  Terrain terrain;
  Georeference& georeference = terrain.georeference;
  if (dataset->GetGeoTransform(georeference.transform.data()) != CE_None) {
    throw_error("the raster has no cell size; georeference it with gdal_translate -a_ullr");
  }
  georeference.projection_wkt = dataset->GetProjectionRef();
  GDALRasterBand& band = *dataset->GetRasterBand(1);
  int has_nodata = 0;
  if (const double nodata = band.GetNoDataValue(&has_nodata); has_nodata != 0) {
    georeference.nodata_value = nodata;
  }
  const OGRSpatialReference* reference_system = dataset->GetSpatialRef();
  terrain.grid = measure_grid(dataset->GetRasterXSize(), dataset->GetRasterYSize(), georeference.transform,
                              reference_system, units);
  check_grid_limits(terrain.grid);
  const double metres_per_unit = get_metres_per_vertical_unit(band.GetUnitType(), reference_system, units);
  terrain.bed_m = convert_to_bed(terrain.grid, read_elevations_m(band, metres_per_unit));
  return terrain;
} catch (const std::runtime_error& error) {
  throw_error("terrain {}: {}", path.string(), error.what());
}

void write_layer(const std::filesystem::path& path, const Terrain& terrain, const Layer& values) try {
  initialize_gdal();
  const float nodata = select_nodata(terrain.georeference.nodata_value);
  const int width = terrain.grid.column_count;
  const int height = terrain.grid.row_count;
  const std::array<const char*, 5> options = {"COMPRESS=DEFLATE", "ZLEVEL=1", "PREDICTOR=3", "TILED=YES", nullptr};
  GDALDatasetUniquePtr dataset(GDALDataset::FromHandle(
      GDALCreate(GDALGetDriverByName("GTiff"), path.c_str(), width, height, 1, GDT_Float32, options.data())));
  check_gdal(dataset != nullptr);
  std::array<double, 6> transform = terrain.georeference.transform;
  check_gdal(dataset->SetGeoTransform(transform.data()) == CE_None);
  check_gdal(dataset->SetProjection(terrain.georeference.projection_wkt.c_str()) == CE_None);
  GDALRasterBand& band = *dataset->GetRasterBand(1);
  check_gdal(band.SetNoDataValue(nodata) == CE_None);
  write_blocks(band, terrain, values, nodata);
  // Closing writes the directory, and reports a failure only through the error state.
  dataset.reset();
  check_gdal(CPLGetLastErrorType() < CE_Failure);
} catch (const std::runtime_error& error) {
  throw_error("cannot write {}: {}", path.string(), error.what());
}

}  // namespace flood
