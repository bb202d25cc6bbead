// The messages of Service::kBody; body_exchange.h describes the protocol.
#pragma once

#include <variant>

#include "base/buffer.h"
#include "base/hash.h"

namespace neap {

struct ChunkId {
  Uid version;
  uint32_t index = 0;
};

struct ChunkRequest {
  ChunkId chunk;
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

using BodyMessage = std::variant<ChunkRequest, ChunkProbe, ChunkData, ChunkMiss, ChunkProbeReply>;

}  // namespace neap
