// The times and the ensemble member of a GRIB field.
#pragma once

#include <absl/time/time.h>

#include "tool/grib_layout.h"
#include "tool/rainfall_grid.h"

namespace flood {

enum class GribStatistic : uint8_t { kInstantaneous, kMean, kTotal, kOther };

struct GribProduct {
  GribStatistic statistic = GribStatistic::kInstantaneous;
  absl::Time reference_time;
  absl::Time start_time;
  absl::Time end_time;
  MemberLabel member;
  int member_count = 0;  ///< Of the whole ensemble, or 0 if the field does not state it.
};

/// Throws if the product template or the time unit is not a supported one, or if the times contradict each other.
GribProduct read_grib_product(const GribField& field);

}  // namespace flood
