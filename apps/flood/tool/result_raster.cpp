#include "tool/result_raster.h"

namespace flood {

ResultRaster ResultRaster::pack_values(const Box& box, std::span<const float> values) {
  RasterBand band;
  band.push_back({box.columns, pack_raster(values, box.columns.end)});
  std::promise<RasterBand> promise;
  promise.set_value(std::move(band));
  return {box, {{0, promise.get_future()}}};
}

std::vector<float> ResultRaster::unpack_values() const {
  std::vector<float> values;
  RasterReader reader(*this);
  for (int row = 0; row < box.rows.end; ++row) {
    std::ranges::copy(reader.read_next_row(), std::back_inserter(values));
  }
  return values;
}

std::span<const float> RasterReader::read_next_row() {
  if (const auto band = raster_.bands.find(row_); band != raster_.bands.end()) {
    open_parts_.clear();
    for (const auto& [columns, bytes] : band->second.get()) {
      open_parts_.emplace_back(columns, RasterUnpacker(bytes, columns.get_length()));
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
