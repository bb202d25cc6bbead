// The units of depths and rates of rain and losses.
#pragma once

#include <optional>
#include <string>

namespace flood {

struct RainUnit {
  double scale = 1;  ///< To mm/h or mm.
  bool is_rate = false;
};

/// Parses a depth, optionally divided by a duration, such as "mm/h" or "kg m-2 s-1".
std::optional<RainUnit> find_rain_unit(const std::string& unit);

}  // namespace flood
