// How a member's run time is expected to be spread over simulated time, so that its progress is a fraction of the work.
#pragma once

#include <array>

#include "model/forecast.h"

namespace flood {

struct CostProfile {
  /// The relative cost, less 1, of each equal part of the duration.
  std::array<uint8_t, 32> weights{};

  /// Returns exactly 1 for a `time_fraction` of 1.
  [[nodiscard]] double get_work_fraction(double time_fraction) const;
};

/// `rain` has a series for each rainfall member.
CostProfile predict_cost_profile(const Forecast& forecast, std::span<const std::vector<RainSample>> rain);

}  // namespace flood
