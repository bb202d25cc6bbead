#include "audit/auditor.h"

#include "base/overloaded.h"
#include "membership/working_sites.h"
#include "parameters/repetition.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// A verdict against an attempt ends it, but a quarantine needs this many.
constexpr ptrdiff_t kMaxVerdictCountPerAttempt = 3;
constexpr size_t kMaxRetainedBytes = size_t{256} << 20U;
constexpr size_t kMaxRetainedBytesUnderPressure = size_t{16} << 20U;
/// Two generations of a lineage log.
constexpr Duration kInputTimeout = 20s;
constexpr Duration kOutputLifetime = 2s;
constexpr Duration kPollInterval = 50ms;
/// A machine whose cores are all busy can take twice as long as an equal idle one.
constexpr double kMinSlowdown = 2.5;
/// A smaller one than kMinSlowdown suspends no site, but affects which tasks it gets.
constexpr double kMinReportedSlowdown = 1.08;
/// A slower site runs a required audit without accepting it, so that a faster one gets it too.
constexpr double kMaxAcceptingSlowdown = 1.25;
/// One page fault or preemption can multiply a shorter run time.
constexpr Duration kMinComparedTime = 1ms;

bool needs_idle_worker(const AuditRequest& request) { return request.required_id != 0 && !request.is_urgent; }

bool has_precedence(const AuditRequest& request, const AuditRequest& other) {
  if (request.required_id == 0 || other.required_id == 0) {
    return request.required_id != 0;
  }
  // The successor of a slow site must first run the audit that the slow site has not accepted.
  const auto [short_ns, long_ns] = std::minmax(request.task.run_time_ns, other.task.run_time_ns);
  if (request.attempt == other.attempt && (is_long(request.task) || is_long(other.task)) &&
      Duration(long_ns) > kMaxAcceptingSlowdown * Duration(short_ns)) {
    return request.task.run_time_ns == short_ns;
  }
  return request.offer_index < other.offer_index;
}

}  // namespace

Auditor::Auditor(AuditContext context, Messenger& messenger, SlownessHandler on_slowness)
    : context_(std::move(context)) {
  messenger.set_message_handler(
      Service::kAudit, [this, on_slowness = std::move(on_slowness)](const ProcessId& sender, const Message& message) {
        std::visit(
            Overloaded{[&](AuditRequest&& request) { add_audit(sender.site, std::move(request)); },
                       [&](const RepeatRequest& request) {
                         is_working() ? arbiter_.handle_request(sender.site, request)
                                      : context_.sender.send_message(sender.site, RepeatReply{request.dispute_id});
                       },
                       [&](const RepeatReply& reply) { arbiter_.handle_reply(sender.site, reply); },
                       [&](const AuditReply& reply) {
                         context_.sender.notify_listeners(&AuditListener::handle_reply, sender.site, reply);
                       },
                       [&](const AuditAcceptance& acceptance) {
                         context_.sender.notify_listeners(&AuditListener::handle_acceptance, sender.site, acceptance);
                       },
                       [&](const AuditQuery& query) {
                         context_.sender.notify_listeners(&AuditListener::handle_query, sender.site, query);
                       },
                       [&](const AuditOffer& offer) { handle_offer(sender.site, offer); },
                       [&](const AuditCancellation& cancellation) { cancel_audit(cancellation.required_id); },
                       [&](const SlownessReport& report) { on_slowness(sender.site, report); }},
            decode<AuditMessage>(message));
      });
}

bool Auditor::is_working() const {
  return !is_stopped_ && is_working_site(context_.membership.get_view(), context_.membership.get_local_process().site);
}

void Auditor::stop_audits() {
  is_stopped_ = true;
  context_.executor.cancel_repetitions();
}

void Auditor::set_has_idle_worker(bool has_idle_worker) {
  if (std::exchange(has_idle_worker_, has_idle_worker) == has_idle_worker) {
    return;
  }
  if (!has_idle_worker) {
    idle_end_time_ = context_.platform.loop.get_time();
  } else if (std::ranges::any_of(audits_, [](const Audit& audit) { return needs_idle_worker(audit.request); })) {
    poll_timer_.start({}, [this] { advance_audits(); });
  }
}

