#include "catalog/program_coordinator.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/injected_defect.h"
#include "catalog/explanation.h"
#include "membership/working_sites.h"
#include "memory/record_key.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using catalog::ProgramPhase;

constexpr const char* kProgressKeyPrefix = "g";
constexpr FrameId kEntryFrameId{1, 1};
constexpr uint32_t kMaxAttemptCount = 100;
static_assert(kMaxAttemptCount <= 1U << kTagAttemptBitCount);
constexpr float kShareTolerance = 0.1F;
constexpr Duration kExplanationTimeout = 1s;
constexpr size_t kMaxDeadlockDetailCount = 4;

ElementDirectory choose_directory(Platform& platform, const View& view, ShardKind kind, const SiteFilter& filter) {
  std::vector<ShardId> shards = list_working_shards(view, kind, filter);
  // The oldest shards remain.
  shards.resize(std::min(shards.size(), ElementDirectory::kMaxShardCount));
  return {platform.limits->directory_block_size, std::move(shards)};
}

}  // namespace

ProgramCoordinator::ProgramCoordinator(const Context& context, const catalog::CreateProgram& request)
    : ProgramCoordinator(
          context,
          {request.spec, StoredProgramStatus({.program = request.program,
                                              .name = request.spec.name,
                                              .deadline_unix_ms = request.spec.deadline_unix_ms,
                                              .submit_unix_ms = context.platform.loop.get_unix_time_ms()})},
          {}) {
  *record_.disk_format_version = kDiskFormatVersion;
  if (request.is_verified) {
    *record_.verification->emplace().is_optional = request.is_verification_optional;
  }
  save_record();
}

ProgramCoordinator::ProgramCoordinator(const Context& context, Record record, const RecordMap& records)
    : context_(context),
      record_(std::move(record)),
      output_(context.journal, record_.status.program, records),
      checkpointer_(context.get_checkpoint_services(), *this, record_.status, record_.spec.is_durable, records) {
  if (const auto saved = records.find(make_record_key(kProgressKeyPrefix, record_.status.program));
      saved != records.end()) {
    progress_ = decode<AttemptTotals>(saved->second);
  }
  reset_detector();
  schedule_dispute_timeout();
  probe_participants();  // The reports were soft state.
  if (record_.pending_outcome && !NEAP_HAS_DEFECT("forgotten_outcome")) {
    confirm_outcome();
  }
}

catalog::ProgramStatus ProgramCoordinator::get_status() const {
  catalog::ProgramStatus status = get_attempt_status();
  add_other_runs(status);
  return status;
}

catalog::ProgramStatus ProgramCoordinator::get_attempt_status() const {
  catalog::ProgramStatus status = record_.status;
  *status.checkpoint = checkpointer_.get_state().status;
  if (!has_ended() && !record_.pending_outcome && !record_.stop) {
    status.task_count = progress_.task_count;
    status.run_time_ns = progress_.run_time_ns;
    // The shard that added units to the total may report later than those that completed them.
    status.completed_units = std::min(progress_.completed_units, progress_.total_units);
    status.total_units = progress_.total_units;
    status.shard_count = record_.participants.size();
  }
  return status;
}

catalog::ProgramStatus ProgramCoordinator::get_status_with_log() const {
  catalog::ProgramStatus status = get_status();
  status.log = record_.log;
  return status;
}

Duration ProgramCoordinator::advance_age(Duration elapsed) {
  const Duration age(std::exchange(record_.age_ns, record_.age_ns + elapsed.count()));
  save_record();
  return age;
}

void ProgramCoordinator::start_program(const catalog::StartProgram& request, Responder responder) {
  if (record_.status.phase == ProgramPhase::kUploading) {
    record_.status.phase = ProgramPhase::kRunning;
    record_.status.attempt_number = 1;
    context_.history.record_submit_time(request.program, request.client_unix_ms);
    context_.history.declare_units(request, record_.spec.module_digest);
    save_record();
    send_entry_frame();
    checkpointer_.start_program(request.input_shards);
  }
  if (request.max_wait_ms > 0 && !has_ended() && checkpointer_.awaits_archive()) {
    add_pending_request(std::chrono::milliseconds(request.max_wait_ms), std::move(responder))->awaits_archive = true;
  } else {
    responder(get_status());
  }
}

