#pragma once

#include <string>

#include "random.h"  // Not "model/random.h": the simulator has the flood model in its include path too.

namespace neap::bench {

/// A sealed input of incompressible words, submitted in chunks. With no chunks, tasks read no mesh.
struct MeshSpec {
  uint32_t chunk_count = 0;
  uint32_t chunk_word_count = 0;

  static std::string get_input_key(uint32_t chunk) { return "mesh/" + std::to_string(chunk); }

  /// Neighbouring positions, out of `position_count`, lie on the same chunk.
  uint32_t locate_chunk(uint64_t position, uint64_t position_count) const {
    return position * chunk_count / position_count;
  }

  /// Returns the word at index `selector` modulo the chunk's size.
  uint64_t generate_word(uint64_t seed, uint32_t chunk, uint64_t selector) const {
    return mix_words(mix_words(seed, chunk), selector % chunk_word_count);
  }
};

}  // namespace neap::bench
