#pragma once

#include "tool/scenario.h"
#include "tool/toml_reader.h"

namespace flood {

/// Reads `closed_edges`, `accept_voids`, [[inflow]] and [[stage]], and sets the outlets and the initial water.
void read_boundaries(const TomlReader& reader, TimeAxis& axis, Scenario& scenario);

}  // namespace flood
