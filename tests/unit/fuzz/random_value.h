// Random values of any serializable type, and their form as a fuzzer input.
#pragma once

#include "base/codec.h"
#include "fuzz/fuzz_targets.h"

namespace neap::fuzz {

/// Most numbers and sizes are small, so that enumerators are often valid and ids often repeat.
template <class T>
void randomize_value(Random& random, T& value) {
  if constexpr (Number<T> || std::is_enum_v<T>) {
    value = static_cast<T>(random() % 16 == 0 ? random() : random() % 2);
  } else if constexpr (std::same_as<T, Buffer>) {
    value = Buffer::copy_from(std::string(random() % 8 == 0 ? kMinAttachmentBytes : random() % 4 * 8, 'b'));
  } else if constexpr (std::same_as<T, std::string>) {
    value.assign(random() % 16 == 0 ? random() % 600 : random() % 3, 's');
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    const size_t index = random() % std::variant_size_v<T>;
    [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      ((index == kIndexes ? randomize_value(random, value.template emplace<kIndexes>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (requires { value.has_value(); }) {
    if (random() % 2 == 0) {
      randomize_value(random, value.emplace());
    }
  } else if constexpr (requires { typename T::key_type; }) {
    for (size_t count = random() % 3; count > 0; --count) {
      typename T::key_type key{};
      randomize_value(random, key);
      if constexpr (requires { value[key]; }) {
        randomize_value(random, value[key]);
      } else {
        value.insert(key);
      }
    }
  } else if constexpr (std::ranges::range<T>) {
    if constexpr (requires { value.resize(0); }) {
      value = T(random() % 3, typename T::value_type());
    }
    for (auto& element : value) {
      randomize_value(random, element);
    }
  } else if constexpr (PlainStruct<T>) {
    detail::apply_to_fields(value, [&random](auto&... fields) { (randomize_value(random, fields), ...); });
  }
}

template <class T>
Message generate_message(Random& random) {
  T value{};
  randomize_value(random, value);
  return encode(value);
}

/// An input is the attachment count and the header. Attachments are opaque to the decoder, so they are all equal.
inline std::string format_input(const Message& message) {
  return static_cast<char>(message.attachments.size()) + std::string(message.header.as_string_view());
}

inline Message parse_input(std::string_view input) {
  static const Buffer kAttachment = Buffer::copy_from(std::string(kMinAttachmentBytes, 'b'));
  if (input.empty()) {
    return {};
  }
  return {Buffer::copy_from(input.substr(1)), std::vector(static_cast<uint8_t>(input[0]), kAttachment)};
}

}  // namespace neap::fuzz
