// The Cholesky example in StarPU-MPI: a sequential task flow over a block-cyclic layout, with earlier columns first.
// Usage: starpu_cholesky TILES_PER_SIDE TILE_SIDE
#include <fmt/core.h>
#include <starpu_mpi.h>

#include "cholesky/cholesky.h"
#include "peers/native/kernels.h"

namespace neap::bench {
namespace {

std::span<double> get_elements(void* buffer) {
  const auto& vector = *static_cast<const starpu_vector_interface*>(buffer);
  return {std::bit_cast<double*>(vector.ptr), vector.nx};
}

size_t get_side(void* buffer) { return std::lround(std::sqrt(get_elements(buffer).size())); }

/// The first of the `buffer_count` buffers is written, and the others are read.
starpu_codelet make_codelet(starpu_cpu_func_t function, int buffer_count) {
  starpu_codelet codelet;
  starpu_codelet_init(&codelet);
  codelet.cpu_funcs[0] = function;
  codelet.nbuffers = buffer_count;
  std::fill_n(std::begin(codelet.modes), buffer_count, STARPU_R);
  codelet.modes[0] = STARPU_RW;
  return codelet;
}

void factor_diagonal(void** buffers, void* /*arguments*/) {
  solve_matrix_tile(get_elements(buffers[0]), get_elements(buffers[0]), get_side(buffers[0]));
}

void solve_off_diagonal(void** buffers, void* /*arguments*/) {
  solve_matrix_tile(get_elements(buffers[0]), get_elements(buffers[1]), get_side(buffers[0]));
}

void update_trailing_tile(void** buffers, void* /*arguments*/) {
  update_matrix_tile(get_elements(buffers[0]), get_elements(buffers[1]), get_elements(buffers[2]),
                     get_side(buffers[0]));
}

/// Returns the checksum if `rank` has the last tile, and otherwise 0.
uint64_t factor_matrix(size_t count, size_t side, int rank, const BlockCyclicLayout& layout) {
  std::vector<MatrixTile> tiles;
  std::vector<starpu_data_handle_t> handles;
  for (size_t row = 0; row < count; ++row) {
    for (size_t column = 0; column <= row; ++column) {
      const bool is_owned = layout.get_rank(row, column) == rank;
      MatrixTile& tile = tiles.emplace_back(is_owned ? side * side : 0);
      generate_tile(tile, side, row, column, count);
      starpu_vector_data_register(&handles.emplace_back(), is_owned ? STARPU_MAIN_RAM : -1,
                                  std::bit_cast<uintptr_t>(tile.data()), side * side, sizeof(double));
      starpu_mpi_data_register(handles.back(), std::ssize(handles), layout.get_rank(row, column));
    }
  }
  const auto get_handle = [&](size_t row, size_t column) { return handles[row * (row + 1) / 2 + column]; };
  const auto get_priority = [&](size_t column) { return static_cast<int>(count - column); };
  starpu_codelet factor = make_codelet(factor_diagonal, 1);
  starpu_codelet solve = make_codelet(solve_off_diagonal, 2);
  starpu_codelet update = make_codelet(update_trailing_tile, 3);
  for (size_t step = 0; step < count; ++step) {
    starpu_mpi_task_insert(MPI_COMM_WORLD, &factor, STARPU_PRIORITY, get_priority(step), STARPU_RW,
                           get_handle(step, step), 0);
    for (size_t row = step + 1; row < count; ++row) {
      starpu_mpi_task_insert(MPI_COMM_WORLD, &solve, STARPU_PRIORITY, get_priority(step), STARPU_RW,
                             get_handle(row, step), STARPU_R, get_handle(step, step), 0);
    }
    for (size_t column = step + 1; column < count; ++column) {
      for (size_t row = column; row < count; ++row) {
        starpu_mpi_task_insert(MPI_COMM_WORLD, &update, STARPU_PRIORITY, get_priority(column), STARPU_RW,
                               get_handle(row, column), STARPU_R, get_handle(row, step), STARPU_R,
                               get_handle(column, step), 0);
      }
    }
    for (size_t row = step; row < count; ++row) {
      starpu_mpi_cache_flush(MPI_COMM_WORLD, get_handle(row, step));
    }
  }
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  std::ranges::for_each(handles, starpu_data_unregister);
  return hash_tile(tiles.back());
}

}  // namespace
}  // namespace neap::bench

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("expected the arguments TILES_PER_SIDE TILE_SIDE");
  }
  if (const int error = starpu_mpi_init_conf(&argc, &argv, 1, MPI_COMM_WORLD, nullptr); error != 0) {
    throw std::system_error(-error, std::generic_category(), "starpu_mpi_init_conf");
  }
  const int rank = starpu_mpi_world_rank();
  starpu_mpi_barrier(MPI_COMM_WORLD);
  const double start_s = MPI_Wtime();
  uint64_t checksum = neap::bench::factor_matrix(std::stoul(argv[1]), std::stoul(argv[2]), rank,
                                                 neap::bench::BlockCyclicLayout(starpu_mpi_world_size()));
  starpu_mpi_barrier(MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) {
    fmt::print("{{\"checksum\": {}, \"makespan_s\": {}}}\n", checksum, MPI_Wtime() - start_s);
  }
  return starpu_mpi_shutdown();
} catch (const std::exception& error) {
  fmt::print(stderr, "starpu_cholesky: {}\n", error.what());
  return 1;
}