void ProgramCoordinator::send_entry_frame() {
  if (load_checkpoint() || wait_for_third_site()) {
    return;
  }
  const catalog::ProgramSpec& spec = record_.spec;
  const View& view = context_.membership.get_view();
  const ShardKind kind = spec.is_durable ? ShardKind::kDurable : ShardKind::kRecomputable;
  const std::optional<Verification>& verification = *record_.verification;
  if (verification && !update_site_filter()) {
    return;
  }
  const SiteFilter filter = get_site_filter();
  const ShardId shard = choose_working_shard(view, kind, context_.platform.loop.generate_random(), filter);
  if (shard == kNoShard) {
    return;
  }
  std::string arguments;
  for (const std::string& argument : spec.arguments) {
    arguments.append(argument).push_back('\0');
  }
  const ReadyFrame entry{{kEntryFrameId, {abi::kEntryMicrothread, 0, Buffer::copy_from(arguments)}, 1}};
  const AttemptInfo info{spec.module_digest, spec.deadline_unix_ms, spec.is_durable,
                         choose_directory(context_.platform, view, kind, filter)};
  AttemptEnvelope envelope{get_attempt(), info, std::vector{entry}};
  if (filter.excludes_sites()) {
    *envelope.site_filter = filter;
  }
  context_.shard.send_message(shard, encode_shard_message(envelope));
  record_.participants.insert(shard);
  detector_.add_participant(shard);
  save_record();
  checkpointer_.begin_attempt(info.directory);
  context_.platform.reach_fault_point("attempt.started");
}

void ProgramCoordinator::end_attempt() {
  checkpointer_.end_attempt();
  for (const ShardId shard : std::exchange(record_.participants, {})) {
    context_.shard.send_message(shard, encode_shard_message(AttemptEnd{get_attempt()}));
  }
  reset_detector();
  progress_ = {};
  context_.journal.erase_record(make_record_key(kProgressKeyPrefix, record_.status.program));
  record_.pending_outcome.reset();
  record_.stop.reset();
  *record_.is_restart_pending = false;
  record_.task_sites->clear();
  audited_shards_.clear();
  record_.dispute_timeouts_ns->clear();
  dispute_timer_.cancel();
  third_site_timer_.cancel();
  site_wait_timer_.cancel();
  site_wait_end_time_.reset();
  confirmation_token_.reset();
}

void ProgramCoordinator::handle_view_change() {
  checkpointer_.handle_view_change();
  restart_after_upgrade();
  if (record_.stop && is_closing()) {
    publish_outcome(record_.stop->phase, record_.stop->error);
  } else if (retire_lost_participants()) {
    restart_program("is lost");
  } else if (record_.status.phase == ProgramPhase::kRunning && record_.participants.empty()) {
    send_entry_frame();
  } else {
    check_task_sites();
  }
}

void ProgramCoordinator::restart_program(std::string_view shard_state) {
  roll_back_program(fmt::format("attempt {} used a shard that {}", record_.status.attempt_number, shard_state));
}

void ProgramCoordinator::recompute_program(const std::string& reason) {
  if (record_.spec.is_durable) {
    // A durable program may have written named items, so running it again could apply its effects twice.
    publish_outcome(ProgramPhase::kFailed, reason);
  } else {
    restart_from_entry(reason);
  }
}

void ProgramCoordinator::restart_from_entry(const std::string& reason) {
  if (record_.status.attempt_number - checkpointer_.get_state().resumed_attempt_count >= kMaxAttemptCount) {
    publish_outcome(ProgramPhase::kFailed, reason);
    return;
  }
  context_.platform.logger.warn("program {} restarts: {}", format_uid(record_.status.program), reason);
  checkpointer_.count_rollback();
  context_.history.add_program_event(catalog::EventKind::kProgramRestarted, get_status(), reason);
  checkpointer_.revoke_checkpoints();
  start_next_attempt();
}

