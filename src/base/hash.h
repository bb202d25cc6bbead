#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace neap {

/// A 128-bit identifier that is either random or a hash.
struct Uid {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Uid&) const = default;

  template <class State>
  friend State AbslHashValue(State state, const Uid& uid) {
    return State::combine(std::move(state), uid.high, uid.low);
  }
};

using Sha256Digest = std::array<uint8_t, 32>;

/// Returns the XXH3 128-bit hash of `bytes`.
Uid hash_bytes(std::span<const std::byte> bytes);
inline Uid hash_text(std::string_view text) { return hash_bytes(std::as_bytes(std::span(text))); }
/// A 64-bit hash for large inputs, which uses the CPU's widest vectors and gives the same value on all.
uint64_t extend_checksum(uint64_t checksum, std::span<const std::byte> bytes);

/// Returns the id of child number `counter` of `parent`.
Uid derive_uid(const Uid& parent, uint64_t counter);

Sha256Digest compute_sha256(std::span<const std::byte> bytes);

/// Returns 32 hexadecimal digits, which parse_uid() reads back.
std::string format_uid(const Uid& uid);
std::optional<Uid> parse_uid(std::string_view text);

}  // namespace neap
