// The uses of GDAL that several readers and writers share. Failures throw std::runtime_error with GDAL's message.
#pragma once

#include <gdal_priv.h>

#include <array>
#include <string>
#include <vector>

#include "model/geometry.h"

namespace flood {

/// Also clears this thread's last error.
void initialize_gdal();
void check_gdal(bool is_successful);

GDALDatasetUniquePtr open_raster(const std::string& name);
/// Refuses a colour image.
GDALRasterBand& get_first_band(GDALDataset& dataset);
std::array<double, 6> get_transform(GDALDataset& dataset);

/// Returns the row-major values of `box`, with the band's scale and offset applied, and NaN for NODATA.
std::vector<double> read_values(GDALRasterBand& band, const Box& box);

}  // namespace flood
