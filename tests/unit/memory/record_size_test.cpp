// No sequence of accesses may make a record larger than replication accepts.
#include "memory/release_messages.h"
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

  // No frame has read byte 1.
  const auto false_race = marks.find_race(1, {{}, AccessMode::kWriteRange, 1, 2}, {.depth = 9, .frame_tag = 5});
  ASSERT_TRUE(false_race);
  EXPECT_NE(describe_race(*false_race, {}, {}).find("exceeds the limit of 2097152"), std::string::npos);
}

TEST(RecordSize, ReleaseOfTheMostRangeWritesFitsItsMessages) {
  constexpr uint32_t kRangeBytes = abi::kMaxItemBytes / DeltaSet::kMaxRangeCount;
  const Buffer data = Buffer::copy_from(std::string(kRangeBytes, 'x'));
  PermissionRelease release;
  for (uint32_t offset = 0; offset < abi::kMaxItemBytes; offset += kRangeBytes) {
    const Accessor accessor{.depth = 1 + offset / kRangeBytes % 2};
    release.deltas.add_delta({.offset = offset, .data = data}, accessor);
    release.marks.record_access(1, {{}, AccessMode::kWriteRange, offset, offset + kRangeBytes}, accessor);
  }
  size_t total_bytes = 0;
  for (const ItemMessage& message : split_release(std::move(release))) {
    const size_t byte_count = encode(message).get_byte_count();
    EXPECT_LT(byte_count, kMaxRecordBytes);
    total_bytes += byte_count;
  }
  EXPECT_GT(total_bytes, kMaxRecordBytes);
}

}  // namespace
}  // namespace neap
