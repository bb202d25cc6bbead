// A *void* is NODATA that the terrain encloses, or a narrow gap in it. No water crosses one.
#pragma once

#include <string>
#include <vector>

#include "tool/terrain.h"

namespace flood {

/// Throws if a void obstructs a channel, or is a long gap that would drain the terrain beside it. It is not
/// interpolated, because a gap in a levee has the same surroundings. Other enclosed voids add one warning. `source`
/// starts the messages.
void check_voids(const Terrain& terrain, const std::string& source, std::vector<std::string>& warnings);

}  // namespace flood
