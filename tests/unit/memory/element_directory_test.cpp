#include "memory/element_directory.h"

#include <gtest/gtest.h>

#include <map>

namespace neap {
namespace {

constexpr ShardId kCreator = 40;

ItemId make_element(uint64_t index) { return {1, 2, index, ItemKind::kElement, kCreator}; }

TEST(ElementDirectory, SmallCollectionsAndSingleItemsStayWithTheirCreator) {
  const ElementDirectory directory{64, {50, 51, 52}};
  EXPECT_EQ(directory.find_shard(make_element(255)), kCreator);
  EXPECT_NE(directory.find_shard(make_element(256)), kCreator);
  EXPECT_NE(directory.find_shard(make_element(UINT64_MAX)), kCreator);
  EXPECT_EQ(directory.find_shard({1, 2, 256, ItemKind::kSingle, kCreator}), kCreator);
  EXPECT_EQ(ElementDirectory().find_shard(make_element(256)), kCreator);
}

TEST(ElementDirectory, AMillionElementsFormFewBlocksAndEqualShares) {
  const ElementDirectory directory{64, {50, 51, 52, 53}};
  std::map<ShardId, int> element_counts;
  int block_count = 0;
  for (uint64_t index = 1; index <= 1'000'000; ++index) {
    const ShardId shard = directory.find_shard(make_element(index));
    ++element_counts[shard];
    block_count += shard != directory.find_shard(make_element(index - 1)) ? 1 : 0;
  }
  EXPECT_LT(block_count, 2000);
  for (const ShardId shard : directory.shards) {
    EXPECT_NEAR(element_counts[shard], 250'000, 5000);
  }
}

}  // namespace
}  // namespace neap
