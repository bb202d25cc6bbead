#include <numeric>

#include "module/parts.h"

namespace neap::bench {
namespace {

uint64_t add_terms(Tokens<uint64_t> terms) { return std::accumulate(terms.begin(), terms.end(), uint64_t{0}); }

void emit_answer(Context& context, std::string_view key, uint64_t answer) { context.emit_value(key, answer); }

void start_parts(Context& context) {
  const auto spec = context.read_input<ProgramSpec>(kSpecInputKey);
  if (spec.fork_join) {
    start_fork_join(context, context.create_frame<emit_answer>(kForkJoinKey), *spec.fork_join, spec.seed);
  }
  if (spec.stencil) {
    start_stencil(context, context.create_frame<emit_answer>(kStencilKey), *spec.stencil, spec.seed);
  }
  if (spec.hot_items) {
    const auto start_part = spec.hot_items->shape == HotShape::kRounds ? start_hot_items : start_boundary_tiles;
    start_part(context, context.create_frame<emit_answer>(kHotItemsKey), *spec.hot_items);
  }
  if (spec.mesh_scan) {
    start_mesh_scan(context, context.create_frame<emit_answer>(kMeshScanKey), *spec.mesh_scan);
  }
  if (spec.held_state) {
    start_held_state(context, context.create_frame<emit_answer>(kHeldStateKey), *spec.held_state);
  }
}

}  // namespace

SlotArray<uint64_t> create_sum(Context& context, Answer sum, size_t term_count) {
  return context.create_frame<add_terms>(sum, SlotCount(term_count));
}

}  // namespace neap::bench

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) { neap::bench::start_parts(context); }
