// Record keys with numbers in them. The numbers are big-endian, so that key order is numeric order.
#pragma once

#include <concepts>
#include <string>
#include <string_view>

#include "base/assert.h"
#include "replication/shard.h"

namespace neap::replication {

/// Returns `prefix` followed by `numbers`.
template <std::unsigned_integral... Numbers>
std::string make_key(std::string_view prefix, Numbers... numbers) {
  std::string key(prefix);
  const auto append_number = [&key](auto number) {
    for (size_t index = sizeof number; index > 0; --index) {
      key.push_back(static_cast<char>(number >> (8 * (index - 1))));
    }
  };
  (append_number(numbers), ...);
  return key;
}

/// Returns the number at the beginning of `key`.
template <std::unsigned_integral Number>
Number parse_key_number(std::string_view key) {
  NEAP_ASSERT(key.size() >= sizeof(Number));
  Number number = 0;
  for (const char byte : key.substr(0, sizeof(Number))) {
    number = number << 8U | static_cast<uint8_t>(byte);
  }
  return number;
}

}  // namespace neap::replication
