#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <regex>
#include <set>

namespace neap::formats {
namespace {

/// Returns the type names in the template arguments of `function_name`, in all files under `directory`.
std::set<std::string> find_type_arguments(const std::filesystem::path& directory, const std::string& function_name) {
  const std::regex type_name(R"(\b[A-Z]\w*\b(?!::))");
  std::set<std::string> names;
  for (auto entry = std::filesystem::recursive_directory_iterator(directory); entry != end(entry); ++entry) {
    if (entry->path().filename() == "worker") {
      entry.disable_recursion_pending();  // A worker is of the same build as its site.
    }
    std::ifstream file(entry->path());
    for (std::string line; std::getline(file, line);) {
      if (const size_t offset = line.find(function_name + '<'); offset != std::string::npos) {
        const std::string arguments = line.substr(offset, line.find('(', offset) - offset);
        names.insert(std::sregex_token_iterator(arguments.begin(), arguments.end(), type_name), {});
      }
    }
  }
  return names;
}

TEST(GoldenFiles, CoverEveryDecodedType) {
  const std::filesystem::path root = NEAP_SOURCE_DIRECTORY;
  std::set<std::string> sampled_types = find_type_arguments(root / "tests/unit/formats", "_type");
  sampled_types.insert("ShardId");  // An integer.
  const std::set<std::string> decoded_types = find_type_arguments(root / "src", "decode");
  ASSERT_TRUE(decoded_types.contains("ShardMessage"));
  for (const std::string& name : decoded_types) {
    EXPECT_TRUE(sampled_types.contains(name))
        << "add " << name << " to shard_records.cpp if it is stored, or else to wire_protocol_test.cpp";
  }
}

// A shard stores the messages that it has sent or parked, so only those that bypass its channels are exempt.
TEST(GoldenFiles, CountEveryTypeThatAShardDecodesAsStored) {
  const std::filesystem::path root = NEAP_SOURCE_DIRECTORY;
  std::set<std::string> known_types = find_type_arguments(root / "tests/unit/formats", "add_decoded_type");
  known_types.insert({"BodyMessage", "GatewayMessage", "ShardConfirmation", "ShardId", "T"});
  for (const char* layer : {"catalog", "execution", "memory", "program"}) {
    for (const std::string& name : find_type_arguments(root / "src" / layer, "decode")) {
      EXPECT_TRUE(known_types.contains(name)) << "add " << name << " to shard_records.cpp";
    }
  }
}

}  // namespace
}  // namespace neap::formats
