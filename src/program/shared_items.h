#pragma once

#include "membership/program_homes.h"
#include "memory/item_space.h"
#include "program/shard_messages.h"
#include "program/tombstone_set.h"

namespace neap {

/// A shard's space of named items and inputs. Its messages belong to no attempt.
class SharedItems : private ItemSpaceHost {
 public:
  static constexpr const char* kKeyPrefix = "s";

  SharedItems(MemoryServices& services, Shard& shard, const TombstoneSet& tombstones, const RecordMap& records)
      : membership_(services.membership),
        shard_(shard),
        tombstones_(tombstones),
        space_(services, shard, *this, kKeyPrefix, records) {}

  ItemSpace& get_space() { return space_; }
  /// Returns whether a message has been sent since record_batch().
  bool has_uncollected_message() const { return has_uncollected_message_; }
  void record_batch() { has_uncollected_message_ = false; }

 private:
  void send_item_message(ShardId receiver, ItemMessage message) override {
    shard_.send_message(receiver, encode_shard_message(std::move(message)));
    has_uncollected_message_ = true;
  }

  ShardId find_directory(const ItemId& item) const override {
    return item.kind == ItemKind::kInput
               ? follow_relocation(membership_.get_view(), {item.high, item.low}, item.directory_shard)
               : item.directory_shard;
  }

  /// Only durable programs mark shared items, with another tag in each attempt.
  bool has_program_ended(uint64_t program_tag) const override { return tombstones_.contains_program_tag(program_tag); }

  bool has_uncollected_message_ = false;
  const Membership& membership_;
  Shard& shard_;
  const TombstoneSet& tombstones_;
  ItemSpace space_;
};

}  // namespace neap
