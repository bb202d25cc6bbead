// Lossless packing of 32-bit words, most of which are 0 or small (journal/flood-night.md).
//
// Each call stores groups of up to 16 words: a control word with two bits for each, then their 0, 1, 2 or 4 significant
// bytes. A byte before every eight groups has a flag for each, and those that are all 0 are omitted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flood {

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
  std::vector<std::byte> buffer_;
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
