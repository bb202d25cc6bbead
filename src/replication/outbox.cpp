#include "replication/outbox.h"

#include <ranges>

#include "base/assert.h"
#include "base/codec.h"
#include "replication/loan_table.h"
#include "replication/preview_buffer.h"
#include "replication/record_key.h"

namespace neap::replication {
namespace {

/// Followed by the receiver and the packet's index.
constexpr std::string_view kPacketPrefix = "\xffp";
/// Followed by the receiver. The value is the count of packets that were acknowledged and erased.
constexpr std::string_view kErasedCountPrefix = "\xffs";
static_assert(kPacketPrefix.starts_with(kReservedKeyByte) && kErasedCountPrefix.starts_with(kReservedKeyByte));
/// A channel that holds more is limited by its link or its receiver, and not by the time of a save.
constexpr size_t kMaxPreviewedChannelBytes = kWindowBytes / 2;
constexpr size_t kMaxRepeatedPreviewBytes = size_t{64} << 10U;
/// ChannelCounts::reset_view_number, unless it is 0.
constexpr std::string_view kResetViewKey = "\xffv";

uint64_t read_reset_view_number(const ReplicaStore& store) {
  uint64_t number = 0;
  store.scan_prefix(kResetViewKey,
                    [&number](std::string_view, const Message& value) { number = decode<uint64_t>(value); });
  return number;
}

}  // namespace

Outbox::Channel::Channel(const ShardContext& context, BodyPusher& pusher, ShardId receiver, uint64_t first_index)
    : erased_count(first_index),
      written_count(first_index),
      window(context, destination, Priority::kBulk, first_index,
             std::bind_front(&Channel::send_segment, this, std::cref(context), std::ref(pusher), receiver)) {}

void Outbox::Channel::send_segment(const ShardContext& context, BodyPusher& pusher, ShardId receiver, Segment segment) {
  if (destination.site == kNoSite) {
    return;
  }
  const std::optional<LoanOffer> offer = context.get_loan_table().lend_bodies(receiver, segment.entries);
  std::vector<std::pair<uint32_t, uint64_t>> preview_ids;
  for (; !previews.empty() && previews.front().first < segment.first_index + segment.entries.size();
       previews.pop_front()) {
    if (const auto [index, id] = previews.front(); index >= segment.first_index) {
      segment.entries[preview_ids.emplace_back(index - segment.first_index, id).first] = {};
    }
  }
  std::vector<BodyReference> pushed_bodies = pusher.omit_bodies(receiver, segment);
  context.send_payload(destination.site, receiver, Priority::kBulk,
                       ChannelSegment{context.get_id(), std::move(segment),
                                      context.get_platform().loop.get_time().time_since_epoch().count(), offer,
                                      std::move(preview_ids), std::move(pushed_bodies)});
}

Outbox::Outbox(const ShardContext& context, const ReplicaStore& store,
               const std::unique_ptr<StateMachine>& state_machine, uint64_t first_preview_id)
    : context_(context), state_machine_(state_machine), next_preview_id_(first_preview_id) {
  if (const uint64_t number = context.get_view().recovery.reset_view_number; number != read_reset_view_number(store)) {
    uncollected_packets_.push_back({Mutation::Kind::kPut, std::string(kResetViewKey), encode(number)});
  }
  const auto restore_channel = [this](std::string_view key, uint64_t first_index) -> Channel* {
    const auto receiver = parse_key_number<ShardId>(key);
    if (context_.get_view().is_shard_lost(receiver)) {
      changed_receivers_.insert(receiver);
      return nullptr;
    }
    return &open_channel(receiver, first_index);
  };
  store.scan_prefix(kErasedCountPrefix,
                    [&](std::string_view key, const Message& value) { restore_channel(key, decode<uint64_t>(value)); });
  store.scan_prefix(kPacketPrefix, [&](std::string_view key, Message value) {
    if (Channel* channel = restore_channel(key, 0)) {
      NEAP_ASSERT(parse_key_number<uint64_t>(key.substr(sizeof(ShardId))) == channel->written_count);
      const auto contents = decode<PacketContents>(value);
      for (const uint32_t index : contents.stub_indexes) {
        channel->stubs.emplace_back(channel->written_count, contents.messages.at(index));
      }
      channel->unreleased_bytes += value.get_byte_count();
      restored_packets_.push_back(
          {parse_key_number<ShardId>(key), std::move(value), !contents.stub_indexes.empty(), channel->written_count++});
    }
  });
}

std::vector<DroppedPacket> Outbox::list_packets(const ReplicaStore& store) {
  std::vector<DroppedPacket> packets;
  store.scan_prefix(kPacketPrefix, [&packets](std::string_view key, const Message& value) {
    DroppedPacket packet{parse_key_number<ShardId>(key), parse_key_number<uint64_t>(key.substr(sizeof(ShardId)))};
    const auto contents = decode<PacketContents>(value);
    for (uint32_t index = 0; index < contents.messages.size(); ++index) {
      if (std::ranges::count(contents.stub_indexes, index) == 0) {
        packet.messages.push_back(contents.messages[index]);
      }
    }
    packets.push_back(std::move(packet));
  });
  return packets;
}

ChannelCounts Outbox::read_counts(const ReplicaStore& store) {
  ChannelCounts counts{read_reset_view_number(store)};
  store.scan_prefix(kErasedCountPrefix, [&counts](std::string_view key, const Message& value) {
    counts.sent_counts[parse_key_number<ShardId>(key)] = decode<uint64_t>(value);
  });
  store.scan_prefix(kPacketPrefix, [&counts](std::string_view key, const Message&) {
    ++counts.sent_counts[parse_key_number<ShardId>(key)];
  });
  return counts;
}

Outbox::Channel& Outbox::open_channel(ShardId receiver, uint64_t first_index) {
  const auto [entry, is_new] = channels_.try_emplace(receiver, context_, pusher_, receiver, first_index);
  if (is_new) {
    update_route(receiver);
  }
  return entry->second;
}

void Outbox::add_message(ShardId receiver, Message message) {
  NEAP_ASSERT(message.get_byte_count() <= kMaxRecordBytes);
  if (!context_.get_view().is_shard_lost(receiver)) {
    Channel& channel = open_channel(receiver, 0);
    channel.unwritten_bytes += sizeof message + message.get_byte_count();
    channel.unwritten_messages.push_back(std::move(message));
    changed_receivers_.insert(receiver);
  }
}

void Outbox::push_body(ShardId receiver, const Buffer& body, Callback on_ended) {
  const SiteId destination =
      context_.get_view().is_shard_lost(receiver) ? kNoSite : open_channel(receiver, 0).destination.site;
  context_.get_loan_table().announce_packet(receiver, {{}, {body}});
  pusher_.push_body(destination, receiver, next_preview_id_++, body, [this, on_ended = std::move(on_ended)]() mutable {
    if (state_machine_) {
      on_ended();
    }
  });
}

bool Outbox::is_channel_full(ShardId receiver) const {
  const auto entry = channels_.find(receiver);
  if (entry == channels_.end()) {
    return false;
  }
  const Channel& channel = entry->second;
  return channel.unwritten_bytes + channel.unreleased_bytes + channel.window.get_queued_bytes() >
         context_.get_platform().limits->max_channel_bytes;
}

bool Outbox::has_unwritten_messages(ShardId receiver) const {
  const auto entry = channels_.find(receiver);
  return entry != channels_.end() && !entry->second.unwritten_messages.empty();
}

void Outbox::call_when_acknowledged(ShardId receiver, Callback on_acknowledged) {
  NEAP_ASSERT(has_unwritten_messages(receiver));
  channels_.at(receiver).unwritten_callbacks.push_back(std::move(on_acknowledged));
}

std::vector<Message> Outbox::list_stubs() const {
  std::vector<Message> stubs;
  for (const auto& [receiver, channel] : channels_) {
    std::ranges::copy(std::views::values(channel.stubs), std::back_inserter(stubs));
  }
  if (std::erase_if(stubs, std::not_fn(&Message::is_intact)) > 0) {
    context_.report_damage("a sent message");
  }
  return stubs;
}

std::vector<Outbox::Packet> Outbox::form_packets() {
  std::vector<Packet> packets = std::exchange(restored_packets_, {});
  for (const ShardId receiver : changed_receivers_) {
    const auto entry = channels_.find(receiver);
    if (entry == channels_.end()) {
      continue;
    }
    Channel& channel = entry->second;
    channel.unwritten_bytes = 0;
    std::vector<Message> messages = std::exchange(channel.unwritten_messages, {});
    for (auto next = messages.begin(); next != messages.end();) {
      PacketContents contents;
      for (size_t packet_bytes = 0; next != messages.end() && packet_bytes < kEntryBytes; ++next) {
        packet_bytes += sizeof(uint64_t) + next->get_byte_count();
        contents.messages.push_back(std::move(*next));
      }
      packets.push_back(write_packet(receiver, channel, std::move(contents)));
    }
    for (Callback& callback : std::exchange(channel.unwritten_callbacks, {})) {
      channel.callbacks.emplace_back(channel.written_count - 1, std::move(callback));
    }
  }
  return packets;
}

Outbox::Packet Outbox::write_packet(ShardId receiver, Channel& channel, PacketContents contents) {
  Packet packet{.receiver = receiver, .contents = encode(contents), .index = channel.written_count};
  context_.get_loan_table().announce_packet(receiver, packet.contents);
  for (uint32_t index = 0; index < contents.messages.size(); ++index) {
    Message& message = contents.messages[index];
    if (auto stub = message.attachments.empty() ? std::nullopt : state_machine_->make_stub(message)) {
      message = channel.stubs.emplace_back(channel.written_count, std::move(*stub)).second;
      contents.stub_indexes.push_back(index);
    }
  }
  channel.unreleased_bytes += packet.contents.get_byte_count();
  uncollected_packets_.push_back({Mutation::Kind::kPut, make_key(kPacketPrefix, receiver, channel.written_count++),
                                  contents.stub_indexes.empty() ? packet.contents : encode(contents)});
  return packet;
}

void Outbox::collect_changes(std::vector<Mutation>& mutations) {
  std::ranges::move(uncollected_packets_, std::back_inserter(mutations));
  uncollected_packets_.clear();
  for (const ShardId receiver : std::exchange(changed_receivers_, {})) {
    const auto entry = channels_.find(receiver);
    if (entry == channels_.end()) {
      mutations.push_back({Mutation::Kind::kErasePrefix, make_key(kPacketPrefix, receiver)});
      mutations.push_back({Mutation::Kind::kErase, make_key(kErasedCountPrefix, receiver)});
      continue;
    }
    Channel& channel = entry->second;
    if (const uint64_t count = channel.window.get_acknowledged_count(); channel.erased_count < count) {
      while (channel.erased_count < count) {
        mutations.push_back({Mutation::Kind::kErase, make_key(kPacketPrefix, receiver, channel.erased_count++)});
      }
      mutations.push_back({Mutation::Kind::kPut, make_key(kErasedCountPrefix, receiver), encode(count)});
    }
  }
}

bool Outbox::can_send_preview(const Channel& channel, const Message& contents) const {
  return channel.destination.site != kNoSite && channel.paused_packets.empty() &&
         channel.unreleased_bytes + channel.window.get_queued_bytes() < kMaxPreviewedChannelBytes &&
         context_.get_messenger().has_send_capacity(channel.destination.site, Priority::kBulk) && contents.is_intact();
}

void Outbox::send_previews(ShardId receiver, const std::vector<Message>& messages) {
  const auto entry = channels_.find(receiver);
  const Message contents = encode(PacketContents{messages});
  // These bytes cross the link again with their packet.
  if (entry != channels_.end() && contents.get_byte_count() <= kMaxRepeatedPreviewBytes &&
      can_send_preview(entry->second, contents)) {
    context_.send_payload(entry->second.destination.site, receiver, Priority::kBulk,
                          PacketPreview{context_.get_id(), kNoPreviewId, contents});
  }
}

void Outbox::send_previews(std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    const auto entry = channels_.find(packet.receiver);
    if (entry == channels_.end() || packet.has_stubs || pusher_.has_pushed_body(packet.receiver, packet.contents)) {
      continue;
    }
    Channel& channel = entry->second;
    if (can_send_preview(channel, packet.contents)) {
      const uint64_t id = channel.previews.emplace_back(packet.index, next_preview_id_++).second;
      context_.send_payload(channel.destination.site, packet.receiver, Priority::kBulk,
                            PacketPreview{context_.get_id(), id, packet.contents});
      context_.get_platform().reach_fault_point("replication.preview_sent");
    }
  }
}

