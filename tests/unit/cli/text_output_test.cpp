#include "cli/text_output.h"

#include <gtest/gtest.h>

namespace neap::cli {
namespace {

TEST(TextOutputTest, KeepsPrintableUtf8) { EXPECT_EQ(escape_text("Rhône 水 🌊"), "Rhône 水 🌊"); }

TEST(TextOutputTest, EscapesControlCharacters) {
  EXPECT_EQ(escape_text("a\x1b[2J\n\x7f"), R"(a\x1b[2J\x0a\x7f)");
  EXPECT_EQ(escape_text("\xc2\x9b"), R"(\xc2\x9b)");
  EXPECT_EQ(escape_text("\xe2\x80\xae"), R"(\xe2\x80\xae)");
}

TEST(TextOutputTest, EscapesInvalidUtf8AndResumesAfterIt) {
  EXPECT_EQ(escape_text("\xe2z\xff"), R"(\xe2z\xff)");
  for (const std::string_view text : {"\xff", "\xe2\x80", "\xc0\xaf", "\xed\xa0\x80", "\xf4\x90\x80\x80"}) {
    EXPECT_FALSE(is_valid_utf8(text));
    EXPECT_EQ(escape_text(text).size(), 4 * text.size());
  }
}

TEST(TextOutputTest, AlignsColumnsByCodePoints) {
  EXPECT_EQ(format_table({{"é", "1"}, {"\n", "2"}}), "é     1\n\\x0a  2\n");
}

}  // namespace
}  // namespace neap::cli
