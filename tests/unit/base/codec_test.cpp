#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace neap {
namespace {

enum class Color : uint8_t { kRed, kBlue };

struct Empty {
  bool operator==(const Empty&) const = default;
};

struct Sample {
  std::optional<Uid> id;
  std::variant<Empty, std::string, Message> choice;
  std::map<uint32_t, std::vector<Buffer>> buffers;
  Sha256Digest digest{};
  Color color = Color::kRed;
  bool is_set = false;

  bool operator==(const Sample&) const = default;
};

Sample make_sample() {
  const Buffer large = Buffer::copy_from(std::string(kMinAttachmentBytes, 'x'));
  return {Uid{1, 2}, encode(large), {{7, {Buffer::copy_from("small"), large, {}}}}, {1, 2, 3}, Color::kBlue, true};
}

TEST(Codec, RoundTripsNestedAggregates) {
  EXPECT_EQ(decode<Sample>(encode(make_sample())), make_sample());
  EXPECT_EQ(decode<Sample>(encode(Sample{})), Sample{});
}

TEST(Codec, SharesLargeBuffers) {
  const Sample sample = make_sample();
  EXPECT_EQ(decode<Sample>(encode(sample)).buffers.at(7)[1].data(), sample.buffers.at(7)[1].data());
}

TEST(Codec, RejectsEveryTruncation) {
  const Message message = encode(make_sample());
  for (size_t size = 0; size < message.header.size(); ++size) {
    EXPECT_THROW(decode<Sample>({message.header.get_slice(0, size), message.attachments}), DecodeError);
  }
  EXPECT_THROW(decode<Sample>({message.header, {}}), DecodeError);
}

TEST(Codec, RejectsOversizedCount) { EXPECT_THROW(decode<std::vector<Uid>>(encode(UINT32_MAX)), DecodeError); }

TEST(Codec, AFalseCountAllocatesInProportionToTheMessage) {
  constexpr size_t kByteCount = 100'000;
  const Message message = encode(std::string(kByteCount, 'x'));
  const auto measure_allocation = [&message]<class T>(std::vector<T> elements) {
    Decoder decoder(message);
    EXPECT_THROW(decoder(elements), DecodeError);
    return elements.capacity() * sizeof(T);
  };
  EXPECT_LE(measure_allocation(std::vector<Sample>()), 8 * kByteCount);
  EXPECT_EQ(measure_allocation(std::vector<uint64_t>()), 0);
}

TEST(Uid, ParsesOnlyItsOwnFormat) {
  const Uid uid = hash_text("gauge");
  EXPECT_EQ(parse_uid(format_uid(uid)), uid);
  EXPECT_EQ(parse_uid("12"), std::nullopt);
  EXPECT_EQ(parse_uid(std::string(32, 'g')), std::nullopt);
}

}  // namespace
}  // namespace neap
