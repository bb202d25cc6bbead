#pragma once

#include <algorithm>
#include <array>

#include "base/hash.h"

namespace neap {

/// As extend_checksum(), but of a `body` over 64 KiB it covers only the size and 128 evenly spaced pieces, the first
/// and last bytes included. The site otherwise never reads most bodies (journal/output-blocks.md).
inline uint64_t extend_sampled_checksum(uint64_t checksum, std::span<const std::byte> body) {
  constexpr size_t kMaxUnsampledBytes = 64U << 10U;
  constexpr size_t kPieceCount = 128;
  constexpr size_t kPieceBytes = 32;
  if (body.size() <= kMaxUnsampledBytes) {
    return extend_checksum(checksum, body);
  }
  std::array<std::byte, kPieceCount * kPieceBytes> sample;
  for (size_t index = 0; index < kPieceCount; ++index) {
    std::copy_n(&body[(body.size() - kPieceBytes) * index / (kPieceCount - 1)], kPieceBytes,
                &sample[index * kPieceBytes]);
  }
  return extend_checksum(checksum + body.size(), sample);
}

}  // namespace neap
