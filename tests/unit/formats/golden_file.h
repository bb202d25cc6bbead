// The file golden/<format>-<version>.txt holds encoded samples of one version of a format. See docs/development.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace neap::formats {

/// One line of text for each sample, by the sample's name.
using Samples = std::map<std::string, std::string>;

struct Format {
  std::string name;
  uint32_t version = 0;
  uint32_t released_version = 0;  ///< The version in the last release, whose golden file never changes.
};

std::string format_hex(std::string_view bytes);
std::string parse_hex(const std::string& text);

Samples read_golden_file(const std::string& format_name, uint32_t version);

/// Expects `samples` to match the golden file of `format.version`. If the environment has NEAP_UPDATE_GOLDENS and that
/// version is not released, rewrites the file first.
void expect_golden_samples(const Format& format, const Samples& samples);

}  // namespace neap::formats
