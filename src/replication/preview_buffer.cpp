#include "replication/preview_buffer.h"

#include "base/codec.h"

namespace neap::replication {

void PreviewBuffer::add_packet(ShardId sender, uint64_t id, Message packet) {
  generations_[0][{sender, id}] = std::move(packet);
  if (!timer_.is_pending()) {
    timer_.start(kMinPreviewLifetime, [this] { discard_old_packets(); });
  }
}

void PreviewBuffer::add_preview(const PacketPreview& preview, StateMachine& state_machine) {
  if (preview.id != kNoPreviewId) {
    add_packet(preview.sender, preview.id, preview.packet);
  }
  for (const Message& message : decode<PacketContents>(preview.packet).messages) {
    state_machine.handle_preview(message);
  }
}

std::optional<Message> PreviewBuffer::take_packet(ShardId sender, uint64_t id) {
  for (Packets& packets : generations_) {
    if (auto packet = packets.extract({sender, id}); packet && packet.mapped().is_intact()) {
      return std::move(packet.mapped());
    }
  }
  context_.get_platform().reach_fault_point("replication.preview_missing");
  return std::nullopt;
}

ChannelSegment PreviewBuffer::insert_packets(ChannelSegment segment) {
  const auto make_gap = [&segment] {
    return ChannelSegment{segment.sender, {segment.segment.attempt, UINT64_MAX}, segment.send_time_ns};
  };
  for (const auto& [entry_index, id] : segment.preview_ids) {
    std::optional<Message> packet = take_packet(segment.sender, id);
    if (!packet) {
      return make_gap();
    }
    segment.segment.entries.at(entry_index) = *std::move(packet);
  }
  for (const auto& [entry_index, attachment_index, id] : segment.pushed_bodies) {
    const std::optional<Message> packet = take_packet(segment.sender, id);
    if (!packet) {
      return make_gap();
    }
    segment.segment.entries.at(entry_index).attachments.at(attachment_index) = packet->attachments.at(0);
  }
  return segment;
}

void PreviewBuffer::discard_old_packets() {
  generations_[1] = std::exchange(generations_[0], {});
  if (!generations_[1].empty()) {
    timer_.start(kMinPreviewLifetime, [this] { discard_old_packets(); });
  }
}

}  // namespace neap::replication
