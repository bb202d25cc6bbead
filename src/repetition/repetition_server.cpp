#include "repetition/repetition_server.h"

#include <fmt/core.h>

#include "base/assert.h"
#include "base/overloaded.h"
#include "parameters/repetition.h"
#include "program/run_role.h"
#include "replication/shard.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using namespace repetition;
using enum RepetitionPurpose;

/// For an idle worker, if the microthread has never run here.
constexpr Duration kDefaultOverdueTime = 2s;
/// Before a run this long, a site must have been idle for a poll interval, since a stolen frame may be on its way.
constexpr Duration kLongRunTime = 25 * kPollInterval;
constexpr Duration kReservationTimeout = 50ms;
constexpr Duration kFragmentTimeout = 1min;
constexpr Duration kProgramPollInterval = 1s;
/// Only heartbeats and samples' programs need to be checked.
constexpr Duration kSlowPollInterval = 1s;
constexpr size_t kMaxOfferCount = 1024;
/// A few are still worth running, since the next attempt may have resumed from a checkpoint of theirs.
constexpr size_t kMaxSupersededSampleCount = 16;
constexpr size_t kMaxRunTimeCount = 1024;
constexpr size_t kMaxPassedClassCount = 256;
constexpr size_t kMaxAuditBytes = size_t{256} << 20U;
constexpr size_t kMaxAuditBytesUnderPressure = size_t{16} << 20U;

}  // namespace

bool RepetitionServer::may_audit() const {
  return !is_stopped_ && is_working_site(context_.membership.get_view(), context_.membership.get_local_process().site);
}

Channel RepetitionServer::make_channel(const Key& key, uint64_t run_id, bool is_for_audit) const {
  return {context_.messenger, key.first.site,
          key.second,         run_id,
          /*is_server=*/true, is_for_audit ? &context_.counters : nullptr};
}

void RepetitionServer::stop_serving() {
  is_stopped_ = true;
  offers_.clear();
  while (!runs_.empty()) {
    abandon_run(runs_.begin());
  }
}

void RepetitionServer::handle_message(const ProcessId& requester, Envelope envelope) {
  const Key key{requester, envelope.request_id};
  const Channel channel = make_channel(key, envelope.run_id, envelope.is_audit);
  Content& content = envelope.content;
  if (const auto* offer = std::get_if<Offer>(&content)) {
    if (!is_stopped_ && offers_.size() < kMaxOfferCount) {
      offers_[key] = {*offer, loop_.get_time()};
      complete_passed_offers();
      accept_offer(!source_->has_ready_frames());
      schedule_poll();
    }
    return;
  }
  offers_.erase(key);
  const bool begins_run = std::holds_alternative<Start>(content) || std::holds_alternative<Fragment>(content);
  if (const auto entry = runs_.find(key);
      begins_run && entry != runs_.end() && entry->second.channel.run_id != envelope.run_id) {
    erase_run(entry);
  }
  if (begins_run && !is_stopped_) {
    runs_.emplace(key, Run{channel, {}, kFragmentTimeout});
  }
  if (const auto entry = runs_.find(key); entry != runs_.end() && entry->second.channel.run_id == envelope.run_id) {
    entry->second.heartbeat_time = loop_.get_time();
    handle_run_message(entry, std::move(content));
  } else if (!std::holds_alternative<Cancellation>(content)) {
    channel.send_content(Cancellation{});
  }
  if (key == accepted_key_ && reservation_timer_.is_pending()) {
    end_reservation();
  }
  schedule_poll();
}

Duration RepetitionServer::estimate_run_time(const ProgramUid& program, uint32_t microthread) const {
  const auto found = run_times_.find({program, microthread});
  return std::max(source_->get_peak_run_time(program, microthread),
                  found == run_times_.end() ? Duration() : found->second);
}

void RepetitionServer::record_run_time(const ProgramUid& program, uint32_t microthread, Duration run_time) {
  if (run_times_.size() >= kMaxRunTimeCount) {
    run_times_.clear();
  }
  Duration& time = run_times_[{program, microthread}];
  time = std::max(time, run_time);
}

void RepetitionServer::complete_passed_offers() {
  std::erase_if(offers_, [this](const auto& entry) {
    const Offer& offer = entry.second.offer;
    const bool has_passed =
        offer.audit_class.effect_bits != 0 && std::ranges::any_of(passed_classes_, [&](const auto& passed) {
          return passed.first == offer.attempt && passed.second.includes_class(offer.audit_class);
        });
    if (has_passed) {
      make_channel(entry.first, 0, is_audit(offer.purpose)).send_content(Completion{{kNoDigest}});
    }
    return has_passed;
  });
}

