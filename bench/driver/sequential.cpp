#include "driver/sequential.h"

#include <atomic>
#include <memory>
#include <utility>

#include "driver/aligned_vector.h"
#include "driver/timing.h"
#include "model/hot_items_answer.h"
#include "model/padding.h"

namespace neap::bench {
namespace {

uint64_t get_mesh_word(const MeshSpec& mesh, uint64_t seed, uint64_t position, uint64_t position_count,
                       uint64_t selector) {
  return mesh.chunk_count == 0 ? 0 : mesh.generate_word(seed, mesh.locate_chunk(position, position_count), selector);
}

class TreeWalk {
 public:
  TreeWalk(const ForkJoinSpec& spec, uint64_t seed) : spec_(spec), seed_(seed) {
    for (size_t index = 0; index < jumps_.size(); ++index) {
      jumps_[index] = PaddingJump(get_padding_steps(spec, index));
    }
  }

  uint64_t sum_tree() { return sum_subtree({mix_words(seed_, 0), 0, spec_.task_count}); }
  uint64_t get_padding_step_count() const { return padding_step_count_; }

 private:
  uint64_t sum_subtree(const TreeNode& node) {
    if (node.is_leaf()) {
      const size_t duration_class = get_duration_class(node);
      padding_step_count_ += get_padding_steps(spec_, duration_class);
      return jumps_[duration_class].advance_state(
          node.state + get_mesh_word(spec_.mesh, seed_, node.first_task, spec_.task_count, node.state));
    }
    uint64_t sum = 0;
    if (spec_.is_flat) {
      for (uint64_t index = 0; index + 2 < node.task_count; ++index) {
        sum += sum_subtree(make_bag_leaf(node, index));
      }
      return sum;
    }
    std::array<TreeNode, kMaxFanOut> storage;
    for (const TreeNode& child : split_node(node, storage)) {
      sum += sum_subtree(child);
    }
    return sum;
  }

  ForkJoinSpec spec_;
  uint64_t seed_;
  std::array<PaddingJump, kDurationClassWeights.size()> jumps_;
  uint64_t padding_step_count_ = 0;
};

struct alignas(64) Block {
  std::array<std::array<float, kTileValueCount>, kTilesPerBlock> tiles;
  /// By the parity of the step that reads them, tile and side.
  std::array<std::array<std::array<Edge, kSideCount>, kTilesPerBlock>, 2> edges;
  size_t parity = 0;

  explicit Block(uint64_t seed) {
    for (uint32_t tile = 0; tile < kTilesPerBlock; ++tile) {
      initialize_cells(seed, tile, tiles[tile].data());
      copy_edges(tile);
    }
  }

