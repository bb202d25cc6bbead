#pragma once

#include "dataflow/shard_messages.h"
#include "memory/item_space.h"

namespace neap {

/// A shard's space of named items and inputs. Its messages belong to no attempt.
class SharedItems : private ItemSpaceHost {
 public:
  SharedItems(MemoryServices& services, Shard& shard, const RecordMap& records)
      : shard_(shard), space_(services, shard, *this, "s", records) {}

  ItemSpace& get_space() { return space_; }

 private:
  void send_item_message(ShardId receiver, ItemMessage message) override {
    shard_.send_message(receiver, encode_shard_message(std::move(message)));
  }

  Shard& shard_;
  ItemSpace space_;
};

}  // namespace neap
