// The part of a scenario that its result files need. It travels with the program, so any machine can collect them.
#pragma once

#include <string>
#include <string_view>

#include "tool/scenario.h"

namespace flood {

std::string encode_description(const Scenario& scenario);

/// The result has no rain, boundaries or features, and its bed levels only mark NODATA. Throws if another version of
/// the format made `bytes`.
Scenario decode_description(std::string_view bytes);

}  // namespace flood
