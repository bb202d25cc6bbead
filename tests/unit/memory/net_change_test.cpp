// A shard with no backup cuts no batch for as long as its programs run, so its tables may keep only net changes.
#include <malloc.h>

#include "execution/frames/anchor_table.h"
#include "recording_shard.h"

namespace neap {
namespace {

size_t count_heap_bytes() {
  const auto heap = ::mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(NetChanges, ItemsThatEndBetweenTwoBatchesTakeNoMemory) {
  RecordingShard shard;
  ItemTable table(shard, "i", {});
  table.mark_changed(table.insert_item({}), ItemTable::kState);
  const size_t initial_bytes = count_heap_bytes();
  for (uint64_t count = 1; count < 200'000; ++count) {
    for (const uint64_t index : {count, uint64_t{1}}) {
      Item& item = table.insert_item({.index = index});
      table.mark_changed(item, ItemTable::kState);
      table.erase_item(item);
    }
  }
  EXPECT_LT(count_heap_bytes(), initial_bytes + 1'000'000);
  shard.save_changes(table);
  EXPECT_EQ(shard.records.size(), 1);
}

TEST(NetChanges, OnlyAnAnchorWithARecordIsErased) {
  RecordingShard shard;
  AnchorTable table(shard, "k", {});
  const auto fire_frame = [&table](const ItemId& anchor) {
    table.add_waiting_frame(anchor, {});
    table.mark_fired(anchor, {}, 0, 0);
  };
  std::vector<Mutation> mutations;
  fire_frame({});
  table.collect_changes(mutations);
  for (uint64_t count = 0; count < 20; ++count) {
    table.take_anchor({.index = count % 10});
    fire_frame({.index = count % 10});
    table.take_anchor({.index = count % 10});
  }
  table.collect_changes(mutations);
  ASSERT_EQ(mutations.size(), 2);
  EXPECT_EQ(mutations[1].kind, Mutation::Kind::kErase);
  EXPECT_EQ(mutations[1].key, mutations[0].key);
}

}  // namespace
}  // namespace neap
