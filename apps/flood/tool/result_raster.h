// A layer of a result. It stays packed, because the page faults of unpacking it whole would take longer than writing
// its file. It can be read while its later rows are still being downloaded.
#pragma once

#include <future>
#include <map>

#include "model/packed_raster.h"

namespace flood {

struct RasterPart {
  Interval columns;              ///< They may include one beyond the raster's last.
  std::vector<std::byte> bytes;  ///< From pack_raster.

  bool operator==(const RasterPart&) const = default;
};

/// Disjoint parts with the same rows. The other cells of those rows are 0.
using RasterBand = std::vector<RasterPart>;

struct ResultRaster {
  Box box;                                              ///< It starts at cell (0, 0).
  std::map<int, std::shared_future<RasterBand>> bands;  ///< By first row.

  static ResultRaster pack_values(const Box& box, std::span<const float> values);
  [[nodiscard]] std::vector<float> unpack_values() const;
  /// Returns the first row of the band that has `row`.
  [[nodiscard]] int find_band_start(int row) const { return std::prev(bands.upper_bound(row))->first; }
  /// Waits for the bands that overlap `rows`, and compares their bytes. `other` has bands of the same rows.
  [[nodiscard]] bool has_same_bands(const ResultRaster& other, Interval rows) const;
};

class RasterReader {
 public:
  explicit RasterReader(const ResultRaster& raster, int first_row = 0);

  /// Waits for the row's band, and throws if its download failed. The result is valid until the next call.
  std::span<const float> read_next_row();

 private:
  const ResultRaster& raster_;
  int row_;
  std::vector<std::pair<Interval, RasterUnpacker>> open_parts_;
  std::vector<float> values_;
};

}  // namespace flood
