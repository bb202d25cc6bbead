#include "replication/outbox.h"

#include "base/codec.h"
#include "replication/record_key.h"

namespace neap::replication {
namespace {

/// Followed by the receiver and the packet's index.
constexpr std::string_view kPacketPrefix = "\xffp";
/// Followed by the receiver. The value is the count of packets that were acknowledged and erased.
constexpr std::string_view kErasedCountPrefix = "\xffs";
static_assert(kPacketPrefix.starts_with(kReservedKeyByte) && kErasedCountPrefix.starts_with(kReservedKeyByte));

std::vector<Message> encode_packets(std::vector<Message> messages) {
  std::vector<Message> packets;
  for (auto next = messages.begin(); next != messages.end();) {
    std::vector<Message> contents;
    for (size_t packet_bytes = 0; next != messages.end() && packet_bytes < kEntryBytes; ++next) {
      packet_bytes += sizeof(uint64_t) + next->get_byte_count();
      contents.push_back(std::move(*next));
    }
    packets.push_back(encode(contents));
  }
  return packets;
}

}  // namespace

Outbox::Channel::Channel(const ShardContext& context, ShardId receiver, uint64_t first_index)
    : erased_count(first_index),
      written_count(first_index),
      window(context, first_index, [this, &context, receiver](Segment segment) {
        if (destination.site != kNoSite) {
          context.send_payload(destination.site, receiver, Priority::kBulk,
                               ChannelSegment{context.get_id(), std::move(segment)});
        }
      }) {}

Outbox::Outbox(const ShardContext& context, const ReplicaStore& store) : context_(context) {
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
      ++channel->written_count;
      channel->unreleased_bytes += value.get_byte_count();
      restored_packets_.push_back({parse_key_number<ShardId>(key), std::move(value)});
    }
  });
}

Outbox::Channel& Outbox::open_channel(ShardId receiver, uint64_t first_index) {
  const auto [entry, is_new] = channels_.try_emplace(receiver, context_, receiver, first_index);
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

bool Outbox::is_channel_full(ShardId receiver) const {
  const auto entry = channels_.find(receiver);
  if (entry == channels_.end()) {
    return false;
  }
  const Channel& channel = entry->second;
  return channel.unwritten_bytes + channel.unreleased_bytes + channel.window.get_queued_bytes() >
         context_.get_platform().limits->max_channel_bytes;
}

std::vector<Outbox::Packet> Outbox::collect_changes(std::vector<Mutation>& mutations) {
  std::vector<Packet> packets = std::exchange(restored_packets_, {});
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
    channel.unwritten_bytes = 0;
    for (Message& packet : encode_packets(std::exchange(channel.unwritten_messages, {}))) {
      channel.unreleased_bytes += packet.get_byte_count();
      mutations.push_back({Mutation::Kind::kPut, make_key(kPacketPrefix, receiver, channel.written_count++), packet});
      packets.push_back({receiver, std::move(packet)});
    }
  }
  return packets;
}

void Outbox::release_packets(std::vector<Packet> packets) {
  for (Packet& packet : packets) {
    if (const auto entry = channels_.find(packet.receiver); entry != channels_.end()) {
      entry->second.unreleased_bytes -= packet.messages.get_byte_count();
      entry->second.window.append_entry(std::move(packet.messages));
      entry->second.window.send_entries();
      context_.get_platform().reach_fault_point("replication.packet_released");
    }
  }
}

void Outbox::handle_receipt(const ChannelReceipt& receipt) {
  if (const auto entry = channels_.find(receipt.receiver); entry != channels_.end()) {
    Channel& channel = entry->second;
    channel.window.handle_receipt(receipt.receipt);
    if (channel.window.get_acknowledged_count() > channel.erased_count) {
      changed_receivers_.insert(receipt.receiver);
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
    channels_.erase(entry);
    changed_receivers_.insert(receiver);
  } else if (const auto shard = view.shards.find(receiver); shard != view.shards.end()) {
    Channel& channel = entry->second;
    const ShardConfig& config = shard->second;
    const bool is_new_epoch = std::exchange(channel.destination_epoch, config.epoch) != config.epoch;
    if (std::exchange(channel.destination, config.primary) != config.primary) {
      channel.window.resend_entries();
    } else if (is_new_epoch) {
      // The primary may have been replaced and restored in views that this site skipped.
      channel.window.send_probe();
    }
  }
}

void Outbox::handle_interruption(SiteId peer) {
  for (auto& [receiver, channel] : channels_) {
    if (channel.destination.site == peer) {
      channel.window.handle_interruption();
    }
  }
}

}  // namespace neap::replication
