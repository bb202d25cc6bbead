#include "tool/layer_files.h"

#include <fstream>

#include "fixtures.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

constexpr int kBlockSize = 256;
constexpr float kNodata = -9999;

class LayerFilesTest : public FileTest {
 protected:
  std::string read_bytes(const std::string& name) {
    std::ifstream file(get_path(name), std::ios::binary);
    return {std::istreambuf_iterator(file), {}};
  }

  std::string encode_with_gdal(const Terrain& terrain, std::vector<float> values, float min_value) {
    std::ranges::transform(values, terrain.bed_m, values.begin(), [&](float value, float bed_m) {
      return is_domain_bed(bed_m) && value >= min_value ? value : kNodata;
    });
    const Grid& grid = terrain.grid;
    const CPLStringList options(CSLTokenizeString("COMPRESS=DEFLATE ZLEVEL=1 PREDICTOR=3 TILED=YES"));
    GDALDatasetUniquePtr dataset(GetGDALDriverManager()->GetDriverByName("GTiff")->Create(
        get_path("expected.tif").c_str(), grid.column_count, grid.row_count, 1, GDT_Float32, options.List()));
    dataset->SetGeoTransform(std::array(terrain.georeference.transform).data());
    dataset->GetRasterBand(1)->SetNoDataValue(kNodata);
    for (int row = 0; row < grid.row_count; row += kBlockSize) {
      for (int column = 0; column < grid.column_count; column += kBlockSize) {
        std::vector<float> block =
            extract_box(grid, values, {{column, column + kBlockSize}, {row, row + kBlockSize}}, kNodata);
        EXPECT_EQ(dataset->GetRasterBand(1)->WriteBlock(column / kBlockSize, row / kBlockSize, block.data()), CE_None);
      }
    }
    dataset.reset();
    return read_bytes("expected.tif");
  }
};

TEST_F(LayerFilesTest, HaveTheBytesThatGdalWrites) {
  for (const Grid& grid : {Grid{3, 2, 10, 10}, Grid{256, 512, 10, 10}, Grid{600, 2500, 10, 10}}) {
    Terrain terrain = generate_terrain(grid, 1);
    // From north to south, the cells are NODATA, dry and wet. The other layer differs only in its last cell.
    std::vector<float> values = terrain.bed_m;
    std::fill_n(values.begin(), values.size() / 2, 0);
    std::fill_n(terrain.bed_m.begin(), values.size() / 5, kOutsideBed);
    std::vector<float> other_values = values;
    other_values.back() += 1;
    const ResultRaster layer = ResultRaster::pack_values(grid.get_raster_box(), values);
    const ResultRaster other_layer = ResultRaster::pack_values(grid.get_raster_box(), other_values);
    write_layers(terrain, {{get_path("first.tif"), layer},
                           {get_path("repeated.tif"), layer},
                           {get_path("other.tif"), other_layer},
                           {get_path("minimum.tif"), other_layer, {.minimum = 1}}});
    EXPECT_TRUE(read_bytes("first.tif") == encode_with_gdal(terrain, values, 0));
    EXPECT_TRUE(read_bytes("repeated.tif") == read_bytes("first.tif"));
    EXPECT_TRUE(read_bytes("other.tif") == encode_with_gdal(terrain, other_values, 0));
    EXPECT_TRUE(read_bytes("minimum.tif") == encode_with_gdal(terrain, other_values, 1));
  }
}

}  // namespace
}  // namespace flood
