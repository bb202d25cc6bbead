#include "execution/lineage/lineage_records.h"

namespace neap {
namespace {

/// Disk format 1 has no range reads, so its ItemSnapshot ends with `body`.
LoggedTask decode_format_1_task(const Message& record) {
  Decoder decoder(record);
  LoggedTask task;
  decoder(task.frame, task.microthread, task.arguments, task.slots);
  for (std::vector<ItemSnapshot>* items : {&task.declared_items, &task.requested_items}) {
    items->resize(decoder.read_count());
    for (ItemSnapshot& item : *items) {
      decoder(item.access, item.exists, item.body);
    }
  }
  decoder.expect_end();
  return task;
}

}  // namespace

static_assert(sizeof(BodyId) < kMinAttachmentBytes);

// A record does not name its format. One of format 1 is 8 bytes too short for each item, or else has the same layout.
LoggedTask decode_logged_task(const Message& record) try {
  return decode<LoggedTask>(record);
} catch (const DecodeError&) {
  return decode_format_1_task(record);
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
