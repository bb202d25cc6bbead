// The model's number formats and physical constants.
#pragma once

#include <cstdint>

namespace flood {

/// A depth in quanta of 2^-23 m (0.12 micrometres). Water moves in whole quanta, so volume is conserved exactly, and
/// sums do not depend on their order. Momentum is float32.
using Depth = uint32_t;

inline constexpr double kQuantaPerMetre = 1 << 23;
/// A run that exceeds this fails. The kernel converts depths as signed integers, which end at 256 m.
inline constexpr double kMaxDepthM = 200;
/// No water crosses a face whose flow depth is at most this (1 mm).
inline constexpr Depth kDryDepth = 8389;
/// The depths of output rasters are multiples of this (15 micrometres). Further digits would only prevent compression.
inline constexpr float kLayerResolutionM = 0x1p-16F;

inline constexpr double kGravityMPerS2 = 9.80665;
/// The viscosity that acts on the divergence of the discharge, over wave speed times Grid::get_wave_spacing_m.
inline constexpr double kDivergenceDamping = 0.09;

// A bed level is in metres above the terrain's lowest cell, or is one of these two markers.
inline constexpr float kOutsideBed = -1e6F;  ///< Water that enters the cell has left the domain.
inline constexpr float kWallBed = 1e6F;      ///< No water enters the cell.

constexpr bool is_domain_bed(float bed_m) { return bed_m != kOutsideBed && bed_m != kWallBed; }
constexpr double convert_to_metres(double quanta) { return quanta / kQuantaPerMetre; }

}  // namespace flood
