#include "program/salvage.h"

#include "base/codec.h"
#include "memory/record_key.h"
#include "program/shared_items.h"
#include "replication/shard_reset.h"

namespace neap {
namespace {

constexpr const char* kBarrierKey = "!salvage";

/// Repeats a dropped message if it may arrive twice: if it lists a name, or releases the chunks of a value or the
/// inputs of a program.
void resend_if_idempotent(Shard& shard, ShardId receiver, const ShardMessage& message) {
  if (const auto* registration = std::get_if<NameRegistration>(&message)) {
    shard.send_message(receiver, encode_shard_message(NameRegistration{.name = registration->name}));
  } else if (std::holds_alternative<ChunkDeletion>(message) || std::holds_alternative<ProgramEnd>(message)) {
    shard.send_message(receiver, encode_shard_message(message));
  }
}

std::optional<ItemFragment> extract_fragment(const ItemMessage* message, const View& view) {
  if (const auto* transfer = std::get_if<OwnershipTransfer>(message)) {
    return ItemFragment{transfer->item, FragmentValue{transfer->value, transfer->body}};
  }
  if (const auto* release = std::get_if<PermissionRelease>(message); release != nullptr && !release->deltas.empty()) {
    return ItemFragment{release->item, release->deltas};
  }
  // An emptied directory does not await the item, and may have had a newer value since.
  if (const auto* salvaged = std::get_if<SalvagedItem>(message);
      salvaged != nullptr && !view.recovery.emptied_catalog_shards.contains(salvaged->item.directory_shard)) {
    return ItemFragment{salvaged->item, FragmentValue{salvaged->value, salvaged->body}};
  }
  return std::nullopt;
}

/// Resets `items` and handles the dropped messages in `records`. Returns the fragments in both.
std::vector<ItemFragment> reset_shard(Shard& shard, ItemSpace& items, const RecordMap& records, const View& view) {
  std::vector<ItemFragment> fragments;
  if (const Message& marker = records.find(kResetMarkerKey)->second; !marker.header.empty()) {
    for (const auto& [receiver, message] : decode<DroppedMessages>(marker)) {
      resend_if_idempotent(shard, receiver, decode_shard_message(message));
    }
  }
  for (const auto& [key, value] : select_records(records, kDroppedPacketPrefix)) {
    const auto packet = decode<DroppedPacket>(value);
    for (const Message& message : packet.messages) {
      const ShardMessage content = decode_shard_message(message);
      resend_if_idempotent(shard, packet.receiver, content);
      if (std::optional<ItemFragment> fragment = extract_fragment(std::get_if<ItemMessage>(&content), view)) {
        fragments.emplace_back(*std::move(fragment)).packet = FragmentPacket{packet.receiver, packet.index};
      }
    }
  }
  std::ranges::move(items.get_salvager().reset_coherence(), std::back_inserter(fragments));
  return fragments;
}

/// A reset by a release with disk format 5 or older has saved none.
std::optional<ChannelCounts> read_channel_counts(const RecordMap& records) {
  const auto record = records.find(kChannelCountsKey);
  return record == records.end() ? std::nullopt : std::optional(decode<ChannelCounts>(record->second));
}

}  // namespace

std::vector<Mutation> salvage_work_shard(MemoryServices& services, Shard& shard, const RecordMap& records) {
  RecordJournal journal(shard);
  const TombstoneSet tombstones(journal, {});
  SharedItems items(services, shard, tombstones, records);
  for (const ItemFragment& fragment : reset_shard(shard, items.get_space(), records, services.membership.get_view())) {
    shard.send_message(fragment.item.directory_shard, encode_shard_message(fragment));
  }
  const std::optional<ChannelCounts> counts = read_channel_counts(records);
  for (ShardId catalog_shard = 1; catalog_shard <= kCatalogShardCount; ++catalog_shard) {
    if (counts) {
      shard.send_message(catalog_shard, encode_shard_message(*counts));
    }
    shard.send_message(catalog_shard, encode_shard_message(ItemMessage(SalvageEnd{})));
  }
  std::vector<Mutation> mutations;
  for (const auto& [key, value] : records) {
    mutations.push_back({Mutation::Kind::kErase, key});
  }
  return mutations;
}

SalvageBarrier::SalvageBarrier(RecordJournal& journal, ItemSpace& items, const RecordMap& records)
    : journal_(journal), items_(items), fragments_(journal, records) {
  if (const auto record = records.find(kBarrierKey); record != records.end()) {
    awaited_shards_ = decode<std::set<ShardId>>(record->second);
  }
}

void SalvageBarrier::await_shards(Shard& shard, const RecordMap& records, const View& view) {
  fragments_.erase_records();
  for (ItemFragment& fragment : reset_shard(shard, items_, records, view)) {
    fragments_.add_fragment(shard.get_id(), std::move(fragment));
  }
  if (std::optional<ChannelCounts> counts = read_channel_counts(records)) {
    fragments_.add_counts(shard.get_id(), *std::move(counts));
  }
  awaited_shards_.clear();
  for (const auto& [id, config] : view.shards) {
    if (config.kind == ShardKind::kDurable && config.reset_epoch > 0) {
      awaited_shards_.insert(id);
    }
  }
  update_state();
}

void SalvageBarrier::add_fragment(ShardId sender, ItemFragment fragment) {
  if (awaited_shards_.contains(sender)) {
    fragments_.add_fragment(sender, std::move(fragment));
  }
}

void SalvageBarrier::add_counts(ShardId sender, ChannelCounts counts) {
  if (awaited_shards_.contains(sender)) {
    fragments_.add_counts(sender, std::move(counts));
  }
}

void SalvageBarrier::remove_shard(ShardId shard) {
  awaited_shards_.erase(shard);
  update_state();
}

void SalvageBarrier::update_state() {
  if (!awaited_shards_.empty()) {
    return journal_.put_record(kBarrierKey, encode(awaited_shards_));
  }
  journal_.erase_record(kBarrierKey);
  fragments_.assemble_items(std::bind_front(&ItemSalvager::restore_item, &items_.get_salvager()));
  fragments_.erase_records();
  items_.handle_message(kNoShard, SalvageEnd{});
}

}  // namespace neap
