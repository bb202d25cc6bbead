// The names and values of an enumeration, which GCC and Clang both show in __PRETTY_FUNCTION__.
#pragma once

#include <fmt/format.h>

#include <utility>

#include "golden_file.h"

namespace neap::formats {

/// Returns text such as "neap::Port::kSite", or "(neap::Port)7" if no enumerator has `kValue`.
template <auto kValue>
std::string_view get_qualified_name() {
  std::string_view name = __PRETTY_FUNCTION__;
  name.remove_prefix(name.find("= ") + 2);
  return name.substr(0, name.find_first_of(";]"));
}

template <class Enumeration>
void add_enumerators(Samples& samples) {
  constexpr size_t kValueCount = 64;
  const auto add_enumerator = [&](std::string_view name, size_t value) {
    if (name.starts_with("neap::")) {
      samples[fmt::format("enumerator:{}", name)] = std::to_string(value);
    }
  };
  [&]<size_t... kValues>(std::index_sequence<kValues...>) {
    (add_enumerator(get_qualified_name<static_cast<Enumeration>(kValues)>(), kValues), ...);
  }(std::make_index_sequence<kValueCount>());
}

}  // namespace neap::formats
