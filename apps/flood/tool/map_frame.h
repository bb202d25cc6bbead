// What surrounds each map of the report, as HTML that the report's style sheet positions.
#pragma once

#include <string>

#include "tool/scenario.h"

namespace flood {

/// A map shows the terrain's x axis to the right and its y axis upwards, whatever the order of the raster.
struct MapFrame {
  std::string size_style;   ///< For the element that holds the image.
  std::string image_style;  ///< Mirrors the image if the raster's order requires it.
  std::string overlay;      ///< Labelled coordinate lines, and a numbered marker for each gauge.
  std::string key;          ///< The scale bar, the north arrow and the names of the markers.
};

MapFrame make_map_frame(const Scenario& scenario);

}  // namespace flood
