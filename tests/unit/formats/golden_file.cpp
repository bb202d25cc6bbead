#include "golden_file.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <boost/algorithm/hex.hpp>

#include <algorithm>
#include <cstdlib>
#include <fstream>

namespace neap::formats {
namespace {

std::string get_golden_path(const std::string& format_name, uint32_t version) {
  return fmt::format("{}/{}-{}.txt", NEAP_GOLDEN_DIRECTORY, format_name, version);
}

std::string describe_differences(const Samples& expected, const Samples& actual) {
  Samples differences;
  std::ranges::set_symmetric_difference(expected, actual, std::inserter(differences, differences.end()));
  std::string description;
  for (const auto& [name, value] : differences) {
    const auto get_value = [&key = name](const Samples& samples) {
      return samples.contains(key) ? samples.at(key) : "absent";
    };
    description +=
        fmt::format("\n{}\n  golden: {:.200}\n  actual: {:.200}", name, get_value(expected), get_value(actual));
  }
  return description;
}

}  // namespace

std::string format_hex(std::string_view bytes) { return boost::algorithm::hex_lower(std::string(bytes)); }

std::string parse_hex(const std::string& text) { return boost::algorithm::unhex(text); }

Samples read_golden_file(const std::string& format_name, uint32_t version) {
  std::ifstream file(get_golden_path(format_name, version));
  EXPECT_TRUE(file.is_open()) << "cannot open " << get_golden_path(format_name, version);
  Samples samples;
  for (std::string name, value; file >> name && std::getline(file.ignore(), value);) {
    samples[name] += value;  // A name that a merge has duplicated thus matches no sample.
  }
  return samples;
}

void expect_golden_samples(const Format& format, const Samples& samples) {
  const bool is_released = format.version == format.released_version;
  ASSERT_TRUE(is_released || format.version == format.released_version + 1)
      << "the " << format.name << " version increases by at most 1 between two releases";
  if (!is_released && std::getenv("NEAP_UPDATE_GOLDENS") != nullptr) {
    std::ofstream file(get_golden_path(format.name, format.version));
    for (const auto& [name, value] : samples) {
      file << name << ' ' << value << "\n\n";  // The empty line lets git merge changes of adjacent samples.
    }
  }
  const std::string differences = describe_differences(read_golden_file(format.name, format.version), samples);
  EXPECT_TRUE(differences.empty()) << fmt::format(
      "{:.4000}\nThe {} format differs from version {}. {} the target update_goldens.", differences, format.name,
      format.version, is_released ? "That version is released: increase it, then build" : "Build");
}

}  // namespace neap::formats
