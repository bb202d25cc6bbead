#include "execution/sampling/audit_protocol.h"

namespace neap {

uint64_t compute_digest(const Message& message) {
  uint64_t digest = extend_checksum(0, message.header.as_span());
  for (Buffer attachment : message.attachments) {
    attachment.add_checksums();
    digest = extend_checksum(digest, std::as_bytes(attachment.get_checksums()));
  }
  return digest;
}

uint64_t compute_result_digest(const TaskResult& result) {
  Encoder encoder;
  encoder(result.frames, result.tokens, result.keyed_tokens, result.writes, result.deltas, result.outputs,
          result.followers, result.fusion.call_count, result.fusion.sibling_count);
  const Message effects = encoder.take_message();
  return effects.header.is_intact() ? compute_digest(effects) : kNoDigest;
}

}  // namespace neap
