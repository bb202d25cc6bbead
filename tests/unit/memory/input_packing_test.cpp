#include "memory/input_packing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace neap {
namespace {

constexpr size_t kRowLength = 301;

ItemId make_input_id(std::string_view key = "tile") { return make_input_item_id({1, 2}, key); }

/// Returns a smooth raster of floats between a header and a trailer that is no whole word.
std::string make_raster_value() {
  std::string value = "a header";
  for (size_t row = 0; row < 250; ++row) {
    for (size_t column = 0; column < kRowLength; ++column) {
      const float level = 300 + std::sin(static_cast<float>(row) / 40) * std::cos(static_cast<float>(column) / 30);
      value.append(reinterpret_cast<const char*>(&level), sizeof level);
    }
  }
  return value + "end";
}

TEST(InputPacking, RestoresTheValueWithAnyRowLength) {
  for (const std::string& value : {make_raster_value(), std::string(8192, '\0'), std::string(131073, '\xff')}) {
    for (const size_t row_length : {size_t{1}, size_t{7}, kRowLength, SIZE_MAX}) {
      const Buffer body = pack_input(value, row_length).value();
      EXPECT_TRUE(is_packed_input(make_input_id(), body));
      EXPECT_TRUE(unpack_input(body).value().as_string_view() == value) << row_length;
    }
  }
}

TEST(InputPacking, ReducesASmoothRasterToAQuarter) {
  const std::string value = make_raster_value();
  EXPECT_LT(pack_input(value, kRowLength).value().size(), value.size() / 4);
}

TEST(InputPacking, LeavesOtherValuesUnpacked) {
  std::string noise(100'000, '\0');
  std::ranges::generate(noise, std::mt19937(1));
  EXPECT_FALSE(pack_input(noise, kRowLength));
  EXPECT_FALSE(pack_input(make_raster_value(), 0));
  EXPECT_FALSE(pack_input("", kRowLength));
  EXPECT_FALSE(pack_input(std::string(kMaxPackedInputBytes + 1, '\0'), kRowLength));
}

// The client refuses a value that has the tag, so that no task gets other bytes than were submitted.
TEST(InputPacking, APackedBodyIsRecognizedInEveryInputAndInNoOtherItem) {
  const Buffer body = pack_input(make_raster_value(), kRowLength).value();
  EXPECT_TRUE(is_packed_input(make_input_item_id({1, 3}, "other"), body));
  EXPECT_FALSE(is_packed_input(make_named_item_id("tile"), body));
  EXPECT_TRUE(has_packing_tag(body.as_string_view()));
  EXPECT_FALSE(has_packing_tag(make_raster_value()));
}

TEST(InputPacking, ADamagedBodyNeverGivesAnotherValue) {
  const std::string value = make_raster_value();
  const Buffer body = pack_input(value, kRowLength).value();
  size_t rejected_count = 0;
  for (size_t offset = sizeof(Uid); offset < body.size(); offset += offset < 64 ? 1 : 997) {
    Buffer damaged = Buffer::copy_from(body.as_span());
    damaged.get_mutable_data()[offset] ^= std::byte{4};
    const std::optional<Buffer> result = unpack_input(damaged);
    EXPECT_TRUE(!result || result->as_string_view() == value) << offset;
    rejected_count += result ? 0 : 1;
  }
  EXPECT_GT(rejected_count, 50U);
}

}  // namespace
}  // namespace neap
