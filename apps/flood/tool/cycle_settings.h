// The keys of a scenario that let one forecast follow another: its initial water, its losses and the state that it
// saves.
#pragma once

#include "tool/scenario.h"
#include "tool/toml_reader.h"

namespace flood {

/// `scenario` already has its terrain, boundaries and start time.
void read_cycle_settings(const TomlReader& reader, Scenario& scenario);

}  // namespace flood
