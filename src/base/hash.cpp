#include "base/hash.h"

#include <fmt/core.h>
#define XXH_DISPATCH_DISABLE_REPLACE
#include <xxh_x86dispatch.h>

#include <charconv>

namespace neap {
namespace {

constexpr size_t kWordDigitCount = 16;

bool parse_word(std::string_view digits, uint64_t& word) {
  return std::from_chars(digits.begin(), digits.end(), word, 16).ptr == digits.end();
}

}  // namespace

Uid hash_bytes(std::span<const std::byte> bytes) {
  const XXH128_hash_t hash = XXH3_128bits_dispatch(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

uint64_t extend_checksum(uint64_t checksum, std::span<const std::byte> bytes) {
  return checksum == 0 ? XXH3_64bits_dispatch(bytes.data(), bytes.size())
                       : XXH3_64bits_withSeed_dispatch(bytes.data(), bytes.size(), checksum);
}

Uid derive_uid(const Uid& parent, uint64_t counter) {
  const std::array words{parent.high, parent.low, counter};
  return hash_bytes(std::as_bytes(std::span(words)));
}

std::string format_uid(const Uid& uid) { return fmt::format("{:016x}{:016x}", uid.high, uid.low); }

std::optional<Uid> parse_uid(std::string_view text) {
  Uid uid;
  if (text.size() == 2 * kWordDigitCount && parse_word(text.substr(0, kWordDigitCount), uid.high) &&
      parse_word(text.substr(kWordDigitCount), uid.low)) {
    return uid;
  }
  return std::nullopt;
}

}  // namespace neap
