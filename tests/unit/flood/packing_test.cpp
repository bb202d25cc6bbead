#include "model/packing.h"

#include <bit>
#include <limits>
#include <random>

#include "fixtures.h"
#include "model/halo_packing.h"
#include "model/packed_raster.h"
#include "model/units.h"

namespace flood {
namespace {

/// Returns the packed size.
size_t expect_exact_round_trip(const std::vector<float>& values, size_t row_length = 1) {
  const std::vector<std::byte> bytes = pack_raster(values, row_length);
  std::vector<float> unpacked(values.size(), 7);
  RasterUnpacker(bytes, row_length).unpack_rows(unpacked);
  for (size_t index = 0; index < values.size(); ++index) {
    EXPECT_EQ(std::bit_cast<uint32_t>(unpacked[index]), std::bit_cast<uint32_t>(values[index])) << index;
  }
  return bytes.size();
}

TEST(PackingTest, RowsOfEveryLengthAndWidthRoundTrip) {
  std::mt19937 generator(GTEST_FLAG_GET(random_seed));
  std::vector<std::vector<uint32_t>> rows(300);
  WordPacker packer;
  for (size_t length = 0; length < rows.size(); ++length) {
    for (size_t index = 0; index < length; ++index) {
      rows[length].push_back(uint64_t{generator()} >> (length % 2 == 0 ? generator() % 40 : length % 3 * 16));
    }
    packer.pack_words(rows[length].data(), length);
  }
  const PackedBytes packed = packer.finish_sequence();
  const std::vector<std::byte> bytes(packed.begin(), packed.end());
  WordUnpacker unpacker(bytes);
  for (std::vector<uint32_t>& expected : rows) {
    constexpr uint32_t kSentinel = 0xabcdef;
    expected.push_back(kSentinel);
    std::vector<uint32_t> row(expected.size(), kSentinel);
    unpacker.unpack_words(row.data(), row.size() - 1);
    EXPECT_EQ(row, expected);
  }
}

TEST(PackingTest, HalosRoundTripAndSmallChangesShrink) {
  std::mt19937 generator(GTEST_FLAG_GET(random_seed));
  const Box box{{0, 17}, {0, 96}};
  std::vector<Word> expected(get_halo_word_count(box));
  std::vector<Word> item;
  WordPacker packer;
  for (const Word change_mask : {~0U, 63U, 0U, ~0U, 63U}) {
    SentHalo sent;
    sent.assign_box(box);
    for (size_t index = 0; index < expected.size(); ++index) {
      sent.words[index] = (generator() & change_mask) << (index < box.get_cell_count() ? 0 : kDischargeZeroBitCount);
      expected[index] += sent.words[index];
    }
    const std::array packed = {PackedHalo{}, PackedHalo{box, box, !item.empty(), pack_halo(sent, packer)}};
    EXPECT_EQ(packed[1].planes.size() < expected.size(), change_mask <= 63);
    const std::vector<Word> old_item = std::exchange(item, std::vector<Word>(2 * expected.size(), 7));
    const auto [halos, state_words] = unpack_halos(packed, old_item, item);
    ASSERT_EQ(halos.size(), 1);
    EXPECT_EQ(std::vector(halos[0].words, halos[0].words + expected.size()), expected);
    EXPECT_EQ(get_state_words(item).data(), state_words.data());
  }
}

TEST(PackingTest, RastersRoundTripAndShrink) {
  EXPECT_EQ(expect_exact_round_trip(std::vector<float>(100)), 0);
  expect_exact_round_trip({0, -0.0F});
  expect_exact_round_trip({200, 0, 200, kLayerResolutionM});
  expect_exact_round_trip({kOutsideBed, 1.0F / 3, kWallBed, std::numeric_limits<float>::quiet_NaN(), 1e-40F});
  expect_exact_round_trip({0, 0.125, 32767, 14705}, 2);
  expect_exact_round_trip({0, 32768, 2592000, 1}, 2);
  std::vector<float> depths_m(1000);
  for (size_t index = 0; index < depths_m.size(); ++index) {
    depths_m[index] = static_cast<float>(5000 + index % 97) * kLayerResolutionM;
  }
  EXPECT_LT(expect_exact_round_trip(depths_m, 125), 1500);
}

}  // namespace
}  // namespace flood
