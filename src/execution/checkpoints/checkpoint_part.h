#pragma once

#include "program/shard_messages.h"

namespace neap {

/// One shard's part of a checkpoint, as it is stored.
struct CheckpointPart {
  struct Record {
    std::string key;  ///< Without the attempt's prefix.
    Message value;
  };

  struct ChannelMessage {
    ShardId sender = kNoShard;
    Message message;  ///< An encoded AttemptMessage.
  };

  AttemptInfo info;
  std::optional<SiteFilter> site_filter;
  /// Those of the FrameGraph, and a record for each lineage body that they refer to.
  std::vector<Record> records;
  /// Sent before the sender's cut and received after this shard's, in order of arrival.
  std::vector<ChannelMessage> messages;
};

/// Replaces each lost shard in the records and messages of `part` by its successor.
void translate_shards(CheckpointPart& part, const ShardSuccessors& successors);

}  // namespace neap
