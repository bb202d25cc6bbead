// The stencil of `neap bench` in MPI. A rank has one block of tiles, and sends one message to each neighbouring rank in
// each step. Its interior tiles run while the messages travel.
// Usage: mpi_stencil STEP_COUNT TASK_MS
#include <fmt/core.h>
#include <mpi.h>

#include <map>

#include "driver/sequential.h"
#include "peers/native/kernels.h"

namespace neap::bench {
namespace {

/// The halos that this rank exchanges with one other, both ordered by the receiving tile and side.
struct Link {
  std::vector<std::pair<uint32_t, size_t>> sent_edges;  ///< Local tiles and their sides.
  std::vector<Halo> outgoing_halos;
  std::vector<Halo> incoming_halos;
};

class StencilRank {
 public:
  StencilRank(const StencilSpec& spec, int rank) : spec_(spec), rank_(rank) {
    std::map<int, size_t> incoming_counts;
    for (uint32_t tile = 0; tile < spec.get_tile_count(); ++tile) {
      const auto neighbours = get_neighbours(spec, tile);
      for (size_t side = 0; side < kSideCount; ++side) {
        const auto receiver = static_cast<int>(tile / kTilesPerBlock);
        const auto sender = static_cast<int>(neighbours[side] / kTilesPerBlock);
        if (receiver == rank) {
          sources_[tile % kTilesPerBlock][side] = {
              sender, sender == rank ? neighbours[side] % kTilesPerBlock : incoming_counts[sender]++};
        } else if (sender == rank) {
          links_[receiver].sent_edges.emplace_back(neighbours[side] % kTilesPerBlock, side ^ 1);
        }
      }
    }
    for (auto& [peer, link] : links_) {
      link.outgoing_halos.resize(link.sent_edges.size());
      link.incoming_halos.resize(incoming_counts[peer]);
    }
  }

  /// Returns this rank's terms of the answer.
  uint64_t run_steps() {
    for (uint32_t tile = 0; tile < kTilesPerBlock; ++tile) {
      create_stencil_tile(rank_ * kTilesPerBlock + tile, tiles_[tile]);
    }
    for (uint64_t step = 0; step < spec_.step_count; ++step) {
      std::vector<MPI_Request> requests = start_exchange(step);
      advance_tiles(step, /*are_interior=*/true);
      MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
      advance_tiles(step, /*are_interior=*/false);
    }
    uint64_t sum = 0;
    for (const StencilTile& tile : tiles_) {
      sum += hash_stencil_tile(tile, spec_.step_count);
    }
    return sum;
  }

 private:
  struct Source {
    int rank = 0;
    size_t index = 0;  ///< Of a local tile, or in the incoming halos from `rank`.
  };

  std::vector<MPI_Request> start_exchange(uint64_t step) {
    std::vector<MPI_Request> requests;
    for (auto& [peer, link] : links_) {
      std::ranges::transform(link.sent_edges, link.outgoing_halos.begin(),
                             [&](const auto& edge) { return tiles_[edge.first].edges[step % 2][edge.second]; });
      MPI_Irecv(link.incoming_halos.data(), static_cast<int>(link.incoming_halos.size() * sizeof(Halo)), MPI_BYTE, peer,
                0, MPI_COMM_WORLD, &requests.emplace_back());
      MPI_Isend(link.outgoing_halos.data(), static_cast<int>(link.outgoing_halos.size() * sizeof(Halo)), MPI_BYTE, peer,
                0, MPI_COMM_WORLD, &requests.emplace_back());
    }
    return requests;
  }

  void advance_tiles(uint64_t step, bool are_interior) {
    for (uint32_t tile = 0; tile < kTilesPerBlock; ++tile) {
      if ((std::ranges::count(sources_[tile], rank_, &Source::rank) == kSideCount) != are_interior) {
        continue;
      }
      std::array<const Halo*, kSideCount> halos{};
      for (size_t side = 0; side < kSideCount; ++side) {
        const auto [rank, index] = sources_[tile][side];
        halos[side] = rank == rank_ ? &tiles_[index].edges[step % 2][side ^ 1] : &links_[rank].incoming_halos[index];
      }
      advance_stencil_tile(tiles_[tile], step, halos, spec_.padding_steps);
    }
  }

  StencilSpec spec_;
  int rank_;
  std::vector<StencilTile> tiles_{kTilesPerBlock};
  std::array<std::array<Source, kSideCount>, kTilesPerBlock> sources_;
  std::map<int, Link> links_;
};

void run_stencil(uint64_t step_count, double task_ms) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  // As in `neap bench`, all cores time the kernels at once.
  std::vector<double> costs_s = measure_kernel_costs(1);
  MPI_Allreduce(MPI_IN_PLACE, costs_s.data(), kKernelCount, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  const double sweep_s = costs_s[kTileSweep] / rank_count;
  const double padding_step_s = costs_s[kPaddingStep] / rank_count;
  const BlockCyclicLayout grid(rank_count);
  const StencilSpec spec{static_cast<uint32_t>(grid.row_count), static_cast<uint32_t>(grid.column_count), step_count,
                         static_cast<uint64_t>(std::max(task_ms / 1e3 - sweep_s, 0.0) / padding_step_s)};

  const double start_s = MPI_Wtime();
  uint64_t answer = StencilRank(spec, rank).run_steps();
  MPI_Allreduce(MPI_IN_PLACE, &answer, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  const double makespan_s = MPI_Wtime() - start_s;
  if (rank == 0) {
    const double task_s = sweep_s + static_cast<double>(spec.padding_steps) * padding_step_s;
    fmt::print(R"({{"correct": {}, "makespan_s": {}, "sequential_cpu_s": {}}})"
               "\n",
               answer == compute_sequential_result({.seed = kPeerSeed, .stencil = spec}).answers.at(kStencilKey),
               makespan_s, task_s * static_cast<double>(step_count * spec.get_tile_count()));
  }
}

}  // namespace
}  // namespace neap::bench

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("expected the arguments STEP_COUNT TASK_MS");
  }
  MPI_Init(&argc, &argv);
  neap::bench::run_stencil(std::stoull(argv[1]), std::stod(argv[2]));
  return MPI_Finalize();
} catch (const std::exception& error) {
  fmt::print(stderr, "mpi_stencil: {}\n", error.what());
  return 1;
}