bool ProgramCoordinator::restart_after_upgrade() {
  const bool is_outdated = std::exchange(*record_.disk_format_version, kDiskFormatVersion) != kDiskFormatVersion &&
                           record_.status.phase == ProgramPhase::kRunning && !record_.spec.is_durable && !record_.stop;
  if (is_outdated) {
    restart_from_entry("the cluster was upgraded");
  }
  return is_outdated;
}

void ProgramCoordinator::start_next_attempt() {
  end_attempt();
  if (!NEAP_HAS_DEFECT("mixed_attempts")) {
    output_.clear();
  }
  ++record_.status.attempt_number;
  checkpointer_.discard_checkpoint();
  save_record();
  context_.platform.reach_fault_point("attempt.restarted");
  send_entry_frame();
}

void ProgramCoordinator::handle_log(const LogTail& log) {
  // Later lines would displace those of the task that failed.
  if (!log.lines.empty() && !record_.pending_outcome && !record_.stop) {
    record_.log.add_tail(log);
    save_record();
  }
}

void ProgramCoordinator::handle_report(ShardId sender, AttemptReport report) {
  handle_log(std::exchange(report.log, {}));
  if (record_.stop) {
    return;
  }
  checkpointer_.handle_attempt_report(sender, report);
  correct_site_filter(sender, report);
  const size_t participant_count = record_.participants.size();
  const size_t task_site_count = record_.task_sites->size();
  add_task_sites(*report.task_sites);
  report.new_peers.push_back(sender);
  for (const ShardId shard : std::exchange(report.new_peers, {})) {
    if (record_.participants.insert(shard).second && shard != sender) {
      handle_halt_state(shard, HaltState::kRunning);
    }
    detector_.add_participant(shard);
  }
  const auto request = std::ranges::find(pending_requests_, report.probe_id, &PendingRequest::probe_id);
  if (report.probe_id != 0 && request != pending_requests_.end()) {
    request->details[sender] = report.details;
    if (request->details.size() == record_.participants.size()) {
      answer_request(request);
    }
  }
  const float estimated_share = report.frame_count == 0 ? 0 : report.core_share;
  handle_halt_state(sender, *report.halt_state);
  detector_.add_report(sender, std::move(report));
  advance_progress();
  const auto core_share = static_cast<float>(std::max(detector_.get_core_share(), 1.0));
  if (estimated_share > 0 && std::abs(core_share - estimated_share) > kShareTolerance * core_share) {
    context_.shard.send_message(sender, encode_shard_message(AttemptShare{get_attempt(), core_share}));
  }
  if (record_.participants.size() > participant_count || record_.task_sites->size() > task_site_count) {
    save_record();
    handle_view_change();
  }
  if (detector_.is_terminated()) {
    progress_ = detector_.get_totals();  // Earlier totals may count tasks that a failover has undone.
    propose_outcome(describe_deadlock());
  } else if (detector_.is_probe_due()) {
    detector_.start_probe(probe_participants());
    context_.platform.reach_fault_point("attempt.probed");
  }
}

void ProgramCoordinator::advance_progress() {
  for (const auto count : kAttemptCounts) {
    progress_.*count = std::max(progress_.*count, detector_.get_totals().*count);
  }
  context_.journal.put_record(make_record_key(kProgressKeyPrefix, record_.status.program), encode(progress_));
  const auto earlier = *record_.verification ? *(*record_.verification)->totals : Verification::Totals();
  context_.history.record_progress(
      record_.status.program, earlier.run_time_ns + progress_.run_time_ns,
      earlier.run_count * earlier.units_per_run + std::min(progress_.completed_units, progress_.total_units));
}

uint64_t ProgramCoordinator::probe_participants() {
  const uint64_t probe_id = context_.platform.loop.generate_random() | 1U;
  const AttemptProbe probe{get_attempt(), probe_id, AppendedField(has_pending_failure())};
  for (const ShardId shard : record_.participants) {
    context_.shard.send_message(shard, encode_shard_message(probe));
  }
  return probe_id;
}

