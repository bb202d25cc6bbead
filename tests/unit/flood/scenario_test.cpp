#include "tool/scenario.h"

#include <gdal_priv.h>

#include "fixtures.h"
#include "tool/layer_files.h"
#include "tool/output_directory.h"
#include "tool/raster_file.h"
#include "tool/result_files.h"

namespace flood {
namespace {

using testing::ElementsAre;

class ScenarioTest : public FileTest {
 protected:
  void SetUp() override {
    FileTest::SetUp();
    write_file("rain.csv", "time_s,rain_mm_per_h\n0,10\n");
    write_grid("10", "NODATA_value 999\n999 1700.00001\n1700 1710\n");
  }

  void write_grid(const std::string& cell_size, const std::string& body) {
    write_file("terrain.asc", "ncols 2\nnrows 2\nxllcorner 10\nyllcorner 60\ncellsize " + cell_size + "\n" + body);
  }

  /// Writes terrain.vrt, which adds a reference system and band metadata to terrain.asc.
  void write_vrt(const std::string& reference_system, const std::string& transform, const std::string& band_xml = "") {
    write_file(
        "terrain.vrt",
        "<VRTDataset rasterXSize='2' rasterYSize='2'><SRS>" + reference_system + "</SRS><GeoTransform>" + transform +
            "</GeoTransform><VRTRasterBand dataType='Float64' band='1'><NoDataValue>999</NoDataValue>" + band_xml +
            "<SimpleSource><SourceFilename relativeToVRT='1'>terrain.asc</SourceFilename></SimpleSource>"
            "</VRTRasterBand></VRTDataset>");
    terrain_name_ = "terrain.vrt";
  }

  Scenario load_with(const std::string& settings) {
    return load_scenario(write_file(
        "scenario.toml", "terrain = '" + terrain_name_ + "'\nrainfall = 'rain.csv'\nduration_s = 60\n" + settings));
  }

  void expect_rejection(const std::string& settings, const std::string& expected_text) {
    expect_error([&] { load_with(settings); }, expected_text);
  }

