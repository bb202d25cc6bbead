#include "program/fragment_table.h"

#include <gtest/gtest.h>

#include "recording_shard.h"

namespace neap {
namespace {

/// Shards kOwner and kPeer have each sent the packets 0 and 1 to the other, and received only packet 0.
class FragmentTableTest : public testing::Test {
 protected:
  static constexpr ShardId kOwner = 40;
  static constexpr ShardId kPeer = 41;
  static constexpr ShardId kLostShard = 42;

  FragmentTableTest() {
    table.add_counts(kOwner, {0, {{kPeer, 2}}, {{kPeer, 1}}});
    table.add_counts(kPeer, {0, {{kOwner, 2}}, {{kOwner, 1}}});
  }

  void add_value(std::vector<ShardId> holders, std::optional<FragmentPacket> packet = {}) {
    const FragmentValue value{{}, Buffer::copy_from(std::string("....")), Permission::kWriteRange, std::move(holders)};
    table.add_fragment(kOwner, {{}, value, packet});
  }

  void add_delta(ShardId origin, uint32_t offset, std::optional<FragmentPacket> packet = {}) {
    DeltaSet deltas;
    deltas.add_delta({.mode = AccessMode::kWriteRange, .offset = offset, .data = Buffer::copy_from(std::string("x"))},
                     {});
    table.add_fragment(origin, {{}, deltas, packet});
  }

  /// Uses only the table's records, as after a failover.
  std::string assemble_value() {
    std::vector<Mutation> mutations;
    journal.collect_changes(mutations);
    RecordMap records;
    for (const Mutation& mutation : mutations) {
      records[mutation.key] = mutation.value;
    }
    std::string text = "lost";
    FragmentTable(journal, records)
        .assemble_items([&text](const ItemId&, const FragmentValue& value, const DeltaSet& deltas) {
          text = deltas.apply_to(value.body, value.delta_mode).as_string_view();
        });
    return text;
  }

  RecordingShard shard;
  RecordJournal journal{shard};
  FragmentTable table{journal, {}};
};

TEST_F(FragmentTableTest, RestoresAnUndeliveredValue) {
  add_value({}, FragmentPacket{kPeer, 1});
  EXPECT_EQ(assemble_value(), "....");
}

TEST_F(FragmentTableTest, IgnoresAValueThatMayHaveBeenDelivered) {
  add_value({}, FragmentPacket{kPeer, 0});
  add_value({}, FragmentPacket{kLostShard, 1});
  EXPECT_EQ(assemble_value(), "lost");
}

TEST_F(FragmentTableTest, IgnoresCountsOfAnotherReset) {
  table.add_counts(kPeer, {7, {{kOwner, 2}}, {}});
  add_value({}, FragmentPacket{kPeer, 1});
  EXPECT_EQ(assemble_value(), "lost");
}

TEST_F(FragmentTableTest, MergesHeldAndUndeliveredDeltas) {
  add_value({kPeer});
  add_delta(kOwner, 0);
  add_delta(kPeer, 1);
  add_delta(kPeer, 2, FragmentPacket{kOwner, 0});
  add_delta(kPeer, 3, FragmentPacket{kOwner, 1});
  EXPECT_EQ(assemble_value(), "xx.x");
}

TEST_F(FragmentTableTest, NeedsEveryHolderOfDeltas) {
  add_value({kPeer, kLostShard});
  EXPECT_EQ(assemble_value(), "lost");
}

TEST_F(FragmentTableTest, IgnoresAHolderThatPredatesItsRelease) {
  table.add_counts(kPeer, {});
  add_value({kPeer});
  add_delta(kPeer, 0);
  EXPECT_EQ(assemble_value(), "lost");
}

}  // namespace
}  // namespace neap
