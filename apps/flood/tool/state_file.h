// The file in which a forecast saves its members' flow for the next. Failures throw with the file and the cause.
#pragma once

#include <filesystem>

#include "tool/scenario.h"

namespace flood {

/// Returns a name such as "state_20270109T180000Z.bin". The names sort by time.
std::string get_state_file_name(const Timestamp& start, double elapsed_s);

uint64_t compute_terrain_checksum(const Terrain& terrain);

/// `scenario` has a start time and saves a state. The bytes do not depend on how the flows are cut into parts.
void write_state_file(const std::filesystem::path& directory, const Scenario& scenario, const SavedMembers& members);

struct SavedState {
  SavedMembers members;
  std::optional<std::vector<WaterRun>> permanent_water;  ///< Format 1 does not store it.
};

/// Throws if the file is damaged, or is not of `time` and `terrain`.
SavedState read_state_file(const std::filesystem::path& path, const Timestamp& time, const Terrain& terrain);

}  // namespace flood