void Outbox::release_packets(std::vector<Packet> packets) {
  for (Packet& packet : packets) {
    if (const auto entry = channels_.find(packet.receiver); entry != channels_.end()) {
      entry->second.paused_packets.push_back(std::move(packet));
      send_packets(entry->second);
    }
  }
}

void Outbox::resume_channels() {
  for (auto& [receiver, channel] : channels_) {
    send_packets(channel);
  }
}

void Outbox::send_packets(Channel& channel) {
  for (; !channel.paused_packets.empty(); channel.paused_packets.pop_front()) {
    Packet& packet = channel.paused_packets.front();
    const size_t byte_count = packet.contents.get_byte_count();
    if (packet.has_stubs && !restore_messages(packet)) {
      if (channel.window.is_empty()) {
        channel.window.request_receipt();
      }
      context_.get_platform().reach_fault_point("replication.sending_paused");
      return;
    }
    channel.unreleased_bytes -= byte_count;
    NEAP_ASSERT(packet.index == channel.window.get_appended_count());  // The receiver counts packets by this index.
    channel.window.append_entry(std::move(packet.contents));
    channel.window.send_entries();
    context_.get_platform().reach_fault_point("replication.packet_released");
  }
}

void Outbox::skip_paused_packets(Channel& channel, uint64_t acknowledged_count) {
  std::list<Packet>& packets = channel.paused_packets;
  if (packets.empty() || packets.front().index >= acknowledged_count) {
    return;
  }
  for (; !packets.empty() && packets.front().index < acknowledged_count; packets.pop_front()) {
    NEAP_ASSERT(channel.window.get_acknowledged_count() == packets.front().index);
    channel.unreleased_bytes -= packets.front().contents.get_byte_count();
    channel.window.skip_entry();
  }
  context_.get_platform().reach_fault_point("replication.paused_packets_skipped");
  send_packets(channel);
}

