#include "model/packing.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstring>
#include <utility>

namespace flood {
namespace {

constexpr size_t kWordBytes = sizeof(uint32_t);
constexpr size_t kGroupLength = 16;
constexpr size_t kQuadLength = 4;

// A *quad* is four words. One byte of the control word describes it, and one byte shuffle packs or unpacks it.
using Quad = uint32_t __attribute__((vector_size(16)));
using QuadBytes = uint8_t __attribute__((vector_size(16)));
using Group = std::array<uint32_t, kGroupLength>;
using ByteIndexes = std::array<uint8_t, sizeof(Quad)>;
constexpr uint8_t kZeroByteIndex = 0x80;

struct QuadLayout {
  ByteIndexes pack_indexes;
  ByteIndexes unpack_indexes;
  uint8_t byte_count;
};

constexpr unsigned get_width(unsigned code) { return (1U << code) / 2; }

constexpr auto kQuadLayouts = [] {
  std::array<QuadLayout, 256> layouts{};
  for (unsigned control = 0; control < layouts.size(); ++control) {
    QuadLayout& layout = layouts[control];
    layout.unpack_indexes.fill(kZeroByteIndex);
    for (unsigned index = 0; index < sizeof(Quad); ++index) {
      if (index % kWordBytes < get_width(control >> 2 * (index / kWordBytes) & 3)) {
        layout.unpack_indexes[index] = layout.byte_count;
        layout.pack_indexes[layout.byte_count++] = index;
      }
    }
  }
  return layouts;
}();

/// Reads and writes sizeof(Quad) bytes.
void shuffle_bytes(const void* source, const ByteIndexes& indexes, void* destination) {
  QuadBytes input;
  std::memcpy(&input, source, sizeof(input));
#ifdef __SSSE3__
  const __m128i output = _mm_shuffle_epi8(std::bit_cast<__m128i>(input), std::bit_cast<__m128i>(indexes));
#else
  ByteIndexes output;
  std::ranges::transform(indexes, output.begin(),
                         [&](int index) { return index == kZeroByteIndex ? 0 : input[index]; });
#endif
  std::memcpy(destination, &output, sizeof(output));
}

uint32_t compute_control(const std::byte* words) {
  uint32_t control = 0;
  for (size_t quad = 0; quad < kGroupLength / kQuadLength; quad += 2) {
    std::array<Quad, 2> pair;
    std::memcpy(pair.data(), words + quad * sizeof(Quad), sizeof(pair));
    // Returns two equal bits for each of the eight words.
    const auto find_wider_words = [&](unsigned code) -> uint32_t {
      const unsigned shift = 8 * get_width(code);
      return 0xffff ^ _mm_movemask_epi8(_mm_packs_epi32(std::bit_cast<__m128i>(pair[0] >> shift == 0),
                                                        std::bit_cast<__m128i>(pair[1] >> shift == 0)));
    };
    constexpr uint32_t kLowBits = 0x5555;
    control |= ((find_wider_words(0) & kLowBits) + (find_wider_words(1) & kLowBits) + (find_wider_words(2) & kLowBits))
               << 8 * quad;
  }
  return control;
}

}  // namespace

void WordPacker::pack_words(const void* words, size_t count) {
  const size_t max_byte_count = byte_count_ + (count + count / kQuadLength + 2) * kWordBytes + sizeof(Quad);
  buffer_.resize(std::max(buffer_.size(), max_byte_count));
  std::byte* position = buffer_.data() + byte_count_;
  std::byte* flags = position;
  Group last_group{};
  for (size_t first = 0; first < count; first += kGroupLength) {
    const std::byte* group = static_cast<const std::byte*>(words) + first * kWordBytes;
    if (count - first < kGroupLength) {
      group = static_cast<std::byte*>(std::memcpy(last_group.data(), group, (count - first) * kWordBytes));
    }
    const uint32_t control = compute_control(group);
    const size_t flag_index = first / kGroupLength % CHAR_BIT;
    if (flag_index == 0) {
      flags = position++;
      *flags = {};
    }
    if (control == 0) {
      continue;
    }
    *flags |= std::byte{1} << flag_index;
    std::memcpy(position, &control, kWordBytes);
    position += kWordBytes;
    has_nonzero_word_ = true;
    for (size_t quad = 0; quad < kGroupLength / kQuadLength; ++quad) {
      const QuadLayout& layout = kQuadLayouts[control >> 8 * quad & 0xff];
      shuffle_bytes(group + quad * sizeof(Quad), layout.pack_indexes, position);
      position += layout.byte_count;
    }
  }
  byte_count_ = position - buffer_.data();
}

PackedBytes WordPacker::finish_sequence() {
  if (!has_nonzero_word_) {
    return {};
  }
  // The padding lets the last quad be read whole.
  std::memset(&buffer_[byte_count_], 0, sizeof(Quad));
  return {buffer_.data(), byte_count_ + sizeof(Quad)};
}

void WordUnpacker::unpack_words(void* words, size_t count) {
  const std::byte* position = position_;
  if (position == nullptr) {
    std::memset(words, 0, count * kWordBytes);
    return;
  }
  unsigned flags = 1;  // The highest bit that is set marks their end.
  const auto unpack_group = [&](void* group) {
    if (flags == 1) {
      flags = 1 << CHAR_BIT | static_cast<unsigned>(*position++);
    }
    if ((std::exchange(flags, flags >> 1) & 1) == 0) {
      std::memset(group, 0, sizeof(Group));
      return;
    }
    uint32_t control = 0;
    std::memcpy(&control, position, kWordBytes);
    position += kWordBytes;
    for (size_t quad = 0; quad < kGroupLength / kQuadLength; ++quad) {
      const QuadLayout& layout = kQuadLayouts[control >> 8 * quad & 0xff];
      shuffle_bytes(position, layout.unpack_indexes, static_cast<std::byte*>(group) + quad * sizeof(Quad));
      position += layout.byte_count;
    }
  };
  auto* group = static_cast<std::byte*>(words);
  for (; count >= kGroupLength; count -= kGroupLength, group += sizeof(Group)) {
    unpack_group(group);
  }
  if (count > 0) {
    Group last_group;
    unpack_group(last_group.data());
    std::memcpy(group, last_group.data(), count * kWordBytes);
  }
  position_ = position;
}

}  // namespace flood
