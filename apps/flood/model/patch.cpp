#include "model/patch.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <string_view>
#include <utility>

namespace flood {

void Patch::reset(const Grid& grid, const Box& owned, int halo_width, std::span<const float> bed_m,
                  PatchFeatures features) {
  owned_ = owned;
  window_ = intersect(dilate(owned, halo_width), grid.get_model_box());
  for (Field<float>* field : {&discharge_x_, &discharge_y_, &bed_rise_x_, &bed_rise_y_}) {
    field->reset(window_);
  }
  depth_.reset(window_);
  peak_depth_.reset(window_);
  arrival_s_.reset(window_);
  rain_.reset(window_);
  rows_.assign(window_.rows.get_length(), Row{});

  bed_box_ = get_bed_box(owned, halo_width);
  const int first_column = window_.columns.begin;
  for (int row = window_.rows.begin; row < window_.rows.end; ++row) {
    const float* bed_row_m = &bed_m[bed_box_.get_offset(first_column, row)];
    kernels_.mark_cells(bed_row_m, rain_.get_pointer(first_column, row), window_.columns.get_length());
    derive_faces(row, bed_row_m, 1, true);
    derive_faces(row, bed_row_m, bed_box_.columns.get_length(), false);
  }
  set_features(std::move(features));
}

void Patch::derive_faces(int row, const float* bed_m, ptrdiff_t bed_stride, bool is_x_face) {
  const int first_column = window_.columns.begin;
  outlet_flags_.resize(window_.columns.get_length());
  kernels_.derive_faces(bed_m, bed_stride, (is_x_face ? bed_rise_x_ : bed_rise_y_).get_pointer(first_column, row),
                        outlet_flags_.data(), window_.columns.get_length());
  if (!owned_.rows.contains(row)) {
    return;
  }
  // Searching a string_view uses memchr, which is vectorized.
  const std::string_view flags(reinterpret_cast<const char*>(outlet_flags_.data()), owned_.columns.end - first_column);
  for (size_t index = flags.find('\1', owned_.columns.begin - first_column); index != std::string_view::npos;
       index = flags.find('\1', index + 1)) {
    const float* discharge = (is_x_face ? discharge_x_ : discharge_y_).get_pointer(first_column, row) + index;
    get_row(row).outlets.push_back({discharge, is_x_face});
  }
}

void* Patch::get_plane_pointer(Plane plane, int column, int row) {
  if (plane == Plane::kPeakDepth || plane == Plane::kDepth) {
    return (plane == Plane::kDepth ? depth_ : peak_depth_).get_pointer(column, row);
  }
  if (plane == Plane::kArrivalTime) {
    return arrival_s_.get_pointer(column, row);
  }
  return (plane == Plane::kDischargeX ? discharge_x_ : discharge_y_).get_pointer(column, row);
}

void* Patch::prepare_row_load(Plane plane, Interval columns, int row) {
  get_row(row).wet_columns = enclose(get_row(row).wet_columns, align_to_blocks(columns));
  return get_plane_pointer(plane, columns.begin, row);
}

void Patch::unpack_plane(Plane plane, const Box& box, WordUnpacker& unpacker) {
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    unpacker.unpack_words(prepare_row_load(plane, box.columns, row), box.columns.get_length());
    if (plane == Plane::kPeakDepth) {
      const CellRow cells = get_cells(box.columns.begin, row);
      std::transform(cells.depth, cells.depth + box.columns.get_length(), cells.peak_depth, cells.peak_depth,
                     std::plus());
    }
  }
}

void Patch::pack_plane(Plane plane, const Box& box, WordPacker& packer) {
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    const void* words = get_plane_pointer(plane, box.columns.begin, row);
    if (plane == Plane::kPeakDepth) {
      const CellRow cells = get_cells(box.columns.begin, row);
      row_depths_.resize(box.columns.get_length());
      std::transform(cells.peak_depth, cells.peak_depth + row_depths_.size(), cells.depth, row_depths_.begin(),
                     std::minus());
      words = row_depths_.data();
    }
    packer.pack_words(words, box.columns.get_length());
  }
}

void Patch::load_plane(Plane plane, const Box& box, const void* source) {
  const size_t row_bytes = box.columns.get_length() * sizeof(Depth);
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    std::memcpy(prepare_row_load(plane, box.columns, row),
                static_cast<const std::byte*>(source) + (row - box.rows.begin) * row_bytes, row_bytes);
  }
}

void Patch::store_plane(Plane plane, const Box& box, void* destination) {
  const size_t row_bytes = box.columns.get_length() * sizeof(Depth);
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    std::memcpy(static_cast<std::byte*>(destination) + (row - box.rows.begin) * row_bytes,
                get_plane_pointer(plane, box.columns.begin, row), row_bytes);
  }
}