bool RepetitionServer::is_due(const StoredOffer& stored, bool is_idle) const {
  const Offer& offer = stored.offer;
  const ProgramUid& program = offer.attempt.program;
  if (is_audit(offer.purpose)) {
    // A long audit that is here already may need the worker, or may stand for the offered one.
    const auto precedes_offer = [&offer](const Run& run) {
      return run.group && is_required_audit(run.start->purpose) &&
             ((run.group->is_queued() && is_long(Duration(run.start->terms->run_time_ns)) &&
               run.start->purpose <= offer.purpose) ||
              (run.start->attempt == offer.attempt && run.start->terms->audit_class.includes_class(offer.audit_class)));
    };
    const bool is_delayed = (!offer.is_first_choice || offer.audit_class.effect_bits != 0) &&
                            loop_.get_time() < stored.arrival_time + Duration(offer.delay_ns);
    return !is_delayed && (offer.purpose == kAwaitedAudit || (is_idle && context_.queue.has_idle_worker())) &&
           may_audit() && context_.queue.may_start_audit(offer.purpose, program, Duration(offer.time_ns)) &&
           std::ranges::none_of(std::views::values(runs_), precedes_offer);
  }
  const Duration age = Duration(offer.time_ns) + (loop_.get_time() - stored.arrival_time);
  const Duration run_time = estimate_run_time(program, offer.microthread);
  is_idle &= run_time < kLongRunTime || loop_.get_time() >= last_busy_time_ + kPollInterval;
  const double factor = is_idle ? parameters::idle_overdue_factor : parameters::busy_overdue_factor;
  return offer.purpose == kRetry ||
         (run_time == Duration() ? is_idle && age >= kDefaultOverdueTime : age >= run_time * factor);
}

void RepetitionServer::accept_offer(bool is_idle) {
  if (offers_.empty()) {
    return;
  }
  const bool is_busy =
      reservation_timer_.is_pending() || !context_.executor.has_capacity() || context_.queue.has_waiting_retry();
  if (std::exchange(was_busy_, is_busy)) {
    last_busy_time_ = loop_.get_time();
  }
  if (is_busy) {
    return;
  }
  const auto get_rank = [](const StoredOffer& stored) {
    return std::tuple(stored.offer.purpose, !stored.offer.is_first_choice,
                      stored.arrival_time + Duration(stored.offer.delay_ns));
  };
  auto best = offers_.end();
  for (auto entry = offers_.begin(); entry != offers_.end(); ++entry) {
    if ((best == offers_.end() || get_rank(entry->second) < get_rank(best->second)) && is_due(entry->second, is_idle)) {
      best = entry;
    }
  }
  if (best == offers_.end()) {
    return;
  }
  const Offer offer = best->second.offer;
  accepted_key_ = offers_.extract(best).key();
  make_channel(accepted_key_, 0, is_audit(offer.purpose))
      .send_content(Acceptance{estimate_run_time(offer.attempt.program, offer.microthread).count()});
  is_reservation_exclusive_ = offer.purpose != kRequiredAudit;
  reservation_timer_.start(kReservationTimeout, [this] { end_reservation(); });
  context_.platform.reach_fault_point(is_retry(offer.purpose) ? "retry.accepted" : "audit.accepted");
}

void RepetitionServer::end_reservation() {
  reservation_timer_.cancel();
  source_->request_dispatch();
}

void RepetitionServer::handle_dispatch(bool is_dispatched) {
  accept_offer(is_dispatched && !offers_.empty() && !source_->has_ready_frames());
  if (is_dispatched && std::exchange(has_idle_worker_, source_->has_idle_worker()) && !has_idle_worker_) {
    idle_end_time_ = loop_.get_time();
  }
}

void RepetitionServer::handle_run_message(Runs::iterator entry, Content content) {
  Run& run = entry->second;
  std::visit(Overloaded{[&](Fragment& fragment) { run.assembler.add_fragment(std::move(fragment)); },
                        [&](Start& start) { start_run(entry, std::move(start)); },
                        [&](ItemSnapshot& answer) {
                          ++run.answer_count == run.request_count ? run.group->answer_request(std::move(answer))
                                                                  : abandon_run(entry);
                        },
                        [&](Heartbeat& heartbeat) {
                          if (!run.start || heartbeat.sent_count != run.answer_count) {
                            return abandon_run(entry);
                          }
                          if (heartbeat.is_awaited &&
                              std::exchange(run.start->purpose, kAwaitedAudit) != kAwaitedAudit && run.group) {
                            run.group->set_purpose(kAwaitedAudit);
                          }
                          run.channel.send_content(Heartbeat{run.request_count, !run.group || run.group->is_queued()});
                        },
                        [&](auto& /*cancellation*/) { erase_run(entry); }},
             content);
}

