#include "memory/input_packing.h"

#include <zstd.h>

#include <cstring>
#include <vector>

#include "memory/item.h"

namespace neap {
namespace {

using Word = uint32_t;

/// The words are processed in segments that fit in the cache. Each byte plane of a segment is one Zstandard frame.
constexpr size_t kSegmentLength = size_t{32} << 10U;
constexpr int kCompressionLevel = 1;

struct Header {
  Uid tag;
  Uid value_hash;
  uint32_t byte_count = 0;
  uint32_t row_length = 0;
};

constexpr Uid kTag{0x9f3c61d2a47be805, 0x5be17c0d83f6a249};

/// Returns the tag of an input that was submitted with disk format 7 or earlier.
Uid make_format_7_tag(const ItemId& input) { return derive_uid(derive_uid({input.high, input.low}, input.index), 0); }

size_t count_words(size_t byte_count) { return (byte_count + sizeof(Word) - 1) / sizeof(Word); }

/// Returns the zigzag codes of the differences of `value` along both axes. It is one sequence, so a row may start at
/// any word.
std::vector<Word> compute_residuals(std::string_view value, size_t row_length) {
  std::vector<Word> words(count_words(value.size()));
  std::memcpy(words.data(), value.data(), value.size());
  for (const size_t distance : {row_length, size_t{1}}) {
    for (size_t index = words.size() - 1; index >= distance; --index) {
      words[index] -= words[index - distance];
    }
  }
  std::ranges::transform(words, words.begin(), [](Word difference) { return difference << 1U ^ -(difference >> 31U); });
  return words;
}

/// Restores the words of `words` from `begin` on, which hold residuals. `change` carries the difference from the row
/// before between calls.
void restore_words(std::span<Word> words, size_t begin, size_t row_length, Word& change) {
  Word sum = change;
  for (Word& word : words.subspan(begin)) {
    word = sum += word >> 1U ^ -(word & 1U);
  }
  change = sum;
  for (size_t index = std::max(begin, row_length); index < words.size(); ++index) {
    words[index] += words[index - row_length];
  }
}

}  // namespace

std::optional<Buffer> pack_input(std::string_view value, size_t row_length) {
  if (row_length == 0 || value.size() < 2 * size_t{kMaxSmallBodyBytes} || value.size() > kMaxPackedInputBytes) {
    return std::nullopt;
  }
  const Header header{kTag, hash_text(value), static_cast<uint32_t>(value.size()),
                      static_cast<uint32_t>(std::min(row_length, value.size()))};
  const std::vector<Word> residuals = compute_residuals(value, header.row_length);
  const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  Buffer body = Buffer::allocate(value.size() / 8 * 7);
  std::memcpy(body.get_mutable_data(), &header, sizeof header);
  size_t size = sizeof header;
  std::vector<uint8_t> plane(kSegmentLength);
  for (size_t begin = 0; begin < residuals.size(); begin += kSegmentLength) {
    const std::span segment(&residuals[begin], std::min(kSegmentLength, residuals.size() - begin));
    for (unsigned shift = 0; shift < 32; shift += 8) {
      std::ranges::transform(segment, plane.begin(), [shift](Word residual) { return residual >> shift; });
      const size_t frame_size = ZSTD_compressCCtx(context.get(), body.get_mutable_data() + size, body.size() - size,
                                                  plane.data(), segment.size(), kCompressionLevel);
      if (ZSTD_isError(frame_size) != 0) {
        return std::nullopt;
      }
      size += frame_size;
    }
  }
  // A small body would travel in the grant and be saved with the copy, which would then need a second way to unpack.
  const size_t padded_size = std::max<size_t>(size, kMaxSmallBodyBytes + 1);
  std::memset(body.get_mutable_data() + size, 0, padded_size - size);
  return Buffer::copy_from(body.as_span().first(padded_size));
}

bool has_packing_tag(std::string_view value) {
  return value.size() >= sizeof(Header) && std::memcmp(value.data(), &kTag, sizeof kTag) == 0;
}

bool is_packed_input(const ItemId& item, const Buffer& body) {
  if (item.kind != ItemKind::kInput || body.size() < sizeof(Header)) {
    return false;
  }
  const Uid tag = make_format_7_tag(item);
  return has_packing_tag(body.as_string_view()) || std::memcmp(body.data(), &tag, sizeof tag) == 0;
}

std::optional<Buffer> unpack_input(const Buffer& body) {
  Header header;
  std::memcpy(static_cast<void*>(&header), body.data(), sizeof header);
  if (header.byte_count <= body.size() || header.byte_count > kMaxPackedInputBytes) {
    return std::nullopt;
  }
  Buffer storage = Buffer::allocate(count_words(header.byte_count) * sizeof(Word));
  const std::span words(reinterpret_cast<Word*>(storage.get_mutable_data()), count_words(header.byte_count));
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::span<const std::byte> frames = body.as_span().subspan(sizeof header);
  std::vector<std::array<uint8_t, kSegmentLength>> planes(sizeof(Word));
  Word change = 0;
  for (size_t begin = 0; begin < words.size(); begin += kSegmentLength) {
    const size_t length = std::min(kSegmentLength, words.size() - begin);
    for (auto& plane : planes) {
      const size_t frame_size = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
      if (ZSTD_isError(frame_size) != 0 ||
          ZSTD_decompressDCtx(context.get(), plane.data(), length, frames.data(), frame_size) != length) {
        return std::nullopt;
      }
      frames = frames.subspan(frame_size);
    }
    for (size_t index = 0; index < length; ++index) {
      words[begin + index] = Word{planes[0][index]} | Word{planes[1][index]} << 8U | Word{planes[2][index]} << 16U |
                             Word{planes[3][index]} << 24U;
    }
    restore_words(words.first(begin + length), begin, header.row_length, change);
  }
  Buffer value = storage.get_slice(0, header.byte_count);
  value.add_checksums();
  return hash_text(value.as_string_view()) == header.value_hash ? std::optional(value) : std::nullopt;
}

}  // namespace neap
