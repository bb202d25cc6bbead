#include "tool/result_raster.h"

#include "module/submission_format.h"

namespace flood {

ResultRaster ResultRaster::pack_values(const Box& box, std::span<const float> values) {
  ResultRaster raster{box};
  for (const Interval rows : list_bands(box.rows)) {
    const std::span<const float> band_values =
        values.subspan(box.get_offset(0, rows.begin), Box{box.columns, rows}.get_cell_count());
    std::promise<RasterBand> promise;
    promise.set_value({{box.columns, pack_raster(band_values, box.columns.end)}});
    raster.bands[rows.begin] = promise.get_future();
  }
  return raster;
}

bool ResultRaster::has_same_bands(const ResultRaster& other, Interval rows) const {
  return std::all_of(bands.find(find_band_start(rows.begin)), bands.lower_bound(rows.end),
                     [&](const auto& band) { return band.second.get() == other.bands.at(band.first).get(); });
}

std::vector<float> ResultRaster::unpack_values() const {
  std::vector<float> values;
  RasterReader reader(*this);
  for (int row = 0; row < box.rows.end; ++row) {
    std::ranges::copy(reader.read_next_row(), std::back_inserter(values));
  }
  return values;
}

RasterReader::RasterReader(const ResultRaster& raster, int first_row)
    : raster_(raster), row_(raster.find_band_start(first_row)) {
  while (row_ < first_row) {
    read_next_row();
  }
}

std::span<const float> RasterReader::read_next_row() {
  if (const auto band = raster_.bands.find(row_); band != raster_.bands.end()) {
    open_parts_.clear();
    for (const auto& [columns, bytes] : band->second.get()) {
      if (!bytes.empty()) {
        open_parts_.emplace_back(columns, RasterUnpacker(bytes, columns.get_length()));
      }
    }
    values_.assign(raster_.box.columns.end + 1, 0);
  }
  for (auto& [columns, unpacker] : open_parts_) {
    unpacker.unpack_rows(std::span(values_).subspan(columns.begin, columns.get_length()));
  }
  ++row_;
  return std::span(values_).first(values_.size() - 1);
}

}  // namespace flood
