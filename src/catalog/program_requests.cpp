// The part of ProgramCoordinator that answers clients.
#include <fmt/core.h>

#include "catalog/explanation.h"
#include "catalog/program_coordinator.h"

namespace neap {
namespace {

constexpr Duration kExplanationTimeout = std::chrono::seconds(1);

size_t count_participants(const ProgramRecord& record) {
  size_t count = 0;
  for (const RunRecord& run : record.runs) {
    count += run.participants.size();
  }
  return count;
}

/// Returns why the published output may be wrong, or an empty string.
std::string describe_suspect_output(const View& view, const ProgramRecord& record) {
  const SiteId site = find_quarantined_site(view, record.output_sites);
  return site == kNoSite || !record.late_verdict.empty()
             ? record.late_verdict
             : fmt::format("it used results of {}, which is quarantined", view.audit_records->at(site).address);
}

}  // namespace

catalog::ProgramStatus ProgramCoordinator::get_status_with_log() const {
  catalog::ProgramStatus status = get_status();
  status.log = record_.log;
  return status;
}

catalog::Reply ProgramCoordinator::read_output(const catalog::GetOutput& request) {
  if (request.is_early && !has_ended()) {
    return record_.runs.front().role == RunRole::kUnverified ? get_output().read_early_page(request.cursor)
                                                             : catalog::OutputPage();
  }
  if (!has_ended() || record_.outcome.phase != catalog::ProgramPhase::kSucceeded) {
    return catalog::Failure{catalog::Failure::Code::kInvalidRequest,
                            fmt::format("program {} has no output because it has not {}", format_uid(record_.id),
                                        has_ended() ? "succeeded" : "ended")};
  }
  if (const std::string reason = describe_suspect_output(context_.membership.get_view(), record_); !reason.empty()) {
    return catalog::Failure{
        catalog::Failure::Code::kLost,
        fmt::format("the output of program {} may be wrong, so run it again: {}", format_uid(record_.id), reason)};
  }
  return request.is_early ? get_output().read_early_page(request.cursor) : get_output().read_page(request.cursor);
}

void ProgramCoordinator::wait_for_end(std::optional<Duration> timeout, Responder responder) {
  if (has_ended()) {
    responder(get_status_with_log());
  } else {
    add_pending_request(timeout, std::move(responder));
  }
}

void ProgramCoordinator::explain_program(Responder responder) {
  const uint64_t probe_id = context_.platform.loop.generate_random() | 1U;
  const Duration timeout = count_participants(record_) == 0 ? Duration() : kExplanationTimeout;
  add_pending_request(timeout, std::move(responder))->probe_id = probe_id;
  for (RunCoordinator& run : runs_) {
    run.probe_participants(probe_id);
  }
}

void ProgramCoordinator::record_probe_answer(ShardId sender, const AttemptReport& report) {
  const auto request = std::ranges::find(pending_requests_, report.probe_id, &PendingRequest::probe_id);
  if (report.probe_id != 0 && request != pending_requests_.end()) {
    std::ranges::copy(report.details, std::back_inserter(request->details[sender]));
    if (++request->answer_count == count_participants(record_)) {
      answer_request(request);
    }
  }
}

catalog::Explanation ProgramCoordinator::make_explanation(const PendingRequest& request) const {
  std::set<ShardId> participants;
  std::set<ShardId> empty_shards;
  std::vector<std::string> waits{checkpointer_.describe_wait()};
  for (const RunCoordinator& run : runs_) {
    participants.insert(run.get_record().participants.begin(), run.get_record().participants.end());
    empty_shards.merge(run.get_checkpointer().list_empty_shards());
    waits.push_back(run.describe_wait());
  }
  if (is_queued()) {
    waits.insert(waits.begin() + 1, {suspender_.describe_wait(), queue_entry_->describe_wait()});
  }
  if (verifier_ && record_.state == ProgramState::kRunning) {
    waits.push_back(verifier_->describe_wait());
  }
  if (record_.state == ProgramState::kRunning && std::ranges::all_of(record_.runs, [](const RunRecord& run) {
        return run.state == RunState::kFinished && run.disputes.empty();
      })) {
    waits.emplace_back("the program has ended, and its outcome waits for a site that has a block of its output");
  }
  catalog::Explanation explanation =
      build_explanation(context_.membership.get_view(), get_status(), participants, empty_shards, request.details,
                        record_.state == ProgramState::kClosing);
  if (const auto wait = std::ranges::find_if_not(waits, &std::string::empty); wait != waits.end()) {
    explanation.lines.front() = *wait;
  }
  return explanation;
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
    request->responder(make_explanation(*request));
  }
  pending_requests_.erase(request);
}

void ProgramCoordinator::handle_archive_progress() {
  for (auto next = pending_requests_.begin(); next != pending_requests_.end();) {
    if (const auto request = next++; request->awaits_archive && !checkpointer_.awaits_archive()) {
      answer_request(request);
    }
  }
}

}  // namespace neap
