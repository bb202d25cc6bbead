#include "driver/sequential_examples.h"

#include <fmt/format.h>

#include <map>
#include <numeric>

#include "cholesky/cholesky.h"
#include "driver/aligned_vector.h"
#include "driver/kernel_dispatch.h"
#include "kmeans/kmeans.h"
#include "pipeline/pipeline.h"
#include "river/river.h"
#include "shuffle/shuffle.h"
#include "wavefront/wavefront.h"

namespace neap::bench {
namespace {

std::string run_wavefront(const ExampleArguments& arguments) {
  const auto [side, length] = std::tie(arguments[0], arguments[1]);
  std::vector columns(side, std::vector<uint32_t>(length + 1));
  for (unsigned column = 0; column < side; ++column) {
    std::iota(columns[column].begin(), columns[column].end(), column * length);
  }
  std::vector edges = columns;
  for (unsigned row = 0; row < side; ++row) {
    for (unsigned column = 0; column < side; ++column) {
      edges[row] = run_kernel<advance_distances>(columns[column], edges[row], row, column);
    }
  }
  return fmt::format("edit distance: {}\n", columns.back().back());
}

std::string run_shuffle(const ExampleArguments& arguments) {
  std::vector<std::vector<uint32_t>> partitions(arguments[0]);
  for (unsigned mapper = 0; mapper < partitions.size(); ++mapper) {
    auto partition = partitions.begin();
    for (const std::vector<uint32_t>& bucket : run_kernel<generate_buckets>(mapper, arguments[1], partitions.size())) {
      partition->insert(partition->end(), bucket.begin(), bucket.end());
      ++partition;
    }
  }
  SortedRange total{};
  for (std::vector<uint32_t>& keys : partitions) {
    total = concatenate_ranges(total, run_kernel<sort_keys>(keys));
  }
  return fmt::format("keys: {}\nchecksum: {}\n", total.key_count, total.checksum);
}

std::string run_pipeline(const ExampleArguments& arguments) {
  AlignedVector<uint64_t> input(arguments[1]);
  AlignedVector<uint64_t> output(input.size());
  uint64_t checksum = 0;
  for (unsigned chunk = 0; chunk < arguments[0]; ++chunk) {
    std::iota(input.begin(), input.end(), chunk * input.size());
    for (unsigned stage = 0; stage < arguments[2]; ++stage) {
      run_kernel<compute_running_hash>(input, output);
      input.swap(output);
    }
    checksum += std::reduce(input.begin(), input.end());
  }
  return fmt::format("checksum: {}\n", checksum);
}

std::string run_kmeans(const ExampleArguments& arguments) {
  AlignedVector<Point> points(size_t{arguments[0]} * arguments[1]);
  AlignedVector<Point> centres(arguments[2]);
  generate_points(points, 0);
  generate_points(centres, 0);
  for (unsigned round = 0; round < arguments[3]; ++round) {
    std::vector<PointSum> sums(centres.size());
    run_kernel<add_to_nearest>(points, centres, sums);
    std::ranges::copy(compute_centres(sums), centres.begin());
  }
  return fmt::format("checksum: {}\n", hash_centres(centres));
}

std::string run_cholesky(const ExampleArguments& arguments) {
  const size_t tiles_per_side = arguments[0];
  const size_t side = arguments[1];
  std::vector<std::vector<AlignedVector<double>>> tiles(tiles_per_side);
  for (size_t row = 0; row < tiles_per_side; ++row) {
    for (size_t column = 0; column <= row; ++column) {
      AlignedVector<double>& tile = tiles[row].emplace_back(side * side);
      generate_tile(tile, side, row, column, tiles_per_side);
      for (size_t step = 0; step < column; ++step) {
        run_kernel<subtract_product>(tile, tiles[row][step], tiles[column][step], side);
      }
      run_kernel<solve_tile>(tile, tiles[column][column], side);
    }
  }
  return fmt::format("checksum: {}\n", hash_tile(tiles.back().back()));
}

std::string run_river(const ExampleArguments& arguments) {
  std::vector<AlignedVector<double>> storages(2 * arguments[0] + 1);
  std::vector<std::vector<double>> flows;
  for (unsigned period = 0; period < arguments[3]; ++period) {
    flows.assign(storages.size(), std::vector<double>(arguments[2]));
    for (size_t reach = storages.size(); reach-- > 0;) {
      storages[reach].resize(count_reach_cells(reach, arguments[1]));
      if (reach < arguments[0]) {
        std::ranges::transform(flows[2 * reach + 1], flows[2 * reach + 2], flows[reach].begin(), std::plus());
      }
      run_kernel<route_flows>(storages[reach], flows[reach]);
    }
  }
  return fmt::format("outflow: {}\n", flows[0].back());
}

}  // namespace

std::string run_sequential_example(const std::string& name, const ExampleArguments& arguments) {
  static const std::map<std::string, std::string (*)(const ExampleArguments&)> programs = {
      {"wavefront", run_wavefront}, {"shuffle", run_shuffle},   {"pipeline", run_pipeline},
      {"kmeans", run_kmeans},       {"cholesky", run_cholesky}, {"river", run_river}};
  return programs.at(name)(arguments);
}

}  // namespace neap::bench
