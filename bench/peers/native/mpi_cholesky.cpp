// The Cholesky example in MPI: right-looking and block-cyclic. Each step first updates and solves the next column, so
// its tiles travel while the other columns are updated.
// Usage: mpi_cholesky TILES_PER_SIDE TILE_SIDE
#include <fmt/core.h>
#include <mpi.h>

#include <set>

#include "cholesky/cholesky.h"
#include "peers/native/kernels.h"

namespace neap::bench {
namespace {

class CholeskyRank {
 public:
  CholeskyRank(size_t tiles_per_side, size_t side, int rank, int rank_count)
      : count_(tiles_per_side), side_(side), rank_(rank), layout_(rank_count) {}

  /// Returns the checksum if this rank has the last tile, and otherwise 0.
  uint64_t factor_matrix() {
    for (size_t row = 0; row < count_; ++row) {
      for (size_t column = 0; column <= row; ++column) {
        if (is_owned(row, column)) {
          tiles_[get_index(row, column)].resize(side_ * side_);
          generate_tile(tiles_[get_index(row, column)], side_, row, column, count_);
        }
      }
    }
    solve_column(0);
    for (size_t step = 0; step + 1 < count_; ++step) {
      update_column(step + 1, step);
      solve_column(step + 1);
      for (size_t column = step + 2; column < count_; ++column) {
        update_column(column, step);
      }
      release_copies(step);
    }
    MPI_Waitall(static_cast<int>(sends_.size()), sends_.data(), MPI_STATUSES_IGNORE);
    return is_owned(count_ - 1, count_ - 1) ? hash_tile(tiles_.back()) : 0;
  }

 private:
  static size_t get_index(size_t row, size_t column) { return row * (row + 1) / 2 + column; }
  bool is_owned(size_t row, size_t column) const { return layout_.get_rank(row, column) == rank_; }

  /// Returns the other ranks that read the finished tile.
  std::set<int> list_readers(size_t row, size_t column) const {
    std::set<int> ranks;
    for (size_t later = column + 1; later <= row; ++later) {
      ranks.insert(layout_.get_rank(row, later));
    }
    for (size_t lower = row + 1; lower < count_; ++lower) {
      ranks.insert(layout_.get_rank(lower, row));
    }
    ranks.erase(layout_.get_rank(row, column));
    return ranks;
  }

  MatrixTile& wait_for_tile(size_t row, size_t column) {
    MPI_Wait(&receives_[get_index(row, column)], MPI_STATUS_IGNORE);
    return tiles_[get_index(row, column)];
  }

  void solve_column(size_t column) {
    const auto element_count = static_cast<int>(side_ * side_);
    for (size_t row = column; row < count_; ++row) {
      const size_t index = get_index(row, column);
      if (list_readers(row, column).contains(rank_)) {
        tiles_[index].resize(element_count);
        MPI_Irecv(tiles_[index].data(), element_count, MPI_DOUBLE, layout_.get_rank(row, column),
                  static_cast<int>(index), MPI_COMM_WORLD, &receives_[index]);
      }
    }
    for (size_t row = column; row < count_; ++row) {
      if (is_owned(row, column)) {
        const size_t index = get_index(row, column);
        solve_matrix_tile(tiles_[index], wait_for_tile(column, column), side_);
        for (const int reader : list_readers(row, column)) {
          MPI_Isend(tiles_[index].data(), element_count, MPI_DOUBLE, reader, static_cast<int>(index), MPI_COMM_WORLD,
                    &sends_.emplace_back());
        }
        advance_messages();
      }
    }
  }

  void update_column(size_t column, size_t step) {
    for (size_t row = column; row < count_; ++row) {
      if (is_owned(row, column)) {
        update_matrix_tile(tiles_[get_index(row, column)], wait_for_tile(row, step), wait_for_tile(column, step),
                           side_);
        advance_messages();
      }
    }
  }

  /// Large messages move only inside calls of MPI.
  static void advance_messages() {
    int has_message = 0;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
  }

  void release_copies(size_t column) {
    for (size_t row = column; row < count_; ++row) {
      if (!is_owned(row, column)) {
        wait_for_tile(row, column) = MatrixTile();
      }
    }
  }

  size_t count_;
  size_t side_;
  int rank_;
  BlockCyclicLayout layout_;
  std::vector<MatrixTile> tiles_ = std::vector<MatrixTile>(get_index(count_, 0));
  std::vector<MPI_Request> receives_ = std::vector<MPI_Request>(tiles_.size(), MPI_REQUEST_NULL);
  std::vector<MPI_Request> sends_;
};

}  // namespace
}  // namespace neap::bench

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("expected the arguments TILES_PER_SIDE TILE_SIDE");
  }
  MPI_Init(&argc, &argv);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_s = MPI_Wtime();
  uint64_t checksum =
      neap::bench::CholeskyRank(std::stoul(argv[1]), std::stoul(argv[2]), rank, rank_count).factor_matrix();
  MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) {
    fmt::print("{{\"checksum\": {}, \"makespan_s\": {}}}\n", checksum, MPI_Wtime() - start_s);
  }
  return MPI_Finalize();
} catch (const std::exception& error) {
  fmt::print(stderr, "mpi_cholesky: {}\n", error.what());
  return 1;
}
