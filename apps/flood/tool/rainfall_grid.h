// A scenario's rainfall from a NetCDF or GRIB file.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tool/terrain.h"
#include "tool/time_axis.h"

namespace flood {

/// The cells times the times of all members, at 16 bytes each.
inline constexpr size_t kMaxRainSampleCount = 64'000'000;

enum class Accumulation : uint8_t {
  kNone,      ///< As the file declares; otherwise a rate, which applies until the next time.
  kForward,   ///< The amount, or the mean rate, until the next time.
  kInterval,  ///< The amount, or the mean rate, since the previous time.
  kRunning,   ///< The amount since the start of the weather forecast.
};

struct RainfallGridOptions {
  std::string variable;
  std::string unit;  ///< Overrides the file's, unless it is empty.
  Accumulation accumulation = Accumulation::kNone;
  std::string member_dimension;  ///< A NetCDF dimension of members that the file does not mark as such.
};

/// What a file states about the identity of a member.
struct MemberLabel {
  bool has_number = false;
  int number = 0;
  int perturbation_type = 0;  ///< A negatively and a positively perturbed GRIB2 member may have one number.
  std::string ensemble_key;   ///< Identifies one run of one weather model. It is empty for NetCDF.

  bool operator==(const MemberLabel&) const = default;
};

struct RainfallMember {
  MemberLabel label;
  std::vector<RainSample> samples;  ///< A RainSeries.
  std::filesystem::path path;
  size_t file_index = 0;  ///< In the scenario's array of files.
};

struct RainfallGrid {
  int cell_count = 0;               ///< Of the smallest box of the file's cells that covers the domain.
  int declared_member_count = 0;    ///< Of the whole ensemble, or 0 if the file does not state it.
  std::vector<float> cell_indexes;  ///< For each terrain cell, the cell that contains its centre.
  std::vector<RainfallMember> members;
};

/// Throws std::runtime_error with the file, the band, the cell and the cause.
RainfallGrid read_rainfall_grid(const std::filesystem::path& path, const RainfallGridOptions& options,
                                const Terrain& terrain, TimeAxis& axis, std::vector<std::string>& warnings);

}  // namespace flood
