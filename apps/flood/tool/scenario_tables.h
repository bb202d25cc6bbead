// The parts of a scenario file that are read after its terrain.
#pragma once

#include "tool/scenario.h"
#include "tool/toml_reader.h"

namespace flood {

/// Reads `rainfall` or `rainfall_grid`. With neither, the scenario has one dry series.
void read_rain_inputs(const TomlReader& reader, TimeAxis& axis, Scenario& scenario);

/// Reads [[gauge]].
void read_gauges(const TomlReader& reader, Scenario& scenario);

}  // namespace flood
