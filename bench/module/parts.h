// The parts of the benchmark module. Each start function sends the part's answer to `answer`.
#pragma once

#include <neap/neap.h>

#include "model/padding.h"
#include "model/program_spec.h"

namespace neap::bench {

using Answer = Slot<uint64_t>;

void start_fork_join(Context& context, Answer answer, const ForkJoinSpec& spec, uint64_t seed);
void start_stencil(Context& context, Answer answer, const StencilSpec& spec, uint64_t seed);
void start_hot_items(Context& context, Answer answer, const HotItemsSpec& spec);
void start_boundary_tiles(Context& context, Answer answer, const HotItemsSpec& spec);
void start_mesh_scan(Context& context, Answer answer, const MeshScanSpec& spec);
void start_held_state(Context& context, Answer answer, const HeldStateSpec& spec);

/// Returns `term_count` slots, whose sum goes to `sum`.
SlotArray<uint64_t> create_sum(Context& context, Answer sum, size_t term_count);

/// Divides [begin, end) into at most `max_part_count` parts, and calls `start_part(term, part_begin, part_end)` for
/// each.
template <class Function>
void split_range(Context& context, Answer sum, uint64_t begin, uint64_t end, uint64_t max_part_count,
                 const Function& start_part) {
  const uint64_t size = end - begin;
  const uint64_t part_count = std::min(size, max_part_count);
  const SlotArray<uint64_t> terms = create_sum(context, sum, part_count);
  for (uint64_t part = 0; part < part_count; ++part) {
    start_part(terms[part], begin + size * part / part_count, begin + size * (part + 1) / part_count);
  }
}

/// Returns the chunk under `position`, or std::nullopt if there is no mesh.
inline std::optional<Item<uint64_t>> find_mesh_chunk(Context& context, const MeshSpec& mesh, uint64_t position,
                                                     uint64_t position_count) {
  if (mesh.chunk_count == 0) {
    return std::nullopt;
  }
  return context.get_input<uint64_t>(MeshSpec::get_input_key(mesh.locate_chunk(position, position_count)));
}

inline uint64_t read_mesh_word(const std::optional<Read<uint64_t>>& chunk, uint64_t selector) {
  return chunk ? (*chunk)[selector % chunk->size()] : 0;
}

}  // namespace neap::bench
