// Keys of shard records: a prefix followed by the bytes of fixed-size parts.
#pragma once

#include <cstring>
#include <ranges>
#include <string>
#include <string_view>

#include "base/assert.h"
#include "replication/shard.h"

namespace neap {

template <class... Parts>
  requires(std::has_unique_object_representations_v<Parts> && ...)
std::string make_record_key(std::string_view prefix, const Parts&... parts) {
  std::string key;
  key.reserve((prefix.size() + ... + sizeof parts));
  key.append(prefix);
  (key.append(reinterpret_cast<const char*>(&parts), sizeof parts), ...);
  return key;
}

template <class Part>
Part read_key_part(std::string_view key, size_t offset) {
  NEAP_ASSERT(offset + sizeof(Part) <= key.size());
  Part part{};
  std::memcpy(static_cast<void*>(&part), key.data() + offset, sizeof part);
  return part;
}

/// Returns the records whose keys start with `prefix`, in key order.
inline auto select_records(const RecordMap& records, const std::string& prefix) {
  const auto begin = records.lower_bound(prefix);
  auto end = begin;
  while (end != records.end() && end->first.starts_with(prefix)) {
    ++end;
  }
  return std::ranges::subrange(begin, end);
}

}  // namespace neap
