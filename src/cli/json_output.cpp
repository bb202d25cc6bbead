#include "cli/json_output.h"

#include <absl/strings/escaping.h>

#include <iostream>

#include "cli/text_output.h"
#include "monitor/status_report.h"

namespace neap::cli {

void set_bytes_field(Json& object, const std::string& field, std::string_view bytes) {
  if (is_valid_utf8(bytes)) {
    object[field] = bytes;
  } else {
    object[field + "_base64"] = absl::Base64Escape({bytes.data(), bytes.size()});
  }
}

void print_json(const Json& object) { std::cout << format_json(object) << '\n'; }

}  // namespace neap::cli
