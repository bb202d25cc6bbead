// Lossless packing of 32-bit words, most of which are 0 or small (journal/flood-night.md).
//
// A *group* of eight words is stored as its bit planes, of one byte each, up to the highest that is not 0. A byte
// before each pair of groups encodes their widths. A byte before each *chunk* of eight pairs has a flag for each, and
// the pairs that are all 0 are omitted. Each call starts a new chunk.
#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flood {

/// Resizing it leaves the new elements uninitialized.
template <class T>
using ScratchVector = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

using PackedBytes = std::span<const std::byte>;

class WordPacker {
 public:
  /// Starts a new sequence. Keeps the allocation.
  void clear() {
    byte_count_ = 0;
    has_nonzero_word_ = false;
  }

  void pack_words(const void* words, size_t count);

  /// Returns the sequence, which is empty if every word is 0. It is valid until the next call of pack_words.
  PackedBytes finish_sequence();

 private:
  ScratchVector<std::byte> buffer_;
  size_t byte_count_ = 0;
  bool has_nonzero_word_ = false;
};

/// Reads a sequence with the same counts with which it was packed.
class WordUnpacker {
 public:
  explicit WordUnpacker(PackedBytes bytes) : position_(bytes.empty() ? nullptr : bytes.data()) {}

  void unpack_words(void* words, size_t count);

 private:
  const std::byte* position_;
};

constexpr uint32_t encode_zigzag(uint32_t difference) { return difference << 1 ^ -(difference >> 31); }
constexpr uint32_t decode_zigzag(uint32_t code) { return code >> 1 ^ -(code & 1); }

}  // namespace flood
