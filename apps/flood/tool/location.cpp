#include "tool/location.h"

#include <cmath>
#include <set>

#include "model/units.h"
#include "tool/coordinates.h"
#include "tool/outline.h"

namespace flood {
namespace {

constexpr size_t kMaxVertexCount = 1000;
/// An outline is part of an edge while it recedes by at most kMaxEdgeOffset cells, plus one in every kMinWedgeLength.
constexpr int kMaxEdgeOffset = 2;
constexpr int kMinWedgeLength = 4;

/// In cells from the raster's first corner.
struct Vertex {
  double column = 0;
  double row = 0;
};

Vertex read_vertex(const toml::node& node, const Terrain& terrain) {
  const toml::array* pair = node.as_array();
  const std::string source = TomlReader::describe_source(node.source());
  if (pair == nullptr || pair->size() != 2 || !(*pair)[0].is_number() || !(*pair)[1].is_number()) {
    throw_error("{}: a point must be [x, y], and a line [[x, y], [x, y], ...]", source);
  }
  const double x = (*pair)[0].value_or<double>(NAN);
  const double y = (*pair)[1].value_or<double>(NAN);
  const auto [origin_x, step_x, row_rotation, origin_y, column_rotation, step_y] = terrain.georeference.transform;
  const Grid& grid = terrain.grid;
  const Vertex vertex{(x - origin_x) / step_x, (y - origin_y) / step_y};
  const auto is_within = [](double index, int count) { return index > -1e-3 && index < count + 1e-3; };
  if (!is_within(vertex.column, grid.column_count) || !is_within(vertex.row, grid.row_count)) {
    throw_error(
        "{}: the point [{}, {}] is outside the terrain, whose corners are [{:.10g}, {:.10g}] and [{:.10g}, {:.10g}]",
        source, x, y, origin_x, origin_y + step_y * grid.row_count, origin_x + step_x * grid.column_count, origin_y);
  }
  return vertex;
}

Cell get_containing_cell(Vertex vertex, const Grid& grid) {
  return {std::min(static_cast<int>(vertex.column), grid.column_count - 1),
          std::min(static_cast<int>(vertex.row), grid.row_count - 1)};
}

/// Joins `vertices` by steps of one column or one row.
std::vector<Cell> trace_path(std::span<const Cell> vertices) {
  std::vector<Cell> path = {vertices.front()};
  for (const Cell& end : vertices.subspan(1)) {
    Cell cell = path.back();
    const int64_t width = std::abs(end.column - cell.column);
    const int64_t height = std::abs(end.row - cell.row);
    for (int64_t error = width - height; cell != end; path.push_back(cell)) {
      if (error > 0) {
        cell.column += end.column > cell.column ? 1 : -1;
        error -= 2 * height;
      } else {
        cell.row += end.row > cell.row ? 1 : -1;
        error += 2 * width;
      }
    }
  }
  return path;
}

/// `corners` is a path over the first corners of cells.
std::vector<Probe> list_section_faces(const Terrain& terrain, std::span<const Cell> corners) {
  // A southing followed by a westing is a left-handed system.
  const bool is_mirrored = get_axis_directions(terrain.georeference)[0] == "south";
  const double orientation =
      (terrain.georeference.transform[1] * terrain.georeference.transform[5] < 0) != is_mirrored ? 1 : -1;
  std::vector<Probe> faces;
  for (size_t index = 1; index < corners.size(); ++index) {
    const Cell start = corners[index - 1];
    const Cell end = corners[index];
    faces.push_back(
        {.cell = {std::min(start.column, end.column), std::min(start.row, end.row)},
         .quantity = GaugeQuantity::kDischarge,
         .x_face_length_m = static_cast<float>(orientation * (end.row - start.row) * terrain.grid.cell_height_m),
         .y_face_length_m = static_cast<float>(orientation * (start.column - end.column) * terrain.grid.cell_width_m)});
  }
  return faces;
}

Location locate_vertices(const TomlReader& reader, const Terrain& terrain) {
  std::vector<Cell> cells;
  std::vector<Cell> corners;
  const auto add_vertex = [&](const toml::node& node) {
    const Vertex vertex = read_vertex(node, terrain);
    cells.push_back(get_containing_cell(vertex, terrain.grid));
    corners.push_back({static_cast<int>(std::lround(vertex.column)), static_cast<int>(std::lround(vertex.row))});
  };
  if (const toml::node* point = reader.get_table().get("point")) {
    add_vertex(*point);
  } else {
    const toml::array* line = reader.get_table().get_as<toml::array>("line");
    if (line == nullptr || line->size() < 2 || line->size() > kMaxVertexCount) {
      reader.reject_value("line", fmt::format("an array of 2 to {} points", kMaxVertexCount));
    }
    std::for_each(line->begin(), line->end(), add_vertex);
  }
  return {trace_path(cells), list_section_faces(terrain, trace_path(corners))};
}

Location locate_edge(const TomlReader& reader, const Terrain& terrain) {
  const std::string name = reader.get_string("edge").value_or("");
  if (!find_edge(terrain, name)) {
    reader.reject_value("edge", kEdgeSyntax);
  }
  return trace_edge(terrain, name);
}

}  // namespace

Location read_location(const TomlReader& reader, const Terrain& terrain) {
  const toml::table& table = reader.get_table();
  const std::string source = TomlReader::describe_source(table.source());
  if (std::ranges::count_if(std::array{"point", "line", "edge"},
                            [&](const char* key) { return table.contains(key); }) != 1) {
    throw_error("{}: the table needs exactly one location: point, line or, for a boundary, edge", source);
  }
  Location location = table.contains("edge") ? locate_edge(reader, terrain) : locate_vertices(reader, terrain);
  std::vector<Cell>& cells = location.cells;
  std::set<std::pair<int, int>> seen_cells;
  std::erase_if(cells, [&](Cell cell) {
    return !is_domain_bed(terrain.get_bed_m(cell)) || !seen_cells.emplace(cell.column, cell.row).second;
  });
  if (cells.empty()) {
    throw_error("{}: the terrain is NODATA at this location", source);
  }
  return location;
}

std::optional<std::vector<Cell>> read_points(const TomlReader& reader, std::string_view key, const Terrain& terrain) {
  if (!reader.get_table().contains(key)) {
    return std::nullopt;
  }
  const toml::array* points = reader.get_table().get_as<toml::array>(key);
  if (points == nullptr || points->size() > kMaxVertexCount ||
      !std::all_of(points->begin(), points->end(), [](const toml::node& node) { return node.is_array(); })) {
    reader.reject_value(key, fmt::format("an array of at most {} points, such as [[x, y]]", kMaxVertexCount));
  }
  std::vector<Cell> cells;
  for (const toml::node& point : *points) {
    cells.push_back(get_containing_cell(read_vertex(point, terrain), terrain.grid));
  }
  return cells;
}

std::string format_point(const Terrain& terrain, Cell cell) {
  const std::array<double, 6>& transform = terrain.georeference.transform;
  return fmt::format("[{:.10g}, {:.10g}]", transform[0] + (cell.column + 0.5) * transform[1],
                     transform[3] + (cell.row + 0.5) * transform[5]);
}

std::string describe_cell(const Terrain& terrain, Cell cell) {
  return fmt::format("{} (row {}, column {})", format_point(terrain, cell), cell.row + 1, cell.column + 1);
}

std::optional<Box> find_edge(const Terrain& terrain, std::string_view name, int distance) {
  if (std::ranges::count(kEdgeNames, name) == 0) {
    return std::nullopt;
  }
  const auto is_zonal = [](std::string_view direction) { return direction == "west" || direction == "east"; };
  const auto [x_direction, y_direction] = get_axis_directions(terrain.georeference);
  const bool is_column = is_zonal(name) == is_zonal(x_direction);
  const bool is_first =
      (name != (is_column ? x_direction : y_direction)) == (terrain.georeference.transform[is_column ? 1 : 5] > 0);
  Box box = terrain.grid.get_raster_box();
  Interval& across = is_column ? box.columns : box.rows;
  across.begin = is_first ? -distance : across.end - 1 + distance;
  across.end = across.begin + 1;
  return box;
}

Cell get_edge_normal(const Terrain& terrain, std::string_view name) {
  const Box inner = find_edge(terrain, name).value_or(Box{});
  const Box outer = find_edge(terrain, name, 1).value_or(Box{});
  return {outer.columns.begin - inner.columns.begin, outer.rows.begin - inner.rows.begin};
}

Location trace_edge(const Terrain& terrain, std::string_view name) {
  const auto [columns, rows] = find_edge(terrain, name).value_or(Box{});
  const Cell normal = get_edge_normal(terrain, name);
  const int max_offset = normal.row != 0 ? terrain.grid.row_count : terrain.grid.column_count;
  std::vector<Cell> cells =
      trace_path(std::array{Cell{columns.begin, rows.begin}, Cell{columns.end - 1, rows.end - 1}});
  std::vector<int> offsets(cells.size());
  for (size_t index = 0; index < cells.size(); ++index) {
    for (; offsets[index] < max_offset && !is_domain_bed(terrain.get_bed_m(cells[index])); ++offsets[index]) {
      cells[index] = move_cell(cells[index], normal, -1);
    }
  }
  const int min_offset = std::ranges::min(offsets);
  std::vector<bool> is_on_edge(cells.size());
  for (const bool is_forward : {true, false}) {
    // In fractions of a cell. It is negative where the outline has turned away from the edge.
    int limit = -1;
    for (size_t step = 0; step < cells.size(); ++step) {
      const size_t index = is_forward ? step : cells.size() - 1 - step;
      const int offset = offsets[index];
      const int next_limit = kMinWedgeLength * (offset + kMaxEdgeOffset);
      if (offset < max_offset && (offset == min_offset || kMinWedgeLength * offset <= limit)) {
        is_on_edge[index] = true;
        limit = offset == min_offset ? next_limit : std::min(limit + 1, next_limit);
      } else {
        limit = -1;
      }
    }
  }
  Location location{.is_behind_nodata = min_offset > 0};
  for (size_t index = 0; index < cells.size(); ++index) {
    if (is_on_edge[index]) {
      location.cells.push_back(cells[index]);
    } else if (offsets[index] < max_offset) {
      location.omitted_cells.push_back(cells[index]);
    }
  }
  return location;
}

}  // namespace flood
