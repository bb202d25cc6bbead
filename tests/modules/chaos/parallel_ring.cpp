// A ring of large tiles. Each step rewrites a tile in a parallel loop from a halo token, a range of a neighbour's
// mutable item and a range of a large table. Every word that a task reads affects the output.
// Arguments: tile count, bands of a tile, words of a halo, step count, mixing rounds for each word, seed.
#include <neap/neap.h>

namespace {

using Words = std::vector<uint64_t>;

constexpr size_t kBandWordCount = 5000;  // Not a multiple of a checksum chunk.
constexpr size_t kTableWordCount = size_t{1} << 20U;
constexpr size_t kRangeWordCount = 1500;

struct Ring {
  neap::Collection<uint64_t> tiles;
  neap::Collection<uint64_t> edges;  ///< Two for each tile, written in alternate steps.
  neap::Item<uint64_t> table;
  unsigned tile_count;
  unsigned band_count;
  unsigned halo_word_count;
  unsigned step_count;
  unsigned mix_count;
};

uint64_t mix_word(uint64_t word) { return (word ^ (word >> 29U)) * 0x9e3779b97f4a7c15U + 1; }

uint64_t hash_words(uint64_t hash, std::span<const uint64_t> words) {
  for (const uint64_t word : words) {
    hash = mix_word(hash + word);
  }
  return hash;
}

void publish_halo(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, const Words& halo);

void advance_tile(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, neap::Rewrite<uint64_t> item,
                  neap::Read<uint64_t> table_range, neap::Read<uint64_t> right_range,
                  std::span<const uint64_t> left_halo, neap::Done /*right_step*/, neap::Done /*previous_step*/) {
  const uint64_t hash = hash_words(hash_words(hash_words(tile, left_halo), right_range), table_range);
  const std::span<const uint64_t> old_words = item.get_old_elements();
  const std::span<uint64_t> words = item.allocate_uninitialized_elements(ring.band_count * kBandWordCount);
  context.run_in_parallel(ring.band_count, [&](size_t band) {
    for (size_t index = band * kBandWordCount; index < (band + 1) * kBandWordCount; ++index) {
      uint64_t word = hash + (old_words.empty() ? index : old_words[words.size() - 1 - index]);
      for (unsigned round = 0; round < ring.mix_count; ++round) {
        word = mix_word(word);
      }
      words[index] = word;
    }
    context.release_elements(words.subspan(band * kBandWordCount, kBandWordCount));
  });
  context.add_progress(1);
  if (step == ring.step_count) {
    return context.emit_text(tile, hash_words(0, words), " ");
  }
  publish_halo(context, ring, tile, step + 1, {words.begin(), words.begin() + ring.halo_word_count});
}

void publish_halo(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, const Words& halo) {
  const auto get_slots = [&](unsigned offset) {
    const unsigned target = (tile + offset) % ring.tile_count;
    const auto choose_range = [&](neap::Item<uint64_t> item, size_t word_count) {
      const size_t begin = mix_word(mix_word(target) + step) % (word_count - kRangeWordCount);
      return item.get_range(begin, begin + kRangeWordCount);
    };
    return context.get_keyed_frame<advance_tile>(
        ring.tiles[target], step, ring, target, step, ring.tiles[target], choose_range(ring.table, kTableWordCount),
        choose_range(ring.edges[(target + 1) % ring.tile_count * 2 + step % 2], ring.halo_word_count));
  };
  context.assign(ring.edges[tile * 2 + step % 2], halo);
  context.send(std::get<0>(get_slots(1)), halo);
  context.send(std::get<1>(get_slots(ring.tile_count - 1)), neap::Done());
  context.send(std::get<2>(get_slots(0)), neap::Done());
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  Words table(kTableWordCount);
  auto state = arguments.get<uint64_t>(5);
  for (uint64_t& word : table) {
    word = state = mix_word(state);
  }
  const Ring ring{.tiles = context.create_collection<uint64_t>(),
                  .edges = context.create_collection<uint64_t>(),
                  .table = context.create_item(table),
                  .tile_count = arguments.get<unsigned>(0),
                  .band_count = arguments.get<unsigned>(1),
                  .halo_word_count = arguments.get<unsigned>(2),
                  .step_count = arguments.get<unsigned>(3),
                  .mix_count = arguments.get<unsigned>(4)};
  context.add_progress(0, uint64_t{ring.tile_count} * (ring.step_count + 1));
  for (unsigned tile = 0; tile < ring.tile_count; ++tile) {
    publish_halo(context, ring, tile, 0, Words(ring.halo_word_count, tile));
  }
}
