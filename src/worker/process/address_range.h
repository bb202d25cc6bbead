#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace neap {

inline bool contains_address(std::span<const std::byte> region, const void* address) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(region.data()) < region.size();
}

}  // namespace neap
