#include "neap/value.h"

#include <gtest/gtest.h>

namespace neap::test {

enum class Unit : uint8_t { kMetre, kFoot };

struct Padded {
  char tag;
  double value;
  bool operator==(const Padded&) const = default;
};

struct Point {
  float x;
  float y;
  bool operator==(const Point&) const = default;
};

struct Record {
  Unit unit = Unit::kMetre;
  std::optional<int> limit = 5;
  std::vector<std::string> names = {"default"};
  std::vector<Point> points;
  std::array<Padded, 2> padded{};
  std::tuple<bool, std::pair<int8_t, std::string>> nested;
  std::vector<bool> flags;
  std::optional<Padded> extra;
  std::vector<Record> children;
  bool operator==(const Record&) const = default;
};

Record make_record() {
  return {Unit::kFoot,         std::nullopt,           {"", std::string(2000, 'x')},
          {{1, 2}, {3, 4}},    {{{'a', 1}, {'b', 2}}}, {true, {-1, "z"}},
          {true, false, true}, Padded{'c', 3},         {Record()}};
}

TEST(SdkValue, RoundTripsNestedTypes) { EXPECT_EQ(decode_value<Record>(encode_value(make_record())), make_record()); }

TEST(SdkValue, RejectsTruncatedAndOversizedBytes) {
  const std::string bytes = encode_value(make_record());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_value<Record>(bytes.substr(0, size)), std::invalid_argument) << size;
  }
  EXPECT_THROW(decode_value<Record>(bytes + "x"), std::invalid_argument);
  EXPECT_THROW(decode_value<std::vector<float>>("12345"), std::invalid_argument);
  EXPECT_THROW(decode_value<std::vector<std::string>>(encode_value(UINT32_MAX)), std::length_error);
}

TEST(SdkValue, OmitsPadding) {
  EXPECT_EQ(encode_value(Padded{'a', 2}), "a" + encode_value(2.0));
  EXPECT_EQ(encode_value(std::vector<Padded>(2)).size(), 4U + 2 * 9);
  EXPECT_EQ(encode_value(std::array<Padded, 2>()).size(), 2U * 9);
  EXPECT_EQ(encode_value(std::optional<double>()).size(), 1U);
}

TEST(SdkValue, PassesPlainSequencesWithoutCopying) {
  const std::vector<Point> points(100, {1, 2});
  const auto bytes = internal::pass_encoded<internal::Scope::kProgram>(points, std::identity());
  EXPECT_EQ(bytes.data, points.data());
  EXPECT_EQ(bytes.size, 800U);
  EXPECT_EQ(decode_value<std::span<const Point>>(std::as_bytes(std::span(points))).data(), points.data());
}

TEST(SdkValue, AlignsNestedSpans) {
  using Borrowed = std::pair<char, std::span<const double>>;
  const std::string bytes = encode_value(std::pair('x', std::vector{1.0, 2.0}));
  const auto values = decode_value<Borrowed>(bytes).second;
  EXPECT_EQ(static_cast<const void*>(values.data()), bytes.data() + 8);
  EXPECT_EQ(values[1], 2.0);
  EXPECT_THROW(decode_value<Borrowed>(std::string_view("x" + bytes).substr(1)), std::invalid_argument);
}

}  // namespace neap::test
