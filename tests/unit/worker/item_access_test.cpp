#include <random>

#include "executor_fixture.h"

namespace neap {
namespace {

using enum Operation;

constexpr abi::Access kWriteAccess{kItem, AccessMode::kWrite};

TEST_P(ExecutorContractTest, WritesACopyAndSeesItsOwnWrite) {
  for (const size_t size : {3, 100'000}) {
    const ItemSnapshot snapshot = make_snapshot(kWriteAccess, std::string(size, 'a'));
    const TaskResult result = run_script({{kWrite, {kItem}, 0, 'x'}, {kRead, {kItem}}}, {snapshot});
    const std::string expected = 'x' + std::string(size - 1, 'a');
    EXPECT_THAT(get_outputs(result), ElementsAre(expected));
    ASSERT_EQ(result.writes.size(), 1);
    EXPECT_EQ(result.writes[0].body->as_string_view(), expected);
    EXPECT_EQ(snapshot.body.as_string_view(), std::string(size, 'a'));
  }
}

TEST_P(ExecutorContractTest, DeclaredWriteIsReportedOnlyIfAccessed) {
  const ItemSnapshot snapshot = make_snapshot(kWriteAccess, "abc");
  EXPECT_TRUE(run_script({}, {snapshot}).writes.empty());
  const TaskResult result = run_script({{kRead, {kItem}}}, {snapshot});
  EXPECT_THAT(get_outputs(result), ElementsAre("abc"));
  ASSERT_EQ(result.writes.size(), 1);
  EXPECT_FALSE(result.writes[0].body);
}

TEST_P(ExecutorContractTest, RequestsOnlyUncoveredAccesses) {
  const abi::Access inner{kItem, AccessMode::kRead, 1, 3};
  const abi::Access outer{kItem, AccessMode::kRead, 2, 6};
  const abi::Access clipped{kItem, AccessMode::kRead, 4, 99};
  const TaskId task = submit_script({{kRead, inner}, {kRead, outer}, {kRead, clipped}, {kWrite, {kItem}, 0, 'x'}},
                                    {make_snapshot({kItem, AccessMode::kRead, 0, 4}, "abcd??")});
  EXPECT_EQ(answer_request(task, "??cdef"), outer);
  EXPECT_EQ(answer_request(task, "abcdef"), kWriteAccess);
  const TaskResult result = wait_for_result(task);
  EXPECT_THAT(get_outputs(result), ElementsAre("bc", "cdef", "ef"));
  EXPECT_EQ(result.writes.at(0).body->as_string_view(), "xbcdef");
}

TEST_P(ExecutorContractTest, RequestsEachUndeclaredReadOfANamedItemUntilItsOwnWrite) {
  const script::Step read{kRead, {kNamedItem}};
  const TaskId task = submit_script({read, read, read, {kReplace, {kNamedItem}, 1, 'x'}, read},
                                    {make_snapshot({kNamedItem}, "declared")});
  answer_request(task, "one");
  answer_request(task, "two");
  EXPECT_THAT(get_outputs(wait_for_result(task)), ElementsAre("declared", "one", "two", "x"));
}

TEST_P(ExecutorContractTest, AlignsAMisalignedBody) {
  const Buffer body = Buffer::copy_from("-" + std::string(50'000, 'a')).get_slice(1, 50'000);
  const TaskResult result = run_script({{kRead, {kItem, AccessMode::kRead, 0, 2}}}, {{{kItem}, true, body}});
  EXPECT_THAT(get_outputs(result), ElementsAre("aa"));
}

TEST_P(ExecutorContractTest, OwnItemsAndCollectionsNeedNoRequest) {
  constexpr ItemId kThirdElement{script::kLatestItem, 0, 3};
  const TaskResult result = run_script({{kCreate, {kItem}},
                                        {kRead, {kLatestItem}},
                                        {kReplace, {kLatestItem}, 3, 'x'},
                                        {kSeal, {kLatestItem}},
                                        {kCreate, {kElement}},
                                        {kRead, {kLatestItem}},
                                        {kWrite, {kThirdElement}},
                                        {kReplace, {kThirdElement}, 1, 'y'},
                                        {kRead, {kThirdElement}}});
  EXPECT_THAT(get_outputs(result), ElementsAre("", "absent", "y"));
  ASSERT_EQ(result.writes.size(), 2);
  const Uid single = derive_uid(kFrameId, 0);
  const Uid collection = derive_uid(kFrameId, 1);
  EXPECT_EQ(result.writes[0].item, (ItemId{single.high, single.low, 0, ItemKind::kSingle, kShard}));
  EXPECT_TRUE(result.writes[0].is_created && result.writes[0].is_sealed);
  EXPECT_EQ(result.writes[0].body->as_string_view(), "x\0\0"sv);
  EXPECT_EQ(result.writes[1].item, (ItemId{collection.high, collection.low, 3, ItemKind::kElement, kShard}));
  EXPECT_FALSE(result.writes[1].is_created);
}

TEST_P(ExecutorContractTest, BlindChangesReportTheirNetEffect) {
  const TaskResult result = run_script({{kReplace, {kItem}, 4},
                                        {kFree, {kItem}},
                                        {kFree, {kElement}},
                                        {kRead, {kElement}},
                                        {kReplace, {kElement}, 1, 'x'},
                                        {kSeal, {kNamedItem}}});
  EXPECT_THAT(get_outputs(result), ElementsAre("absent"));
  ASSERT_EQ(result.writes.size(), 3);
  EXPECT_TRUE(result.writes[0].is_freed && !result.writes[0].body);
  EXPECT_TRUE(!result.writes[1].is_freed && result.writes[1].body);
  EXPECT_TRUE(result.writes[2].is_sealed && !result.writes[2].body);
}

TEST_P(ExecutorContractTest, WriteStaysCommutativeUnlessAnotherModeIsUsed) {
  const abi::Access commutative{kElement, AccessMode::kCommutativeWrite};
  const auto get_mode = [&](const script::Step& step) {
    return run_script({{kWrite, commutative}, step}, {{commutative}}).writes.at(0).mode;
  };
  EXPECT_EQ(get_mode({kReplace, {kElement}, 8}), AccessMode::kCommutativeWrite);
  EXPECT_EQ(get_mode({kWrite, {kElement}}), AccessMode::kWrite);
  EXPECT_EQ(get_mode({kFree, {kElement}}), AccessMode::kWrite);
}

TEST_P(ExecutorContractTest, MergedDeltasMatchAModelAndKeepTheirGaps) {
  std::mt19937 random(1);
  for (const AccessMode mode : {AccessMode::kAdd32, AccessMode::kMaxInt32, AccessMode::kWriteRange}) {
    Script steps;
    std::map<uint32_t, uint32_t> expected_words;
    for (int index = 0; index < 300; ++index) {
      const uint32_t begin = random() % 1000;
      const uint32_t count = random() % 9;
      const uint32_t value = random() % 100;
      steps.push_back({kDelta, {kItem, mode, 4 * begin}, 4 * count, value});
      for (uint32_t position = begin; position < begin + count; ++position) {
        uint32_t& word = expected_words[position];
        word = mode == AccessMode::kAdd32      ? word + value
               : mode == AccessMode::kMaxInt32 ? std::max(word, value)
                                               : value;
      }
    }
    std::map<uint32_t, uint32_t> words;
    for (const ItemDelta& delta : run_script(steps).deltas) {
      EXPECT_EQ(delta.mode, mode);
      EXPECT_TRUE(words.empty() || words.rbegin()->first + 1 < delta.offset / 4) << "adjacent deltas must be merged";
      for (uint32_t offset = 0; offset < delta.data.size(); offset += 4) {
        std::memcpy(&words[(delta.offset + offset) / 4], delta.data.data() + offset, 4);
      }
    }
    EXPECT_EQ(words, expected_words);
  }
}

TEST_P(ExecutorContractTest, ReadsBesideItsOwnDelta) {
  const TaskResult result = run_script({{kDelta, {kItem, AccessMode::kWriteRange, 2}, 2},
                                        {kRead, {kItem, AccessMode::kRead, 0, 2}},
                                        {kRead, {kItem, AccessMode::kRead, 4}}},
                                       {make_snapshot({kItem}, "abcdef")});
  EXPECT_THAT(get_outputs(result), ElementsAre("ab", "ef"));
}

TEST_P(ExecutorContractTest, IllegalCallsFailTheTaskWithNoEffects) {
  const script::Step add{kDelta, {kItem, AccessMode::kAdd32, 8}, 4};
  const std::vector<std::pair<Script, std::string>> cases{
      {{{kWrite, {kInputItem}}}, "inputs are read-only"},
      {{{kFree, {kInputItem}}}, "inputs are read-only"},
      {{{kDelta, {kInputItem, AccessMode::kAdd32}, 4}}, "inputs are read-only"},
      {{{kFrame, {kInputItem, AccessMode::kWrite}}}, "inputs are read-only"},
      {{add, {kReplace, {kItem}}}, "both write"},
      {{{kReplace, {kItem}}, add}, "both write"},
      {{add, {kDelta, {kItem, AccessMode::kMinInt32}, 4}}, "two modes"},
      {{add, {kRead, {kItem, AccessMode::kRead, 0, 9}}}, "changed by a delta"},
      {{{kDelta, {kItem, AccessMode::kAdd64, 4}, 8}}, "multiples of the element size 8"},
      {{{kDelta, {kItem, AccessMode::kAdd32, abi::kMaxItemBytes}, 4}}, "delta size 4 exceeds"},
      {{{kDelta, {kItem, AccessMode::kWrite}, 4}}, "not a delta mode"},
      {{{kFree, {kItem}}, {kRead, {kItem}}}, "this task has freed it"},
      {{{kFree, {kItem}}, {kReplace, {kItem}}}, "this task has freed it"},
      {{{kSeal, {kItem}}, {kReplace, {kItem}}}, "this task has sealed it"},
      {{{kFree, {kElement}}, {kSeal, {kElement}}}, "does not exist"},
      {{{kRead, {}}}, "item id is null"},
      {{{kToken}}, "slot id is null"},
      {{{kRead, {kItem, AccessMode::kRead, 5, 4}}}, "ends before it begins"},
      {{{kRead, {kItem, static_cast<AccessMode>(77)}}}, "access mode 77"},
      {{{kRead, {kNamedItem, AccessMode::kAwait}}}, "neither a read nor a write"},
      {{{kFrame, {kItem, AccessMode::kAwait}}}, "only a named item"},
      {{{kCreate, {kNamedItem}}}, "cannot create"},
      {{{kReplace, {kItem}, abi::kMaxItemBytes + 1}}, "item size 67108865 exceeds the limit of 67108864"},
      {{{kOutput, {}, 0, 256}}, "output key size 256"},
      {{{kResolve, {kNamedItem}, 256}}, "name size 256"},
      {{{kResolve, {kInputItem}, 0}}, "must not be empty"},
      {{{kFrame, {kItem}, 0, script::kMicrothreadCount}}, "microthread index 3"},
      {{{kFrame, {kItem}, 0, 0, abi::kMaxSlotCount + 1}}, "slot count"},
      {{{kUpdate, {kItem}}}, "a write as its first access"},
      {{{kKeyedToken, {kNamedItem}, 0, 0, 2}}, "cannot be an anchor"},
      {{{kKeyedToken, {kInputItem}, 0, 0, 2}}, "cannot be an anchor"},
      {{{kKeyedToken, {kItem}, 0, 0, 1}}, "slot index 1 is out of range"},
      {{{kFail, {}, 1, '!'}, {kRead, {kItem}}}, ": !"},
      {{{kThrow}}, "uncaught exception: index 9 is invalid"},
  };
  for (auto [steps, expected_error] : cases) {
    steps.insert(steps.begin(), {kOutput});
    const TaskResult result = run_script(steps);
    EXPECT_THAT(result.error, testing::AllOf(testing::StartsWith("microthread 'first': "), HasSubstr(expected_error)));
    EXPECT_TRUE(result.outputs.empty() && result.writes.empty() && result.deltas.empty());
  }
}

}  // namespace
}  // namespace neap
