#include "program/shard_messages.h"

#include "base/codec.h"

namespace neap {

Message encode_shard_message(const ShardMessage& message) { return encode(message); }

ShardMessage decode_shard_message(const Message& message) { return decode<ShardMessage>(message); }

std::optional<AttemptId> peek_envelope_attempt(const Message& message) {
  static_assert(std::is_same_v<std::variant_alternative_t<0, ShardMessage>, AttemptEnvelope>);
  Decoder decoder(message);
  int32_t alternative_index = 0;
  decoder(alternative_index);
  std::optional<AttemptId> attempt;
  if (alternative_index == 0) {
    decoder(attempt.emplace());
  }
  return attempt;
}

}  // namespace neap
