// The uses of GDAL that several readers and writers share. Failures throw std::runtime_error with GDAL's message.
#pragma once

#include <gdal_priv.h>

#include <array>
#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "model/geometry.h"

namespace flood {

/// Also clears this thread's last error.
void initialize_gdal();
void check_gdal(bool is_successful);

/// Returns the name of the driver, or an empty string.
std::string identify_format(const std::string& name);
/// Use it inside run_input_reader.
GDALDatasetUniquePtr open_raster(const std::string& name);
/// Refuses a colour image.
GDALRasterBand& get_first_band(GDALDataset& dataset);
/// Opens each source of a VRT that is not in `visited_paths`, and adds it to them. Errors get the source's name.
void visit_vrt_sources(GDALDataset& mosaic, std::set<std::filesystem::path>& visited_paths,
                       const std::function<void(GDALDataset&)>& visit_source);
std::array<double, 6> get_transform(GDALDataset& dataset);
/// Returns an empty string for an empty system.
std::string format_wkt(const OGRSpatialReference& system);

bool has_signed_bytes(GDALRasterBand& band);
/// Returns the offsets in `box` of the cells of a VRT with no NODATA value that no source supplies. GDAL reads 0 there.
std::vector<size_t> list_uncovered_cells(GDALRasterBand& band, const Box& box);

/// Throws if the file cannot be written.
void close_dataset(GDALDatasetUniquePtr dataset);

/// Returns the alpha band if nothing else marks NODATA, and otherwise null. GDAL's mask omits one that is not Byte or
/// UInt16.
GDALRasterBand* find_alpha_band(GDALDataset& dataset);

void apply_scale_and_offset(GDALRasterBand& band, std::vector<double>& values);
/// Returns the row-major values of `box`, with the band's scale and offset applied, and NaN for NODATA.
std::vector<double> read_values(GDALRasterBand& band, const Box& box);

}  // namespace flood
