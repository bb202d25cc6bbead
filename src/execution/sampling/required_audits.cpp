#include "execution/sampling/required_audits.h"

#include <fmt/core.h>

#include "execution/damage_handler.h"
#include "memory/record_key.h"
#include "parameters/repetition.h"
#include "program/run_role.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Follows the attempt's key prefix, and is followed by the audit's id.
constexpr char kKeyByte = 'A';
constexpr size_t kMaxInputBytes = size_t{160} << 20U;
static_assert(kMaxInputBytes < kMaxRecordBytes);
constexpr size_t kMaxCheapInputBytes = size_t{16} << 10U;
/// Larger inputs would occupy the link just when the attempt spreads.
constexpr size_t kMaxPromptInputBytes = size_t{8} << 20U;
constexpr size_t kMaxFailedSiteCount = 3;
constexpr Duration kMinUrgencyAge = 30s;
/// The loss of a shard that holds nothing but an audit still causes a rollback.
constexpr Duration kEmptyShardDelay = 5s;
constexpr int kUrgencyAgeFactor = 100;
constexpr Duration kMinRetryDelay = 200ms;
/// The batch of an attempt on which no other shard depends may be deferred for seconds.
constexpr Duration kMaxBatchWait = 2 * kBatchAgeLimit;
/// An audit's inputs have the lowest priority on the link.
constexpr int kTransferTimeFactor = 10;
constexpr uint32_t kMaxBackoffShift = 6;
constexpr size_t kMaxOfferCount = 3;

/// Returns a bit for each kind of effect of `result` that carries bytes. The lowest bit stands for the task itself.
uint32_t compute_effect_bits(const TaskResult& result) {
  const auto has_value = [](const auto& effect) { return !effect.value.empty(); };
  const auto has_body = [](const ItemWrite& write) { return write.body && !write.body->empty(); };
  uint32_t bits = 0;
  for (const bool has_effect :
       {std::ranges::any_of(result.writes, has_body), std::ranges::any_of(result.tokens, has_value),
        std::ranges::any_of(result.keyed_tokens, has_value), !result.deltas.empty(), !result.outputs.empty(),
        !result.frames.empty(), true}) {
    bits = bits << 1U | (has_effect ? 1U : 0U);
  }
  return bits;
}

bool admits_only_site(const SiteFilter& filter, SiteId site) {
  return filter.min_site == kNoSite && filter.max_site == kNoSite && filter.exceptions.size() == 1 &&
         filter.exceptions.contains(site);
}

bool is_cheap(const RepeatableTask& task) { return task.inputs.get_byte_count() <= kMaxCheapInputBytes; }

/// Returns whether the audit follows the batch with its record, which gives the backup most of its inputs.
bool awaits_batch(const RepeatableTask& task) {
  return !is_cheap(task) && !is_long(task) && task.inputs.get_byte_count() <= kMaxPromptInputBytes;
}

/// Returns how long an auditor of the origin's speed needs, with a margin.
Duration compute_reply_time(const Platform& platform, const RepeatableTask& task) {
  return kMinRetryDelay + Duration(task.run_time_ns) +
         kTransferTimeFactor * platform.estimate_transfer_time(task.inputs.get_byte_count());
}

}  // namespace

RequiredAudits::RequiredAudits(AuditSender& sender, AttemptLink& link, const LineageLog& lineage,
                               const std::string& key_prefix, const RecordMap& records, std::function<void()> on_change)
    : sender_(sender),
      link_(link),
      lineage_(lineage),
      key_prefix_(key_prefix + kKeyByte),
      on_change_(std::move(on_change)) {
  sender_.add_listener(*this);
  for (const auto& [key, value] : select_records(records, key_prefix_)) {
    const auto id = read_key_part<uint64_t>(key, key_prefix_.size());
    auto record = decode<Record>(value);
    if (record.result_digest == kNoDigest) {
      mark_audited(record);
      ended_ids_.push_back(id);
      continue;
    }
    Audit& audit = insert_audit(id, std::move(record));
    audit.is_collected = true;
    schedule_urgent_request(id, {});
    link_.get_platform().reach_fault_point("audit.restored");
  }
}

RequiredAudits::~RequiredAudits() { sender_.remove_listener(*this); }

bool RequiredAudits::is_enabled() const {
  return link_.get_platform().limits->audit_fraction != 0 && sender_.get_view().sites.size() >= 2;
}

