#include "tool/map_image.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/units.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

constexpr int kMaxSidePixelCount = 600;
// The palette has the shades, then NODATA, then the classes.
constexpr int kShadeCount = 16;
constexpr int kNodataIndex = kShadeCount;

int get_cells_per_pixel(const Grid& grid) {
  return (std::max(grid.column_count, grid.row_count) - 1) / kMaxSidePixelCount + 1;
}

Box get_image_box(const Grid& grid) {
  const int scale = get_cells_per_pixel(grid);
  return {{0, (grid.column_count - 1) / scale + 1}, {0, (grid.row_count - 1) / scale + 1}};
}

GDALColorTable make_palette(const MapStyle& style) {
  std::vector<uint32_t> colors(kShadeCount);
  for (int shade = 0; shade < kShadeCount; ++shade) {
    colors[shade] = 0x010101 * (170 + 5 * shade);
  }
  colors.push_back(0xffffff);
  colors.insert(colors.end(), style.colors.begin(), style.colors.end());
  GDALColorTable palette;
  for (const uint32_t color : colors) {
    const auto get_channel = [&](int shift) { return static_cast<int16_t>(color >> shift & 0xff); };
    const GDALColorEntry entry{get_channel(16), get_channel(8), get_channel(0), 255};
    palette.SetColorEntry(palette.GetColorEntryCount(), &entry);
  }
  return palette;
}

std::string encode_png(const Box& image, std::vector<uint8_t> pixels, GDALColorTable palette) {
  initialize_gdal();
  const int width = image.columns.end;
  const int height = image.rows.end;
  const GDALDatasetUniquePtr source(
      GDALDataset::FromHandle(GDALCreate(GDALGetDriverByName("MEM"), "", width, height, 1, GDT_Byte, nullptr)));
  check_gdal(source != nullptr);
  GDALRasterBand& band = get_first_band(*source);
  check_gdal(band.SetColorTable(&palette) == CE_None);
  check_gdal(band.RasterIO(GF_Write, 0, 0, width, height, pixels.data(), width, height, GDT_Byte, 0, 0) == CE_None);
  const std::string name = fmt::format("/vsimem/map-{}.png", fmt::ptr(source.get()));
  const std::array<const char*, 2> options = {"ZLEVEL=1", nullptr};
  check_gdal(GDALDatasetUniquePtr(GDALDataset::FromHandle(GDALCreateCopy(
                 GDALGetDriverByName("PNG"), name.c_str(), source.get(), TRUE, options.data(), nullptr, nullptr))) !=
             nullptr);
  vsi_l_offset byte_count = 0;
  const std::unique_ptr<GByte, void (*)(void*)> bytes(VSIGetMemFileBuffer(name.c_str(), &byte_count, TRUE), VSIFree);
  return {reinterpret_cast<const char*>(bytes.get()), byte_count};
}

}  // namespace

std::vector<uint8_t> shade_terrain(const Terrain& terrain) {
  const int scale = get_cells_per_pixel(terrain.grid);
  const Box image = get_image_box(terrain.grid);
  // The light comes from the north-west.
  const int column_step = terrain.georeference.transform[1] > 0 ? -1 : 1;
  const int row_step = terrain.georeference.transform[5] > 0 ? 1 : -1;
  const auto get_bed_m = [&](int column, int row) {
    return terrain.get_bed_m(
        {std::clamp(column, 0, image.columns.end - 1) * scale, std::clamp(row, 0, image.rows.end - 1) * scale});
  };
  std::vector<float> rises_m(image.get_cell_count(), NAN);
  double rise_sum_m = 1e-9;
  double domain_count = 1;
  for (int row = 0; row < image.rows.end; ++row) {
    for (int column = 0; column < image.columns.end; ++column) {
      if (const float bed_m = get_bed_m(column, row); is_domain_bed(bed_m)) {
        const float neighbour_m = get_bed_m(column + column_step, row + row_step);
        const float rise_m = is_domain_bed(neighbour_m) ? bed_m - neighbour_m : 0;
        rises_m[image.get_offset(column, row)] = rise_m;
        rise_sum_m += std::abs(rise_m);
        ++domain_count;
      }
    }
  }
  // Scaling by the mean gives marshes and mountains the same contrast.
  const auto typical_m = static_cast<float>(1.5 * rise_sum_m / domain_count);
  std::vector<uint8_t> shading(rises_m.size());
  std::ranges::transform(rises_m, shading.begin(), [&](float rise_m) {
    return std::isnan(rise_m)
               ? kNodataIndex
               : static_cast<int>((1 + rise_m / (std::abs(rise_m) + typical_m)) * (kShadeCount - 0.5F) / 2);
  });
  return shading;
}

std::string render_map(const Grid& grid, std::span<const uint8_t> shading, const ResultRaster& layer,
                       const MapStyle& style) {
  const int scale = get_cells_per_pixel(grid);
  const Box image = get_image_box(grid);
  // The bits of non-negative floats sort as their values do. Negating the bits reverses that order, except that 0 stays
  // first.
  const auto apply_order = [is_reversed = style.shows_minimum](uint32_t bits) { return is_reversed ? -bits : bits; };
  std::vector<uint8_t> pixels(shading.begin(), shading.end());
  std::vector<uint32_t> column_keys;
  RasterReader reader(layer);
  for (int image_row = 0; image_row < image.rows.end; ++image_row) {
    column_keys.assign(image.columns.end * scale, 0);
    for (int row = image_row * scale; row < std::min((image_row + 1) * scale, grid.row_count); ++row) {
      const float* values = reader.read_next_row().data();
      std::transform(
          values, values + grid.column_count, column_keys.begin(), column_keys.begin(),
          [&](float value, uint32_t key) { return std::max(key, apply_order(std::bit_cast<uint32_t>(value))); });
    }
    for (int column = 0; column < image.columns.end; ++column) {
      const auto value =
          std::bit_cast<float>(apply_order(std::ranges::max(std::span(column_keys).subspan(column * scale, scale))));
      const auto bound_count =
          std::ranges::count_if(style.lower_bounds, [&](double bound) { return value > static_cast<float>(bound); });
      if (bound_count > 0) {
        pixels[image.get_offset(column, image_row)] = kNodataIndex + bound_count;
      }
    }
  }
  return encode_png(image, std::move(pixels), make_palette(style));
}

}  // namespace flood
