// Runs an explicit solver on an unstructured mesh: it exchanges the halos and reduces a global time step.
//
// A model is a value with two plain types and two functions:
//
//   struct Model {
//     using Cell = ...;
//     using Edge = ...;
//     double compute_max_time_step(std::span<const Cell> cells) const;  // The least of a limit for each cell.
//     void advance_mesh(const neap::MeshView<Cell, Edge>& mesh, double time_step) const;
//   };
//
// advance_mesh is written as for the whole mesh, and gets a part of it with its halo. The result is then bit-identical
// for any partition, if an edge's new value depends only on its old value and on those of its two cells, and a cell's
// only on its old value and on its edges.
//
// Each part is an anchor with one keyed frame for each step, which waits for its neighbours' halos and for the time
// step. A further anchor has the frames that choose the time steps.
#pragma once

#include "neap/context.h"
#include "neap/mesh_partition.h"

namespace neap {
inline namespace sdk {

template <class Cell, class Edge>
struct Mesh {
  std::vector<Cell> cells;
  std::vector<Edge> edges;
  std::vector<CellPair> edge_cells;  ///< For each edge.
};

/// A part of a Mesh. Its edges are in their original order. Changes to its halo cells are discarded.
template <class Cell, class Edge>
struct MeshView {
  std::span<Cell> cells;
  std::span<Edge> edges;
  std::span<const CellPair> edge_cells;
};

struct MeshSchedule {
  double duration = 0;  ///< The last time step is shortened to end there.
  /// A time step is the limit of the cells as they were this many steps earlier. From 1 on, the reduction overlaps the
  /// steps, and the limit needs a margin for their changes.
  uint32_t time_step_lag = 0;
};

namespace internal {

template <class Model>
struct MeshSolver {
  using Cell = typename Model::Cell;
  using Edge = typename Model::Edge;
  static_assert(is_plain<Cell>() && is_plain<Edge>() && alignof(Cell) <= 16 && alignof(Edge) <= 16,
                "neap: a mesh's Cell and Edge have no padding or handles, and are aligned to at most 16");

  static constexpr uint32_t kMaxTimeStepLag = 64;

  struct Run {
    Model model;
    MeshSchedule schedule;
    /// The cells and then the edges of each part. Index `part_count` is the anchor of the time steps.
    Collection<std::byte> states;
    Collection<char> topologies;
    SlotArray<std::vector<Cell>> results;  ///< The owned cells of each part.

    uint32_t get_part_count() const { return static_cast<uint32_t>(results.size()); }
  };

  static void start_run(Context& context, const Slot<std::vector<Cell>>& result, const Model& model,
                        const Mesh<Cell, Edge>& mesh, const std::vector<uint32_t>& cell_parts,
                        const MeshSchedule& schedule) {
    const std::vector<PartLayout> layouts = make_part_layouts(mesh.edge_cells, cell_parts);
    const Run run{model, schedule, context.create_collection<std::byte>(), context.create_collection<char>(),
                  context.create_frame<join_parts>(result, context.create_item(cell_parts), SlotCount(layouts.size()))};
    for (uint32_t part = 0; part < layouts.size(); ++part) {
      const PartLayout& layout = layouts[part];
      const Topology topology{layout.owned_cell_count, static_cast<uint32_t>(layout.cell_indexes.size()), layout.links,
                              layout.edge_cells};
      context.assign(run.topologies[part], encode_topology(topology));
      std::vector<std::byte> state(get_edge_offset(topology) + layout.edge_indexes.size() * sizeof(Edge));
      const MeshView<Cell, Edge> view = make_view(state, topology);
      std::ranges::transform(layout.cell_indexes, view.cells.begin(), [&](uint32_t cell) { return mesh.cells[cell]; });
      std::ranges::transform(layout.edge_indexes, view.edges.begin(), [&](uint32_t edge) { return mesh.edges[edge]; });
      context.send(
          context.get_keyed_frame<start_part>(run.states[part], 0, run, part, run.states[part], run.topologies[part]),
          state);
    }
    context.send(std::get<0>(get_clock_slots(context, run, 0)), Clock());
  }

  struct Topology {
    uint32_t owned_cell_count = 0;
    uint32_t cell_count = 0;
    std::vector<HaloLink> links;
    std::span<const CellPair> edge_cells;
  };

  /// All of a Topology but its edges, which precede it in the item and are used in place.
  using TopologyHeader = std::tuple<uint32_t, uint32_t, std::vector<HaloLink>>;

  struct Clock {
    double time = 0;
    uint64_t end_step = UINT64_MAX;  ///< The step in which the parts send their results.
  };

  static std::string encode_topology(const Topology& topology) {
    const auto edge_count = static_cast<uint32_t>(topology.edge_cells.size());
    std::string bytes(reinterpret_cast<const char*>(&edge_count), sizeof edge_count);
    bytes.append(reinterpret_cast<const char*>(topology.edge_cells.data()), topology.edge_cells.size_bytes());
    return bytes + encode_value(TopologyHeader{topology.owned_cell_count, topology.cell_count, topology.links});
  }

  static Topology decode_topology(std::span<const char> bytes) {
    const auto* words = reinterpret_cast<const uint32_t*>(bytes.data());
    const std::span edge_cells(reinterpret_cast<const CellPair*>(words + 1), words[0]);
    auto [owned_cell_count, cell_count, links] =
        decode_value<TopologyHeader>(std::as_bytes(bytes).subspan(sizeof(uint32_t) + edge_cells.size_bytes()));
    return {owned_cell_count, cell_count, std::move(links), edge_cells};
  }

  static size_t get_edge_offset(const Topology& topology) {
    return (topology.cell_count * sizeof(Cell) + alignof(Edge) - 1) / alignof(Edge) * alignof(Edge);
  }

  static MeshView<Cell, Edge> make_view(std::span<std::byte> state, const Topology& topology) {
    return {{reinterpret_cast<Cell*>(state.data()), topology.cell_count},
            {reinterpret_cast<Edge*>(state.data() + get_edge_offset(topology)), topology.edge_cells.size()},
            topology.edge_cells};
  }

  static auto get_part_slots(Context& context, const Run& run, uint32_t part, uint64_t step, size_t halo_count) {
    return context.get_keyed_frame<advance_part>(run.states[part], step, run, part, step, run.states[part],
                                                 run.topologies[part], SlotCount(halo_count));
  }

  static auto get_clock_slots(Context& context, const Run& run, uint64_t step) {
    return context.get_keyed_frame<choose_time_step>(run.states[run.get_part_count()], step, run, step,
                                                     SlotCount(run.get_part_count()));
  }

  /// What a part sends to the frame that chooses a time step.
  struct PartLimit {
    double max_time_step = 0;
    uint64_t halo_count = 0;  ///< The reply needs it to address the part's frame.
  };

  /// Sends what the frames of `step` need from `part`, whose cells are those before that step.
  static void send_tokens(Context& context, const Run& run, uint32_t part, uint64_t step, std::span<const Cell> cells,
                          const Topology& topology) {
    std::vector<Cell> halo;
    for (const HaloLink& link : topology.links) {
      halo.resize(link.cell_indexes.size());
      std::ranges::transform(link.cell_indexes, halo.begin(), [&](uint32_t index) { return cells[index]; });
      context.send(std::get<2>(get_part_slots(context, run, link.receiver, step, link.slot_count))[link.slot_index],
                   halo);
    }
    context.send(std::get<0>(get_part_slots(context, run, part, step, topology.links.size())), Done());
    const PartLimit limit{run.model.compute_max_time_step(cells.first(topology.owned_cell_count)),
                          topology.links.size()};
    const uint64_t last_step = step + run.schedule.time_step_lag;
    for (uint64_t limited_step = step == 0 ? 0 : last_step; limited_step <= last_step; ++limited_step) {
      context.send(std::get<1>(get_clock_slots(context, run, limited_step))[part], limit);
    }
  }

  static void start_part(Context& context, const Run& run, uint32_t part, Write<std::byte> state,
                         Read<char> topology_bytes, std::span<const std::byte> initial_state) {
    const Topology topology = decode_topology(topology_bytes);
    state.assign(initial_state);
    send_tokens(context, run, part, 0, make_view(state, topology).cells, topology);
  }

  /// The time step, which is 0 after the last step, and the fraction of the duration that has passed after it.
  using Tick = std::array<double, 2>;

  static void advance_part(Context& context, const Run& run, uint32_t part, uint64_t step, Write<std::byte> state,
                           Read<char> topology_bytes, Done /*previous_step*/, Tick tick,
                           Tokens<std::span<const Cell>> halos) {
    const auto [time_step, progress] = tick;
    const Topology topology = decode_topology(topology_bytes);
    const MeshView<Cell, Edge> view = make_view(state, topology);
    if (time_step == 0) {
      context.send(run.results[part], view.cells.first(topology.owned_cell_count));
      context.free(run.states[part]);
      context.free(run.topologies[part]);
      return;
    }
    auto halo_end = view.cells.begin() + topology.owned_cell_count;
    for (const std::span<const Cell> halo : halos) {
      halo_end = std::ranges::copy(halo, halo_end).out;
    }
    run.model.advance_mesh(view, time_step);
    context.set_anchor_progress(progress);
    send_tokens(context, run, part, step + 1, view.cells, topology);
  }

  static void choose_time_step(Context& context, const Run& run, uint64_t step, Clock clock, Tokens<PartLimit> limits) {
    const double duration = run.schedule.duration;
    if (clock.end_step == UINT64_MAX) {
      double time_step = duration - clock.time;
      for (uint32_t part = 0; part < limits.size() && time_step > 0; ++part) {
        // A smaller time step would not change the time, so the run would never end.
        if (const double limit = limits[part].max_time_step; !(clock.time + limit > clock.time)) {
          throw_error<std::runtime_error>("compute_max_time_step returned ", limit, " for part ", part, " at time ",
                                          clock.time);
        }
        time_step = std::min(time_step, limits[part].max_time_step);
      }
      clock = {time_step < duration - clock.time ? std::min(clock.time + time_step, duration) : duration,
               time_step > 0 ? UINT64_MAX : step};
      const Tick tick{time_step, time_step > 0 ? clock.time / duration : 1};
      for (uint32_t part = 0; part < limits.size(); ++part) {
        context.send(std::get<1>(get_part_slots(context, run, part, step, limits[part].halo_count)), tick);
      }
      context.set_anchor_progress(tick[1]);
    }
    // The frames after the end only consume the limits that have been sent.
    if (clock.end_step == UINT64_MAX || step < clock.end_step + run.schedule.time_step_lag) {
      context.send(std::get<0>(get_clock_slots(context, run, step + 1)), clock);
    }
  }

  static std::vector<Cell> join_parts(Context& context, Read<uint32_t> cell_parts,
                                      Tokens<std::span<const Cell>> part_cells) {
    std::vector<const Cell*> next_cells;
    for (const std::span<const Cell> cells : part_cells) {
      next_cells.push_back(cells.data());
    }
    std::vector<Cell> cells(cell_parts.size());
    std::ranges::transform(cell_parts, cells.begin(), [&](uint32_t part) { return *next_cells[part]++; });
    context.free(cell_parts.get_item());
    return cells;
  }
};

}  // namespace internal

/// Advances `mesh` by `schedule.duration`, and sends its cells to `result`. `cell_parts` has a part index for each
/// cell, as from partition_points(). Throws if the sizes disagree, or if the cells take more than 60 MiB.
template <class Model>
void run_mesh_solver(Context& context, const Slot<std::vector<typename Model::Cell>>& result, const Model& model,
                     const Mesh<typename Model::Cell, typename Model::Edge>& mesh,
                     const std::vector<uint32_t>& cell_parts, const MeshSchedule& schedule) {
  using Solver = internal::MeshSolver<Model>;
  if (mesh.cells.empty() || cell_parts.size() != mesh.cells.size() || mesh.edge_cells.size() != mesh.edges.size()) {
    internal::throw_error<std::invalid_argument>("the mesh has ", mesh.cells.size(), " cells and ", mesh.edges.size(),
                                                 " edges, but cell_parts has ", cell_parts.size(),
                                                 " elements and edge_cells ", mesh.edge_cells.size());
  }
  if (!std::isfinite(schedule.duration) || schedule.duration < 0) {
    internal::throw_error<std::invalid_argument>("duration is ", schedule.duration, ", expected a finite value >= 0");
  }
  internal::check_limit("time_step_lag", schedule.time_step_lag, Solver::kMaxTimeStepLag);
  internal::check_limit("cell count", mesh.cells.size(),
                        (size_t{60} << 20U) / std::max(sizeof(typename Model::Cell), sizeof(uint32_t)));
  Solver::start_run(context, result, model, mesh, cell_parts, schedule);
}

}  // namespace sdk
}  // namespace neap
