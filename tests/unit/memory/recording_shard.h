#pragma once

#include <gtest/gtest.h>

#include "memory/item_table.h"

namespace neap {

struct RecordingShard : Shard {
  ShardId get_id() const override { return 33; }
  ShardKind get_kind() const override { return ShardKind::kRecomputable; }
  void mark_changed() override {}
  void send_message(ShardId /*receiver*/, Message /*message*/) override {}
  void call_when_saved(Callback /*on_saved*/) override {}
  std::unique_ptr<StagedChanges> stage_changes(std::span<const Mutation> /*mutations*/,
                                               Callback /*on_staged*/) override {
    return nullptr;
  }

  void save_changes(ItemTable& table) {
    std::vector<Mutation> mutations;
    table.collect_changes(mutations);
    for (const Mutation& mutation : mutations) {
      EXPECT_LE(mutation.value.get_byte_count(), kMaxRecordBytes);
      if (mutation.kind == Mutation::Kind::kPut) {
        records[mutation.key] = mutation.value;
      } else {
        absl::erase_if(records, [&mutation](const auto& record) { return record.first.starts_with(mutation.key); });
      }
    }
  }

  RecordMap records;
};

}  // namespace neap