bool Outbox::restore_messages(Packet& packet) {
  if (!packet.contents.is_intact()) {
    context_.report_damage("a sent message");
    return false;
  }
  auto contents = decode<PacketContents>(packet.contents);
  for (const uint32_t index : std::exchange(contents.stub_indexes, {})) {
    auto message = state_machine_ ? state_machine_->restore_message(contents.messages[index]) : std::nullopt;
    if (!message) {
      return false;
    }
    contents.messages[index] = std::move(*message);
  }
  packet.contents = encode(contents);
  context_.get_platform().reach_fault_point("replication.messages_restored");
  return true;
}

void Outbox::release_stubs(Channel& channel, uint64_t packet_count) {
  for (; state_machine_ && !channel.stubs.empty() && channel.stubs.front().first < packet_count;
       channel.stubs.pop_front()) {
    if (!channel.stubs.front().second.is_intact()) {
      context_.report_damage("a sent message");
      return;
    }
    state_machine_->release_stub(channel.stubs.front().second);
  }
}

void Outbox::handle_receipt(const ChannelReceipt& receipt) {
  if (const auto entry = channels_.find(receipt.receiver); entry != channels_.end()) {
    Channel& channel = entry->second;
    channel.window.handle_receipt(receipt.receipt);
    skip_paused_packets(channel, receipt.receipt.acknowledged_count);
    const uint64_t count = channel.window.get_acknowledged_count();
    if (count > channel.erased_count) {
      changed_receivers_.insert(receipt.receiver);
    }
    release_stubs(channel, count);
    for (; state_machine_ && !channel.callbacks.empty() && channel.callbacks.front().first < count;
         channel.callbacks.pop_front()) {
      channel.callbacks.front().second();
    }
  }
}

