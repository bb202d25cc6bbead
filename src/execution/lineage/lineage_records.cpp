#include "execution/lineage/lineage_records.h"

namespace neap {

static_assert(sizeof(BodyId) < kMinAttachmentBytes);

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
