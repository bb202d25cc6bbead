// The programs in the module sdk_features. Its first argument selects one by name.
#pragma once

#include <neap/neap.h>

#include <map>

using CaseTable = std::map<std::string_view, void (*)(neap::Context&)>;

CaseTable get_frame_cases();
CaseTable get_item_cases();

template <class Range>
void print_elements(neap::Context& context, const Range& elements) {
  context.print("[");
  for (const auto& element : elements) {
    context.print(element, ";");
  }
  context.print("]");
}
