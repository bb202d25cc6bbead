// A tree of tasks that read the mesh. With MeshOrder::kAll, every task but the sums declares all of it, so a site's
// first commits show when the mesh has arrived there.
#include "module/parts.h"

namespace neap::bench {
namespace {

constexpr uint64_t kScanFanOut = 16;
/// The root creates a frame for every site of a large cluster, so that all fetch the mesh at once.
constexpr uint64_t kRootFanOut = 2048;

void spawn_scans(Context& context, Answer answer, const MeshScanSpec& spec, uint64_t begin, uint64_t end,
                 uint64_t fan_out);

void scan_mesh(Context& context, Answer answer, const MeshScanSpec& spec, uint64_t begin, uint64_t end,
               const std::vector<Read<uint64_t>>& chunks) {
  if (end - begin > 1) {
    return spawn_scans(context, answer, spec, begin, end, kScanFanOut);
  }
  uint64_t state = mix_words(spec.seed, begin);
  for (const Read<uint64_t>& chunk : chunks) {
    state += read_mesh_word(chunk, state);
  }
  context.send(answer, run_padding(state, spec.padding_steps));
}

void spawn_scans(Context& context, Answer answer, const MeshScanSpec& spec, uint64_t begin, uint64_t end,
                 uint64_t fan_out) {
  std::vector<Item<uint64_t>> chunks(spec.mesh.chunk_count);
  for (uint32_t chunk = 0; chunk < chunks.size(); ++chunk) {
    chunks[chunk] = context.get_input<uint64_t>(MeshSpec::get_input_key(chunk));
  }
  split_range(context, answer, begin, end, fan_out, [&](Answer term, uint64_t part_begin, uint64_t part_end) {
    const auto [first_chunk, end_chunk] = spec.select_chunks(part_begin, part_end);
    context.spawn<scan_mesh>(term, spec, part_begin, part_end, std::span(chunks).first(end_chunk).subspan(first_chunk));
  });
}

}  // namespace

void start_mesh_scan(Context& context, Answer answer, const MeshScanSpec& spec) {
  spawn_scans(context, answer, spec, 0, spec.task_count, spec.order == MeshOrder::kAll ? kRootFanOut : kScanFanOut);
}

}  // namespace neap::bench
