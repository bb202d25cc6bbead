// Seeded values that the module and the sequential programs compute alike, with integer arithmetic only.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>

namespace neap::bench {

/// Hashes two words with the SplitMix64 finalizer.
constexpr uint64_t mix_words(uint64_t first, uint64_t second) {
  uint64_t value = first + (second + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// The size of `bytes` is a multiple of 8.
inline uint64_t hash_words(std::span<const std::byte> bytes) {
  uint64_t digest = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof word);
    digest += mix_words(word, offset);
  }
  return digest;
}

/// Maps a uniform `random` word to a rank below kRankCount, with a probability proportional to 1 / (rank + 1).
template <size_t kRankCount>
uint32_t draw_zipf_rank(uint64_t random) {
  static constexpr std::array<uint32_t, kRankCount> kBounds = [] {
    std::array<uint32_t, kRankCount> bounds{};
    for (uint32_t rank = 0, total = 0; rank < kRankCount; ++rank) {
      bounds[rank] = total += (1U << 24) / (rank + 1);
    }
    return bounds;
  }();
  return std::ranges::upper_bound(kBounds, random % kBounds.back()) - kBounds.begin();
}

}  // namespace neap::bench
