#include "platform/real/lmdb_page_check.h"

#include <random>

#include "test_environment.h"

namespace neap {
namespace {

// The batches split and merge pages on several levels, and make free lists that need overflow pages.
TEST(LmdbPageCheckTest, AcceptsEveryCommittedState) {
  RealEnvironment environment;
  Storage& storage = environment.reopen_storage();
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  for (int batch = 0; batch < 200; ++batch) {
    std::vector<Mutation> mutations(size_t{1} << random() % 12);
    for (Mutation& mutation : mutations) {
      const size_t number = random() % 20'000;
      mutation.key = fmt::format("{:<{}}", number, number % kMaxKeyBytes);
      mutation.kind = random() % 4 == 0 ? Mutation::Kind::kErase : Mutation::Kind::kPut;
      const size_t max_size = random() % 100 == 0 ? 100'000 : 2'000;
      mutation.value.header = Buffer::copy_from(std::string(random() % max_size, 'v'));
    }
    if (random() % 4 == 0) {
      mutations.push_back({Mutation::Kind::kErasePrefix, std::string(random() % 3, '1')});
    }
    sync_batch(environment, storage, mutations);
    ASSERT_NO_THROW(check_lmdb_pages(environment.directory.get_path() / "store.mdb")) << "batch " << batch;
  }
}

}  // namespace
}  // namespace neap