bool RequiredAudits::is_audit_required(SiteId origin, uint32_t microthread, const TaskResult& result) const {
  if (!is_enabled()) {
    return false;
  }
  // The only site of a run counts too, since it takes over from an entry site that has crashed.
  const bool is_entry_site = microthread == abi::kEntryMicrothread || origin == link_.get_entry_site() ||
                             admits_only_site(link_.get_site_filter(), origin);
  if (is_verified_run(link_.get_id()) && !is_entry_site) {
    return false;
  }
  const auto audited = audited_effects_.find({origin, microthread});
  return audited == audited_effects_.end() || (compute_effect_bits(result) & ~audited->second) != 0;
}

bool RequiredAudits::add_audit(SiteId origin, const TaskInputs& inputs, const TaskResult& result) {
  if (!add_record({.origin = origin,
                   .microthread = inputs.task.microthread,
                   .effect_bits = compute_effect_bits(result),
                   .task = {link_.get_info().module_digest, encode_task_inputs(inputs, result), result.run_time_ns},
                   .result_digest = compute_result_digest(result)})) {
    return false;
  }
  run_times_[inputs.task.microthread] = Duration(result.run_time_ns);
  return true;
}

void RequiredAudits::add_request_audit(SiteId origin, const TaskInputs& inputs, const abi::Access& access,
                                       Duration run_time) {
  add_record({.origin = origin,
              .microthread = inputs.task.microthread,
              .task = {link_.get_info().module_digest, encode(inputs), static_cast<uint64_t>(run_time.count())},
              .result_digest = compute_request_digest(inputs.requested_items.size(), access)});
}

bool RequiredAudits::add_record(Record record) {
  if (record.task.inputs.get_byte_count() > kMaxInputBytes || record.result_digest == kNoDigest) {
    return false;
  }
  record.input_digest = compute_digest(record.task.inputs);
  insert_audit(sender_.allocate_audit_id(), std::move(record));
  link_.get_platform().reach_fault_point("audit.required");
  return true;
}

void RequiredAudits::mark_audited(const Record& record) {
  audited_effects_[{record.origin, record.microthread}] |= record.effect_bits;
}

RequiredAudits::Audit& RequiredAudits::insert_audit(uint64_t id, Record&& record) {
  mark_audited(record);
  Audit& audit = audits_.try_emplace(id, link_.get_platform().loop, std::move(record)).first->second;
  const RepeatableTask& task = audit.record.task;
  audit.has_auditor = select_auditor(audit) != kNoSite;
  if (is_cheap(task)) {
    if (const SiteId origin = audit.record.origin; is_long(task) && origin != sender_.get_local_site()) {
      sender_.send_message(origin, AuditQuery{id, link_.get_id(), audit.record.microthread, audit.record.effect_bits});
    } else {
      send_request(id, /*is_urgent=*/false);
    }
    if (is_long(task)) {
      schedule_offers(id, kMaxOfferCount - audit.requests.size());
    }
    schedule_urgent_request(id, std::max(kMinUrgencyAge, kUrgencyAgeFactor * Duration(task.run_time_ns)));
  } else if (is_long(task) && task.inputs.get_byte_count() <= kMaxPromptInputBytes) {
    search_idle_site(id);
    schedule_urgent_request(id, kMinRetryDelay);
  } else {
    // Large inputs burden every flush, move and checkpoint for as long as they are kept.
    schedule_urgent_request(id, task.inputs.get_byte_count() <= kMaxPromptInputBytes
                                    ? kMaxBatchWait
                                    : 2 * compute_reply_time(link_.get_platform(), task));
  }
  return audit;
}

void RequiredAudits::handle_empty_shard() {
  for (const uint64_t id : std::exchange(ended_ids_, {})) {
    journal_.erase_record(make_record_key(key_prefix_, id));
  }
  for (auto& [id, audit] : audits_) {
    if (!audit.is_expedited && audit.has_auditor && is_cheap(audit.record.task) &&
        !std::exchange(audit.is_offer_repeated, true)) {
      if (!is_long(audit.record.task)) {
        send_request(id, /*is_urgent=*/false);
      }
      schedule_urgent_request(id, kEmptyShardDelay + compute_reply_time(link_.get_platform(), audit.record.task));
    }
  }
}

void RequiredAudits::expedite_audits() {
  for (auto& [id, audit] : audits_) {
    if (!std::exchange(audit.is_expedited, true)) {
      // An auditor may be running a long task already. Repeating a short one costs less than waiting for it.
      const bool may_be_running =
          is_long(audit.record.task) && (is_cheap(audit.record.task) || !audit.requests.empty());
      schedule_urgent_request(
          id, may_be_running ? compute_reply_time(link_.get_platform(), audit.record.task) : Duration());
    }
  }
}

