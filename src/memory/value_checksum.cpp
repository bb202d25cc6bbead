#include "memory/value_checksum.h"

#include <cstring>

#include "base/assert.h"

namespace neap {
namespace {

/// All weights are odd, so each is invertible modulo the range of `Element`.
template <class Element>
Element sum_weighted_elements(uint64_t seed, size_t offset, std::span<const std::byte> bytes) {
  const auto weight_step = static_cast<Element>(hash_words(seed) << 2U | 2U);
  auto weight = static_cast<Element>((seed | 1U) + offset / sizeof(Element) * weight_step);
  Element sum = 0;
  for (size_t index = 0; index < bytes.size() / sizeof(Element); ++index, weight += weight_step) {
    Element element = 0;
    std::memcpy(&element, &bytes[index * sizeof element], sizeof element);
    sum += weight * element;
  }
  return sum;
}

}  // namespace

uint64_t compute_value_checksum(const Buffer& value) {
  if (!value.empty() && value.get_checksums().empty()) {
    Buffer copy = value;
    copy.add_checksums();
    return extend_checksum(copy.size(), std::as_bytes(copy.get_checksums()));
  }
  return extend_checksum(value.size(), std::as_bytes(value.get_checksums()));
}

uint64_t compute_item_checksum(const ItemId& item, const Buffer& body) {
  return hash_words(item.high, item.low, item.index, compute_value_checksum(body));
}

uint64_t compute_linear_checksum(const ItemId& item, AccessMode mode, size_t offset, const Buffer& data) {
  NEAP_ASSERT(has_linear_checksum(mode));
  const uint64_t seed = hash_words(item.high, item.low, item.index);
  // In the upper half of the word, a 32-bit sum wraps around together with the balance.
  return mode == AccessMode::kAdd64 ? sum_weighted_elements<uint64_t>(seed, offset, data.as_span())
                                    : uint64_t{sum_weighted_elements<uint32_t>(seed, offset, data.as_span())} << 32U;
}

}  // namespace neap
