#pragma once

#include "tool/scenario.h"

namespace flood {

/// Owns the arrays of a PatchInput.
class PatchData {
 public:
  PatchData(const Scenario& scenario, const Box& cells);

  [[nodiscard]] PatchInput get_input() const {
    return {
        cells_,          bed_m_, features_.roughness, features_.rain_cell_indexes, outlets_, features_.boundary_cells,
        features_.probes};
  }

 private:
  Box cells_;
  std::vector<float> bed_m_;
  std::vector<Outlet> outlets_;
  PatchFeatures features_;
};

}  // namespace flood