/// Returns an empty string if the terminated attempt left no frames.
std::string ProgramCoordinator::describe_deadlock() const {
  uint64_t frame_count = 0;
  std::vector<std::string> details;
  for (const auto& [shard, report] : detector_.get_reports()) {
    frame_count += report.frame_count;
    details.insert(details.end(), report.details.begin(), report.details.end());
  }
  details.resize(std::min(details.size(), kMaxDeadlockDetailCount));
  return frame_count == 0
             ? ""
             : fmt::format("deadlock: {} frames can never fire: {}", frame_count, fmt::join(details, "; "));
}

void ProgramCoordinator::propose_outcome(std::string error) {
  if (record_.pending_outcome || record_.stop) {
    return;
  }
  if (error.empty() && !detector_.get_totals().has_read_named_item && record_.dispute_timeouts_ns->empty()) {
    decide_outcome(ProgramPhase::kSucceeded, "");
    return;
  }
  record_.status = get_attempt_status();
  record_.pending_outcome = std::move(error);
  save_record();
  if (has_pending_failure()) {
    probe_participants();
  }
  confirm_outcome();
}

void ProgramCoordinator::confirm_outcome() {
  if (awaits_audits()) {
    return;
  }
  confirmation_token_ = std::make_shared<bool>();
  context_.membership.synchronize_view([this, token = std::weak_ptr(confirmation_token_)] {
    if (token.expired()) {
      return;
    }
    handle_view_change();
    if (const auto error = record_.pending_outcome; error && !awaits_audits()) {
      decide_outcome(error->empty() ? ProgramPhase::kSucceeded : ProgramPhase::kFailed, *error);
    }
  });
}

void ProgramCoordinator::cancel_program() {
  if (std::exchange(*record_.is_restart_pending, false)) {
    save_record();  // The program fails, so that the error still warns of its named items.
  } else if (!has_ended() && !record_.stop) {
    decide_outcome(ProgramPhase::kCancelled, "");
  }
}

void ProgramCoordinator::decide_outcome(ProgramPhase phase, std::string error) {
  if ((phase == ProgramPhase::kSucceeded || (phase == ProgramPhase::kFailed && record_.pending_outcome == error)) &&
      !verify_output()) {
    return;
  }
  if (phase == ProgramPhase::kSucceeded || !record_.spec.is_durable || record_.participants.empty()) {
    publish_outcome(phase, std::move(error));
    return;
  }
  record_.status = get_attempt_status();
  record_.stop = {phase, std::move(error)};
  record_.dispute_timeouts_ns->clear();
  dispute_timer_.cancel();
  record_.pending_outcome.reset();
  save_record();
  for (const ShardId shard : record_.participants) {
    context_.shard.send_message(shard, encode_shard_message(AttemptStop{get_attempt()}));
  }
}

void ProgramCoordinator::handle_stopped(ShardId sender, const AttemptStopped& stopped) {
  NEAP_ASSERT(record_.stop.has_value());
  ProgramStop& stop = *record_.stop;
  stop.stopped_shards.insert(sender);
  record_.participants.erase(sender);
  *record_.is_restart_pending &= *stopped.is_restartable;
  for (const ShardId peer : stopped.peers) {
    if (!stop.stopped_shards.contains(peer) && record_.participants.insert(peer).second) {
      context_.shard.send_message(peer, encode_shard_message(AttemptStop{get_attempt()}));
    }
  }
  if (record_.participants.empty() && *record_.is_restart_pending) {
    restart_from_entry(stop.error.substr(0, stop.error.rfind(kDurableFailureSuffix)));
  } else if (record_.participants.empty()) {
    publish_outcome(stop.phase, stop.error);
  } else {
    save_record();
    handle_view_change();  // A new participant may be lost.
  }
}

