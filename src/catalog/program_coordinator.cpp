#include "catalog/program_coordinator.h"

#include "base/codec.h"
#include "memory/record_key.h"

namespace neap {
namespace {

using catalog::ProgramPhase;

ProgramRecord make_record(EventLoop& loop, const catalog::CreateProgram& request) {
  ProgramRecord record{.id = request.program,
                       .spec = request.spec,
                       .submit_unix_ms = loop.get_unix_time_ms(),
                       .runs = make_run_records(request.is_verified, 0)};
  if (request.is_verified) {
    record.verification = {request.is_verification_optional, {loop.generate_random()}};
  }
  return record;
}

}  // namespace

ProgramCoordinator::ProgramCoordinator(const Context& context, const catalog::CreateProgram& request)
    : ProgramCoordinator(context, make_record(context.platform.loop, request), {}, {}) {
  save_record();
}

ProgramCoordinator::ProgramCoordinator(const Context& context, ProgramRecord record, CheckpointState checkpoint_state,
                                       const RecordMap& records)
    : context_(context),
      record_(std::move(record)),
      checkpointer_(context.get_checkpoint_services(), *this, record_, std::move(checkpoint_state)) {
  RunHost& host = *this;
  for (size_t index = 0; index < record_.runs.size(); ++index) {
    runs_.emplace_back(context.get_checkpoint_services(), host, record_, index, checkpointer_, records);
  }
  if (record_.verification) {
    verifier_.emplace(context.get_checkpoint_services(), host, record_, runs_);
  }
  if (record_.state == ProgramState::kRunning) {
    const bool is_queued =
        std::ranges::all_of(record_.runs, [](const RunRecord& run) { return run.state == RunState::kWaiting; });
    queue_entry_.emplace(context.queue, static_cast<ProgramQueue::Member&>(*this), record_, is_queued);
  }
}

void ProgramCoordinator::enqueue_program() {
  queue_entry_.emplace(context_.queue, static_cast<ProgramQueue::Member&>(*this), record_, true);
  queue_entry_->schedule_admission();
}

bool ProgramCoordinator::holds_slot() const {
  // A shard that has yet to report may have any number of frames.
  const auto needs_worker = [](const AttemptReport& report) {
    return *report.has_backlog || report.attempt == AttemptId();
  };
  return std::ranges::any_of(runs_, [&](const RunCoordinator& run) {
    const auto reports = std::views::values(run.get_detector().get_reports());
    // A run with no frames left waits for its audits, which need workers too.
    return std::ranges::any_of(reports, needs_worker) ||
           (!reports.empty() && std::ranges::count(reports, 0, &AttemptReport::frame_count) == std::ssize(reports));
  });
}

void ProgramCoordinator::send_share_group(const AttemptId& attempt, ShardId shard) {
  const std::string_view project_name = get_project_name(record_.spec.name);
  const ShareGroup group{project_name.empty() ? 0 : hash_text(project_name).low, !superseding_programs_.empty()};
  if (group == ShareGroup() && sent_groups_.empty()) {
    return;
  }
  if (const auto [entry, is_new] = sent_groups_.try_emplace({attempt, shard}, group);
      is_new || std::exchange(entry->second, group) != group) {
    context_.shard.send_message(shard, encode_shard_message(AttemptGroup{attempt, group}));
  }
}

bool ProgramCoordinator::add_superseding_program(const ProgramSupersession& supersession) {
  return record_.state == ProgramState::kRunning && record_.spec.name == supersession.name &&
         record_.submit_unix_ms < supersession.submit_unix_ms &&
         superseding_programs_.insert(supersession.program).second;
}

void ProgramCoordinator::start_runs() {
  context_.platform.reach_fault_point("program.admitted");
  handle_view_change();
}

catalog::ProgramStatus ProgramCoordinator::get_status() const {
  const ProgramCounts counts = record_.state < ProgramState::kClosing ? compute_counts() : record_.final_counts;
  const ProgramPhase phase = has_ended()                                 ? record_.outcome.phase
                             : record_.state == ProgramState::kUploading ? ProgramPhase::kUploading
                                                                         : ProgramPhase::kRunning;
  return {.program = record_.id,
          .name = record_.spec.name,
          .phase = phase,
          .error = has_ended() ? record_.outcome.error : "",
          .attempt_number = std::max(record_.runs.front().attempt_count, record_.runs.back().attempt_count),
          .deadline_unix_ms = record_.spec.deadline_unix_ms,
          .submit_unix_ms = record_.submit_unix_ms,
          .end_unix_ms = has_ended() ? record_.end_unix_ms : 0,
          .task_count = counts.totals.task_count,
          .run_time_ns = counts.totals.run_time_ns,
          .completed_units = counts.totals.completed_units,
          .total_units = counts.totals.total_units,
          .shard_count = counts.shard_count,
          .checkpoint = AppendedField(checkpointer_.get_status()),
          .verification = AppendedField(catalog::VerificationStatus{
              counts.verification_run_count, phase == ProgramPhase::kSucceeded && record_.is_confirmed}),
          .is_suspended = AppendedField(suspender_.is_suspended())};
}

ProgramCounts ProgramCoordinator::compute_counts(bool omits_unfinished_runs) const {
  ProgramCounts counts;
  for (const RunCoordinator& run : runs_) {
    if (omits_unfinished_runs && !run.has_finished()) {
      continue;
    }
    const AttemptTotals& totals = run.get_totals();
    const RunRecord& record = run.get_record();
    counts.totals.task_count = std::max(counts.totals.task_count, totals.task_count);
    counts.totals.run_time_ns += totals.run_time_ns;
    // The shard that added units to the total may report later than those that completed them.
    counts.totals.completed_units += std::min(totals.completed_units, totals.total_units);
    counts.totals.total_units = std::max(counts.totals.total_units, totals.total_units);
    counts.shard_count += record.state < RunState::kConfirming ? record.participants.size() : record.shard_count;
    counts.verification_run_count += verifier_ ? 1 : 0;
  }
  if (verifier_) {
    verifier_->add_counts(counts);
  }
  return counts;
}

RunCoordinator* ProgramCoordinator::find_run(const AttemptId& attempt) {
  const auto run = std::ranges::find(runs_, attempt, &RunCoordinator::get_attempt);
  return run == runs_.end() || run->has_finished() ? nullptr : &*run;
}

void ProgramCoordinator::save_record() {
  NEAP_ASSERT(record_.state < ProgramState::kClosing || std::ranges::all_of(runs_, &RunCoordinator::has_finished));
  context_.journal.put_record(make_record_key(ProgramRecord::kKeyPrefix, record_.id), encode(record_));
}

Duration ProgramCoordinator::advance_age(Duration elapsed) {
  const Duration age(std::exchange(record_.age_ns, record_.age_ns + elapsed.count()));
  save_record();
  return age;
}

void ProgramCoordinator::start_program(const catalog::StartProgram& request, Responder responder) {
  if (record_.state == ProgramState::kUploading) {
    record_.state = ProgramState::kRunning;
    for (RunRecord& run : record_.runs) {
      run.attempt_count = 1;
    }
    context_.history.record_submit_time(request.program, request.client_unix_ms);
    context_.history.declare_units(request, record_.spec.module_digest);
    save_record();
    queue_entry_.emplace(context_.queue, static_cast<ProgramQueue::Member&>(*this), record_, true);
    queue_entry_->admit_programs();
    for (ShardId shard = 1; shard <= kCatalogShardCount && request.supersedes_earlier; ++shard) {
      context_.shard.send_message(
          shard, encode_shard_message(ProgramSupersession{record_.id, record_.spec.name, record_.submit_unix_ms}));
    }
    checkpointer_.start_program(request.input_shards);
  }
  if (request.max_wait_ms > 0 && !has_ended() && checkpointer_.awaits_archive()) {
    add_pending_request(std::chrono::milliseconds(request.max_wait_ms), std::move(responder))->awaits_archive = true;
  } else {
    responder(get_status());
  }
}

void ProgramCoordinator::handle_view_change() {
  checkpointer_.handle_view_change();
  if (record_.state == ProgramState::kClosing) {
    return publish_outcome();
  }
  if (is_queued()) {
    return queue_entry_->schedule_admission();
  }
  for (RunCoordinator& run : runs_) {
    run.handle_view_change();
  }
  if (record_.state != ProgramState::kRunning) {
    return;
  }
  verifier_ ? verifier_->advance() : runs_.front().update_site_filter();
}

SiteFilter ProgramCoordinator::get_site_filter(size_t run_index) const {
  if (verifier_) {
    return verifier_->get_site_filter(run_index);
  }
  const SiteFilter filter{.exceptions = record_.blamed_sites};
  return filter.excludes_sites() && !list_working_sites(context_.membership.get_view(), filter).empty() ? filter
                                                                                                        : SiteFilter();
}

void ProgramCoordinator::handle_report(RunCoordinator& run, ShardId sender, AttemptReport report) {
  const AttemptReport answer{.probe_id = report.probe_id, .details = report.details};
  const bool has_backlog = *report.has_backlog;
  send_share_group(report.attempt, sender);
  run.handle_report(sender, std::move(report));
  record_probe_answer(sender, answer);
  if (queue_entry_ && !has_backlog) {
    queue_entry_->schedule_admission();
  }
}

void ProgramCoordinator::record_progress() {
  const AttemptTotals totals = compute_counts().totals;
  context_.history.record_progress(record_.id, totals.run_time_ns, totals.completed_units);
}

void ProgramCoordinator::record_restart(const std::string& detail) {
  if (!detail.empty()) {
    context_.platform.logger.warn("program {} restarts: {}", format_uid(record_.id), detail);
    context_.history.add_program_event(catalog::EventKind::kProgramRestarted, get_status(), detail);
  }
}

void ProgramCoordinator::handle_audit(const catalog::ReportAudit& report) {
  const auto run = std::ranges::find_if(runs_, [&](const RunCoordinator& each) { return each.is_subject_of(report); });
  if (run == runs_.end()) {
    return;
  }
  if (record_.state == ProgramState::kRunning) {
    run->handle_audit(report);
    handle_view_change();  // A run may have to avoid a site now.
  } else if (run == runs_.begin() && record_.state > ProgramState::kRunning) {
    handle_late_verdict(report);
  }
}

void ProgramCoordinator::handle_late_verdict(const catalog::ReportAudit& report) {
  using catalog::AuditFinding;
  const bool is_suspect = report.finding != AuditFinding::kDisputed && report.finding != AuditFinding::kConfirmed;
  const bool is_origin_unused = report.finding != AuditFinding::kImpureModule && report.origin != kNoSite &&
                                report.attempt_number < runs_.front().get_attempt().number &&
                                !record_.output_sites.contains(report.origin);
  // An undecided verdict counts against no site, so no quarantine will refuse the results of a faulty auditor.
  const bool is_auditor_suspect = report.finding == AuditFinding::kUndecided &&
                                  record_.output_sites.contains(report.arbiter_site) &&
                                  !record_.blamed_sites.contains(report.origin);
  if (is_suspect && (!is_origin_unused || is_auditor_suspect) && record_.outcome.phase == ProgramPhase::kSucceeded &&
      !record_.is_confirmed) {
    context_.platform.logger.error("the published output of program {} may be wrong: {}", format_uid(record_.id),
                                   report.description);
    record_.log.add_line("an audit after the program's end shows that its output may be wrong: " + report.description);
    record_.late_verdict = report.description;
    save_record();
    checkpointer_.invalidate_result_copy();
  }
}

void ProgramCoordinator::handle_run_result() {
  verifier_ ? verifier_->advance() : close_program(record_.runs.front().outcome, false);
}

void ProgramCoordinator::cancel_program() {
  if (record_.state < ProgramState::kClosing) {
    runs_.front().cancel_run();
  }
}

void ProgramCoordinator::close_program(Outcome outcome, bool is_confirmed) {
  NEAP_ASSERT(record_.state < ProgramState::kClosing);
  const bool has_succeeded = outcome.phase == ProgramPhase::kSucceeded;
  NEAP_ASSERT(!has_succeeded || runs_.front().has_finished());
  NEAP_ASSERT(!has_succeeded || is_confirmed || !verifier_ || record_.verification->is_optional);
  if (has_succeeded && std::ranges::any_of(get_output().list_blocks(), [this](const StoredObject& block) {
        return block.count_live_holders(context_.membership.get_view()) == 0;
      })) {
    return;  // The OutputRepairer calls handle_output_copies() once a holder is back, or else handle_lost_output().
  }
  record_.final_counts = compute_counts(has_succeeded);
  if (has_succeeded && !is_confirmed) {
    record_.output_sites = record_.runs.front().task_sites.sites;
  }
  for (RunCoordinator& run : runs_) {
    run.end_run();
  }
  queue_entry_.reset();
  sent_groups_.clear();
  record_.state = ProgramState::kClosing;
  record_.outcome = std::move(outcome);
  record_.is_confirmed = is_confirmed;
  publish_outcome();
  if (!has_ended()) {
    save_record();
    context_.platform.reach_fault_point("program.closing");
  }
}

void ProgramCoordinator::publish_outcome() {
  if (!checkpointer_.close_program() || awaits_output_copies()) {
    return;
  }
  record_.state = ProgramState::kEnded;
  record_.age_ns = 0;
  record_.end_unix_ms = checkpointer_.get_state().end_unix_ms;
  if (has_started()) {
    context_.history.add_program_event(catalog::EventKind::kProgramEnded, get_status());
  }
  checkpointer_.end_program();
  for (RunCoordinator& run : runs_) {
    if (record_.outcome.phase != ProgramPhase::kSucceeded || &run != &runs_.front()) {
      run.get_output().clear();
    }
  }
  // A result may be kept for days, and needs no sets of sites but `output_sites`.
  for (RunRecord& run : record_.runs) {
    run = {.role = run.role, .state = run.state, .attempt_count = run.attempt_count};
  }
  if (record_.verification) {
    *record_.verification = {.is_optional = record_.verification->is_optional};
  }
  save_record();
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    context_.shard.send_message(shard, encode_shard_message(ProgramEnd{record_.id}));
  }
  while (!pending_requests_.empty()) {
    answer_request(pending_requests_.begin());
  }
  context_.platform.reach_fault_point("program.published");
}

void ProgramCoordinator::erase_records() {
  for (RunCoordinator& run : runs_) {
    run.end_run();
    run.get_output().clear();
  }
  context_.journal.erase_record(make_record_key(CheckpointState::kKeyPrefix, record_.id));
  context_.journal.erase_record(make_record_key(ProgramRecord::kKeyPrefix, record_.id));
}

}  // namespace neap
