#include <random>

#include "executor_fixture.h"
#include "worker/effect_budget.h"
#include "worker/inspection/module_inspection.h"
#include "worker/pool/module_cache.h"
#include "worker/pool/run_time_estimator.h"
#include "worker/task_items.h"

namespace neap {
namespace {

TEST(ModuleInspectionTest, NamesTheForbiddenImport) {
  const auto inspect = [](const std::string& name) { return inspect_module(read_module(name).as_span()).value_or(""); };
  EXPECT_EQ(inspect("scripted"), "");
  EXPECT_THAT(inspect("imports_pow"), HasSubstr("'powf', whose result depends on the machine"));
  EXPECT_THAT(inspect("imports_clock"), HasSubstr("steady_clock3nowEv', which reads a clock"));
  EXPECT_THAT(inspect("imports_random"), HasSubstr("random_device"));
  EXPECT_THAT(inspect("imports_getauxval"), HasSubstr("'getauxval', whose result differs between processes"));
  EXPECT_THAT(inspect("imports_setenv"), HasSubstr("'setenv', which leaves state for other tasks"));
  EXPECT_THAT(inspect("imports_dlsym"), HasSubstr("'dlsym', which can find a function that is refused"));
  EXPECT_THAT(inspect("needs_library"), HasSubstr("needs libresolv.so.2, but a site provides only"));
}

TEST(ModuleInspectionTest, RefusesOtherFiles) {
  std::string code(read_module("scripted").as_string_view());
  code[code.find("neap_get_module")] = 'x';
  EXPECT_THAT(inspect_module(std::as_bytes(std::span(code))).value(), HasSubstr("does not export 'neap_get_module'"));
  code[18] = 40;  // e_machine = EM_ARM
  EXPECT_THAT(inspect_module(std::as_bytes(std::span(code))).value(), HasSubstr("not an x86-64 shared object"));
}

TEST(ModuleInspectionTest, SurvivesTruncationAndMutation) {
  const Buffer valid = read_module("wrong_version");
  std::mt19937 random(1);
  size_t refusal_count = 0;
  for (int round = 0; round < 5000; ++round) {
    EXPECT_TRUE(inspect_module(valid.as_span().first(random() % valid.size())));
    std::vector code(valid.as_span().begin(), valid.as_span().end());
    for (int index = 0; index < 100; ++index) {
      code[random() % code.size()] = static_cast<std::byte>(random());
    }
    refusal_count += inspect_module(code) ? 1 : 0;
  }
  EXPECT_GT(refusal_count, 0);
}

TEST(EffectChecksTest, RefusesResultsThatOnlyACorruptWorkerCanSend) {
  const Buffer word = Buffer::copy_from("1234");
  const ItemDelta add{kItem, AccessMode::kAdd32, 0, word};
  EXPECT_NO_THROW(check_task_result({.writes = {{kElement}}, .deltas = {add, add}}, 1));
  const std::vector<TaskResult> invalid_results{
      {.frames = {{.spec = {.microthread = 1}}}},
      {.frames = {{.is_update = true}}},
      {.tokens = {{{1, 1, kShard, abi::kMaxSlotCount}}}},
      {.keyed_tokens = {{.anchor = kItem}}},
      {.writes = {{kItem}, {kElement}, {kItem}}},
      {.writes = {{kItem, AccessMode::kRead}}},
      {.writes = {{.item = kElement, .is_created = true}}},
      {.writes = {{kInputItem}}},
      {.writes = {{{1, 1, 0, static_cast<ItemKind>(9)}}}},
      {.writes = {{kItem}}, .deltas = {add}},
      {.deltas = {add, {kItem, AccessMode::kMaxInt32, 4, word}}},
      {.deltas = {{kItem, AccessMode::kAdd32}}},
      {.deltas = {{kItem, AccessMode::kAdd32, 2, word}}},
      {.outputs = {{std::string(256, 'k')}}},
      {.resolved_names = {""}},
  };
  for (size_t index = 0; index < invalid_results.size(); ++index) {
    EXPECT_THROW(check_task_result(invalid_results[index], 1), TaskError) << "result " << index;
  }
}

TEST(EffectBudgetTest, CountsOnlyNetEffects) {
  EffectBudget budget;
  budget.add_bytes(kMaxTaskEffectBytes - 10'000);
  TaskItems items({}, budget);
  const std::vector<std::byte> data(4000);
  for (int repetition = 0; repetition < 100; ++repetition) {
    items.replace_item(kItem, data.size());
    items.apply_delta(kElement, AccessMode::kAdd32, 0, data);
  }
  EXPECT_THAT([&] { items.replace_item(kNamedItem, data.size()); },
              testing::ThrowsMessage<TaskError>(HasSubstr("total effect size")));
}

TEST(TaskItemsTest, RewriteKeepsTheOldViewAndCommitsTheTruncatedValue) {
  const ItemSnapshot snapshot{.access = {kItem, AccessMode::kWrite}, .exists = true, .body = Buffer::copy_from("old")};
  EffectBudget budget;
  TaskItems items({&snapshot, 1}, budget);
  const abi::ItemView old_view = items.access_item({kItem}, [](const abi::Access&) { return ItemSnapshot{}; });
  EXPECT_THROW(items.truncate_item(kItem, 0), TaskError);
  std::fill_n(static_cast<char*>(items.allocate_item(kItem, 100).data), 2, 'n');
  EXPECT_EQ(std::string_view(static_cast<const char*>(old_view.data), old_view.size), "old");
  items.truncate_item(kItem, 2);
  EXPECT_THROW(items.truncate_item(kItem, 3), TaskError);
  EXPECT_THROW(items.allocate_item(kItem, 1), TaskError);
  TaskResult result;
  items.move_changes(result);
  EXPECT_EQ(result.writes.at(0).body, Buffer::copy_from("nn"));
}

TEST(FusionReportTest, RefusesMoreCallsThanThePlanAllows) {
  Task task;
  task.fusion.microthreads = 1;
  task.fusion.max_call_count = 8;
  TaskResult result;
  result.fusion.call_count = 8;
  EXPECT_NO_THROW(check_fusion_report(task, result));
  ++result.fusion.call_count;
  EXPECT_THROW(check_fusion_report(task, result), TaskError);
}

TEST(RunTimeEstimatorTest, QueueDepthFollowsRunTime) {
  RunTimeEstimator estimator;
  const auto get_depth_after = [&](Duration run_time, int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      estimator.record_run_time(0, run_time.count());
    }
    return kWorkerCapacityNs / estimator.get_weight_ns(0);
  };
  EXPECT_EQ(get_depth_after(0ns, 0), 1);
  EXPECT_EQ(get_depth_after(200ns, 5), 2);
  EXPECT_EQ(get_depth_after(200ns, 300), 500);
  EXPECT_EQ(get_depth_after(2ms, 1), 2);
  EXPECT_EQ(get_depth_after(1s, 1), 1);
}

TEST(ModuleCacheTest, EvictsOnlyUnusedModulesBeyondItsLimit) {
  const std::string code(read_module("scripted").as_string_view());
  ModuleCache cache(2 * (code.size() + 1));
  const auto add_variant = [&](char suffix) {
    const Buffer variant = Buffer::copy_from(code + suffix);
    const Sha256Digest digest = compute_sha256(variant.as_span());
    cache.add_module(digest, variant);
    return digest;
  };
  const auto used_module = cache.find_module(add_variant('a'));
  const std::array digests{add_variant('b'), add_variant('c'), add_variant('d')};
  EXPECT_EQ(cache.find_module(used_module->get_digest()), used_module);
  EXPECT_FALSE(cache.find_module(digests[0]));
  EXPECT_TRUE(cache.find_module(digests[1]) && cache.find_module(digests[2]));
}

}  // namespace
}  // namespace neap
