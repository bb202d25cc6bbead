#include "executor_fixture.h"

namespace neap {
namespace {

using enum Operation;

constexpr uint32_t kLargeBytes = 4 * kChecksumChunkBytes;

ItemSnapshot make_hashed_snapshot(const abi::Access& access, size_t size) {
  ItemSnapshot snapshot = make_snapshot(access, std::string(size, 'v'));
  snapshot.body.add_checksums();
  return snapshot;
}

void damage_last_byte(Buffer value) { value.get_mutable_data()[value.size() - 1] ^= std::byte{1}; }

TEST_P(ExecutorContractTest, TaskWithADamagedInputHasNoEffects) {
  for (const size_t size : {10U, 2000U, kLargeBytes}) {
    const ItemSnapshot snapshot = make_hashed_snapshot({kItem}, size);
    EXPECT_FALSE(run_script({{kRead, {kItem}}}, {snapshot}).outputs.at(0).value.get_checksums().empty());
    damage_last_byte(snapshot.body);
    // The second script would request an access.
    for (const Script& steps : {Script{{kRead, {kItem}}}, Script{{kRead, {kItem}}, {kRead, {kElement}}}}) {
      const TaskResult result = run_script(steps, {snapshot});
      EXPECT_EQ(result.error_kind, TaskErrorKind::kDamage);
      EXPECT_THAT(result.error, HasSubstr("checksum mismatch"));
      EXPECT_TRUE(result.outputs.empty());
    }
  }
}

TEST_P(ExecutorContractTest, RangeReadVerifiesOnlyItsChunks) {
  const abi::Access access{kItem, AccessMode::kRead, 0, 2};
  const ItemSnapshot snapshot = make_hashed_snapshot(access, kLargeBytes);
  damage_last_byte(snapshot.body);
  EXPECT_THAT(get_outputs(run_script({{kRead, access}}, {snapshot})), ElementsAre("vv"));
}

TEST_P(ExecutorContractTest, DamageDuringTheRunIsDetected) {
  const ItemSnapshot snapshot = make_hashed_snapshot({kItem}, kLargeBytes);
  const TaskId task = submit_script({{kRead, {kElement}}, {kRead, {kItem}}}, {snapshot});
  const abi::Access access = wait_for_request(task);
  damage_last_byte(snapshot.body);
  executor->resume_task(task, make_snapshot(access, "answer"));
  EXPECT_EQ(wait_for_result(task).error_kind, TaskErrorKind::kDamage);
}

TEST_F(ExecutorFixture, EndlessTaskWithADamagedInputIsStopped) {
  start_pool();
  const ItemSnapshot snapshot = make_hashed_snapshot({kItem}, kLargeBytes);
  damage_last_byte(snapshot.body);
  EXPECT_THAT(run_script({kSpinForever}, {snapshot}).error, HasSubstr("has a damaged input"));
}

}  // namespace
}  // namespace neap
