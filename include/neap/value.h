// The encoding of arguments, tokens, inputs and outputs. A client can include this header alone.
//
// A value is an arithmetic type (except long double), an enum, a string, a string_view, a handle, or a vector,
// span<const T>, array, optional, pair, tuple or struct of values. A struct is an aggregate with at most 20 fields and
// no base class, bit-field or built-in array. A type is *plain* if it consists of numbers and enums with no padding.
//
//   plain type, handle     its bytes
//   struct, tuple, array   its fields in order, so padding is never encoded
//   optional               one byte, 0 or 1, then the value if there is one
//   vector, span, string   a 32-bit count, zero bytes that align plain elements, then the elements
//
// A sequence of plain elements (except bool) that is the whole value has no count. So a string encodes as its text,
// and a vector<float> as the contents of an Item<float>.
#pragma once

#include "neap/detail/decoder.h"
#include "neap/detail/encoder.h"

namespace neap {
inline namespace sdk {

/// Returns the encoding of `value`, which cannot contain handles.
template <class T>
std::string encode_value(const T& value) {
  return internal::pass_encoded<internal::Scope::kExternal>(value, [](abi::Bytes bytes) {
    const auto* characters = static_cast<const char*>(bytes.data);
    return std::string(characters, characters + bytes.size);
  });
}

/// Throws std::logic_error unless `bytes` has the size of one encoded T. Spans in the result refer to `bytes`.
template <class T>
T decode_value(std::span<const std::byte> bytes) {
  return internal::Decoder({bytes.data(), bytes.size()}, nullptr).read_whole_value<T>();
}

template <class T>
T decode_value(std::string_view bytes) {
  return decode_value<T>(std::as_bytes(std::span(bytes)));
}

}  // namespace sdk
}  // namespace neap
