// The reserved names of the catalog's content-addressed bodies: see catalog/pinned_bodies.h.
#pragma once

#include <cstdint>
#include <string_view>

namespace neap {

inline constexpr std::string_view kBodyNamePrefix = ".neap/body/";
/// ItemId::high of each such name, so that the records of a shard's bodies have a common key prefix.
inline constexpr uint64_t kBodyItemIdHigh = 0xb0d1e5b0d1e5b0d1;

}  // namespace neap
