#include "checkpoint_fixture.h"

namespace neap {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

TEST(Explanation, NamesOnlyTheDeadSitesThatHoldStateOfTheProgram) {
  uint64_t seed = 1;
  for (std::vector cases{true, false}; !cases.empty();) {
    const bool has_state = cases.back();
    CheckpointFixture fixture(CheckpointFixture::make_options(40, seed));
    fixture.submit_chains({.chain_count = 20, .duration = 2s, .input_count = 0, .last_chain_duration = 200s});
    fixture.run_for(30s);
    const auto shards = fixture.list_used_shards(has_state);
    const auto shard = std::ranges::find_if(shards, [&](ShardId id) {
      const auto& configs = fixture.get_view().shards;
      return !configs.at(id).has_holder(configs.at(get_catalog_shard(fixture.program)).primary.site);
    });
    if (shard == shards.end()) {
      ASSERT_LT(++seed, 5) << "the catalog shard's primary always holds the only suitable shard";
      continue;
    }
    cases.pop_back();
    fixture.cut_power(fixture.find_replicas(*shard));
    const std::string prefix = fmt::format("shard {} ", *shard);
    std::vector<std::string> lines;
    do {
      lines = explain_program(fixture.client, fixture.program);
    } while (testing::Value(lines, Contains(testing::AnyOf(HasSubstr(prefix + "on "), HasSubstr(prefix + "is on ")))));
    EXPECT_THAT(lines, Contains(HasSubstr(prefix + (has_state ? "waits for the return" : "is unavailable, but"))));
    EXPECT_THAT(lines, Not(Contains(HasSubstr(prefix + (has_state ? "is unavailable, but" : "waits for the return")))));
  }
}

}  // namespace
}  // namespace neap