void RepetitionServer::start_run(Runs::iterator entry, Start start) {
  Run& run = entry->second;
  std::optional<Message> inputs = run.assembler.complete_payload(std::move(start.inputs));
  const bool is_for_audit = is_audit(start.purpose);
  if (!inputs || run.start || is_for_replica(start.purpose) || is_for_audit != start.terms.has_value()) {
    return abandon_run(entry);
  }
  start.inputs = {.rest = *std::move(inputs)};
  run.timeout = Duration(start.timeout_ns);
  run.had_idle_worker =
      is_for_audit && (has_idle_worker_ || loop_.get_time() - idle_end_time_ < Duration(start.terms->run_time_ns));
  run.start = std::move(start);
  if (is_for_audit && !may_audit()) {
    return run.start->purpose == kArbitration ? complete_run(entry) : abandon_run(entry);
  }
  queue_run(entry);
  if (run.start->purpose == kSample) {
    drop_superseded_samples(run.start->attempt);
  }
  drop_excess_audits();
}

void RepetitionServer::queue_run(Runs::iterator entry) {
  Run& run = entry->second;
  Start& start = *run.start;
  Repetition repetition;
  // Each audit takes its bodies as early as possible, since the next flush erases them from the replica.
  if (start.terms && !bodies_.resolve_references(start.inputs.rest, *start.terms)) {
    return;
  }
  repetition.inputs = start.inputs.rest;
  run.microthread = is_decodable(repetition.inputs) ? decode<TaskInputs>(repetition.inputs).task.microthread : 0;
  repetition.expected_digest = start.terms ? start.terms->result_digest : kNoDigest;
  repetition.origin_run_time =
      start.terms ? Duration(start.terms->run_time_ns) : estimate_run_time(start.attempt.program, run.microthread);
  run.group =
      std::make_unique<RepetitionGroup>(context_.queue,
                                        RepetitionGroup::Settings{.purpose = start.purpose,
                                                                  .attempt = start.attempt,
                                                                  .module_digest = start.module_digest,
                                                                  .on_access_request =
                                                                      [&run](const abi::Access& access) {
                                                                        ++run.request_count;
                                                                        run.channel.send_content(ItemRequest{access});
                                                                      }},
                                        std::bind_front(&RepetitionServer::handle_outcome, this, entry));
  for (const Perturbation perturbation : start.purpose == kArbitration ? list_perturbations(repetition.origin_run_time)
                                                                       : std::vector{Perturbation::kNone}) {
    repetition.perturbation = perturbation;
    run.group->add_repetition(repetition);
  }
}

bool RepetitionServer::is_waiting_audit(const Run& run) {
  return run.start && run.start->terms && run.start->purpose != kArbitration && !run.dispute &&
         (!run.group || run.group->is_queued());
}

void RepetitionServer::drop_superseded_samples(const AttemptId& attempt) {
  if (runs_.size() > kMaxSupersededSampleCount) {
    std::erase_if(runs_, [&attempt](const auto& entry) {
      const Run& run = entry.second;
      return is_waiting_audit(run) && run.start->purpose == kSample && run.start->attempt.program == attempt.program &&
             run.start->attempt.number < attempt.number &&
             get_run_role(run.start->attempt.number) == get_run_role(attempt.number);
    });
  }
}

void RepetitionServer::drop_excess_audits() {
  size_t byte_count = 0;
  std::vector<Runs::iterator> audits;
  for (auto entry = runs_.begin(); entry != runs_.end(); ++entry) {
    const Run& run = entry->second;
    if (is_waiting_audit(run)) {
      byte_count += run.start->inputs.rest.get_byte_count();
      audits.push_back(entry);
    }
  }
  const size_t max_bytes = context_.platform.is_under_memory_pressure() ? kMaxAuditBytesUnderPressure : kMaxAuditBytes;
  if (byte_count + bodies_.count_output_bytes() > max_bytes) {
    bodies_.drop_outputs();
  }
  std::ranges::sort(audits, {}, [](Runs::iterator entry) {
    return std::tuple(entry->second.start->purpose, entry->second.heartbeat_time, entry->first);
  });
  // A required audit must be able to run whatever its size.
  while (audits.size() > parameters::max_queued_audit_count ||
         (byte_count > max_bytes && (audits.size() > 1 || audits.back()->second.start->purpose == kSample))) {
    byte_count -= audits.back()->second.start->inputs.rest.get_byte_count();
    abandon_run(audits.back());
    audits.pop_back();
  }
}

