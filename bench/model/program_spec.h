// What the driver submits to the module, as the input kSpecInputKey. Each part that is present runs concurrently with
// the others, and outputs one 64-bit answer under its key.
#pragma once

#include <optional>

#include "model/fork_join.h"
#include "model/hot_items.h"
#include "model/stencil.h"

namespace neap::bench {

inline constexpr const char* kSpecInputKey = "spec";
inline constexpr const char* kForkJoinKey = "fork-join";
inline constexpr const char* kStencilKey = "stencil";
inline constexpr const char* kHotItemsKey = "hot-items";
inline constexpr const char* kMeshScanKey = "mesh-scan";
inline constexpr const char* kHeldStateKey = "held-state";

/// Which chunks a task reads: all, or one.
enum class MeshOrder : uint8_t { kAll, kRandom, kConsecutive, kZipf };

/// Equal tasks that read the mesh.
struct MeshScanSpec {
  uint64_t seed = 0;
  uint64_t task_count = 0;
  uint64_t padding_steps = 0;
  MeshSpec mesh;
  MeshOrder order = MeshOrder::kAll;

  /// Returns the range of chunks that the frame for the tasks from `begin` to `end` declares.
  std::pair<uint32_t, uint32_t> select_chunks(uint64_t begin, uint64_t end) const {
    if (order == MeshOrder::kAll || end - begin > 1) {
      return {0, order == MeshOrder::kAll ? mesh.chunk_count : 0};
    }
    const uint64_t random = mix_words(~seed, begin);
    const uint32_t chunk = order == MeshOrder::kConsecutive ? mesh.locate_chunk(begin, task_count)
                           : order == MeshOrder::kZipf      ? draw_zipf_rank<64>(random) % mesh.chunk_count
                                                            : random % mesh.chunk_count;
    return {chunk, chunk + 1};
  }
};

/// State that stays on a few sites until the named item kReleaseItemName exists. The answer is the number of items and
/// frames whose contents are then intact.
struct HeldStateSpec {
  uint64_t seed = 0;
  uint32_t holder_count = 0;  ///< Of items, and as many of frames.
  uint32_t items_per_holder = 0;
  uint64_t frames_per_holder = 0;
  uint64_t padding_steps = 0;  ///< Occupies a holder's site at first, so that other sites steal the other holders.
};

inline constexpr const char* kReleaseItemName = "bench/release";
inline constexpr size_t kHeldItemBytes = size_t{1} << 20;

struct ProgramSpec {
  uint64_t seed = 0;
  std::optional<ForkJoinSpec> fork_join;
  std::optional<StencilSpec> stencil;
  std::optional<HotItemsSpec> hot_items;
  std::optional<MeshScanSpec> mesh_scan;
  std::optional<HeldStateSpec> held_state;
};

}  // namespace neap::bench
