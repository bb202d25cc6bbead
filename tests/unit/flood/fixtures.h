#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace flood {

/// Gives each test an empty directory.
class FileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = std::filesystem::temp_directory_path() / "flood-test-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory_ = pattern;
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_ / name; }

  std::filesystem::path write_file(const std::string& name, const std::string& text) const {
    std::ofstream(get_path(name), std::ios::binary) << text;
    return get_path(name);
  }

 private:
  std::filesystem::path directory_;
};

/// Expects `function` to throw an error whose message contains `expected_text`.
void expect_error(const auto& function, const std::string& expected_text) {
  EXPECT_THAT(function, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected_text)));
}

}  // namespace flood
