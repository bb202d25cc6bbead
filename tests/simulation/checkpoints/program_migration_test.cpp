// test_upgrade.py opens the archives of real releases. These cases are not in them.
#include "catalog/program_migration.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace neap {
namespace {

using catalog::ProgramPhase;

format7::Record make_verified_record() {
  format7::Record record{.spec = {.name = "river", .deadline_unix_ms = 9000},
                         .status = {.program = {1, 2},
                                    .phase = ProgramPhase::kRunning,
                                    .attempt_number = 2,
                                    .run_time_ns = 30,
                                    .completed_units = 10,
                                    .total_units = 10}};
  *record.verification = {.is_optional = AppendedField(true),
                          .is_confirmed = AppendedField(true),
                          .totals = AppendedField(Verification::Totals{1, 40, 10})};
  return record;
}

ProgramManifest migrate_manifest(const format7::Record& record, const format7::State& state) {
  const ProgramManifest manifest = decode_manifest(encode(format7::Manifest{encode(record), {{}}, state}));
  return decode_manifest(encode(manifest));
}

TEST(ProgramMigration, RestartsBothRunsOfAnUnfinishedVerifiedProgramWithItsInputs) {
  format7::Record record = make_verified_record();
  record.participants = {40};
  const ProgramManifest manifest =
      migrate_manifest(record, {.checkpoint = format7::CheckpointRecord{3}, .inputs = {{5, {}}}});
  EXPECT_EQ(manifest.record.id, record.status.program);
  EXPECT_EQ(manifest.record.spec.deadline_unix_ms, 9000);
  EXPECT_EQ(manifest.record.state, ProgramState::kRunning);
  ASSERT_EQ(manifest.record.runs.size(), 2);
  for (const RunRecord& run : manifest.record.runs) {
    EXPECT_EQ(run.state, RunState::kWaiting);
    EXPECT_EQ(run.restart_reason, "the cluster was upgraded");
  }
  EXPECT_EQ(manifest.state.get_last_checkpoint_number(), 0);
  EXPECT_TRUE(manifest.state.inputs.contains(5));
}

TEST(ProgramMigration, KeepsTheThirdCopyOfAVerifiedResult) {
  format7::Record record = make_verified_record();
  record.stop.emplace().outcome.phase = ProgramPhase::kSucceeded;
  const ProgramManifest manifest =
      migrate_manifest(record, {.has_result = AppendedField(true), .end_unix_ms = AppendedField<int64_t>(7000)});
  EXPECT_EQ(manifest.record.state, ProgramState::kClosing);
  EXPECT_EQ(manifest.record.outcome.phase, ProgramPhase::kSucceeded);
  EXPECT_TRUE(manifest.record.is_confirmed);
  EXPECT_EQ(manifest.record.final_counts.verification_run_count, 2);
  EXPECT_EQ(manifest.record.final_counts.totals.run_time_ns, 70);
  EXPECT_EQ(manifest.record.final_counts.totals.completed_units, 20);
  EXPECT_EQ(manifest.state.end_unix_ms, 7000);
  EXPECT_EQ(manifest.outputs.size(), 1);
}

TEST(ProgramMigration, ContinuesTheStopOfADurableProgram) {
  format7::Record record{.spec = {.is_durable = true},
                         .status = {.phase = ProgramPhase::kRunning, .attempt_number = 1},
                         .participants = {40}};
  format7::Stop& stop = record.stop.emplace();
  stop.outcome.phase = ProgramPhase::kFailed;
  stop.outcome.error = std::string("wrong") + kDurableFailureSuffix;
  stop.stopped_shards = {41};
  *record.is_restart_pending = true;
  const RunRecord run = migrate_manifest(record, {}).record.runs.at(0);
  EXPECT_EQ(run.state, RunState::kStopping);
  EXPECT_EQ(run.participants, record.participants);
  EXPECT_EQ(run.stopped_shards, record.stop->stopped_shards);
  EXPECT_EQ(run.restart_reason, "wrong");
}

}  // namespace
}  // namespace neap
