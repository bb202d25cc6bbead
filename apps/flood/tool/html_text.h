#pragma once

#include <absl/strings/str_replace.h>

#include <string>

namespace flood {

/// The result is safe in an element and in a quoted attribute.
inline std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

}  // namespace flood
