#pragma once

#include <fmt/core.h>

#include <optional>

#include "base/appended_field.h"
#include "base/codec.h"
#include "base/hash.h"
#include "task/item_id.h"

namespace neap {

/// The metadata of a named item whose value is stored in chunks, or that is a data set.
struct ChunkManifest {
  Uid upload_id;
  uint64_t byte_count = 0;
  /// The item's value lists the files, and `upload_id` holds the pins of their bodies instead of naming chunks.
  AppendedField<bool> is_data_set;
};

/// The sizes of an encoded ChunkManifest, without and with `is_data_set`.
inline constexpr size_t kMinManifestBytes = sizeof(Uid) + sizeof(uint64_t);
inline constexpr size_t kMaxManifestBytes = kMinManifestBytes + 1;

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
