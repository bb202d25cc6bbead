// The client library's version is the number in its SONAME. Its samples are the definitions of its public types.
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <regex>

#include "golden_file.h"

namespace neap::formats {
namespace {

constexpr uint32_t kReleasedVersion = 6;

/// Adds each type at namespace scope in `header_name`, without its comments.
void add_type_definitions(Samples& samples, const std::string& header_name) {
  const std::regex definition_start(R"((?:struct|class|enum class) (?:NEAP_CLIENT_API )?(\w+).*\{.*)");
  std::ifstream header(NEAP_SOURCE_DIRECTORY "/include/neap/" + header_name);
  std::string* definition = nullptr;
  ptrdiff_t brace_depth = 0;
  for (std::string line; std::getline(header, line);) {
    line = line.substr(0, line.find("//"));
    if (std::smatch match; std::regex_match(line, match, definition_start)) {
      definition = &samples["type:" + match.str(1)];
    }
    if (definition == nullptr) {
      continue;
    }
    std::istringstream words(line);
    for (std::string word; words >> word;) {
      definition->append(definition->empty() ? "" : " ").append(word);
    }
    brace_depth += std::ranges::count(line, '{') - std::ranges::count(line, '}');
    definition = brace_depth > 0 ? definition : nullptr;
  }
}

TEST(ClientAbi, MatchesTheGoldenFileOfItsVersion) {
  Samples samples;
  add_type_definitions(samples, "client.h");
  add_type_definitions(samples, "history.h");
  ASSERT_TRUE(samples.contains("type:SiteStatus") && samples.contains("type:OpenProgram"));
  expect_golden_samples({"client", NEAP_CLIENT_SOVERSION, kReleasedVersion}, samples);
}

}  // namespace
}  // namespace neap::formats
