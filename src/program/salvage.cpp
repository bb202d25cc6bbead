#include "program/salvage.h"

#include "base/codec.h"
#include "program/shared_items.h"
#include "replication/shard_reset.h"

namespace neap {
namespace {

constexpr const char* kBarrierKey = "!salvage";

}  // namespace

void resend_dropped_messages(Shard& shard, const RecordMap& records) {
  const Message& marker = records.find(kResetMarkerKey)->second;
  if (marker.header.empty()) {
    return;  // An earlier release has written it.
  }
  for (const auto& [receiver, message] : decode<DroppedMessages>(marker)) {
    const ShardMessage content = decode_shard_message(message);
    if (const auto* registration = std::get_if<NameRegistration>(&content)) {
      shard.send_message(receiver, encode_shard_message(NameRegistration{.name = registration->name}));
    } else if (std::holds_alternative<ChunkDeletion>(content) || std::holds_alternative<ProgramEnd>(content)) {
      shard.send_message(receiver, message);
    }
  }
}

std::vector<Mutation> salvage_work_shard(MemoryServices& services, Shard& shard, const RecordMap& records) {
  resend_dropped_messages(shard, records);
  RecordJournal journal(shard);
  const TombstoneSet tombstones(journal, {});
  SharedItems(services, shard, tombstones, records).get_space().get_salvager().reset_coherence();
  for (ShardId catalog_shard = 1; catalog_shard <= kCatalogShardCount; ++catalog_shard) {
    shard.send_message(catalog_shard, encode_shard_message(ItemMessage(SalvageEnd{})));
  }
  std::vector<Mutation> mutations;
  for (const auto& [key, value] : records) {
    mutations.push_back({Mutation::Kind::kErase, key});
  }
  return mutations;
}

SalvageBarrier::SalvageBarrier(RecordJournal& journal, const RecordMap& records) : journal_(journal) {
  if (const auto record = records.find(kBarrierKey); record != records.end()) {
    awaited_shards_ = decode<std::set<ShardId>>(record->second);
  }
}

void SalvageBarrier::await_shards(const View& view) {
  awaited_shards_.clear();
  for (const auto& [shard, config] : view.shards) {
    if (config.kind == ShardKind::kDurable && config.reset_epoch > 0) {
      awaited_shards_.insert(shard);
    }
  }
  save_record();
}

void SalvageBarrier::remove_shard(ShardId shard) {
  awaited_shards_.erase(shard);
  save_record();
}

void SalvageBarrier::save_record() {
  if (is_complete()) {
    journal_.erase_record(kBarrierKey);
  } else {
    journal_.put_record(kBarrierKey, encode(awaited_shards_));
  }
}

}  // namespace neap
