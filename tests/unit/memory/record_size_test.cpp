// No sequence of accesses may make a record larger than replication accepts.
#include "recording_shard.h"

namespace neap {
namespace {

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
