#pragma once

#include <cstdint>
#include <span>

/// Returns the FNV-1a hash of the bytes of `values`.
template <class Values>
uint64_t compute_digest(const Values& values) {
  uint64_t digest = 0xcbf29ce484222325;
  for (const std::byte byte : std::as_bytes(std::span(values))) {
    digest = (digest ^ static_cast<uint64_t>(byte)) * 0x100000001b3;
  }
  return digest;
}
