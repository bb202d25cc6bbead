#include "repetition/protocol.h"

namespace neap::repetition {
namespace {

constexpr size_t kMaxFragmentBytes = size_t{16} << 20U;
constexpr size_t kMaxFragmentAttachmentCount = 1024;

}  // namespace

void Channel::send_content(Content content) const {
  Message message = encode(Envelope{request_id, run_id, is_server, audit_counters != nullptr, std::move(content)});
  if (audit_counters != nullptr) {
    audit_counters->sent_bytes += message.get_byte_count();
  }
  messenger.send_message(peer, Service::kRetry, get_priority(), std::move(message));
}

void Channel::send_start(Start start) const {
  start.inputs = send_fragments(std::move(start.inputs.rest));
  send_content(std::move(start));
}

Payload Channel::send_fragments(Message message) const {
  uint32_t header_part_count = 0;
  if (message.header.size() > kMaxFragmentBytes) {
    const Buffer header = std::exchange(message.header, {});
    for (size_t offset = 0; offset < header.size(); offset += kMaxFragmentBytes, ++header_part_count) {
      message.attachments.push_back(header.get_slice(offset, std::min(kMaxFragmentBytes, header.size() - offset)));
    }
  }
  Fragment fragment;
  size_t byte_count = 0;
  for (Buffer& attachment : message.attachments) {
    byte_count += fragment.attachments.emplace_back(std::move(attachment)).size();
    if (byte_count >= kMaxFragmentBytes || fragment.attachments.size() == kMaxFragmentAttachmentCount) {
      send_content(std::exchange(fragment, {fragment.first_index + fragment.attachments.size()}));
      byte_count = 0;
    }
  }
  return {fragment.first_index, {std::move(message.header), std::move(fragment.attachments)}, header_part_count};
}

void PayloadAssembler::add_fragment(Fragment fragment) {
  if (fragment.first_index == attachments_.size()) {
    std::ranges::move(fragment.attachments, std::back_inserter(attachments_));
  }
}

std::optional<Message> PayloadAssembler::complete_payload(Payload payload) {
  if (payload.first_index != attachments_.size()) {
    return std::nullopt;
  }
  add_fragment({payload.first_index, std::move(payload.rest.attachments)});
  if (payload.header_part_count > attachments_.size()) {
    return std::nullopt;
  }
  if (payload.header_part_count > 0) {
    payload.rest.header = Buffer::join_parts(std::span(attachments_).last(payload.header_part_count));
    attachments_.resize(attachments_.size() - payload.header_part_count);
  }
  return Message{std::move(payload.rest.header), std::exchange(attachments_, {})};
}

}  // namespace neap::repetition
