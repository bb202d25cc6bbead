// Arrays with an element type and a shape, which modules share with NumPy. A client can include this header alone.
//
// An array is stored in NumPy's NPY format: a text header, then the elements in row-major order. So an item, an input
// or an output value that holds one is also a valid .npy file.
//
//   const neap::ArrayView<double> bed(context.read(context.get_named_item("mesh/bed")));
//   context.emit_value("depth", neap::encode_array(depths, bed.get_shape()));
#pragma once

#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "neap/detail/array_signature.h"
#include "neap/detail/text.h"

namespace neap {
inline namespace sdk {

namespace internal {

/// The magic, the version and the length of the header's text, in version 1.0.
inline constexpr size_t kArrayPrefixBytes = 10;
inline constexpr size_t kMaxDimensionCount = 32;

/// Returns NumPy's name of T, such as "<f8".
template <class T>
std::string get_array_type_name() {
  static_assert(std::is_arithmetic_v<T> && sizeof(T) <= 8, "neap: an array's elements are integers, reals or bool");
  const char kind = std::is_same_v<T, bool> ? 'b' : std::is_floating_point_v<T> ? 'f' : std::is_signed_v<T> ? 'i' : 'u';
  return concatenate_text(sizeof(T) == 1 ? '|' : '<', kind, sizeof(T));
}

/// Returns the text between `prefix` and the next of `terminators`.
inline std::string_view find_array_field(std::string_view header, std::string_view prefix, const char* terminators) {
  const size_t offset = header.find(prefix);
  if (offset == std::string_view::npos) {
    throw_error<std::invalid_argument>("the array's header lacks \"", prefix, "\": ", header.substr(0, 200));
  }
  header.remove_prefix(offset + prefix.size());
  return header.substr(0, header.find_first_of(terminators));
}

inline std::vector<size_t> parse_array_shape(std::string_view text) {
  std::vector<size_t> shape;
  for (size_t offset = 0; (offset = text.find_first_not_of(", ", offset)) != std::string_view::npos;) {
    const auto [end, error] = std::from_chars(text.data() + offset, text.data() + text.size(), shape.emplace_back());
    if (error != std::errc()) {
      throw_error<std::invalid_argument>("the array's shape (", text, ") is malformed");
    }
    offset = end - text.data();
  }
  return shape;
}

inline void check_array_size(std::span<const size_t> shape, size_t element_bytes, size_t byte_count) {
  size_t expected_bytes = element_bytes;
  for (const size_t extent : shape) {
    if (__builtin_mul_overflow(expected_bytes, extent, &expected_bytes)) {
      throw_error<std::length_error>("the size of the array overflows at extent ", extent);
    }
  }
  if (byte_count != expected_bytes) {
    throw_error<std::invalid_argument>("the array has ", byte_count, " bytes of elements, but its shape needs ",
                                       expected_bytes);
  }
}

}  // namespace internal

/// The elements of an encoded array, in place, as a contiguous range that converts to std::span.
template <class T>
class ArrayView {
 public:
  /// `bytes`, such as a Read<char>, must stay valid. Throws std::invalid_argument unless it is a row-major array of T.
  explicit ArrayView(std::span<const char> bytes) {
    const std::string_view text(bytes.data(), bytes.size());
    if (text.size() < internal::kArrayPrefixBytes || !text.starts_with(internal::kArraySignature)) {
      internal::throw_error<std::invalid_argument>("the value of ", text.size(), " bytes is not an array (NPY 1.0)");
    }
    const size_t header_bytes = static_cast<uint8_t>(text[8]) + 256U * static_cast<uint8_t>(text[9]);
    const std::string_view header = text.substr(internal::kArrayPrefixBytes, header_bytes);
    const std::string_view data = text.substr(internal::kArrayPrefixBytes + header.size());
    const std::string_view type_name = internal::find_array_field(header, "'descr': '", "'");
    if (type_name != internal::get_array_type_name<T>()) {
      internal::throw_error<std::invalid_argument>("the array has dtype '", type_name, "', expected '",
                                                   internal::get_array_type_name<T>(), "'");
    }
    if (internal::find_array_field(header, "'fortran_order': ", ",}") != "False") {
      internal::throw_error<std::invalid_argument>("the array is column-major; store numpy.ascontiguousarray() of it");
    }
    shape_ = internal::parse_array_shape(internal::find_array_field(header, "'shape': (", ")"));
    internal::check_array_size(shape_, sizeof(T), data.size());
    if (reinterpret_cast<uintptr_t>(data.data()) % alignof(T) != 0) {
      internal::throw_error<std::invalid_argument>("the array's elements are not aligned to ", alignof(T), " bytes");
    }
    elements_ = {reinterpret_cast<const T*>(data.data()), data.size() / sizeof(T)};
  }
  explicit ArrayView(std::string&& temporary) = delete;

  const std::vector<size_t>& get_shape() const { return shape_; }

  const T* data() const { return elements_.data(); }
  size_t size() const { return elements_.size(); }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size(); }
  const T& operator[](size_t flat_index) const { return elements_[flat_index]; }

  /// Takes one index for each dimension. Throws if their number or one of them is out of range.
  template <std::integral... Indexes>
  const T& at(Indexes... indexes) const {
    if (sizeof...(indexes) != shape_.size()) {
      internal::throw_error<std::out_of_range>("got ", sizeof...(indexes), " indexes for an array of ", shape_.size(),
                                               " dimensions");
    }
    size_t flat_index = 0;
    const size_t* extent = shape_.data();
    for (const size_t index : std::initializer_list<size_t>{static_cast<size_t>(indexes)...}) {
      internal::check_index("array index", index, *extent);
      flat_index = flat_index * *extent++ + index;
    }
    return elements_[flat_index];
  }

 private:
  std::vector<size_t> shape_;
  std::span<const T> elements_;
};

/// Returns the array of `shape` whose elements, in row-major order, are `values`. Throws if their number differs.
template <std::ranges::contiguous_range Values>
std::string encode_array(const Values& values, const std::vector<size_t>& shape) {
  using Element = std::ranges::range_value_t<Values>;
  constexpr size_t kAlignment = 64;
  const std::string_view data(reinterpret_cast<const char*>(std::ranges::data(values)),
                              std::ranges::size(values) * sizeof(Element));
  internal::check_limit("dimension count", shape.size(), internal::kMaxDimensionCount);
  internal::check_array_size(shape, sizeof(Element), data.size());
  std::string header =
      "{'descr': '" + internal::get_array_type_name<Element>() + "', 'fortran_order': False, 'shape': (";
  for (const size_t extent : shape) {
    header += internal::concatenate_text(extent, ", ");
  }
  header += ")}";
  header.append(kAlignment - 1 - (internal::kArrayPrefixBytes + header.size()) % kAlignment, ' ').push_back('\n');
  return internal::concatenate_text(internal::kArraySignature, static_cast<char>(header.size() % 256),
                                    static_cast<char>(header.size() / 256), header, data);
}

/// Returns `values` as an array of one dimension.
template <std::ranges::contiguous_range Values>
std::string encode_array(const Values& values) {
  return encode_array(values, {std::ranges::size(values)});
}

}  // namespace sdk
}  // namespace neap