  void copy_edges(uint32_t tile) {
    for (size_t side = 0; side < kSideCount; ++side) {
      copy_edge(tiles[tile].data(), side, edges[parity][tile][side].data());
    }
  }
};

NEAP_KERNEL_VARIANTS void advance_block(Block& block) {
  const auto& edges = block.edges[std::exchange(block.parity, block.parity ^ 1)];
  for (uint32_t tile = 0; tile < kTilesPerBlock; ++tile) {
    const std::array<uint32_t, kSideCount> neighbours = get_neighbours({}, tile);
    std::array<const float*, kSideCount> halos{};
    for (size_t side = 0; side < kSideCount; ++side) {
      halos[side] = edges[neighbours[side]][side ^ 1].data();
    }
    sweep_tile(block.tiles[tile].data(), halos);
    block.copy_edges(tile);
  }
}

uint64_t compute_stencil_answer(const StencilSpec& spec, uint64_t seed) {
  const uint32_t tile_count = spec.get_tile_count();
  const auto block = std::make_unique<Block>(seed);
  const PaddingJump jump(spec.padding_steps);
  std::vector<std::array<uint32_t, kSideCount>> neighbours(tile_count);
  std::vector<uint64_t> checksums(tile_count);
  for (uint32_t tile = 0; tile < tile_count; ++tile) {
    neighbours[tile] = get_neighbours(spec, tile);
    checksums[tile] = mix_words(seed, tile);
  }
  for (uint64_t step = 0; step < spec.step_count; ++step) {
    advance_block(*block);
    const std::vector<uint64_t> old_checksums = checksums;
    for (uint32_t tile = 0; tile < tile_count; ++tile) {
      uint64_t& checksum = checksums[tile];
      for (const uint32_t neighbour : neighbours[tile]) {
        checksum = mix_words(checksum, old_checksums[neighbour]);
      }
      checksum = jump.advance_state(checksum + get_mesh_word(spec.mesh, seed, tile, tile_count, checksum));
    }
  }
  uint64_t answer = 0;
  for (uint32_t first_tile = 0; first_tile < kTilesPerBlock; ++first_tile) {
    const uint64_t cell_digest = hash_words(std::as_bytes(std::span(block->tiles[first_tile])));
    for (uint32_t tile = first_tile; tile < tile_count; tile += kTilesPerBlock) {
      answer += mix_words(checksums[tile], cell_digest);
    }
  }
  return answer;
}

NEAP_KERNEL_VARIANTS void add_delta(const HotArray& source, uint64_t addend, HotArray& target) {
  apply_update(source, addend, target);
}

uint64_t compute_mesh_scan_answer(const MeshScanSpec& spec) {
  const PaddingJump jump(spec.padding_steps);
  uint64_t answer = 0;
  for (uint64_t task = 0; task < spec.task_count; ++task) {
    uint64_t state = mix_words(spec.seed, task);
    for (auto [chunk, end_chunk] = spec.select_chunks(task, task + 1); chunk < end_chunk; ++chunk) {
      state += spec.mesh.generate_word(spec.seed, chunk, state);
    }
    answer += jump.advance_state(state);
  }
  return answer;
}

/// Returns the CPU seconds for each of the `run_count` kernel runs that one call of `run_batch` makes.
double time_kernel(double duration_s, uint64_t run_count, const std::function<uint64_t()>& run_batch) {
  run_batch();  // Warms the caches.
  const double start_s = get_thread_cpu_s();
  for (uint64_t batch_count = 1;; ++batch_count) {
    asm volatile("" : : "r"(run_batch()) : "memory");  // Keeps the batch from being optimized away.
    if (const double elapsed_s = get_thread_cpu_s() - start_s; elapsed_s >= duration_s) {
      return elapsed_s / (batch_count * run_count);
    }
  }
}

std::array<double, kKernelCount> time_kernels() {
  constexpr uint64_t kPaddingSteps = 1'000'000;
  constexpr uint64_t kTreeTasks = 100'000;
  constexpr uint32_t kUpdateCount = 1000;
  const auto block = std::make_unique<Block>(0);
  AlignedVector<HotArray> arrays(2 * kHotArrayCount);
  const auto sweep_block = [&] {
    advance_block(*block);
    return block->parity;
  };
  const auto update_arrays = [&] {
    for (uint32_t index = 0; index < kUpdateCount; ++index) {
      const HotUpdate update = generate_update(0, 0, index);
      add_delta(arrays[update.source], update.state, arrays[kHotArrayCount + update.target]);
    }
    return arrays.back()[0];
  };
  return {time_kernel(0.1, kPaddingSteps, [] { return run_padding(0, kPaddingSteps); }),
          time_kernel(0.005, kTreeTasks, [] { return TreeWalk({.task_count = kTreeTasks}, 0).sum_tree(); }),
          time_kernel(0.02, kTilesPerBlock, sweep_block), time_kernel(0.005, kUpdateCount, update_arrays)};
}

}  // namespace

SequentialResult compute_sequential_result(const ProgramSpec& spec) {
  SequentialResult result;
  const auto add_work = [&result](Kernel kernel, double run_count) { result.work_amounts[kernel] += run_count; };
  if (spec.fork_join) {
    TreeWalk walk(*spec.fork_join, spec.seed);
    result.answers[kForkJoinKey] = walk.sum_tree();
    add_work(kTreeTask, spec.fork_join->task_count);
    add_work(kPaddingStep, walk.get_padding_step_count());
  }
  if (spec.stencil) {
    result.answers[kStencilKey] = compute_stencil_answer(*spec.stencil, spec.seed);
    const double task_count = spec.stencil->step_count * spec.stencil->get_tile_count();
    add_work(kTileSweep, task_count);
    add_work(kPaddingStep, task_count * spec.stencil->padding_steps);
  }
  if (spec.hot_items) {
    result.answers[kHotItemsKey] = compute_hot_items_answer(*spec.hot_items);
    const double update_count = spec.hot_items->round_count * spec.hot_items->updates_per_round;
    if (spec.hot_items->shape == HotShape::kRounds) {  // The step of a tile is all padding.
      add_work(kArrayUpdate,
               spec.hot_items->variant == HotVariant::kWriteRange ? spec.hot_items->round_count : update_count);
    }
    add_work(kPaddingStep, update_count * spec.hot_items->padding_steps);
  }
  if (spec.mesh_scan) {
    result.answers[kMeshScanKey] = compute_mesh_scan_answer(*spec.mesh_scan);
    add_work(kPaddingStep, static_cast<double>(spec.mesh_scan->task_count) * spec.mesh_scan->padding_steps);
  }
  if (const std::optional<HeldStateSpec>& held = spec.held_state) {
    result.answers[kHeldStateKey] = held->holder_count * (held->items_per_holder + held->frames_per_holder);
  }
  return result;
}

std::vector<double> measure_kernel_costs(uint32_t copy_count) {
  std::array<std::atomic<double>, kKernelCount> means;
  run_in_parallel(copy_count, copy_count, [&](size_t) {
    const std::array<double, kKernelCount> costs = time_kernels();
    for (size_t kernel = 0; kernel < kKernelCount; ++kernel) {
      means[kernel] += costs[kernel] / copy_count;
    }
  });
  return {means.begin(), means.end()};
}

}  // namespace neap::bench
