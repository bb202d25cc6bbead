// Writes the format that neap/value.h describes.
#pragma once

#include <cstdint>
#include <limits>

#include "neap/abi.h"
#include "neap/detail/small_buffer.h"
#include "neap/detail/text.h"
#include "neap/detail/value_traits.h"

namespace neap {
inline namespace sdk {
namespace internal {

/// Source has the elements of the sequence T, so it needs no conversion. A string literal does: it ends with a NUL.
template <class Source, class T>
concept SameElements = Sequence<T> && ContiguousRangeOf<Source, typename T::value_type> &&
                       !(std::is_array_v<Source> && std::is_same_v<typename T::value_type, char>);

template <class Source, class T>
concept EncodableAs =
    SameElements<Source, T> ||
    (std::is_convertible_v<const Source&, T> &&
     !(std::is_integral_v<T> && (std::is_floating_point_v<Source> || std::is_pointer_v<std::decay_t<Source>>)));

/// Returns `source` as a T, or as a span if T is a sequence. Throws if an integer does not fit in T.
template <class T, EncodableAs<T> Source>
decltype(auto) convert_value(const Source& source) {
  if constexpr (std::is_same_v<Source, T>) {
    return source;
  } else if constexpr (SameElements<Source, T>) {
    return std::span<const typename T::value_type>(source);
  } else {
    if constexpr (std::is_integral_v<T> && std::is_integral_v<Source>) {
      if (std::cmp_not_equal(+source, +static_cast<T>(source))) {
        throw_error<std::out_of_range>("the integer ", +source, " does not fit in the type of its parameter or slot");
      }
    }
    return static_cast<T>(source);
  }
}

/// Whether an encoded value stays inside the program, and so may contain handles.
enum class Scope { kProgram, kExternal };

template <Scope kScope>
class Encoder {
 public:
  template <class T>
  void write_value(const T& value) {
    [[maybe_unused]] const auto write_fields = [this](const auto&... fields) { (this->write_value(fields), ...); };
    if constexpr (Handle<T>) {
      static_assert(kScope == Scope::kProgram, "neap: a handle differs between runs, so it cannot be in output");
      static_assert(std::has_unique_object_representations_v<T>);
      bytes_.append(&value, sizeof(T));
    } else if constexpr (is_plain<T>()) {
      bytes_.append(&value, sizeof(T));
    } else if constexpr (Sequence<T>) {
      write_sequence(value);
    } else if constexpr (kIsArray<T>) {
      write_elements(value);
    } else if constexpr (kIsInstance<T, std::optional>) {
      write_value(value.has_value());
      if (value) {
        write_value(*value);
      }
    } else if constexpr (Tuple<T>) {
      std::apply(write_fields, value);
    } else if constexpr (Struct<T>) {
      detail::apply_to_fields(value, write_fields);
    } else {
      static_assert(kAlwaysFalse<T>, "neap: this type is not a value; neap/value.h lists the supported types");
    }
  }

  abi::Bytes get_bytes() const { return {bytes_.data(), bytes_.size()}; }

 private:
  template <class T>
  void write_sequence(const T& sequence) {
    using Element = typename T::value_type;
    check_limit("sequence length", sequence.size(), abi::kMaxValueBytes);
    write_value(static_cast<uint32_t>(sequence.size()));
    if constexpr (PlainSequence<T>) {
      constexpr std::array<std::byte, alignof(Element)> kZeros{};
      bytes_.append(kZeros.data(), -bytes_.size() % alignof(Element));
      bytes_.append(sequence.data(), sequence.size() * sizeof(Element));
    } else {
      write_elements(sequence);
    }
  }

  template <class T>
  void write_elements(const T& elements) {
    for (const auto& element : elements) {
      write_value<typename T::value_type>(element);
    }
  }

  SmallBuffer<512> bytes_;
};

/// Calls `consume(abi::Bytes)` with the encoding of a whole value. A plain sequence is not copied.
template <Scope kScope, class T, class Consumer>
auto pass_encoded(const T& value, const Consumer& consume) {
  if constexpr (PlainSequence<T>) {
    return consume(abi::Bytes{value.data(), value.size() * sizeof(typename T::value_type)});
  } else {
    Encoder<kScope> encoder;
    encoder.write_value(value);
    return consume(encoder.get_bytes());
  }
}

}  // namespace internal
}  // namespace sdk
}  // namespace neap