void ProgramCoordinator::publish_outcome(ProgramPhase phase, std::string error) {
  record_.status = get_attempt_status();
  if (phase == ProgramPhase::kSucceeded && !is_output_verified()) {
    record_.output_sites->insert(record_.task_sites->begin(), record_.task_sites->end());
  }
  if (!checkpointer_.close_program()) {
    if (!is_closing()) {
      end_attempt();
      record_.stop = {phase, std::move(error)};
      context_.platform.reach_fault_point("program.closing");
    }
    save_record();
    return;
  }
  record_.status.phase = phase;
  record_.age_ns = 0;
  record_.status.error = std::move(error);
  record_.status.end_unix_ms = *checkpointer_.get_state().end_unix_ms;
  if (has_started()) {
    context_.history.add_program_event(catalog::EventKind::kProgramEnded, get_status());
  }
  end_attempt();
  checkpointer_.end_program();
  if (phase != ProgramPhase::kSucceeded) {
    output_.clear();
  }
  save_record();
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    context_.shard.send_message(shard, encode_shard_message(ProgramEnd{record_.status.program}));
  }
  while (!pending_requests_.empty()) {
    answer_request(pending_requests_.begin());
  }
  context_.platform.reach_fault_point("program.published");
}

void ProgramCoordinator::erase_records() {
  end_attempt();
  context_.journal.erase_record(make_record_key(ProgramCheckpointer::kKeyPrefix, record_.status.program));
  output_.clear();
  context_.journal.erase_record(make_record_key(kKeyPrefix, record_.status.program));
}

catalog::Reply ProgramCoordinator::read_output(const std::string& cursor) {
  if (record_.status.phase != ProgramPhase::kSucceeded) {
    return catalog::Failure{catalog::Failure::Code::kInvalidRequest,
                            fmt::format("program {} has no output because it has not {}",
                                        format_uid(record_.status.program), has_ended() ? "succeeded" : "ended")};
  }
  if (const std::string reason = describe_suspect_output(); !reason.empty()) {
    return catalog::Failure{catalog::Failure::Code::kLost,
                            fmt::format("the output of program {} may be wrong, so run it again: {}",
                                        format_uid(record_.status.program), reason)};
  }
  return output_.read_page(cursor);
}

void ProgramCoordinator::wait_for_end(std::optional<Duration> timeout, Responder responder) {
  if (has_ended()) {
    responder(get_status_with_log());
  } else {
    add_pending_request(timeout, std::move(responder));
  }
}

void ProgramCoordinator::explain_program(Responder responder) {
  const Duration timeout = record_.participants.empty() ? Duration() : kExplanationTimeout;
  add_pending_request(timeout, std::move(responder))->probe_id = probe_participants();
}

ProgramCoordinator::PendingIterator ProgramCoordinator::add_pending_request(std::optional<Duration> timeout,
                                                                            Responder responder) {
  const auto request = pending_requests_.emplace(pending_requests_.end(), context_.platform.loop);
  request->responder = std::move(responder);
  if (timeout) {
    request->timer.start(*timeout, [this, request] { answer_request(request); });
  }
  return request;
}

void ProgramCoordinator::answer_request(PendingIterator request) {
  if (request->probe_id == 0) {
    request->responder(get_status_with_log());
  } else {
    catalog::Explanation explanation =
        build_explanation(context_.membership.get_view(), get_status(), record_.participants,
                          checkpointer_.list_empty_shards(), request->details, record_.pending_outcome || is_closing());
    if (const std::string rollback = checkpointer_.describe_rollback(); !rollback.empty()) {
      explanation.lines.front() = rollback;
    } else if (*record_.is_restart_pending) {
      explanation.lines.front() = "the program may have used a wrong result, and waits for its shards to stop";
    } else if (third_site_timer_.is_pending()) {
      explanation.lines.front() = "the program waits for a third site with workers: " + *record_.undecided_verdict;
    } else if (record_.stop && !is_closing()) {
      explanation.lines.front() = "the program has failed or is cancelled, and waits for its shards to stop";
    } else if (record_.pending_outcome && awaits_audits()) {
      explanation.lines.front() = "the program has ended, and its outcome waits for the verdict of an audit";
    } else if (const std::string wait = describe_site_wait(); !wait.empty()) {
      explanation.lines.front() = wait;
    }
    request->responder(std::move(explanation));
  }
  pending_requests_.erase(request);
}

void ProgramCoordinator::save_record() {
  context_.journal.put_record(make_record_key(kKeyPrefix, record_.status.program), encode(record_));
}

}  // namespace neap
