// The messages of Service::kBody; body_exchange.h describes the protocol.
#pragma once

#include <optional>
#include <variant>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/shard_id.h"

namespace neap {

/// A part of a body that is transferred as a body of its own.
struct BodySlice {
  Uid whole_version;
  uint32_t offset = 0;
  uint32_t size = 0;

  /// The versions of a body and of its slices have the same `high`, so they are adjacent in order.
  Uid get_version() const {
    return {whole_version.high, derive_uid(whole_version, uint64_t{offset} << 32U | size).low};
  }
};

struct ChunkId {
  Uid version;
  uint32_t index = 0;
  std::optional<BodySlice> slice;  ///< In a request or a probe, if `version` is that of a slice.
};

struct ChunkRequest {
  ChunkId chunk;
  /// Unless it is kNoShard, the request may be answered by a ChunkRedirect, and later ones redirected to this shard.
  ShardId first_reader = kNoShard;
};

/// Asks what has become of a ChunkRequest.
struct ChunkProbe {
  ChunkId chunk;
  uint32_t rank = 0;  ///< See BodySources. Rank 0 withdraws a request that still waits.
};

struct ChunkData {
  ChunkId chunk;
  uint64_t checksum = 0;  ///< Computed by the owner, and passed on unchanged.
  Buffer data;
};

/// The sender has no request for the chunk: it has refused, answered or never received it.
struct ChunkMiss {
  ChunkId chunk;
};

/// The sender is alive.
struct ChunkProbeReply {
  ChunkId chunk;
};

/// Another program's reader on the site of `holder` has the body, or is receiving it.
struct ChunkRedirect {
  ChunkId chunk;
  ShardId holder = kNoShard;
};

using BodyMessage = std::variant<ChunkRequest, ChunkProbe, ChunkData, ChunkMiss, ChunkProbeReply, ChunkRedirect>;

}  // namespace neap
