#include "replication/inbox.h"

#include "base/codec.h"
#include "parameters/replication.h"
#include "replication/record_key.h"

namespace neap::replication {
namespace {

/// Followed by the sender. The value is the count of packets delivered.
constexpr std::string_view kReceivedCountPrefix = "\xffr";
static_assert(kReceivedCountPrefix.starts_with(kReservedKeyByte));
constexpr Duration kMaxReceiptDelay = std::chrono::milliseconds(700);
constexpr size_t kMaxDelayedBytes = kWindowBytes / 8;

}  // namespace

Inbox::Inbox(const ShardContext& context, const ReplicaStore& store, StagingTable& stagings, const Borrower& borrower,
             Callback on_staged)
    : context_(context),
      stagings_(stagings),
      borrower_(borrower),
      on_staged_(std::move(on_staged)),
      receipt_timer_(context.get_platform().loop) {
  for (const auto& [sender, count] : read_counts(store)) {
    channels_[sender].window.received_count = count;
    drop_if_lost(sender);
  }
}

std::map<ShardId, uint64_t> Inbox::read_counts(const ReplicaStore& store) {
  std::map<ShardId, uint64_t> counts;
  store.scan_prefix(kReceivedCountPrefix, [&counts](std::string_view key, const Message& value) {
    counts[parse_key_number<ShardId>(key)] = decode<uint64_t>(value);
  });
  return counts;
}

void Inbox::trace_transfer(SiteId source, const ChannelSegment& segment, Channel& channel) const {
  Platform& platform = context_.get_platform();
  const Duration offset = platform.loop.get_time().time_since_epoch() - Duration(segment.send_time_ns);
  channel.min_clock_offset = source == channel.source ? std::min(channel.min_clock_offset, offset) : offset;
  platform.trace.add_count("segment_count");
  platform.trace.add_time("segment_queueing_ns", offset - channel.min_clock_offset);
}

void Inbox::deliver_segment(SiteId source, const ChannelSegment& segment, StateMachine& state_machine) {
  if (context_.get_view().is_shard_lost(segment.sender)) {
    return;
  }
  Channel& channel = channels_[segment.sender];
  trace_transfer(source, segment, channel);
  channel.source = source;
  const auto packets = channel.window.accept_entries(segment.segment);
  if (packets.empty()) {
    send_receipt(source, segment.sender, channel.window.answer_segment(segment.segment));
  }
  for (const Message& packet : packets) {
    accept_packet(channel, packet);
  }
  deliver_packets(segment.sender, channel, state_machine);
}

void Inbox::accept_packet(Channel& channel, const Message& contents) noexcept {
  Packet& packet = channel.waiting_packets.emplace_back(
      Packet{decode<PacketContents>(contents).messages, contents.get_byte_count()});
  ++waiting_packet_count_;
  std::vector<Buffer> bodies;
  size_t body_bytes = 0;
  for (const Message& message : packet.messages) {
    for (const Buffer& body : message.attachments) {
      if (!borrower_.is_offered(body)) {
        body_bytes += bodies.emplace_back(body).size();
      }
    }
  }
  if (body_bytes >= context_.get_platform().limits->min_staged_packet_bytes) {
    packet.is_staging = true;
    packet.staging = stagings_.add_staging(std::move(bodies), BodyPriority::kUrgent, [this, &packet] {
      packet.is_staging = false;
      on_staged_();
    });
    context_.get_platform().reach_fault_point("replication.packet_staging_started");
  }
}

void Inbox::resume_channels(StateMachine& state_machine) {
  for (auto& [sender, channel] : channels_) {
    if (!channel.waiting_packets.empty()) {
      deliver_packets(sender, channel, state_machine);
    }
  }
}

void Inbox::deliver_packets(ShardId sender, Channel& channel, StateMachine& state_machine) noexcept {
  for (; !channel.waiting_packets.empty() && !context_.get_view().is_shard_lost(sender);
       channel.waiting_packets.pop_front()) {
    Packet& packet = channel.waiting_packets.front();
    if (packet.is_staging) {
      break;
    }
    if (!std::ranges::all_of(packet.messages, std::bind_front(&StateMachine::can_handle_message, &state_machine))) {
      context_.get_platform().reach_fault_point("replication.delivery_paused");
      break;
    }
    --waiting_packet_count_;
    uncollected_bytes_ += packet.byte_count;
    channel.bytes_since_receipt += packet.byte_count;
    if (packet.staging) {
      uncollected_stagings_.push_back(std::move(packet.staging));
    }
    for (const Message& message : packet.messages) {
      ++context_.get_counters().delivered_message_count;
      state_machine.handle_message(sender, message);
    }
    context_.get_platform().reach_fault_point("replication.packet_delivered");
  }
  if (channel.get_delivered_count() > channel.window.acknowledged_count) {
    changed_senders_.insert(sender);
  }
}

void Inbox::drop_if_lost(ShardId sender) {
  if (channels_.contains(sender) && context_.get_view().is_shard_lost(sender)) {
    waiting_packet_count_ -= channels_.extract(sender).mapped().waiting_packets.size();
    changed_senders_.insert(sender);
  }
}

std::vector<Inbox::ReceivedCount> Inbox::collect_changes(std::vector<Mutation>& mutations) {
  uncollected_bytes_ = 0;
  uncollected_stagings_.clear();
  std::vector<ReceivedCount> counts;
  for (const ShardId sender : std::exchange(changed_senders_, {})) {
    std::string key = make_key(kReceivedCountPrefix, sender);
    if (const auto entry = channels_.find(sender); entry != channels_.end()) {
      counts.push_back({sender, entry->second.get_delivered_count()});
      mutations.push_back({Mutation::Kind::kPut, std::move(key), encode(counts.back().packet_count)});
    } else {
      mutations.push_back({Mutation::Kind::kErase, std::move(key)});
    }
  }
  return counts;
}

void Inbox::acknowledge_counts(const std::vector<ReceivedCount>& counts) {
  for (const auto& [sender, packet_count] : counts) {
    if (const auto entry = channels_.find(sender); entry != channels_.end()) {
      Channel& channel = entry->second;
      channel.window.acknowledged_count = packet_count;
      delayed_senders_.insert(sender);
      if (channel.bytes_since_receipt > kMaxDelayedBytes) {
        send_delayed_receipts();
      } else if (!receipt_timer_.is_pending()) {
        receipt_timer_.start(std::min(context_.get_platform().dilate_time(parameters::receipt_delay), kMaxReceiptDelay),
                             [this] { send_delayed_receipts(); });
      }
    }
  }
}

void Inbox::send_delayed_receipts() {
  for (const ShardId sender : std::exchange(delayed_senders_, {})) {
    if (const auto entry = channels_.find(sender); entry != channels_.end()) {
      Channel& channel = entry->second;
      if (channel.window.acknowledged_count == channel.window.received_count) {
        channel.bytes_since_receipt = 0;
      }
      send_receipt(channel.source, sender, channel.window.make_receipt());
    }
  }
}

void Inbox::send_receipt(SiteId source, ShardId sender, const Receipt& receipt) const {
  context_.send_payload(source, sender, Priority::kControl, ChannelReceipt{context_.get_id(), receipt});
}

}  // namespace neap::replication
