#include <xmmintrin.h>

#include "executor_fixture.h"
#include "worker/task_runner.h"

namespace neap {
namespace {

using enum Operation;

TEST_P(ExecutorContractTest, BuffersFramesTokensAndOutput) {
  const abi::Access write{kItem, AccessMode::kWrite};
  const TaskResult result = run_script({{kUpdate, write, 0, script::kFirst},
                                        {kFrame, {kItem}, 1, script::kSecond, 2},
                                        {kToken, {}, 1, 't'},
                                        {kKeyedToken, {kElement}, 1, script::kSecond, 2},
                                        {kResolve, {kNamedItem}, 1, 'n'},
                                        {kResolve, {kNamedItem}, 1, 'n'},
                                        {kFree, {kLatestItem}},
                                        {kOutput, {}, 1, 2},
                                        {kProgress, {}, 10, 1},
                                        {kProgress, {}, 0, 2}});
  EXPECT_THAT(get_outputs(result), ElementsAre("\2"));
  EXPECT_EQ(result.outputs.at(0).key, "kk");
  ASSERT_EQ(result.frames.size(), 2);
  EXPECT_TRUE(result.frames[0].is_update);
  EXPECT_EQ(result.frames[1].id, derive_uid(kFrameId, 1));
  EXPECT_EQ(result.frames[1].spec, (FrameSpec{script::kSecond, 2, Buffer::copy_from("\2"), {{kItem}}}));
  EXPECT_EQ(result.tokens.at(0).slot.frame_low, result.frames[1].id.low);
  EXPECT_EQ(result.tokens.at(0).slot.shard, kShard);
  EXPECT_EQ(result.tokens.at(0).value.as_string_view(), "t");
  EXPECT_EQ(result.keyed_tokens.at(0).anchor, kElement);
  EXPECT_EQ(result.keyed_tokens.at(0).key, 7);
  EXPECT_THAT(result.resolved_names, ElementsAre("n"));
  EXPECT_EQ(result.writes.at(0).item, make_named_item_id("n"));
  EXPECT_EQ(result.completed_units, 3);
  EXPECT_EQ(result.total_units, 10);
  EXPECT_GT(result.run_time_ns, 0);
  EXPECT_TRUE(result.microthread_names.empty());
}

TEST_P(ExecutorContractTest, EntryMicrothreadReceivesSlotsAndReportsNames) {
  Task task = make_task({});
  task.microthread = abi::kEntryMicrothread;
  const std::vector<std::string> values{"", "a", std::string(5'000, 'b'), std::string(3'000'000, 'c')};
  for (const std::string& value : values) {
    task.slots.push_back(Buffer::copy_from(value));
  }
  const TaskResult result = wait_for_result(submit_task(task));
  EXPECT_TRUE(get_outputs(result) == values);
  EXPECT_THAT(result.microthread_names, ElementsAre("entry", "first", "second"));
}

TEST_P(ExecutorContractTest, CarriesMessagesLargerThanTheRing) {
  Task task = make_task({});
  std::vector<std::string> values;
  for (int index = 0; index < 400; ++index) {
    task.slots.push_back(Buffer::copy_from(values.emplace_back(5'000 + index, static_cast<char>(index))));
  }
  const auto heap_value = std::make_shared<std::string>(values.emplace_back(1'000'000, 'h'));
  task.slots.push_back({{heap_value, reinterpret_cast<std::byte*>(heap_value->data())}, heap_value->size()});
  EXPECT_TRUE(get_outputs(wait_for_result(submit_task(task))) == values);
}

TEST_P(ExecutorContractTest, RefusesAnUnknownMicrothread) {
  Task task = make_task({});
  task.microthread = 12;
  EXPECT_EQ(wait_for_result(submit_task(task)).error, "microthread 12: the module has only 3 microthreads");
}

TEST_P(ExecutorContractTest, EachTaskHasItsOwnFloatingPointState) {
  constexpr unsigned kFlushToZero = 0x9fc0;
  const TaskId suspended = submit_script({{kSetMxcsr, {}, 0, kFlushToZero}, {kRead, {kItem}}, {kEmitMxcsr}});
  EXPECT_THAT(get_outputs(run_script({{kEmitMxcsr}})), ElementsAre(std::to_string(0x1f80)));
  answer_request(suspended, "");
  EXPECT_THAT(get_outputs(wait_for_result(suspended)), ElementsAre("", std::to_string(kFlushToZero)));
  EXPECT_THAT(get_outputs(run_script({{kEmitMxcsr}})), ElementsAre(std::to_string(0x1f80)));
  EXPECT_EQ(_MM_GET_FLUSH_ZERO_MODE(), _MM_FLUSH_ZERO_OFF);
}

TEST_P(ExecutorContractTest, TasksSuspendedInCatchBlocksKeepTheirExceptions) {
  const TaskId first = submit_script({{kReadInCatchBlock, {kItem}, 0, 1}});
  const TaskId second = submit_script({{kReadInCatchBlock, {kItem}, 0, 2}});
  wait_until([&] { return requests.size() == 2; });
  answer_request(first, "a");
  EXPECT_THAT(get_outputs(wait_for_result(first)), ElementsAre("a", "1"));
  answer_request(second, "b");
  EXPECT_THAT(get_outputs(wait_for_result(second)), ElementsAre("b", "2"));
}

TEST_P(ExecutorContractTest, SuspendsMoreTasksThanItHasStacks) {
  std::vector<TaskId> tasks(kMaxSuspendedFiberCount + 50);
  std::ranges::generate(tasks, [&] { return submit_script({{kRead, {kNamedItem}}, {kRead, {kNamedItem}}}); });
  std::ranges::reverse(tasks);
  for (const std::string prefix : {"a", "b"}) {
    wait_until([&] { return requests.size() == tasks.size(); });
    EXPECT_TRUE(executor->has_capacity());
    EXPECT_THAT(get_outputs(run_script({{kEmitLiveTaskCount}})),
                ElementsAre(std::to_string(kMaxSuspendedFiberCount + 1)));
    for (const TaskId task : tasks) {
      answer_request(task, prefix + std::to_string(task));
    }
  }
  for (const TaskId task : tasks) {
    const std::string suffix = std::to_string(task);
    EXPECT_THAT(get_outputs(wait_for_result(task)), ElementsAre("a" + suffix, "b" + suffix));
  }
}

TEST_P(ExecutorContractTest, CancelledTasksUnwindAndRaiseNoEvents) {
  const TaskId suspended = submit_script({{kRead, {kItem}}});
  const TaskId resumed = submit_script({{kRead, {kItem}}});
  wait_for_request(suspended);
  answer_request(resumed, "a");
  for (const TaskId task : {suspended, resumed, submit_script({{kOutput}})}) {
    executor->cancel_task(task);
  }
  capacity_change_count = 0;
  wait_until([&] { return capacity_change_count > 0 && executor->has_capacity(); });
  EXPECT_THAT(get_outputs(run_script({{kEmitLiveTaskCount}})), ElementsAre("1"));
  EXPECT_TRUE(results.empty() && requests.empty());
}

TEST_P(ExecutorContractTest, ListenerMayCloseTheProgram) {
  wait_for_request(submit_script({{kRead, {kItem}}}));
  for (int index = 0; index < 1000; ++index) {
    submit_script({});
  }
  on_result = [&] { executor->close_program(program); };
  wait_until([&] { return !results.empty(); });
  EXPECT_TRUE(executor->has_capacity());
  open_program();
  EXPECT_THAT(get_outputs(run_script({{kEmitLiveTaskCount}})), ElementsAre("1"));
  EXPECT_EQ(results.size(), 1);
}

TEST_P(ExecutorContractTest, ExplainsWhyAModuleCannotBeLoaded) {
  const Buffer valid = read_module("scripted");
  const std::vector<std::pair<Buffer, std::string>> cases{
      {Buffer(), "not an ELF file"},
      {valid.get_slice(0, valid.size() / 2), "truncated or corrupt"},
      {read_module("wrong_version"), "ABI version 99"},
      {read_module("imports_pow"), "'powf'"},
  };
  for (const auto& [code, expected_error] : cases) {
    open_program(code);
    EXPECT_THAT(run_script({}).error, HasSubstr(expected_error));
    EXPECT_THAT(run_script({}).error, HasSubstr("cannot load the module"));
  }
}

TEST_P(ExecutorContractTest, BatchSharesOneBodyAndFailsIfACallUsesAnotherItem) {
  const abi::Access write{kItem, AccessMode::kCommutativeWrite};
  const ItemSnapshot snapshot = make_snapshot(write, "body");
  const auto run_batch = [&](const Script& follower_steps) {
    Task task = make_task({{Operation::kWrite, write, 0, 'B'}}, {snapshot});
    task.followers = {{FrameId{1, 2}, make_task(follower_steps).arguments}};
    return wait_for_result(submit_task(std::move(task)));
  };
  const TaskResult result = run_batch({{Operation::kRead, {kItem}}});
  EXPECT_THAT(result.error, HasSubstr("its batch does not permit"));
  EXPECT_THAT(run_batch({{Operation::kRead, {kElement}}}).error, HasSubstr("its batch does not permit"));

  const TaskResult batch = run_batch({{Operation::kWrite, write, 0, 'C'}, {Operation::kRead, {kItem}}});
  ASSERT_EQ(batch.followers.size(), 1);
  EXPECT_EQ(batch.followers[0].outputs.at(0).value.as_string_view(), "Cody");
  EXPECT_EQ(batch.writes.at(0).body, Buffer::copy_from("Cody"));
  EXPECT_EQ(snapshot.body.as_string_view(), "body");
}

TEST_P(ExecutorContractTest, WrongCodeForADigestIsNotCached) {
  const Buffer code = Buffer::copy_from(std::string(read_module("scripted").as_string_view()) + "padding");
  const Sha256Digest digest = compute_sha256(code.as_span());
  program = {0, 1};
  EXPECT_FALSE(executor->open_program(program, digest));
  executor->add_module(digest, read_module("scripted"));
  ASSERT_TRUE(executor->open_program(program, digest));
  EXPECT_THAT(run_script({}).error, HasSubstr("does not match its SHA-256 digest"));
  EXPECT_FALSE(executor->open_program({0, 2}, digest));
  open_program(code);
  EXPECT_EQ(run_script({}).error, "");
}

}  // namespace
}  // namespace neap
