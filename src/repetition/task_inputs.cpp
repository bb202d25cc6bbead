#include "repetition/task_inputs.h"

#include <absl/container/flat_hash_set.h>

#include "memory/record_key.h"
#include "task/keyed_frames.h"

namespace neap {
namespace {

static_assert(sizeof(BodyId) < kMinAttachmentBytes);

/// Makes a fused task stop where it did, instead of at a time, and drops the inputs that it did not use.
void fix_fusion_plan(FusionPlan& plan, const FusionReport& report) {
  plan.max_call_ns = kRepeatedFusionTimeNs;
  plan.max_call_count = report.call_count;
  plan.siblings.resize(report.sibling_count);
  for (uint32_t index = 0; index < plan.items.size(); ++index) {
    if (std::ranges::count(report.reads, index, &FusedRead::item_index) == 0) {
      plan.items[index].body = Buffer::copy_from("unread");
    }
  }
}

void drop_unused_frames(Task& task, const TaskResult& result) {
  std::vector<FusedFrame> frames;
  absl::flat_hash_set<ItemId> anchors;
  for (const uint32_t index : list_consumed_frames(task.fusion, result)) {
    frames.push_back(std::move(task.fusion.keyed_frames[index]));
  }
  task.fusion.keyed_frames = std::move(frames);
  for (const ItemWrite& write : result.writes) {
    anchors.insert(write.item);
  }
  std::erase_if(task.items, [&anchors](const ItemSnapshot& item) { return !anchors.contains(item.access.item); });
}

}  // namespace

Message encode_task_inputs(TaskInputs inputs, const TaskResult& result) {
  if (inputs.task.is_fused()) {
    fix_fusion_plan(inputs.task.fusion, result.fusion);
  }
  if (inputs.task.has_keyed_fusion()) {
    drop_unused_frames(inputs.task, result);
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
  if (result.has_keyed_fusion()) {  // The stored digests of other results stay valid.
    encoder(result.fusion.calls, result.fusion.reads);
  }
  const Message effects = encoder.take_message();
  return effects.header.is_intact() ? compute_digest(effects) : kNoDigest;
}

uint64_t compute_request_digest(size_t answer_count, const abi::Access& access) {
  return compute_digest(encode(std::pair(answer_count, access)));
}

std::vector<Buffer*> list_output_bodies(TaskResult& result) {
  std::vector<Buffer*> bodies;
  const auto add_body = [&bodies](Buffer& body) {
    if (body.size() >= kMinAttachmentBytes) {
      bodies.push_back(&body);
    }
  };
  for (ItemWrite& write : result.writes) {
    if (write.body) {
      add_body(*write.body);
    }
  }
  for (NewFrame& frame : result.frames) {
    add_body(frame.spec.arguments);
  }
  for (Token& token : result.tokens) {
    add_body(token.value);
  }
  for (KeyedToken& token : result.keyed_tokens) {
    add_body(token.value);
  }
  return bodies;
}

uint64_t count_body_bytes(std::span<Buffer* const> bodies) {
  uint64_t byte_count = 0;
  for (const Buffer* body : bodies) {
    byte_count += body->size();
  }
  return byte_count;
}

Buffer make_body_reference(BodyId id) { return Buffer::borrow_from(std::as_bytes(std::span(&id, 1))).clone_storage(); }

std::optional<BodyId> parse_body_reference(const Buffer& attachment) {
  if (attachment.size() != sizeof(BodyId)) {
    return std::nullopt;
  }
  return read_key_part<BodyId>(attachment.as_string_view(), 0);
}

}  // namespace neap
