// The entries of a SAGA grid's header that GDAL ignores. For any other format, these functions do nothing.
#pragma once

#include <string>
#include <vector>

class GDALDataset;

namespace flood {

/// Throws for signed bytes, which GDAL reads as unsigned.
void check_saga_type(GDALDataset& dataset);
/// Throws if the values of `source` need convert_saga_values(), which a VRT does not apply.
void check_saga_source(GDALDataset& source);
std::string read_saga_unit(GDALDataset& dataset);
/// Applies the range of NODATA values, Z_FACTOR and Z_OFFSET.
void convert_saga_values(GDALDataset& dataset, std::vector<double>& values);

}  // namespace flood
