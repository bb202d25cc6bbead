#pragma once

#include <fmt/core.h>

#include <optional>

#include "base/codec.h"
#include "base/hash.h"
#include "task/item_id.h"

namespace neap {

/// The metadata of a named item whose value is stored in chunks.
struct ChunkManifest {
  Uid upload_id;
  uint64_t byte_count = 0;
};

/// Returns nothing for the empty metadata of an ordinary value.
inline std::optional<ChunkManifest> parse_manifest(const std::string& metadata) {
  if (metadata.empty()) {
    return std::nullopt;
  }
  return decode<ChunkManifest>({.header = Buffer::copy_from(metadata)});
}

/// The name of a chunk is this prefix and the chunk's index.
inline std::string make_chunk_prefix(const Uid& upload_id) {
  return fmt::format("{}chunk/{}/", kReservedNamePrefix, format_uid(upload_id));
}

/// Returns the upload of the chunk `name`, or nothing for any other name.
inline std::optional<Uid> parse_chunk_name(std::string_view name) {
  const std::string_view directory = name.substr(0, name.rfind('/'));
  const std::optional<Uid> upload_id = parse_uid(directory.substr(directory.rfind('/') + 1));
  return upload_id && name.starts_with(make_chunk_prefix(*upload_id)) ? upload_id : std::nullopt;
}

}  // namespace neap
