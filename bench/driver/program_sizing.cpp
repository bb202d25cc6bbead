#include "driver/program_sizing.h"

#include <neap/abi.h>

#include "driver/sequential.h"

namespace neap::bench {
namespace {

constexpr double kFullMeshMib = 256;
constexpr uint32_t kMeshChunkCount = 64;
// Without --tasks, shorter tasks count as this long, so that a run of empty tasks does not take minutes.
constexpr double kMinTreeTaskS = 10e-6;
constexpr double kMinItemTaskS = 200e-6;

const std::map<std::string, std::pair<HotShape, HotVariant>> kHotVariants = {
    {"accumulate", {HotShape::kRounds, HotVariant::kAccumulate}},
    {"write-range", {HotShape::kRounds, HotVariant::kWriteRange}},
    {"update", {HotShape::kRounds, HotVariant::kUpdate}},
    {"write", {HotShape::kRounds, HotVariant::kWrite}},
    {"tile-accumulate", {HotShape::kTiles, HotVariant::kAccumulate}},
    {"tile-update", {HotShape::kTiles, HotVariant::kUpdate}},
    {"tile-write", {HotShape::kTiles, HotVariant::kWrite}},
    {"named-accumulate", {HotShape::kNamedTiles, HotVariant::kAccumulate}},
    {"named-update", {HotShape::kNamedTiles, HotVariant::kUpdate}},
    {"named-write", {HotShape::kNamedTiles, HotVariant::kWrite}}};

const std::map<std::string, MeshOrder> kMeshOrders = {
    {"random", MeshOrder::kRandom}, {"consecutive", MeshOrder::kConsecutive}, {"zipf", MeshOrder::kZipf}};

MeshSpec size_mesh(const Options& options, const ClusterResources& resources) {
  const double mib = options.data_mib.value_or(std::min(kFullMeshMib, resources.memory_bytes_per_site / 3 / kMebibyte));
  return {kMeshChunkCount, static_cast<uint32_t>(std::ceil(mib * kMebibyte / kMeshChunkCount / sizeof(uint64_t)))};
}

uint64_t divide_rounded(double dividend, double divisor) { return std::max(1LL, std::llround(dividend / divisor)); }

/// The grid of blocks, one for each site, is as square as the site count allows.
uint32_t choose_block_row_count(uint32_t block_count) {
  uint32_t row_count = std::sqrt(block_count);
  while (block_count % row_count != 0) {
    --row_count;
  }
  return row_count;
}

}  // namespace

SizedProgram size_program(const Options& options, const Schedule& schedule, const ClusterResources& resources) {
  const bool is_storm = options.workload == "join-storm";
  const double task_s = options.task_ms / 1e3;
  const auto choose_task_count = [&](double min_task_s) {
    const double default_count = schedule.get_default_work_s(resources.core_count) / std::max(task_s, min_task_s);
    return divide_rounded(options.task_count.value_or(std::ceil(default_count)), is_storm ? 2 : 1);
  };
  const auto choose_padding_steps = [&](double kernel_s) -> uint64_t {
    return std::max(0.0, task_s - kernel_s) / resources.costs_s[kPaddingStep];
  };

  SizedProgram program{.spec = {.seed = options.seed}};
  auto& [spec, mesh, sizes] = program;
  const bool is_scan = options.workload == "sealed-input" || options.workload == "shared-mesh";
  if (is_storm || is_scan) {
    mesh = size_mesh(options, resources);
    sizes["mesh_bytes"] = sizeof(uint64_t) * mesh.chunk_count * mesh.chunk_word_count;
  }
  const bool is_flat = options.workload == "flat-bag";
  if (is_storm || is_flat || options.workload == "fork-join") {
    spec.fork_join = {std::min<uint64_t>(choose_task_count(kMinTreeTaskS), is_flat ? abi::kMaxSlotCount : UINT64_MAX),
                      choose_padding_steps(0), mesh, is_flat};
    // Only the leaves are padded; this makes the mean over all tasks --task-ms.
    if (const uint64_t steps = spec.fork_join->mean_padding_steps; steps > 0) {
      const double total_steps = compute_sequential_result(spec).work_amounts[kPaddingStep];
      spec.fork_join->mean_padding_steps *=
          static_cast<double>(steps) * spec.fork_join->task_count / std::max(total_steps, 1.0);
    }
    sizes["tree_task_count"] = spec.fork_join->task_count;
  }
  if (is_scan) {
    spec.mesh_scan = {options.seed, choose_task_count(kMinItemTaskS), choose_padding_steps(0), mesh,
                      options.workload == "shared-mesh" ? kMeshOrders.at(options.variant) : MeshOrder::kAll};
    sizes["mesh_chunk_count"] = mesh.chunk_count;
    sizes["scan_task_count"] = spec.mesh_scan->task_count;
  } else if (options.workload == "hot-items") {
    const uint32_t writer_count = options.site_count * options.worker_count;
    const auto [shape, variant] = kHotVariants.at(options.variant);
    const bool has_tiles = shape != HotShape::kRounds;
    const uint32_t updates_per_round = writer_count * (has_tiles ? kTilesPerWriter : options.round_task_count);
    spec.hot_items = {options.seed,
                      divide_rounded(choose_task_count(kMinItemTaskS), updates_per_round),
                      choose_padding_steps(has_tiles ? 0 : resources.costs_s[kArrayUpdate]),
                      updates_per_round,
                      variant,
                      shape};
    sizes.update(Json{{"writer_count", writer_count},
                      {"array_count", kHotArrayCount},
                      {"round_count", spec.hot_items->round_count},
                      {"update_count", spec.hot_items->round_count * updates_per_round}});
  } else if (options.workload != "fork-join" && !is_flat) {
    const uint32_t block_count = options.site_count * options.worker_count;
    const uint32_t row_count = choose_block_row_count(block_count);
    spec.stencil = {row_count, block_count / row_count,
                    divide_rounded(choose_task_count(kMinItemTaskS), block_count * kTilesPerBlock),
                    choose_padding_steps(resources.costs_s[kTileSweep]), mesh};
    sizes.update(Json{{"tile_count", spec.stencil->get_tile_count()}, {"step_count", spec.stencil->step_count}});
  }
  return program;
}

}  // namespace neap::bench