void RepetitionServer::handle_outcome(Runs::iterator entry, RepetitionOutcome outcome) {
  Run& run = entry->second;
  const RepetitionPurpose purpose = run.start->purpose;
  if (is_retry(purpose)) {
    return complete_retry(entry, std::move(outcome));
  }
  context_.counters.run_time_ns += outcome.result.run_time_ns;
  if (purpose != kArbitration) {
    record_wasted_audit(run, outcome);
    return complete_audit(entry, std::move(outcome));
  }
  if (outcome.digest != kNoDigest) {
    run.digests.push_back(outcome.digest);
  }
  // A very slow site replies with the runs that it has, since a late reply would leave the dispute undecided.
  const Duration run_time = outcome.repetition.origin_run_time;
  if (run.group->get_unfinished_count() == 0 ||
      Duration(outcome.result.run_time_ns) >
          compute_arbitration_timeout(run_time) / std::ssize(list_perturbations(run_time))) {
    complete_run(entry);
  }
}

void RepetitionServer::complete_retry(Runs::iterator entry, RepetitionOutcome outcome) {
  const Run& run = entry->second;
  if (outcome.has_started) {
    const Duration run_time = loop_.get_time() - outcome.start_time;
    context_.platform.trace.add_count("retry_served_ns", run_time.count());
    if (outcome.result.error.empty() && run.request_count == 0) {
      record_run_time(run.start->attempt.program, run.microthread, run_time);
    }
  }
  outcome.result.anchor.steady_time_ns = 0;  // It would hide the slowness of the anchor's site.
  Message result = encode(outcome.result);
  if (!outcome.has_started || outcome.is_stopped || !result.is_intact()) {
    return abandon_run(entry);
  }
  run.channel.send_content(Completion{.result = run.channel.send_fragments(std::move(result))});
  erase_run(entry);
}

void RepetitionServer::record_wasted_audit(const Run& run, const RepetitionOutcome& outcome) {
  const Duration origin_time = outcome.repetition.origin_run_time;
  const Duration run_time = loop_.get_time() - outcome.start_time;
  if (!outcome.result.error.empty() && outcome.result.error_kind == TaskErrorKind::kSiteFault) {
    context_.health.record_failure(outcome.start_time, run_time, outcome.result.error);
  } else if (outcome.is_stopped && run_time >= compute_overdue_time(origin_time) &&
             (!outcome.is_preempted || run.start->purpose == kSample)) {
    context_.health.record_overdue_run(
        outcome.start_time, run_time,
        fmt::format("the audit of a task of {} ms had not ended after {} ms", origin_time / 1ms, run_time / 1ms));
  }
}

void RepetitionServer::complete_audit(Runs::iterator entry, RepetitionOutcome outcome) {
  Run& run = entry->second;
  const Start& start = *run.start;
  const AuditTerms& terms = *start.terms;
  const bool is_long_task = is_long(Duration(terms.run_time_ns));
  if (outcome.is_preempted && start.purpose != kSample) {
    // Another site may have an idle worker, and for a long task it is worth asking.
    return is_long_task ? abandon_run(entry) : run.group->add_repetition(std::move(outcome.repetition));
  }
  if (outcome.digest == kNoDigest) {
    return complete_run(entry);
  }
  if (!outcome.is_match() && compute_digest(start.inputs.rest) != terms.input_digest) {
    context_.platform.logger.warn("an audit of program {} is void: this site has other inputs than the origin",
                                  format_uid(start.attempt.program));
    return complete_run(entry);
  }
  NEAP_ASSERT(terms.audit_class.origin != context_.membership.get_local_process().site);
  ++context_.counters.task_count;
  run.digests = {outcome.digest};
  // A miscomputing auditor must not hide a slow origin.
  if (start.purpose == kSample && (outcome.is_match() || terms.is_speed_sample)) {
    report_sample(run, outcome.result);
  }
  if (!outcome.is_match()) {
    run.dispute = context_.arbiter.dispute_result(
        {start.attempt,
         terms.microthread_name,
         {start.module_digest, start.inputs.rest, terms.run_time_ns},
         terms.audit_class.origin,
         terms.result_digest},
        outcome.digest, [this, entry] { complete_run(entry); },
        [this, entry](bool /*is_origin_right*/) { abandon_run(entry); });
    return;
  }
  if (terms.first_output_id != 0) {
    bodies_.add_outputs(terms.first_output_id, outcome.result);
  }
  if (is_long_task && terms.audit_class.effect_bits != 0) {
    passed_classes_.emplace_back(start.attempt, terms.audit_class);
    if (passed_classes_.size() > kMaxPassedClassCount) {
      passed_classes_.pop_front();
    }
    complete_passed_offers();
  }
  complete_run(entry);
  context_.platform.reach_fault_point("audit.passed");
  poll_runs();  // The next sample may use the outputs.
}