 private:
  std::string terrain_name_ = "terrain.asc";
};

TEST_F(ScenarioTest, SettingErrorsNameTheLineAndKey) {
  expect_rejection("member = 8", "scenario.toml:4: unknown key \"member\"");
  expect_rejection("[storms]\ncount = 1\nradius = 5", "scenario.toml:6: unknown key \"radius\"");
  expect_rejection("[storms]\nradius_m = 5", "scenario.toml:4: the key \"count\" is missing");
  expect_rejection("members = 0", "scenario.toml:4: members must be an integer between 1 and 1000, but is 0");
  for (const char* setting : {"members = 2.5", "members = true", "members = '8'", "members = 4294967297", "seed = -1",
                              "manning_n = nan", "steps_per_round = 12", "percentiles = [101]", "percentiles = 50",
                              "storms = 3", "vertical_unit = 'degree'", "horizontal_unit = 1", "members ="}) {
    expect_rejection(setting, "scenario.toml:4: ");
  }
}

TEST_F(ScenarioTest, BedKeepsDifferencesBelowTheFloatResolutionOfItsAltitude) {
  EXPECT_THAT(load_with("").terrain.bed_m, ElementsAre(kOutsideBed, testing::FloatNear(1e-5F, 1e-9F), 0, 10));
}

TEST_F(ScenarioTest, InvalidTerrainIsRejected) {
  write_grid("10", "1 2\n-9999 4\n");
  expect_rejection("", "terrain.asc: the elevation -9999 at row 2, column 1");
  write_grid("10", "NODATA_value 0\n0 0\n0 0\n");
  expect_rejection("", "terrain.asc: every cell is NODATA");
  write_grid("10", "1 2\n");
  expect_rejection("", "terrain.asc: ");
}

TEST_F(ScenarioTest, DegreesAreConvertedOnlyWhenDeclared) {
  write_grid("0.001", "1 2\n3 4\n");
  expect_rejection("", "set horizontal_unit = \"degree\"");
  const Grid stated = load_with("horizontal_unit = 'degree'").forecast.grid;
  write_vrt("EPSG:4326", "10, 0.001, 0, 60.002, 0, -0.001");
  for (const Grid& grid : {stated, load_with("").forecast.grid}) {
    EXPECT_NEAR(grid.cell_width_m, 55.800, 0.005);
    EXPECT_NEAR(grid.cell_height_m, 111.412, 0.005);
  }
  write_vrt("EPSG:4326", "10, 1, 0, 60, 0, -1");
  expect_rejection("", "gdalwarp");
}

TEST_F(ScenarioTest, FeetAreConvertedOnceTheElevationUnitIsKnown) {
  write_vrt("EPSG:2231", "0, 10, 0, 0, 0, -10");
  expect_rejection("", "set vertical_unit");
  const Terrain stated = load_with("vertical_unit = 'foot'").terrain;
  write_vrt("EPSG:2231+6360", "0, 10, 0, 0, 0, -10");
  const Terrain compound = load_with("").terrain;
  write_vrt("EPSG:2231", "0, 10, 0, 0, 0, -10", "<UnitType>ft</UnitType>");
  for (const Terrain& terrain : {stated, compound, load_with("").terrain}) {
    EXPECT_NEAR(terrain.grid.cell_width_m, 3.048006, 1e-6);
    EXPECT_NEAR(terrain.bed_m[3], 3.048, 1e-5);
  }
}

TEST_F(ScenarioTest, DistortedAndRotatedRastersAreRejected) {
  write_vrt("ESRI:54008", "3000000, 10, 0, 6000000, 0, -10");
  expect_rejection("", "distorts distances");
  write_vrt("EPSG:32632", "0, 10, 1, 0, 1, -10");
  expect_rejection("", "rotated");
}

TEST_F(ScenarioTest, OutputKeepsGeoreferencingAndNodata) {
  write_vrt("EPSG:32632", "500000, 10, 0, 6000000, 0, -20");
  Terrain terrain = load_with("").terrain;
  // A NODATA value of 0 would hide every dry cell.
  for (const auto& [terrain_nodata, expected_nodata] : {std::pair{999.0F, 999.0F}, {0, -9999}}) {
    terrain.georeference.nodata_value = terrain_nodata;
    const Box box = terrain.grid.get_raster_box();
    write_layers(terrain, {{get_path("layer.tif"), ResultRaster::pack_values(box, std::vector<float>{7, 0, 1.5, 2})}});
    const GDALDatasetUniquePtr dataset(GDALDataset::Open(get_path("layer.tif").c_str()));
    std::array<double, 6> transform{};
    dataset->GetGeoTransform(transform.data());
    EXPECT_THAT(transform, ElementsAre(500000, 10, 0, 6000000, 0, -20));
    EXPECT_STREQ(dataset->GetSpatialRef()->GetAuthorityCode(nullptr), "32632");
    std::array<float, 4> values{};
    ASSERT_EQ(dataset->GetRasterBand(1)->RasterIO(GF_Read, 0, 0, 2, 2, values.data(), 2, 2, GDT_Float32, 0, 0),
              CE_None);
    EXPECT_THAT(values, ElementsAre(expected_nodata, 0, 1.5, 2));
    EXPECT_EQ(dataset->GetRasterBand(1)->GetNoDataValue(), expected_nodata);
  }
}

using OutputDirectoryTest = FileTest;

TEST_F(OutputDirectoryTest, HasNoSummaryUntilPublishedAndKeepsOtherFiles) {
  for (const char* name : {"summary.json", "depth_p75.tif", "depth_survey.tif"}) {
    write_file(name, R"({"rasters": ["depth_p75.tif"]})");
  }
  {
    const OutputDirectory interrupted(get_path(""));
    write_file(".partial/depth_p10.tif", "incomplete");
    expect_error([&] { const OutputDirectory concurrent(get_path("")); }, "another forecast");
  }
  EXPECT_FALSE(exists(get_path("summary.json")));
  EXPECT_TRUE(exists(get_path(".previous/summary.json")));

  const OutputDirectory output(get_path(""));
  std::vector<std::string> expected_names = list_common_file_names();
  expected_names.emplace_back("summary.json");
  for (const std::string& name : expected_names) {
    write_file(".partial/" + name, R"({"rasters": []})");
  }
  expected_names.emplace_back("depth_survey.tif");
  output.publish_files();
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(get_path(""))) {
    names.push_back(entry.path().filename());
  }
  EXPECT_THAT(names, testing::UnorderedElementsAreArray(expected_names));
}

TEST_F(OutputDirectoryTest, ResultThatLosesVolumeIsNotWritten) {
  ForecastResult result;
  MemberTotals& member = result.members.emplace_back();
  member.rain_volume = 1000;
  member.stored_volume = 999;
  expect_error([&] { write_result_files(get_path(""), Scenario(), result); }, "volume_error is 0.001");
  EXPECT_TRUE(is_empty(get_path("")));
}

}  // namespace
}  // namespace flood
