#include "faults/stored_records.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "catalog/event_history.h"
#include "memory/item_table.h"
#include "memory/record_key.h"
#include "program/shard_messages.h"
#include "replication/record_key.h"

namespace neap::faults {
namespace {

/// Returns the id in the key of any part of an item entry.
std::optional<ItemId> parse_item_key(std::string_view key) {
  constexpr size_t kTableOffset = 1 + sizeof(AttemptId);
  if (key.starts_with('s')) {
    return read_key_part<ItemId>(key, 1);
  }
  if (key.starts_with('a') && key.at(kTableOffset) == 'i') {
    return read_key_part<ItemId>(key, kTableOffset + 1);
  }
  return std::nullopt;
}

/// A name that a program has used keeps its entry in the name table, and its directory entry.
std::string describe_shared_item(const ItemId& id, std::string_view key, const Message& value) {
  if (id.kind != ItemKind::kNamed || key.back() != ItemTable::kState) {
    return "a part of " + describe_item(id);
  }
  if (!value.is_intact()) {
    return "an unrepaired state of " + describe_item(id);
  }
  const auto state = decode<ItemState>(value);
  if (!state.is_owned || !state.holders.empty() || !state.awaited_releases.empty()) {
    return "a copy of " + describe_item(id);
  }
  if (!state.queue.empty()) {
    return "a request for " + describe_item(id);
  }
  return state.marks.empty() ? "" : "depth marks of " + describe_item(id);
}

/// Returns the keys of the submit times, timings and incarnations that belong to the events in `shard`.
std::set<std::string> list_event_detail_keys(const ReplicaManager& replicas, ShardId shard) {
  std::set<std::string> keys;
  replicas.scan_records(shard, "hf", [&](std::string_view key, const Message& value) {
    if (!value.is_intact() || decode<catalog::Event>(value).kind == catalog::EventKind::kSiteJoined) {
      keys.insert(fmt::format("hj{}", key));
    }
  });
  replicas.scan_records(shard, "he", [&](std::string_view /*key*/, const Message& value) {
    for (const char* prefix : {"ht", "hw"}) {
      if (!value.is_intact()) {  // A damaged event may be that of any program.
        replicas.scan_records(shard, prefix, [&](std::string_view key, const Message& /*value*/) {
          keys.insert(fmt::format("{}{}", prefix, key));
        });
      } else if (const auto event = decode<catalog::Event>(value); event.kind == catalog::EventKind::kProgramEnded) {
        keys.insert(make_record_key(prefix, event.program.value().program));
      }
    }
  });
  return keys;
}

std::string describe_leak(std::string_view key, const Message& value) {
  // Channel counters, tombstones, the write history, the name table, the usage, and the event history without its
  // progress.
  for (const std::string_view prefix :
       {"\xffr", "\xffs", "\xffv", "t", "w", "f", "n", "he", "hf", "hh", "hi", "hr", "hs"}) {
    if (key.starts_with(prefix)) {
      return "";
    }
  }
  switch (key.front()) {
    case 's':
      return describe_shared_item(*parse_item_key(key), key, value);
    case 'a':
      return "frames or items of program " + format_uid(read_key_part<AttemptId>(key, 1).program);
    case kReservedKeyByte:
      return "a channel message";
    default:
      return fmt::format("a record with the key prefix '{}'", key.front());
  }
}

}  // namespace

void scan_item_states(
    const ReplicaManager& replicas, ShardId shard,
    const std::function<void(std::string_view key, const ItemId& id, const ItemState& state)>& visitor) {
  replicas.scan_records(shard, "", [&visitor](std::string_view key, const Message& value) {
    if (const auto id = parse_item_key(key); id && key.back() == ItemTable::kState && value.is_intact()) {
      visitor(key, *id, decode<ItemState>(value));
    }
  });
}

std::string find_leaked_record(const ReplicaManager& replicas, ShardId shard) {
  const std::set<std::string> event_detail_keys = list_event_detail_keys(replicas, shard);
  std::string leak;
  replicas.scan_records(shard, "", [&](std::string_view key, const Message& value) {
    if (leak.empty() && !event_detail_keys.contains(std::string(key))) {
      leak = describe_leak(key, value);
    }
  });
  return leak;
}

std::optional<replication::LogPosition> read_disk_position(const SimulatedDisk& disk, ShardId shard) {
  const auto record = disk.records.find(replication::make_key("replica/", shard) + 'p');
  return record == disk.records.end() ? std::nullopt : decode<std::optional<replication::LogPosition>>(record->second);
}

SiteRecord read_disk_record(const SimulatedDisk& disk) {
  const auto record = disk.records.find("membership/site");
  return record == disk.records.end() ? SiteRecord{} : decode<SiteRecord>(record->second);
}

}  // namespace neap::faults