SiteId RequiredAudits::select_auditor(const Audit& audit) const {
  std::set<SiteId> excluded_sites = audit.failed_sites;
  excluded_sites.insert(audit.record.origin);
  if (audit.last_auditor != kNoSite) {
    return sender_.find_next_working_site(audit.last_auditor, excluded_sites);
  }
  if (!excluded_sites.contains(audit.accepting_site) && is_working_site(sender_.get_view(), audit.accepting_site)) {
    return audit.accepting_site;
  }
  const SiteId backup = sender_.find_working_backup(link_.get_shard().get_id());
  const bool prefers_successor = is_long(audit.record.task) && is_cheap(audit.record.task);
  return backup != kNoSite && backup != audit.record.origin && !prefers_successor
             ? backup
             : sender_.find_next_working_site(audit.record.origin, excluded_sites);
}

void RequiredAudits::insert_references(Message& inputs) const {
  for (Buffer& input : inputs.attachments) {
    if (const std::optional<BodyId> id = lineage_.find_unborrowed_body(input);
        id && lineage_.get_bodies().get_state(*id) == BodyTable::State::kCollected) {
      input = make_body_reference(*id);
    }
  }
}

void RequiredAudits::send_request(uint64_t id, bool is_urgent) {
  Audit& audit = audits_.at(id);
  const Record& record = audit.record;
  const SiteId auditor = select_auditor(audit);
  if (auditor == kNoSite || (!is_urgent && audit.requests.contains(auditor))) {
    return;
  }
  const auto offer_index = static_cast<uint32_t>(is_urgent || !is_long(record.task) ? 0 : audit.requests.size());
  AuditRequest request{.task = record.task,
                       .attempt = link_.get_id(),
                       .microthread_name = link_.get_microthread_name(record.microthread),
                       .offer_index = offer_index,
                       .input_digest = record.input_digest,
                       .result_digest = record.result_digest,
                       .origin = record.origin,
                       .required_id = id,
                       .is_urgent = is_urgent};
  const ShardId shard = link_.get_shard().get_id();
  if (std::exchange(audit.last_auditor, auditor) == kNoSite && !is_cheap(record.task) &&
      auditor == sender_.find_working_backup(shard)) {
    request.shard = shard;
    request.body_key_prefix = lineage_.get_bodies().get_key_prefix();
    insert_references(request.task.inputs);
  }
  audit.requests[auditor] = sender_.queue_request(auditor, std::move(request));
}

void RequiredAudits::schedule_offers(uint64_t id, size_t site_count) {
  Audit& audit = audits_.at(id);
  audit.offer_timer.start(parameters::audit_offer_interval, [=, this, &audit] {
    if (audit.accepting_site == kNoSite && site_count > 0) {
      send_request(id, /*is_urgent=*/false);
      schedule_offers(id, site_count - 1);
    }
  });
}

void RequiredAudits::search_idle_site(uint64_t id) {
  const Audit& audit = audits_.at(id);
  std::set<SiteId> excluded_sites{audit.record.origin};
  for (SiteId site = select_auditor(audit); site != kNoSite && excluded_sites.size() <= kMaxOfferCount;
       site = sender_.find_next_working_site(audit.record.origin, excluded_sites)) {
    sender_.send_message(site, AuditOffer{id});
    excluded_sites.insert(site);
  }
}

void RequiredAudits::handle_acceptance(SiteId auditor, const AuditAcceptance& acceptance) {
  const auto entry = audits_.find(acceptance.required_id);
  if (entry == audits_.end() || entry->second.urgent_request_count > 0) {
    return;
  }
  auto& [id, audit] = *entry;
  if (audit.accepting_site != (acceptance.is_withdrawn ? auditor : kNoSite)) {
    return;
  }
  if (acceptance.is_withdrawn) {
    audit.last_auditor = std::exchange(audit.accepting_site, kNoSite);
    return schedule_offers(id, kMaxOfferCount - 1);
  }
  audit.accepting_site = auditor;
  if (!is_cheap(audit.record.task)) {
    schedule_urgent_request(id, {});
  }
  for (const SiteId site : std::views::keys(audit.requests)) {
    if (site != auditor) {
      sender_.send_message(site, AuditCancellation{id});
    }
  }
  std::erase_if(audit.requests, [auditor](const auto& request) { return request.first != auditor; });
}

