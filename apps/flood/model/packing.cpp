#include "model/packing.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace flood {
namespace {

constexpr size_t kGroupLength = 8;
constexpr size_t kGroupBytes = kGroupLength * sizeof(uint32_t);
constexpr size_t kChunkPairCount = 8;
constexpr size_t kChunkLength = 2 * kGroupLength * kChunkPairCount;
constexpr size_t kChunkBytes = kChunkLength * sizeof(uint32_t);

/// The number of bit planes for each code.
constexpr std::array<uint8_t, 16> kWidths = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14, 17, 24, 32};

constexpr auto kCodesByWidth = [] {
  std::array<uint8_t, kGroupBytes + 1> codes{};
  for (size_t width = 0; width < codes.size(); ++width) {
    codes[width] = std::ranges::lower_bound(kWidths, width) - kWidths.begin();
  }
  return codes;
}();

/// The mask of the first N bytes of a group starts at kGroupBytes - N.
constexpr std::array<uint64_t, 8> kPrefixMasks = {~0ULL, ~0ULL, ~0ULL, ~0ULL};

/// A group's words, or its bit planes.
struct Group {
  __m128i low;
  __m128i high;
};

struct alignas(64) Chunk {
  std::array<std::byte, kChunkBytes> bytes;
};

Group load_group(const std::byte* source) {
  const auto* vectors = reinterpret_cast<const __m128i*>(source);
  return {_mm_loadu_si128(vectors), _mm_loadu_si128(vectors + 1)};
}

void store_group(std::byte* destination, Group group) {
  auto* vectors = reinterpret_cast<__m128i*>(destination);
  _mm_storeu_si128(vectors, group.low);
  _mm_storeu_si128(vectors + 1, group.high);
}

/// Rotates the five bits of each byte's index in its group to the left. A rotation by 3 gathers the words' bytes of
/// equal significance, and one by 2 restores the words.
template <int kBitCount>
void rotate_byte_indexes(const std::byte* source, std::byte* destination) {
  for (size_t offset = 0; offset < kChunkBytes; offset += kGroupBytes) {
    Group group = load_group(source + offset);
    for (int count = 0; count < kBitCount; ++count) {
      group = {_mm_unpacklo_epi8(group.low, group.high), _mm_unpackhi_epi8(group.low, group.high)};
    }
    store_group(destination + offset, group);
  }
}

/// Transposes every eight bytes as a matrix of 8 x 8 bits.
void transpose_bits(Chunk& chunk) {
  for (size_t offset = 0; offset < kChunkBytes; offset += sizeof(uint64_t)) {
    uint64_t matrix = 0;
    std::memcpy(&matrix, &chunk.bytes[offset], sizeof(matrix));
    const auto swap_bits = [&](int distance, uint64_t mask) {
      const uint64_t difference = (matrix ^ matrix >> distance) & mask;
      matrix ^= difference ^ difference << distance;
    };
    swap_bits(7, 0x00aa'00aa'00aa'00aa);
    swap_bits(14, 0x0000'cccc'0000'cccc);
    swap_bits(28, 0x0000'0000'f0f0'f0f0);
    std::memcpy(&chunk.bytes[offset], &matrix, sizeof(matrix));
  }
}

/// Returns the width code. It may overwrite kGroupBytes beyond the new `position`.
unsigned append_planes(Group planes, std::byte*& position) {
  const auto find_zero_bytes = [](__m128i bytes) -> uint32_t {
    return _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_setzero_si128()));
  };
  const uint32_t zero_flags = find_zero_bytes(planes.low) | find_zero_bytes(planes.high) << 16;
  const unsigned code = kCodesByWidth[std::bit_width(~zero_flags)];
  store_group(position, planes);
  position += kWidths[code];
  return code;
}

Group read_planes(unsigned code, const std::byte*& position) {
  const Group planes = load_group(position);
  const Group mask = load_group(&std::as_bytes(std::span(kPrefixMasks))[kGroupBytes - kWidths[code]]);
  position += kWidths[code];
  return {planes.low & mask.low, planes.high & mask.high};
}

/// These two return the end of the packed chunk that begins at `start`.
std::byte* pack_chunk(const std::byte* words, std::byte* start) {
  Chunk planes;
  rotate_byte_indexes<3>(words, planes.bytes.data());
  transpose_bits(planes);
  std::byte* end = start + 1;
  unsigned flags = 0;
  for (size_t pair = 0; pair < kChunkPairCount; ++pair) {
    std::byte* position = end + 1;
    unsigned codes = append_planes(load_group(&planes.bytes[2 * pair * kGroupBytes]), position);
    codes |= append_planes(load_group(&planes.bytes[(2 * pair + 1) * kGroupBytes]), position) << 4;
    *end = static_cast<std::byte>(codes);
    end = position - static_cast<int>(codes == 0);
    flags |= static_cast<unsigned>(codes != 0) << pair;
  }
  *start = static_cast<std::byte>(flags);
  return end;
}

const std::byte* unpack_chunk(const std::byte* start, std::byte* words) {
  const auto flags = static_cast<unsigned>(*start);
  const std::byte* end = start + 1;
  if (flags == 0) {
    std::memset(words, 0, kChunkBytes);
    return end;
  }
  Chunk planes;
  for (size_t pair = 0; pair < kChunkPairCount; ++pair) {
    const unsigned flag = flags >> pair & 1;
    const unsigned codes = static_cast<unsigned>(*end) & -flag;
    end += flag;
    store_group(&planes.bytes[2 * pair * kGroupBytes], read_planes(codes & 0xf, end));
    store_group(&planes.bytes[(2 * pair + 1) * kGroupBytes], read_planes(codes >> 4, end));
  }
  transpose_bits(planes);
  rotate_byte_indexes<2>(planes.bytes.data(), words);
  return end;
}

}  // namespace

void WordPacker::pack_words(const void* words, size_t count) {
  const size_t chunk_count = (count + kChunkLength - 1) / kChunkLength;
  const size_t max_byte_count = byte_count_ + chunk_count * (1 + kChunkPairCount + kChunkBytes) + kGroupBytes;
  buffer_.resize(std::max(buffer_.size(), max_byte_count));
  std::byte* const start = &buffer_[byte_count_];
  std::byte* end = start;
  const auto* source = static_cast<const std::byte*>(words);
  for (; count >= kChunkLength; count -= kChunkLength, source += kChunkBytes) {
    end = pack_chunk(source, end);
  }
  if (count > 0) {
    Chunk last_words{};
    std::memcpy(last_words.bytes.data(), source, count * sizeof(uint32_t));
    end = pack_chunk(last_words.bytes.data(), end);
  }
  has_nonzero_word_ |= end != start + chunk_count;
  byte_count_ += end - start;
}

PackedBytes WordPacker::finish_sequence() {
  if (!has_nonzero_word_) {
    return {};
  }
  // The padding lets the last group be read whole.
  std::memset(&buffer_[byte_count_], 0, kGroupBytes);
  return {buffer_.data(), byte_count_ + kGroupBytes};
}

void WordUnpacker::unpack_words(void* words, size_t count) {
  if (position_ == nullptr) {
    std::memset(words, 0, count * sizeof(uint32_t));
    return;
  }
  auto* destination = static_cast<std::byte*>(words);
  for (; count >= kChunkLength; count -= kChunkLength, destination += kChunkBytes) {
    position_ = unpack_chunk(position_, destination);
  }
  if (count > 0) {
    Chunk last_words;
    position_ = unpack_chunk(position_, last_words.bytes.data());
    std::memcpy(destination, last_words.bytes.data(), count * sizeof(uint32_t));
  }
}

}  // namespace flood
