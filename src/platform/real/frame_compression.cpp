#include "platform/real/frame_compression.h"

#include <lz4.h>

#include "base/codec.h"
#include "platform/real/frame.h"

namespace neap {
namespace {

constexpr size_t kWordBytes = 4;

/// Copies `source` to `target`, from words to planes of bytes or back.
template <bool kIsToPlanes>
void transpose_bytes(std::span<const std::byte> source, std::byte* __restrict target) {
  const size_t word_count = source.size() / kWordBytes;
  for (size_t word = 0; word < word_count; ++word) {
    for (size_t plane = 0; plane < kWordBytes; ++plane) {
      const size_t word_offset = word * kWordBytes + plane;
      const size_t plane_offset = plane * word_count + word;
      target[kIsToPlanes ? plane_offset : word_offset] = source[kIsToPlanes ? word_offset : plane_offset];
    }
  }
  std::ranges::copy(source.subspan(word_count * kWordBytes), target + word_count * kWordBytes);
}

}  // namespace

size_t compress_payload(std::span<std::byte> payload) {
  std::array<std::byte, kMaxFrameBytes> planes;
  std::array<char, kMaxFrameBytes> compressed;
  transpose_bytes<true>(payload, planes.data());
  const auto size = static_cast<int>(payload.size());
  const int compressed_size =
      LZ4_compress_default(reinterpret_cast<const char*>(planes.data()), compressed.data(), size, size * 7 / 8);
  std::memcpy(payload.data(), compressed.data(), compressed_size);
  return compressed_size > 0 ? compressed_size : size;
}

std::vector<std::byte> decompress_payload(std::span<const std::byte> compressed) {
  std::array<char, kMaxFrameBytes> planes;
  const int size = LZ4_decompress_safe(reinterpret_cast<const char*>(compressed.data()), planes.data(),
                                       static_cast<int>(compressed.size()), planes.size());
  if (size < 0) {
    throw DecodeError("a compressed frame is malformed");
  }
  std::vector<std::byte> payload(size);
  transpose_bytes<false>(std::as_bytes(std::span(planes).first(size)), payload.data());
  return payload;
}

}  // namespace neap
