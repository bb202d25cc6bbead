#include "catalog/program_migration.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

using catalog::ProgramPhase;

constexpr const char* kOldRecordKeyPrefix = "p";
constexpr const char* kOldStateKeyPrefix = "k";

/// Disk formats 8 and 9 have the current types, and checkpoints that can no longer be read. The manifests of earlier
/// formats start with a size instead of a marker.
constexpr std::array kOutdatedStateKeyPrefixes{"K", "K9"};
constexpr std::array kOutdatedManifestMarkers{uint32_t{0}, UINT32_MAX};

/// Returns an unfinished program that is not durable to its submission.
void restart_program(ProgramRecord& record, CheckpointState& state) {
  if (record.state != ProgramState::kRunning || record.spec.is_durable) {
    return;
  }
  for (RunRecord& run : record.runs) {
    run = {.role = run.role, .attempt_count = run.attempt_count, .restart_reason = "the cluster was upgraded"};
  }
  if (record.verification) {
    record.verification = {record.verification->is_optional, {record.id.high}};
  }
  for (RunCheckpointState& run : state.runs) {
    run = {.status = run.status,
           .first_attempt_number = run.first_attempt_number,
           .resumed_attempt_count = run.resumed_attempt_count};
  }
}

void store_program(RecordJournal& journal, const StoredProgram& program) {
  const ProgramUid& id = program.record.id;
  journal.put_record(make_record_key(ProgramRecord::kKeyPrefix, id), encode(program.record));
  journal.put_record(make_record_key(CheckpointState::kKeyPrefix, id), encode(program.checkpoint_state));
}

ProgramState get_state(const format7::Record& old) {
  if (old.status.phase != ProgramPhase::kRunning) {
    return old.status.phase == ProgramPhase::kUploading ? ProgramState::kUploading : ProgramState::kEnded;
  }
  return old.stop && old.participants.empty() ? ProgramState::kClosing : ProgramState::kRunning;
}

void migrate_result(const format7::Record& old, ProgramRecord& record) {
  const format7::Status& status = old.status;
  record.outcome = old.stop ? old.stop->outcome : Outcome{status.phase, status.error};
  record.end_unix_ms = status.end_unix_ms;
  record.output_sites = *old.output_sites;
  record.late_verdict = *old.late_verdict;
  ProgramCounts& counts = record.final_counts;
  counts = {{status.task_count, status.run_time_ns, status.completed_units, status.total_units}, status.shard_count};
  if (const std::optional<format7::VerificationRecord>& verification = *old.verification) {
    // Up to disk format 4, a verified program succeeded only if it was confirmed, and had neither flag.
    record.is_confirmed = *verification->is_confirmed || !*verification->is_optional;
    const auto& [earlier_count, earlier_time_ns, units_per_run] = *verification->totals;
    const uint64_t unit_count = std::max(status.total_units, units_per_run);
    counts.verification_run_count = earlier_count + 1;
    counts.totals.run_time_ns += earlier_time_ns;
    counts.totals.completed_units += earlier_count * unit_count;
    counts.totals.total_units = counts.verification_run_count * unit_count;
  }
}

void migrate_durable_run(const format7::Record& old, RunRecord& run) {
  run.participants = old.participants;
  run.task_sites.sites = *old.task_sites;
  for (const auto& [id, timeout_ns] : *old.dispute_timeouts_ns) {
    run.disputes[id] = {timeout_ns, old.arbiters->contains(id) ? old.arbiters->at(id) : ProcessId()};
  }
  run.undecided_verdicts = {*old.undecided_count, *old.undecided_verdict, *old.undecided_sites};
  run.totals = {old.status.task_count, old.status.run_time_ns, old.status.completed_units, old.status.total_units};
  run.shard_count = old.status.shard_count;
  if (old.stop) {
    run.state = RunState::kStopping;
    run.outcome = old.stop->outcome;
    run.stopped_shards = old.stop->stopped_shards;
    if (*old.is_restart_pending) {
      run.restart_reason = run.outcome.error.substr(0, run.outcome.error.rfind(kDurableFailureSuffix));
    }
  } else if (old.pending_error) {
    run.state = RunState::kConfirming;
    run.outcome = {old.pending_error->empty() ? ProgramPhase::kSucceeded : ProgramPhase::kFailed, *old.pending_error};
  } else if (!old.participants.empty()) {
    run.state = RunState::kRunning;
  }
}

