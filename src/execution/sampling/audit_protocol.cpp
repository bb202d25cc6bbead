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

uint64_t compute_result_digest(TaskResult result) {
  result.id = 0;
  result.run_time_ns = 0;
  result.useful_thread_count = 1;
  result.helper_time_ns = 0;
  result.log = {};
  result.fusion.slow_microthreads = 0;
  return compute_digest(encode(result));
}

}  // namespace neap
