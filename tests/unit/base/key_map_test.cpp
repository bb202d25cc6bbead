#include "base/key_map.h"

#include <gtest/gtest.h>

#include <random>

namespace neap {
namespace {

TEST(KeyMap, EqualsAStandardMapUnderRandomChanges) {
  using namespace std::string_literals;
  const std::array parts{""s, "\0"s, "\0\0\0\0\0\0\0"s, "a"s, "b"s, "\xff"s, "\x80"s, "a long common part"s};
  std::mt19937 generator(1);
  const auto make_key = [&] {
    std::string key;
    for (size_t count = 1 + generator() % 8; count > 0; --count) {
      key += parts.at(generator() % parts.size());
    }
    return key;
  };
  const auto erase_prefix = [](auto& entries, const std::string& prefix) {
    for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);) {
      entry = entries.erase(entry);
    }
  };
  const auto search_key = [](const auto& entries, const std::string& key) {
    const auto get_value = [&](auto entry) { return entry == entries.end() ? -1 : entry->second; };
    return std::tuple(get_value(entries.lower_bound(key)), get_value(entries.upper_bound(key)),
                      get_value(entries.find(key)), entries.size());
  };
  KeyMap<int> map;
  std::map<std::string, int> expected;
  size_t max_size = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (const std::string key = make_key(); generator() % (step / 10'000 % 2 == 0 ? 200 : 3) == 0) {
      erase_prefix(map, key);
      erase_prefix(expected, key);
    } else {
      ASSERT_EQ(map.try_emplace(key, step).second, expected.try_emplace(key, step).second);
    }
    const std::string key = make_key();
    ASSERT_EQ(search_key(map, key), search_key(expected, key));
    ASSERT_TRUE(step % 500 != 0 || std::ranges::equal(map, expected));
    max_size = std::max(max_size, map.size());
  }
  EXPECT_GT(max_size, 1000);
}

}  // namespace
}  // namespace neap
