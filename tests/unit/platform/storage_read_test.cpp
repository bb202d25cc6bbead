#include "test_environment.h"

namespace neap {
namespace {

template <class Environment>
struct StorageReadTest : testing::Test, Environment {};
TYPED_TEST_SUITE(StorageReadTest, Environments);

TYPED_TEST(StorageReadTest, ReadsARecordAfterTheEarlierBatches) {
  Storage& storage = this->reopen_storage();
  const Message value = make_text_message("value");
  storage.write_batch({{.key = "key", .value = value}, {.key = "key2", .value = make_text_message("other")}}, nullptr);
  std::vector<std::optional<Message>> values;
  for (const char* key : {"key", "ke"}) {
    storage.read_record(key, [&values](std::optional<Message> found) { values.push_back(std::move(found)); });
  }
  EXPECT_TRUE(values.empty());
  ASSERT_TRUE(this->run_until([&values] { return values.size() == 2; }));
  EXPECT_EQ(values[0], value);
  EXPECT_EQ(values[1], std::nullopt);
}

}  // namespace
}  // namespace neap