void Outbox::update_route(ShardId receiver) {
  const auto entry = channels_.find(receiver);
  if (entry == channels_.end()) {
    return;
  }
  const View& view = context_.get_view();
  if (view.is_shard_lost(receiver)) {
    pusher_.abandon_pushes(entry->second.destination.site);
    release_stubs(entry->second, entry->second.written_count);
    channels_.erase(entry);
    changed_receivers_.insert(receiver);
  } else if (const auto shard = view.shards.find(receiver); shard != view.shards.end()) {
    Channel& channel = entry->second;
    const ShardConfig& config = shard->second;
    const bool is_new_epoch = std::exchange(channel.destination_epoch, config.epoch) != config.epoch;
    if (channel.destination != config.primary) {
      pusher_.abandon_pushes(std::exchange(channel.destination, config.primary).site);
      channel.previews.clear();
      channel.window.resend_entries();
    } else if (is_new_epoch) {
      // The primary may have been replaced and restored in views that this site skipped.
      channel.window.send_probe();
    }
  }
}

void Outbox::handle_interruption(SiteId peer) {
  pusher_.abandon_pushes(peer);
  for (auto& [receiver, channel] : channels_) {
    if (channel.destination.site == peer) {
      channel.window.handle_interruption();
    }
  }
}

}  // namespace neap::replication
