// Deterministic values of any serializable type. Together, the samples of a type contain every field and every
// alternative of the types within it, so their bytes change if one is added, removed or resized.
#pragma once

#include <fmt/format.h>

#include <functional>

#include "base/appended_field.h"
#include "base/codec.h"
#include "enumerators.h"
#include "golden_file.h"
#include "memory/delta_set.h"

namespace neap::formats {

template <class T>
concept Variant = requires(T value) { value.valueless_by_exception(); };

template <class T>
size_t count_samples();

template <class... Alternatives>
size_t count_alternative_samples(const std::variant<Alternatives...>* /*type*/) {
  return (count_samples<Alternatives>() + ...);
}

template <class T>
size_t count_samples() {
  if constexpr (Variant<T>) {
    return count_alternative_samples(static_cast<T*>(nullptr));
  } else if constexpr (requires { typename T::first_type; }) {
    return count_samples<typename T::second_type>();
  } else if constexpr (requires { typename T::value_type; }) {
    return count_samples<typename T::value_type>();
  } else if constexpr (PlainStruct<T>) {
    T value{};
    return detail::apply_to_fields(value,
                                   []<class... Fields>(Fields&...) { return std::max({count_samples<Fields>()...}); });
  } else {
    return 1;
  }
}

/// Fills one value. Numbers count up from 1, and each container gets one element.
class SampleBuilder {
 public:
  /// Adds the enumerations that it meets to `samples`.
  explicit SampleBuilder(Samples& samples) : samples_(samples) {}

  /// The indexes of the chosen alternatives, such as ".3.0".
  const std::string& get_alternative_path() const { return alternative_path_; }

  template <class T>
  void fill_value(T& value, size_t sample_index) {
    if constexpr (Number<T>) {
      value = static_cast<T>(++last_number_);
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(1);
      add_enumerators<T>(samples_);
    } else if constexpr (Variant<T>) {
      fill_alternative<0>(value, sample_index % count_samples<T>());
    } else if constexpr (requires { value.has_value(); }) {
      fill_value(value.emplace(), sample_index);
    } else if constexpr (requires { typename T::first_type; }) {
      fill_value(value.first, sample_index);
      fill_value(value.second, sample_index);
    } else if constexpr (std::ranges::range<T>) {
      fill_container(value, sample_index);
    } else if constexpr (PlainStruct<T>) {
      detail::apply_to_fields(value, [&](auto&... fields) { (this->fill_value(fields, sample_index), ...); });
    } else {
      static_assert(std::is_empty_v<T>, "a class with its own encoder needs an overload of SampleBuilder::fill_value");
    }
  }

  template <class T>
  void fill_value(AppendedField<T>& field, size_t sample_index) {
    fill_value(*field, sample_index);
  }

  void fill_value(Buffer& buffer, size_t /*sample_index*/) {
    buffer = Buffer::copy_from(std::string(4, static_cast<char>(++last_number_)));
  }

  static void fill_value(DeltaSet& deltas, size_t /*sample_index*/) {
    deltas.add_delta({.offset = 4, .data = Buffer::copy_from(std::string("data"))}, {1, 2, 3});
    deltas.runs_[8].data = Buffer::copy_from(std::string("sums"));
  }

  /// The second mark has the short form.
  static void fill_value(DepthMarks& marks, size_t /*sample_index*/) {
    marks.record_access(1, {.begin = 2, .end = 3}, {4, 5, 6});
    marks.record_access(1, {.begin = 7, .end = 9}, {4, 5, 6});
  }

 private:
  template <size_t kIndex, Variant T>
  void fill_alternative(T& value, size_t sample_index) {
    if constexpr (kIndex < std::variant_size_v<T>) {
      const size_t sample_count = count_samples<std::variant_alternative_t<kIndex, T>>();
      if (sample_index < sample_count) {
        alternative_path_ += fmt::format(".{}", kIndex);
        fill_value(value.template emplace<kIndex>(), sample_index);
      } else {
        fill_alternative<kIndex + 1>(value, sample_index - sample_count);
      }
    }
  }

  template <class T>
  void fill_container(T& container, size_t sample_index) {
    if constexpr (requires { typename T::key_type; }) {
      typename T::key_type key{};
      fill_value(key, sample_index);
      if constexpr (requires { container[key]; }) {
        fill_value(container[key], sample_index);
      } else {
        container.insert(key);
      }
    } else {
      if constexpr (requires { container.resize(1); }) {
        container.resize(1);
      }
      for (auto& element : container) {
        fill_value(element, sample_index);
      }
    }
  }

  Samples& samples_;
  std::string alternative_path_;
  uint64_t last_number_ = 0;
};

/// The top-level types of a format. Their names are part of the golden files, so a name stays if its type is renamed.
struct TypeSamples {
  Samples samples;
  std::map<std::string, std::function<void(const Message&)>> decoders;

  template <class T>
  void add_type(const std::string& name) {
    for (size_t index = 0; index < count_samples<T>(); ++index) {
      SampleBuilder builder(samples);
      T value{};
      builder.fill_value(value, index);
      samples["type:" + name + builder.get_alternative_path()] = format_hex(encode(value).header.as_string_view());
    }
  }

  template <class T>
  void add_decoded_type(const std::string& name) {
    add_type<T>(name);
    decoders[name] = [](const Message& message) { decode<T>(message); };
  }
};

}  // namespace neap::formats
