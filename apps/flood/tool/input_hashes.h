// The provenance of a forecast: hashes of its inputs as they were decoded.
//
// Unlike the hashes of files, they cover the tiles of a mosaic, and do not depend on a file's format or path, or on the
// settings that leave the result unchanged.
#pragma once

#include "tool/scenario.h"

namespace flood {

/// Names the hash of the terrain's grid, position and elevations, which identifies a catchment.
inline constexpr const char* kTerrainHashName = "terrain";

InputHashes compute_input_hashes(const Scenario& scenario);

}  // namespace flood