void RequiredAudits::handle_query(SiteId sender, const AuditQuery& query) {
  const auto audited = audited_effects_.find({sender_.get_local_site(), query.microthread});
  if (query.attempt != link_.get_id() || audited == audited_effects_.end() ||
      (query.effect_bits & ~audited->second) != 0) {
    return;
  }
  if (std::ranges::none_of(std::views::values(audits_), [&audited](const Audit& audit) {
        return std::pair(audit.record.origin, audit.record.microthread) == audited->first;
      })) {
    sender_.send_message(sender, AuditReply{query.required_id, /*is_compared=*/true});
  } else {
    sender_.send_message(sender, AuditAcceptance{query.required_id});
    queries_.emplace_back(sender, query);
  }
}

void RequiredAudits::schedule_urgent_request(uint64_t id, Duration delay) {
  Audit& audit = audits_.at(id);
  audit.retry_timer.start(delay, [this, id, &audit] {
    audit.is_expedited = true;
    if (audit.urgent_request_count > 0 && !audit.record.task.inputs.is_intact()) {
      repair_value(link_, "the inputs of an audit");  // Every auditor drops such a request.
    } else if (audit.has_auditor) {
      send_request(id, /*is_urgent=*/true);
      const uint32_t shift = std::min(audit.urgent_request_count++, kMaxBackoffShift);
      schedule_urgent_request(id, compute_reply_time(link_.get_platform(), audit.record.task) * (1U << shift));
    }
  });
}

void RequiredAudits::handle_reply(SiteId auditor, const AuditReply& reply) {
  const auto entry = audits_.find(reply.required_id);
  if (entry == audits_.end()) {
    return;
  }
  auto& [id, audit] = *entry;
  if (!reply.is_compared) {
    audit.failed_sites.insert(auditor);
  }
  if (reply.is_compared || audit.failed_sites.size() == kMaxFailedSiteCount) {
    for (const SiteId site : std::views::keys(audit.requests)) {
      sender_.send_message(site, AuditCancellation{id});
    }
    if (link_.get_id().number > 1) {
      audit.record.task.inputs = {};
      audit.record.result_digest = kNoDigest;
      journal_.put_record(make_record_key(key_prefix_, id), encode(audit.record));
      ended_ids_.push_back(id);
    } else if (audit.is_collected) {
      journal_.erase_record(make_record_key(key_prefix_, id));
    }
    audits_.erase(entry);
    for (const auto& [sender, query] : std::exchange(queries_, {})) {
      handle_query(sender, query);
    }
  } else {
    audit.has_auditor = select_auditor(audit) != kNoSite;
    send_request(id, audit.urgent_request_count > 0);
  }
  on_change_();
}

void RequiredAudits::handle_view_change() {
  for (auto& [id, audit] : audits_) {
    const bool had_auditor = std::exchange(audit.has_auditor, select_auditor(audit) != kNoSite);
    if (audit.is_expedited && (!had_auditor || !is_working_site(sender_.get_view(), audit.last_auditor))) {
      schedule_urgent_request(id, {});
    }
    if (had_auditor && !audit.has_auditor) {
      on_change_();
    }
  }
}

Duration RequiredAudits::find_run_time(const AttemptId& attempt, uint32_t microthread) const {
  return attempt == link_.get_id() && run_times_.contains(microthread) ? run_times_.at(microthread) : Duration();
}

bool RequiredAudits::is_pending() const {
  return std::ranges::any_of(std::views::values(audits_),
                             [](const Audit& audit) { return audit.has_auditor && audit.is_expedited; });
}

void RequiredAudits::describe_audits(std::vector<std::string>& lines) const {
  for (const auto& [id, audit] : audits_) {
    if (audit.has_auditor) {
      lines.push_back(fmt::format("another site has yet to audit a result of {}",
                                  link_.get_microthread_name(audit.record.microthread)));
    }
  }
}

void RequiredAudits::collect_changes(std::vector<Mutation>& mutations) {
  journal_.collect_changes(mutations);
  for (auto& [id, audit] : audits_) {
    if (!std::exchange(audit.is_collected, true)) {
      mutations.push_back({Mutation::Kind::kPut, make_record_key(key_prefix_, id), encode(audit.record)});
      if (!audit.is_expedited && awaits_batch(audit.record.task)) {
        schedule_urgent_request(id, {});
      }
    }
  }
}

}  // namespace neap
