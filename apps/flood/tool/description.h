// The part of a scenario that its result files need. It travels with the program, so any machine can collect them.
//
// An encoded description starts with the *format version* of the program's whole output, which comprises the encodings
// of Description, MemberTotals and PartOutput, and the list of layers. Each released format keeps its decoders.
#pragma once

#include <string>
#include <string_view>

#include "tool/scenario.h"

namespace flood {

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
  std::vector<std::string> warnings;
};

std::string encode_description(const Scenario& scenario);

/// Throws unless this version can read the format of the encoded description.
int get_format_version(std::string_view description);

/// The result has no rain, boundaries or features, and its bed levels only mark NODATA.
Scenario decode_description(std::string_view bytes);

MemberTotals decode_member_totals(int format_version, std::string_view bytes);

}  // namespace flood