void Auditor::add_audit(SiteId sender, AuditRequest request) {
  const auto get_required_id = [](const Audit& audit) { return audit.request.required_id; };
  const bool is_required = request.required_id != 0;
  if (request.result_digest == kNoDigest) {
    return;
  }
  audits_.remove_if([&](const Audit& audit) { return is_required && get_required_id(audit) == request.required_id; });
  const Duration timeout =
      kInputTimeout + (is_required ? compute_repetition_timeout(request.task.run_time_ns) : Duration());
  const TimePoint now = context_.platform.loop.get_time();
  const bool had_idle_worker = has_idle_worker_ || now - idle_end_time_ < Duration(request.task.run_time_ns);
  const auto position =
      std::ranges::find_if(audits_, [&](const Audit& audit) { return has_precedence(request, audit.request); });
  audits_.insert(position, {sender, std::move(request), now + timeout, had_idle_worker});
  if (audits_.size() > parameters::max_queued_audit_count) {
    audits_.pop_back();
  }
  advance_audits();
}

void Auditor::cancel_audit(uint64_t required_id) {
  audits_.remove_if([=](const Audit& audit) { return audit.request.required_id == required_id; });
  context_.executor.cancel_repetition(required_id);
  advance_audits();
}

void Auditor::handle_offer(SiteId sender, const AuditOffer& offer) {
  if (is_working() && has_idle_worker_ && !arbiter_.is_busy() && context_.executor.is_idle()) {
    context_.sender.send_message(sender, AuditAcceptance{offer.required_id});
  }
}

bool Auditor::is_slower_than_origin(const AuditRequest& request) const {
  const uint32_t microthread = decode<TaskInputs>(request.task.inputs).task.microthread;
  return context_.sender.find_run_time(request.attempt, microthread) >
         kMaxAcceptingSlowdown * Duration(request.task.run_time_ns);
}

void Auditor::send_reply(const Audit& audit, bool is_compared) {
  if (audit.request.required_id != 0) {
    context_.sender.send_message(audit.sender, AuditReply{audit.request.required_id, is_compared});
  }
}

void Auditor::handle_verdict(const AttemptId& attempt, catalog::AuditFinding finding) {
  if (finding != catalog::AuditFinding::kConfirmed) {
    // Without a third site, further disputes could blame no site, and would only hold up other programs' audits.
    const size_t verdict_count = finding == catalog::AuditFinding::kUndecided ? kMaxVerdictCountPerAttempt : 1;
    discarded_attempts_.insert(discarded_attempts_.end(), verdict_count, attempt);
    while (discarded_attempts_.size() > parameters::max_queued_audit_count) {
      discarded_attempts_.pop_front();
    }
  }
  advance_audits();
}

bool Auditor::is_obsolete(const AttemptId& attempt) const {
  return std::ranges::count(discarded_attempts_, attempt) >= kMaxVerdictCountPerAttempt;
}

std::optional<Buffer> Auditor::find_body(const AuditRequest& request, BodyId id) const {
  if (const auto output = outputs_.find(id); output != outputs_.end()) {
    return output->second.body;
  }
  const std::optional<Message> record = read_replica_(request.shard, make_record_key(request.body_key_prefix, id));
  return record && is_decodable(*record) ? std::optional(decode<Buffer>(*record)) : std::nullopt;
}

bool Auditor::resolve_references(AuditRequest& request) {
  bool is_complete = true;
  std::vector<BodyId> resolved_ids;
  for (Buffer& input : request.task.inputs.attachments) {
    const std::optional<BodyId> id = parse_body_reference(input);
    if (const std::optional<Buffer> body = id ? find_body(request, *id) : std::nullopt) {
      input = *body;
      resolved_ids.push_back(*id);
    } else if (id) {
      is_complete = false;
    }
  }
  for (const BodyId id : resolved_ids) {
    outputs_.erase(id);
  }
  return is_complete;
}

size_t Auditor::count_retained_bytes() const {
  size_t byte_count = 0;
  for (const auto& [id, output] : outputs_) {
    byte_count += output.body.size();
  }
  for (const Audit& audit : audits_) {
    byte_count += audit.request.task.inputs.get_byte_count();
  }
  return byte_count;
}

