// Binary serialization for the wire, the disk and the worker ring: cereal with archives that write to a Message.
//
// An aggregate needs no code: its fields are serialized in order. Any other class has a cereal `serialize` member.
// The field order of a serialized type, and the order of a variant's alternatives, are part of the versioned formats.
#pragma once

#include <absl/container/inlined_vector.h>
#include <neap/detail/reflection.h>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>

#include <algorithm>
#include <concepts>
#include <utility>

#include "base/message.h"

namespace neap {

/// Thrown by decode() for a truncated or malformed message.
using DecodeError = cereal::Exception;

/// A Buffer of at least this size becomes an attachment; a smaller one is copied into the header, with its checksum.
inline constexpr size_t kMinAttachmentBytes = 1024;

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  Encoder() : OutputArchive(this) {}

  void write_bytes(const void* data, size_t size) {
    if (size > static_cast<size_t>(end_ - next_)) [[unlikely]] {
      grow_header(size);
    }
    std::copy_n(static_cast<const std::byte*>(data), size, std::exchange(next_, next_ + size));
  }
  void write_buffer(const Buffer& buffer);
  /// The header has checksums, and is damaged if a buffer that was copied into it is.
  Message take_message();
  /// As take_message(), but the header is not copied, has no checksums, and is valid only as long as the encoder.
  Message borrow_message();

 private:
  void grow_header(size_t added_size);

  std::array<std::byte, 1024> inline_storage_;
  std::shared_ptr<std::byte[]> heap_storage_;
  std::byte* begin_ = inline_storage_.data();
  std::byte* next_ = begin_;
  std::byte* end_ = begin_ + inline_storage_.size();
  std::vector<Buffer> attachments_;
  bool is_header_intact_ = true;
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(const Message& message)
      : InputArchive(this), header_(message.header.as_span()), attachments_(message.attachments) {}

  void read_bytes(void* data, size_t size) {
    std::copy_n(take_bytes(size).data(), size, static_cast<std::byte*>(data));
  }
  /// Reads a container's element count, and refuses one that the remaining bytes cannot hold.
  uint32_t read_count(size_t min_element_bytes = 1) {
    uint32_t count = 0;
    read_bytes(&count, sizeof count);
    if (count * min_element_bytes > header_.size()) {
      throw_error("element count exceeds the message size");
    }
    return count;
  }
  size_t get_remaining_bytes() const { return header_.size(); }
  Buffer read_buffer();
  void expect_end() const;

 private:
  /// Not inline, so that the functions that read a field are small enough to be.
  [[noreturn]] static void throw_error(const char* reason);

  std::span<const std::byte> take_bytes(size_t size) {
    if (size > header_.size()) {
      throw_error("message is truncated");
    }
    const auto bytes = header_.first(size);
    header_ = header_.subspan(size);
    return bytes;
  }

  std::span<const std::byte> header_;
  std::span<const Buffer> attachments_;
};

template <class T>
concept Archive = std::same_as<T, Encoder> || std::same_as<T, Decoder>;

template <class T>
concept Number = std::is_arithmetic_v<T>;

template <class T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T> && !std::is_empty_v<T> && !std::ranges::range<T>;

template <Number T>
void save(Encoder& encoder, const T& value) {
  encoder.write_bytes(&value, sizeof value);
}

template <Number T>
void load(Decoder& decoder, T& value) {
  std::conditional_t<std::same_as<T, bool>, uint8_t, T> stored{};
  decoder.read_bytes(&stored, sizeof stored);
  value = static_cast<T>(stored);
}

template <class T>
void save(Encoder& encoder, const cereal::SizeTag<T>& tag) {
  encoder(static_cast<uint32_t>(tag.size));
}

template <class T>
void load(Decoder& decoder, cereal::SizeTag<T>& tag) {
  tag.size = decoder.read_count();
}

template <class T>
void save(Encoder& encoder, const cereal::BinaryData<T>& bytes) {
  encoder.write_bytes(bytes.data, bytes.size);
}

template <class T>
void load(Decoder& decoder, cereal::BinaryData<T>& bytes) {
  decoder.read_bytes(bytes.data, bytes.size);
}

/// Replaces cereal's function, which constructs all elements before it reads any. An element can be hundreds of times
/// the size of its encoding, so a false count could exhaust the memory.
template <class T>
void load(Decoder& decoder, std::vector<T>& elements) {
  if constexpr (Number<T>) {
    elements.resize(decoder.read_count(sizeof(T)));
    decoder.read_bytes(elements.data(), elements.size() * sizeof(T));
  } else {
    constexpr size_t kMaxReservedBytesPerEncodedByte = 8;
    const size_t count = decoder.read_count();
    elements.clear();
    elements.reserve(std::min(count, decoder.get_remaining_bytes() * kMaxReservedBytesPerEncodedByte / sizeof(T)));
    while (elements.size() < count) {
      decoder(elements.emplace_back());
    }
  }
}

inline void save(Encoder& encoder, const Buffer& buffer) { encoder.write_buffer(buffer); }
inline void load(Decoder& decoder, Buffer& buffer) { buffer = decoder.read_buffer(); }

template <Archive A, class T>
void serialize(A& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

template <Archive A, PlainStruct T>
void serialize(A& archive, T& value) {
  detail::apply_to_fields(value, [&archive](auto&... fields) { (archive(fields), ...); });
}

template <class T>
Message encode(const T& value) {
  Encoder encoder;
  encoder(value);
  return encoder.take_message();
}

/// Throws DecodeError unless `message` is exactly one encoded T.
template <class T>
T decode(const Message& message) {
  Decoder decoder(message);
  T value{};
  decoder(value);
  decoder.expect_end();
  return value;
}

}  // namespace neap

CEREAL_SETUP_ARCHIVE_TRAITS(neap::Decoder, neap::Encoder)