void RepetitionServer::report_sample(const Run& run, const TaskResult& result) const {
  const AuditTerms& terms = *run.start->terms;
  run.channel.send_content(SampleReport{terms.run_time_ns, std::max<uint64_t>(result.run_time_ns, 1),
                                        run.had_idle_worker && result.writes.empty(), terms.is_speed_sample});
}

void RepetitionServer::poll_program(const Key& key, const ProgramUid& program) {
  context_.send_request(catalog::GetProgram{program}, [this, key](const catalog::Reply& reply) {
    const auto* status = std::get_if<catalog::ProgramStatus>(&reply);
    const auto* failure = std::get_if<catalog::Failure>(&reply);
    if (const auto entry = runs_.find(key);
        entry != runs_.end() && ((failure != nullptr && failure->code == catalog::Failure::Code::kNotFound) ||
                                 (status != nullptr && status->phase > catalog::ProgramPhase::kSucceeded))) {
      erase_run(entry);
    }
  });
}

void RepetitionServer::complete_run(Runs::iterator entry) {
  if (const Run& run = entry->second; run.start->purpose != kSample) {
    run.channel.send_content(Completion{run.digests});
  }
  erase_run(entry);
}

void RepetitionServer::abandon_run(Runs::iterator entry) {
  if (const Run& run = entry->second; !run.start || run.start->purpose != kSample) {
    run.channel.send_content(Cancellation{});
  }
  erase_run(entry);
}

void RepetitionServer::erase_run(Runs::iterator entry) {
  const Run& run = entry->second;
  if (const auto start_time = run.group ? run.group->find_start_time() : std::nullopt;
      start_time && is_retry(run.start->purpose)) {
    context_.platform.trace.add_count("retry_served_ns", (loop_.get_time() - *start_time).count());
    if (run.request_count == 0) {
      record_run_time(run.start->attempt.program, run.microthread, loop_.get_time() - *start_time);
    }
  }
  runs_.erase(entry);
}

void RepetitionServer::schedule_poll() {
  context_.queue.set_has_retry_offer(std::ranges::any_of(
      std::views::values(offers_), [](const StoredOffer& stored) { return stored.offer.purpose == kRetry; }));
  const bool needs_prompt_poll =
      !offers_.empty() || std::ranges::any_of(std::views::values(runs_), [](const Run& run) { return !run.group; });
  const TimePoint time = loop_.get_time() + (needs_prompt_poll ? kPollInterval : kSlowPollInterval);
  if ((needs_prompt_poll || !runs_.empty()) && (!poll_timer_.is_pending() || time < poll_time_)) {
    poll_time_ = time;
    poll_timer_.start(time - loop_.get_time(), [this] { poll_runs(); });
  }
}

void RepetitionServer::poll_runs() {
  const TimePoint now = loop_.get_time();
  std::erase_if(offers_, [now](const auto& entry) { return now - entry.second.arrival_time > 2 * kMaxOfferInterval; });
  for (auto next = runs_.begin(); next != runs_.end();) {
    const auto entry = next++;
    Run& run = entry->second;
    const bool is_queued_sample = run.group && run.start->purpose == kSample;  // It gets no heartbeats.
    if ((!is_queued_sample && now - run.heartbeat_time > run.timeout) ||
        (is_waiting_audit(run) && (!may_audit() || context_.arbiter.is_obsolete(run.start->attempt)))) {
      abandon_run(entry);
    } else if (run.start && !run.group) {
      queue_run(entry);
    } else if (is_queued_sample && !run.group->is_queued() &&
               Duration(run.start->terms->run_time_ns) > 2 * kProgramPollInterval &&
               now - run.heartbeat_time >= kProgramPollInterval) {
      run.heartbeat_time = now;
      poll_program(entry->first, run.start->attempt.program);
    }
  }
  accept_offer(!source_->has_ready_frames());
  schedule_poll();
}

}  // namespace neap