void Auditor::advance_audits() {
  const TimePoint now = context_.platform.loop.get_time();
  std::erase_if(outputs_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  // Each audit takes its bodies as early as possible, since the next checkpoint erases them from the replica.
  const auto is_ready = [this](Audit& audit) {
    return resolve_references(audit.request) && (has_idle_worker_ || !needs_idle_worker(audit.request));
  };
  audits_.remove_if([&](Audit& audit) {
    return !is_working() || is_obsolete(audit.request.attempt) || (!is_ready(audit) && audit.expiry_time <= now);
  });
  const auto may_start = [&](Audit& audit) {
    const AuditRequest& request = audit.request;
    return context_.executor.may_begin_run(request.attempt.program, request.task.run_time_ns,
                                           request.required_id != 0 && request.is_urgent) &&
           is_ready(audit);
  };
  const auto ready = arbiter_.is_busy() ? audits_.end() : std::ranges::find_if(audits_, may_start);
  if (ready != audits_.end()) {
    start_audit(*ready);
    audits_.erase(ready);
  }
  const size_t max_bytes =
      context_.platform.is_under_memory_pressure() ? kMaxRetainedBytesUnderPressure : kMaxRetainedBytes;
  while (count_retained_bytes() > max_bytes) {
    outputs_.empty() ? audits_.pop_back() : outputs_.clear();
  }
  if (!audits_.empty() || !outputs_.empty()) {
    poll_timer_.start(kPollInterval, [this] { advance_audits(); });
  }
}

void Auditor::start_audit(const Audit& audit) {
  AuditRun repetition{
      .program = audit.request.attempt.program, .task = audit.request.task, .required_id = audit.request.required_id};
  repetition.on_result = [this, audit](std::optional<uint64_t> digest, TaskResult result) {
    digest ? compare_result(audit, *digest, result) : send_reply(audit, /*is_compared=*/false);
    advance_audits();
  };
  if (needs_idle_worker(audit.request)) {
    repetition.on_preemption = [this, audit] {
      if (is_long(audit.request.task)) {
        context_.sender.send_message(audit.sender, AuditAcceptance{audit.request.required_id, /*is_withdrawn=*/true});
      }
      audits_.push_front(audit);
      poll_timer_.start(kPollInterval, [this] { advance_audits(); });
    };
  }
  if (needs_idle_worker(audit.request) && is_long(audit.request.task) && context_.executor.has_capacity() &&
      !is_slower_than_origin(audit.request)) {
    context_.sender.send_message(audit.sender, AuditAcceptance{audit.request.required_id});
  }
  context_.executor.add_repetition(std::move(repetition));
}

void Auditor::compare_run_times(const Audit& audit, const TaskResult& result) {
  const uint64_t origin_time_ns = audit.request.task.run_time_ns;
  const auto is_slower_by = [&](double factor) {
    return Duration(origin_time_ns) >= kMinComparedTime &&
           Duration(origin_time_ns) >= factor * Duration(result.run_time_ns);
  };
  if (Duration(origin_time_ns) < kMinSlowdown * Duration(result.run_time_ns)) {
    slow_counts_.erase(audit.sender);
  }
  if (is_slower_by(kMinReportedSlowdown) || audit.request.is_speed_sample) {
    context_.sender.send_message(
        audit.sender, SlownessReport{origin_time_ns, std::max<uint64_t>(result.run_time_ns, 1),
                                     is_slower_by(kMinSlowdown) ? ++slow_counts_[audit.sender] : 0,
                                     audit.had_idle_worker && result.writes.empty(), audit.request.is_speed_sample});
  }
}

void Auditor::compare_result(const Audit& audit, uint64_t digest, TaskResult& result) {
  const AuditRequest& request = audit.request;
  if (digest == request.result_digest) {
    ++context_.counters.audited_task_count;
    if (BodyId id = request.first_output_id; id != 0) {
      for (const Buffer* output : list_output_bodies(result)) {
        outputs_[id++] = {*output, context_.platform.loop.get_time() + kOutputLifetime};
      }
    }
    request.required_id != 0 ? send_reply(audit, /*is_compared=*/true) : compare_run_times(audit, result);
    context_.platform.reach_fault_point("audit.passed");
  } else if (arbiter_.is_busy()) {
    audits_.push_front(audit);
  } else if (compute_digest(request.task.inputs) == request.input_digest) {
    ++context_.counters.audited_task_count;
    ++context_.counters.audit_mismatch_count;
    if (request.is_speed_sample) {
      compare_run_times(audit, result);  // Otherwise a miscomputing auditor would hide a slow origin.
    }
    arbiter_.open_dispute(request, digest, [this, audit] { send_reply(audit, /*is_compared=*/true); });
  } else {
    context_.platform.logger.warn("an audit of program {} is void: this site has other inputs than the origin",
                                  format_uid(request.attempt.program));
    send_reply(audit, /*is_compared=*/false);
  }
}

}  // namespace neap
