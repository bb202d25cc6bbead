#include <gmock/gmock.h>

#include <random>

#include "checkpoint/holder_selection.h"
#include "checkpoint/object_blocks.h"

namespace neap::checkpoint {
namespace {

Buffer make_buffer(size_t size) {
  std::string text(size, 0);
  std::ranges::generate(text, std::minstd_rand(size));
  Buffer buffer = Buffer::copy_from(text);
  buffer.add_checksums();
  return buffer;
}

TEST(ObjectBlocks, JoinRestoresBuffersOfEverySize) {
  Message object{make_buffer(70'000)};
  for (const size_t size : {0, 8, 65'535, 65'536, 1 << 20, (2 << 20) + 1}) {
    object.attachments.insert(object.attachments.end(), 20, make_buffer(size));
  }
  BlockMap blocks;
  const BlockId root = split_object(object, blocks);
  const Message joined = join_object(decode_index(blocks.at(root)), blocks);
  EXPECT_TRUE(joined == object);
  EXPECT_TRUE(joined.is_intact());
  // The root, the header, two blocks of small buffers, and one set of slices for each large size.
  EXPECT_EQ(blocks.size(), 1 + 1 + 2 + (1 + 1 + 3));
}

TEST(ObjectBlocks, DamageInASmallBufferReachesItsBlock) {
  Message object{make_buffer(10), {make_buffer(2000)}};
  object.attachments[0].get_mutable_data()[5] ^= std::byte{1};
  BlockMap blocks;
  const BlockId root = split_object(object, blocks);
  EXPECT_FALSE(blocks.at(decode_index(blocks.at(root)).blocks.at(0)).is_intact());
}

/// Site 1 is the primary and site 2 the backup.
std::vector<SiteId> select_holders(const std::vector<std::pair<Address, std::string>>& addresses_and_zones) {
  View view;
  for (const auto& [address, zone] : addresses_and_zones) {
    const SiteId site = view.sites.size() + 1;
    view.sites[site] = {.process = {site}, .address = address, .zone = zone};
  }
  view.shards[40] = {.primary = {1}, .backup = {2}};
  std::vector<SiteId> holders;
  while (holders.size() < StoredObject::kCopyCount) {
    holders.push_back(select_holder(view, 40, 1, holders, {holders.begin(), holders.end()}));
  }
  return holders;
}

TEST(HolderSelection, UsesThreeHostsAndTwoZonesWhereThePoolHasThem) {
  using testing::ElementsAre;
  EXPECT_THAT(select_holders({{"a:1", "x"}, {"b:1", "x"}, {"c:1", "x"}, {"d:1", "y"}}), ElementsAre(1, 2, 4));
  EXPECT_THAT(select_holders({{"a:1", "x"}, {"b:1", "y"}, {"c:1", "x"}, {"d:1", "z"}}), ElementsAre(1, 2, 3));
  EXPECT_THAT(select_holders({{"a:1", ""}, {"a:2", ""}, {"b:1", ""}, {"b:2", ""}, {"c:1", ""}}), ElementsAre(1, 3, 5));
  EXPECT_THAT(select_holders({{"a:1", ""}, {"a:2", ""}}), ElementsAre(1, 2, kNoSite));
}

}  // namespace
}  // namespace neap::checkpoint
