// The checksums of values and items for the balance of an attempt; see program/dataflow_checksum.h.
#pragma once

#include <array>
#include <concepts>

#include "task/task.h"

namespace neap {

uint64_t hash_words(std::convertible_to<uint64_t> auto... words) {
  const std::array<uint64_t, sizeof...(words)> values{static_cast<uint64_t>(words)...};
  return extend_checksum(0, std::as_bytes(std::span(values)));
}

/// Reads no byte of `value` if it has checksums. Whoever uses the bytes verifies those.
uint64_t compute_value_checksum(const Buffer& value);
uint64_t compute_item_checksum(const ItemId& item, const Buffer& body);

/// Returns whether compute_linear_checksum() supports `mode`.
constexpr bool has_linear_checksum(AccessMode mode) { return mode == AccessMode::kAdd32 || mode == AccessMode::kAdd64; }
/// Returns a weighted sum of the elements of `data`, which are at `offset` in `item`. The checksum of a sum of operands
/// is the sum of their checksums, and a change of any one element changes it.
uint64_t compute_linear_checksum(const ItemId& item, AccessMode mode, size_t offset, const Buffer& data);

inline bool is_whole_snapshot(const ItemSnapshot& snapshot) {
  return snapshot.exists && snapshot.body_offset == 0 && snapshot.omitted_tail_bytes == 0;
}

}  // namespace neap
