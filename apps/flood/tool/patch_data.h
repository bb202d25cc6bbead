#pragma once

#include "tool/scenario.h"

namespace flood {

/// Owns the arrays of a PatchInput.
class PatchData {
 public:
  PatchData(const Scenario& scenario, const Box& cells, int halo_width);

  [[nodiscard]] PatchInput get_input() const {
    return {cells_,
            bed_box_,
            bed_m_,
            features_.roughness,
            features_.rain_cell_indexes,
            features_.outlets,
            features_.boundary_cells,
            features_.probes,
            features_.initial_water,
            features_.loss_rates};
  }

 private:
  Box cells_;
  Box bed_box_;
  std::vector<float> bed_m_;
  PatchFeatures features_;
};

}  // namespace flood
