// Output for scripts.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <string_view>

namespace neap::cli {

using Json = nlohmann::ordered_json;

/// Sets `field` of `object` to `bytes` if they are valid UTF-8, and otherwise `field` + "_base64" to their encoding.
void set_bytes_field(Json& object, const std::string& field, std::string_view bytes);

/// Writes `object` as one line of ASCII to stdout. Invalid UTF-8 in a string becomes U+FFFD.
void print_json(const Json& object);

}  // namespace neap::cli