Interval Patch::trim_to_wet_blocks(int row, Interval columns) {
  while (!columns.is_empty() && !kernels_.is_block_wet(get_cells(columns.begin, row))) {
    columns.begin += kBlockWidth;
  }
  while (!columns.is_empty() && !kernels_.is_block_wet(get_cells(columns.end - kBlockWidth, row))) {
    columns.end -= kBlockWidth;
  }
  return columns;
}

uint64_t Patch::apply_rain(const RoundPlan& plan) {
  std::vector<Box> boxes;
  if (plan.peak_rain > 0) {
    for (const Position& storm : plan.storms) {
      boxes.push_back(intersect(bound_circle(plan.grid, storm, plan.storm_radius_m), window_));
    }
    if (plan.storms.empty()) {
      boxes.push_back(window_);
    }
  }
  uint64_t volume = 0;
  for (int row = window_.rows.begin; row < window_.rows.end; ++row) {
    Interval rain_columns;
    for (const Box& box : boxes) {
      rain_columns = enclose(rain_columns, box.rows.contains(row) ? box.columns : Interval{});
    }
    // The previous round's rain is overwritten too.
    const Interval columns = enclose(rain_columns, get_row(row).rain_columns);
    get_row(row).rain_columns = rain_columns;
    if (columns.is_empty()) {
      continue;
    }
    rain_weights_.assign(columns.get_length(), plan.storms.empty() ? 1 : 0);
    for (size_t index = 0; index < std::min(boxes.size(), plan.storms.size()); ++index) {
      const Box& box = boxes[index];
      if (!box.is_empty() && box.rows.contains(row)) {
        const Position& storm = plan.storms[index];
        kernels_.add_storm(box.columns.begin, static_cast<float>(plan.grid.cell_width_m / plan.storm_radius_m),
                           static_cast<float>(storm.x_m / plan.storm_radius_m),
                           static_cast<float>((row * plan.grid.cell_height_m - storm.y_m) / plan.storm_radius_m),
                           &rain_weights_[box.columns.begin - columns.begin], box.columns.get_length());
      }
    }
    if (!plan.grid_rain.empty()) {
      gather_grid_rain(plan, row, columns);
    }
    kernels_.set_rain(rain_weights_.data(), plan.grid_rain.empty() ? static_cast<float>(plan.peak_rain) : 1,
                      rain_.get_pointer(columns.begin, row), columns.get_length());
    const Interval owned_columns = intersect(columns, owned_.columns);
    if (owned_.rows.contains(row) && !owned_columns.is_empty()) {
      volume += kernels_.sum_rain(rain_.get_pointer(owned_columns.begin, row), owned_columns.get_length());
    }
  }
  return volume;
}

uint64_t Patch::find_active_columns(int step_count) {
  for (Row& row : rows_) {
    row.active_columns = {};
  }
  // Water advances by at most one cell in a step.
  const int margin = step_count + 1;
  uint64_t cell_count = 0;
  for (int row = window_.rows.begin; row < window_.rows.end; ++row) {
    const Interval sources = enclose(trim_to_wet_blocks(row, get_row(row).wet_columns),
                                     enclose(get_row(row).rain_columns, get_row(row).boundary_columns));
    if (sources.is_empty()) {
      continue;
    }
    cell_count += owned_.rows.contains(row) ? intersect(sources, owned_.columns).get_length() : 0;
    const Box reached = intersect(dilate(Box{sources, {row, row + 1}}, margin), window_);
    for (int reached_row = reached.rows.begin; reached_row < reached.rows.end; ++reached_row) {
      get_row(reached_row).active_columns = enclose(get_row(reached_row).active_columns, reached.columns);
    }
  }
  for (Row& row : rows_) {
    row.wet_columns = align_to_blocks(row.active_columns);
    row.changed_columns = enclose(row.changed_columns, row.wet_columns);
  }
  return cell_count;
}

RoundResult Patch::advance_round(const RoundPlan& plan) {
  RoundResult result;
  result.report.rain_volume = apply_rain(plan);
  for (int row = owned_.rows.begin; row < owned_.rows.end; ++row) {
    sample_probes(plan, 0, row, result);
  }
  run_steps(plan, result);
  const auto end_s = static_cast<uint32_t>(std::ceil(plan.window.end_s));
  for (int row = owned_.rows.begin; row < owned_.rows.end; ++row) {
    Row& state = get_row(row);
    if (const Interval columns = std::exchange(state.changed_columns, {}); !columns.is_empty()) {
      kernels_.mark_arrivals(peak_depth_.get_pointer(columns.begin, row), plan.arrival_depth, end_s,
                             arrival_s_.get_pointer(columns.begin, row), columns.get_length());
    }
    state.wet_columns = trim_to_wet_blocks(row, align_to_blocks(intersect(state.wet_columns, owned_.columns)));
    result.report.wet_box = enclose(result.report.wet_box, Box{state.wet_columns, {row, row + 1}});
  }
  return result;
}

}  // namespace flood
