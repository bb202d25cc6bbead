#pragma once

#include "faults/random_source.h"
#include "parameters/placement.h"

namespace neap::faults {

/// Returns one of a few hundred random sets of parameters, which last as long as the process.
const placement::Parameters& draw_placement_parameters(RandomSource& random);

}  // namespace neap::faults
