#include "execution/sampling/audit_protocol.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Makes a fused task stop where it did, instead of at a time, and drops the inputs that it did not use.
void fix_fusion_plan(FusionPlan& plan, const FusionReport& report) {
  plan.max_call_ns = Duration(24h).count();
  plan.max_call_count = report.call_count;
  plan.siblings.resize(report.sibling_count);
  for (uint32_t index = 0; index < plan.items.size(); ++index) {
    if (std::ranges::count(report.reads, index, &FusedRead::item_index) == 0) {
      plan.items[index].body = Buffer::copy_from("unread");
    }
  }
}

}  // namespace

Message encode_audit_inputs(TaskInputs inputs, const TaskResult& result) {
  if (inputs.task.is_fused()) {
    fix_fusion_plan(inputs.task.fusion, result.fusion);
  }
  return encode(inputs);
}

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

uint64_t compute_request_digest(size_t answer_count, const abi::Access& access) {
  return compute_digest(encode(std::pair(answer_count, access)));
}

}  // namespace neap
