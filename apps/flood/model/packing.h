// Lossless packing of 32-bit words, most of which are 0 or small (journal/flood-night.md).
//
// Each call stores groups of up to 16 words: a control word with two bits for each, then their significant bytes. A
// byte before every eight groups has a flag for each, and those that are all 0 are omitted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flood {

using PackedBytes = std::span<const std::byte>;

/// The numbers of bytes that a word can occupy, as one hexadecimal digit for each two-bit code.
enum class WordWidths : uint16_t {
  kValues = 0x4320,       ///< For depths and discharges.
  kDifferences = 0x4210,  ///< For the differences between adjacent cells.
};

class WordPacker {
 public:
  /// Starts a new sequence. Keeps the allocation.
  void clear() {
    byte_count_ = 0;
    has_nonzero_word_ = false;
  }

  template <WordWidths kWidths = WordWidths::kValues>
  void pack_words(const void* words, size_t count);

  /// Returns the sequence, which is empty if every word is 0. It is valid until the next call of pack_words.
  PackedBytes finish_sequence();

 private:
  std::vector<std::byte> buffer_;
  size_t byte_count_ = 0;
  bool has_nonzero_word_ = false;
};

/// Reads a sequence with the same counts and widths with which it was packed.
class WordUnpacker {
 public:
  explicit WordUnpacker(PackedBytes bytes) : position_(bytes.empty() ? nullptr : bytes.data()) {}

  template <WordWidths kWidths = WordWidths::kValues>
  void unpack_words(void* words, size_t count);

 private:
  const std::byte* position_;
};

constexpr uint32_t encode_zigzag(uint32_t difference) { return difference << 1 ^ -(difference >> 31); }
constexpr uint32_t decode_zigzag(uint32_t code) { return code >> 1 ^ -(code & 1); }

/// Packs a row-major array in which adjacent rows are similar, and the lowest `zero_bit_count` bits of each word are 0.
/// It overwrites `words`.
void pack_rows(WordPacker& packer, std::span<uint32_t> words, size_t row_length, int zero_bit_count);
void unpack_rows(WordUnpacker& unpacker, std::span<uint32_t> words, size_t row_length, int zero_bit_count);

}  // namespace flood
