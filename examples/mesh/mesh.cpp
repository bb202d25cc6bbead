// Rain on an unstructured mesh of triangles with closed borders, by the local-inertial scheme. The output is the final
// depth of each triangle, as a NumPy array. make_mesh.py writes a data set.
// Usage: neap run mesh.so --data-set mesh[=DIR] -- [duration_s] [part_count] [time_step_lag]
#include <neap/array.h>
#include <neap/data_set.h>
#include <neap/mesh_solver.h>
#include <neap/neap.h>

#include <unordered_map>

struct ShallowWater {
  struct Cell {
    float depth, bed, area, inradius;
  };
  struct Edge {
    float discharge;  ///< For each metre, from the first cell to the second.
    float length, centre_distance;
  };

  static constexpr float kGravity = 9.81F;
  static constexpr float kMinFlowDepth = 1e-4F;

  float roughness = 0.03F;
  float rain_m_per_s = 60e-3F / 3600;

  double compute_max_time_step(std::span<const Cell> cells) const {
    float max_rate_squared = 1;
    for (const Cell& cell : cells) {
      max_rate_squared = std::max(max_rate_squared, kGravity * cell.depth / (cell.inradius * cell.inradius));
    }
    return 0.7 / std::sqrt(max_rate_squared);
  }

  void advance_mesh(const neap::MeshView<Cell, Edge>& mesh, double time_step) const {
    const auto step = static_cast<float>(time_step);
    std::vector<float> inflows(mesh.cells.size());
    for (size_t index = 0; index < mesh.edges.size(); ++index) {
      const auto [from, to] = mesh.edge_cells[index];
      const Cell &first = mesh.cells[from], &second = mesh.cells[to];
      Edge& edge = mesh.edges[index];
      const float first_level = first.bed + first.depth, second_level = second.bed + second.depth;
      const float depth = std::max(first_level, second_level) - std::max(first.bed, second.bed);
      float discharge = 0;
      if (depth > kMinFlowDepth) {
        const float friction = roughness * roughness * std::abs(edge.discharge) / (depth * depth * std::cbrt(depth));
        discharge = (edge.discharge - kGravity * depth * step * (second_level - first_level) / edge.centre_distance) /
                    (1 + kGravity * step * friction);
      }
      // An edge takes at most a third of a triangle's water.
      const Cell& source = discharge > 0 ? first : second;
      const float max_discharge = source.depth * source.area / (3 * step * edge.length);
      edge.discharge = std::clamp(discharge, -max_discharge, max_discharge);
      inflows[from] -= edge.discharge * edge.length;
      inflows[to] += edge.discharge * edge.length;
    }
    for (size_t index = 0; index < mesh.cells.size(); ++index) {
      Cell& cell = mesh.cells[index];
      cell.depth = std::max(cell.depth + step * (inflows[index] / cell.area + rain_m_per_s), 0.0F);
    }
  }
};

void emit_depths(neap::Context& context, std::span<const ShallowWater::Cell> cells) {
  std::vector<float> depths(cells.size());
  std::ranges::transform(cells, depths.begin(), &ShallowWater::Cell::depth);
  context.emit_value("depth", neap::encode_array(depths));
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const neap::DataSet data{"mesh"};
  const neap::ArrayView<double> nodes(context.read(data.get_file(context, "nodes.npy")));  // x, y and the bed
  const neap::ArrayView<int64_t> triangles(context.read(data.get_file(context, "triangles.npy")));

  neap::Mesh<ShallowWater::Cell, ShallowWater::Edge> mesh;
  std::vector<std::array<double, 2>> centres;
  std::unordered_map<uint64_t, uint32_t> first_cells;  // By the two nodes of a side.
  for (uint32_t cell = 0; cell < triangles.get_shape().at(0); ++cell) {
    const auto get_mean = [&](int axis) {
      const auto get_value = [&](int corner) { return nodes.at(triangles.at(cell, corner), axis); };
      return (get_value(0) + get_value(1) + get_value(2)) / 3;
    };
    const auto [x, y] = centres.emplace_back(std::array{get_mean(0), get_mean(1)});
    double signed_area = 0, perimeter = 0;
    for (int corner = 0; corner < 3; ++corner) {
      const auto [begin, end] = std::array{triangles.at(cell, corner), triangles.at(cell, (corner + 1) % 3)};
      const double dx = nodes.at(end, 0) - nodes.at(begin, 0), dy = nodes.at(end, 1) - nodes.at(begin, 1);
      signed_area += ((nodes.at(begin, 0) - x) * dy - (nodes.at(begin, 1) - y) * dx) / 2;
      perimeter += std::hypot(dx, dy);
      const auto [side, is_new] = first_cells.emplace(std::min(begin, end) << 32 | std::max(begin, end), cell);
      if (const auto [other_x, other_y] = centres[side->second]; !is_new) {
        mesh.edge_cells.push_back({side->second, cell});
        mesh.edges.push_back({0, float(std::hypot(dx, dy)), float(std::hypot(x - other_x, y - other_y))});
      }
    }
    const double area = std::abs(signed_area);
    if (!(area > 0 && std::isfinite(get_mean(2)))) {
      throw std::invalid_argument("triangle " + std::to_string(cell) + " has no area, or its bed is not finite");
    }
    mesh.cells.push_back({0, float(get_mean(2)), float(area), float(2 * area / perimeter)});
  }
  neap::run_mesh_solver(context, context.create_frame<emit_depths>(), ShallowWater(), mesh,
                        neap::partition_points(centres, arguments.get(1, 12U)),
                        {.duration = arguments.get(0, 600.0), .time_step_lag = arguments.get(2, 0U)});
}
