#include "tool/description.h"

#include <neap/value.h>

#include "model/packing.h"
#include "tool/error.h"

namespace flood {
namespace {

/// Change the number with the encoding of Description, MemberTotals or PartOutput.
constexpr std::string_view kFormatTag = "flood results 3\n";
constexpr size_t kWordBits = 32;

struct Description {
  std::string name;
  Forecast forecast;
  Tiling tiling;
  Georeference georeference;
  std::vector<std::byte> packed_nodata_bits;
  bool has_roughness_raster = false;
  std::vector<Gauge> gauges;
  std::string start_time;
  std::vector<uint8_t> shading;
};

std::vector<std::byte> pack_nodata_bits(std::span<const float> bed_m) {
  std::vector<uint32_t> words(bed_m.size() / kWordBits + 1);
  for (size_t index = 0; index < bed_m.size(); ++index) {
    if (!is_domain_bed(bed_m[index])) {
      words[index / kWordBits] |= 1U << index % kWordBits;
    }
  }
  WordPacker packer;
  packer.pack_words(words.data(), words.size());
  const PackedBytes bytes = packer.finish_sequence();
  return {bytes.begin(), bytes.end()};
}

std::vector<float> unpack_nodata_bits(PackedBytes bytes, size_t cell_count) {
  std::vector<uint32_t> words(cell_count / kWordBits + 1);
  WordUnpacker(bytes).unpack_words(words.data(), words.size());
  std::vector<float> bed_m(cell_count);
  for (size_t index = 0; index < cell_count; ++index) {
    bed_m[index] = (words[index / kWordBits] >> index % kWordBits & 1) != 0 ? kOutsideBed : 0;
  }
  return bed_m;
}

}  // namespace

std::string encode_description(const Scenario& scenario) {
  Description description{scenario.name,
                          scenario.forecast,
                          scenario.tiling,
                          scenario.terrain.georeference,
                          pack_nodata_bits(scenario.terrain.bed_m),
                          scenario.has_roughness_raster,
                          scenario.gauges,
                          scenario.start_time ? format_timestamp(*scenario.start_time) : "",
                          scenario.shading};
  description.forecast.boundaries.clear();
  return std::string(kFormatTag) + neap::encode_value(description);
}

Scenario decode_description(std::string_view bytes) {
  if (!bytes.starts_with(kFormatTag)) {
    throw_error(
        "the results have another format; collect them with the version of neap-flood that submitted the forecast");
  }
  const auto description = neap::decode_value<Description>(bytes.substr(kFormatTag.size()));
  const Grid& grid = description.forecast.grid;
  return {.name = description.name,
          .forecast = description.forecast,
          .terrain = {grid, unpack_nodata_bits(description.packed_nodata_bits, grid.get_raster_box().get_cell_count()),
                      description.georeference},
          .has_roughness_raster = description.has_roughness_raster,
          .gauges = description.gauges,
          .start_time = parse_timestamp(description.start_time),
          .shading = description.shading,
          .tiling = description.tiling};
}

}  // namespace flood
