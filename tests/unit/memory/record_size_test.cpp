// No sequence of accesses may make a record larger than replication accepts.
#include <gtest/gtest.h>

#include "memory/item_table.h"

namespace neap {
namespace {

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

TEST(RecordSize, LargeParkedMessagesAreRestoredInOrderAndErased) {
  constexpr ShardId kMessageCount = 300;
  RecordingShard shard;
  ItemTable table(shard, "i", {});
  Item& item = table.insert_item({});
  const Message payload{.header = Buffer::allocate(size_t{1} << 20U)};
  for (ShardId origin = 0; origin < kMessageCount; ++origin) {
    item.parked_messages.push_back({.origin = origin, .content = payload});
  }
  table.mark_changed(item, ItemTable::kAllParts);
  shard.save_changes(table);
  const auto restored = ItemTable(shard, "i", shard.records).insert_item({}).parked_messages;
  EXPECT_EQ(restored.size(), kMessageCount);
  EXPECT_TRUE(std::ranges::is_sorted(restored, {}, &OwnerMessage::origin));

  item.parked_messages.clear();
  table.mark_changed(item, ItemTable::kParked);
  shard.save_changes(table);
  EXPECT_EQ(shard.records.size(), 1);
}

TEST(RecordSize, ScatteredReadsLeaveBoundedMarksThatStillDetectARace) {
  DepthMarks marks;
  marks.record_access(1, {{}, AccessMode::kRead, 0, 1}, {.depth = 9, .frame_tag = 1});
  for (uint32_t offset = 2; offset < 5'000'000; offset += 2) {
    marks.record_access(1, {{}, AccessMode::kRead, offset, offset + 1}, {.depth = 2, .frame_tag = 3});
  }
  EXPECT_LT(encode(marks).get_byte_count(), size_t{60} << 20U);
  EXPECT_TRUE(marks.find_race(1, {{}, AccessMode::kWriteRange, 0, 1}, {.depth = 9, .frame_tag = 5}));
  EXPECT_FALSE(marks.find_race(1, {{}, AccessMode::kWrite}, {.depth = 10, .frame_tag = 5}));
}

}  // namespace
}  // namespace neap
