// Checks for damage that GDAL and libnetcdf do not report. They read zeros, or omit bands, instead.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

class GDALDataset;

namespace flood {

/// Returns the value of `key` in a text file with lines of the form "key = value", or an empty string.
std::string read_header_value(const std::filesystem::path& path, const std::string& section, const char* key);

bool is_classic_netcdf(const std::string& path);

/// Throws if `path` is a classic NetCDF file that is shorter than its header declares. HDF5 checks NetCDF-4 itself.
void check_netcdf_size(const std::string& path);

[[noreturn]] void reject_projection_file(const std::string& path);

/// Checks a raster's format and size, its projection file, and every source of a VRT mosaic.
void check_raster_files(GDALDataset& dataset);

}  // namespace flood
