#include "dataflow/shard_messages.h"

#include "base/codec.h"

namespace neap {

Message encode_shard_message(const ShardMessage& message) { return encode(message); }

ShardMessage decode_shard_message(const Message& message) { return decode<ShardMessage>(message); }

}  // namespace neap