StoredProgram migrate_program(const format7::Record& old, const format7::State& old_state) {
  const format7::Status& status = old.status;
  ProgramRecord record{.id = status.program,
                       .spec = old.spec,
                       .state = get_state(old),
                       .submit_unix_ms = status.submit_unix_ms,
                       .age_ns = old.age_ns,
                       .log = old.log,
                       .runs = make_run_records(old.verification->has_value(), status.attempt_number),
                       .blamed_sites = *old.blamed_sites};
  if (*old.verification) {
    record.verification = {*(*old.verification)->is_optional, {status.program.high}};
  }
  if (record.state >= ProgramState::kClosing) {
    migrate_result(old, record);
  }
  for (RunRecord& run : record.runs) {
    if (record.state >= ProgramState::kClosing) {
      run.state = RunState::kFinished;
    } else if (record.state == ProgramState::kRunning && old.spec.is_durable) {
      migrate_durable_run(old, run);
    }
  }
  CheckpointState state{.runs = std::vector<RunCheckpointState>(record.runs.size()),
                        .manifest = old_state.manifest,
                        .inputs = old_state.inputs,
                        .archived_shards = old_state.archived_shards,
                        .last_cut_number = old_state.last_cut_number,
                        .min_checkpoint_number = old_state.min_checkpoint_number,
                        .relocation_count = old_state.relocation_count,
                        .is_relocation_due = old_state.is_relocation_due,
                        .has_result = *old_state.has_result,
                        .end_unix_ms = status.end_unix_ms != 0 ? status.end_unix_ms : *old_state.end_unix_ms,
                        .outdated_result_number = *old_state.outdated_result_number};
  state.runs.front().status = old_state.status;
  for (RunCheckpointState& run : state.runs) {
    run.first_attempt_number = old_state.first_attempt_number;
    run.resumed_attempt_count = old_state.resumed_attempt_count;
  }
  restart_program(record, state);
  return {std::move(record), std::move(state)};
}

}  // namespace

std::vector<StoredProgram> load_programs(RecordJournal& journal, const RecordMap& records) {
  std::vector<StoredProgram> programs;
  for (const auto& [key, value] : select_records(records, ProgramRecord::kKeyPrefix)) {
    StoredProgram& program = programs.emplace_back(StoredProgram{decode<ProgramRecord>(value)});
    if (const auto state = records.find(make_record_key(CheckpointState::kKeyPrefix, program.record.id));
        state != records.end()) {
      program.checkpoint_state = decode<CheckpointState>(state->second);
    }
    for (const char* prefix : kOutdatedStateKeyPrefixes) {
      const std::string old_state_key = make_record_key(prefix, program.record.id);
      if (const auto old_state = records.find(old_state_key); old_state != records.end()) {
        program.checkpoint_state = decode<CheckpointState>(old_state->second);
        restart_program(program.record, program.checkpoint_state);
        journal.erase_record(old_state_key);
        store_program(journal, program);
      }
    }
  }
  for (const auto& [key, value] : select_records(records, kOldRecordKeyPrefix)) {
    const auto old = decode<format7::Record>(value);
    const std::string state_key = make_record_key(kOldStateKeyPrefix, old.status.program);
    const auto old_state = records.find(state_key);
    programs.push_back(migrate_program(
        old, old_state == records.end() ? format7::State() : decode<format7::State>(old_state->second)));
    journal.erase_record(key);
    journal.erase_record(state_key);
    store_program(journal, programs.back());
  }
  return programs;
}

ProgramManifest decode_manifest(const Message& message) {
  Decoder decoder(message);
  uint32_t format_marker = 0;
  decoder(format_marker);
  if (format_marker == ProgramManifest().format_marker) {
    return decode<ProgramManifest>(message);
  }
  if (std::ranges::count(kOutdatedManifestMarkers, format_marker) != 0) {
    auto manifest = decode<ProgramManifest>(message);
    manifest.format_marker = ProgramManifest().format_marker;
    restart_program(manifest.record, manifest.state);
    return manifest;
  }
  auto old = decode<format7::Manifest>(message);
  auto [record, state] = migrate_program(decode<format7::Record>(old.record), old.state);
  return {.record = std::move(record), .outputs = std::move(old.outputs), .state = std::move(state)};
}

}  // namespace neap
