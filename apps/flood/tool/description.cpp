#include "tool/description.h"

#include <neap/value.h>

#include "model/packing.h"
#include "tool/error.h"
#include "tool/stored_format_3.h"

namespace flood {
namespace {

/// Format 5 adds the outputs with kPartCountKey and kHistoryOutputPrefix, and format 6 those with
/// kBankFactorOutputPrefix. Format 7 appends InputHashes to the description, and MemberTotals::edge_outflow_volumes.
constexpr int kFormatVersion = 7;
constexpr int kFirstHashedFormatVersion = 7;
constexpr int kOldestFormatVersion = 3;
constexpr size_t kWordBits = 32;

std::string make_format_tag(int version) { return fmt::format("flood results {}\n", version); }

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
                          scenario.shading,
                          scenario.warnings};
  description.forecast.boundaries.clear();
  return make_format_tag(kFormatVersion) + neap::encode_value(std::pair(std::move(description), scenario.input_hashes));
}

int get_format_version(std::string_view description) {
  for (int version = kOldestFormatVersion; version <= kFormatVersion; ++version) {
    if (description.starts_with(make_format_tag(version))) {
      return version;
    }
  }
  throw_error(
      "the results have another format; collect them with the version of neap-flood that submitted the forecast");
}

MemberTotals decode_member_totals(int format_version, std::string_view bytes) {
  if (format_version == 3) {
    return format_3::decode_member_totals(bytes);
  }
  if (format_version >= kFirstHashedFormatVersion) {
    return neap::decode_value<MemberTotals>(bytes);
  }
  using Volumes = std::vector<int64_t>;
  return std::apply([](auto... fields) { return MemberTotals{std::move(fields)...}; },
                    neap::decode_value<std::tuple<Depth, Depth, uint64_t, uint64_t, uint64_t, uint64_t, uint64_t,
                                                  uint64_t, uint64_t, uint64_t, Volumes, Volumes>>(bytes));
}

Scenario decode_description(std::string_view bytes) {
  const int version = get_format_version(bytes);
  bytes.remove_prefix(make_format_tag(version).size());
  Description description;
  InputHashes input_hashes;
  if (version >= kFirstHashedFormatVersion) {
    std::tie(description, input_hashes) = neap::decode_value<std::pair<Description, InputHashes>>(bytes);
  } else {
    description = version == 3 ? format_3::decode_description(bytes) : neap::decode_value<Description>(bytes);
  }
  const Grid& grid = description.forecast.grid;
  return {.name = description.name,
          .forecast = description.forecast,
          .terrain = {grid, unpack_nodata_bits(description.packed_nodata_bits, grid.get_raster_box().get_cell_count()),
                      description.georeference},
          .has_roughness_raster = description.has_roughness_raster,
          .gauges = description.gauges,
          .start_time = parse_timestamp(description.start_time),
          .shading = description.shading,
          .tiling = description.tiling,
          .warnings = description.warnings,
          .input_hashes = input_hashes};
}

}  // namespace flood
