#include "program/shard_messages.h"

#include "base/codec.h"

namespace neap {

void ShardCounts::add_counts(const ShardCounts& other) {
  sent_count += other.sent_count;
  received_count += other.received_count;
  for (const auto count : kAttemptCounts) {
    totals.*count += other.totals.*count;
  }
  totals.has_read_named_item |= other.totals.has_read_named_item;
  totals.balance += other.totals.balance;
}

std::optional<CutId> peek_envelope_cut(const Message& message) {
  Decoder decoder(message);
  int32_t alternative_index = 0;
  AttemptId attempt;
  std::optional<AttemptInfo> info;
  decoder(alternative_index, attempt, info);
  const auto context =
      info ? *std::get<AttemptEnvelope>(decode_shard_message(message)).checkpoint_context : std::nullopt;
  return context ? std::optional(context->last_cut) : std::nullopt;
}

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
