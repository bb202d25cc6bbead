#include "execution/sampling/required_audits.h"

#include <fmt/core.h>

#include "execution/damage_handler.h"
#include "membership/working_sites.h"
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
constexpr Duration kMinUrgencyAge = 30s;
/// The loss of a shard that holds nothing but an audit still causes a rollback.
constexpr Duration kEmptyShardDelay = 5s;
constexpr int kUrgencyAgeFactor = 100;
/// A long audit with large inputs has this time to find an idle site.
constexpr Duration kIdleSiteSearchTime = 200ms;
/// The batch of an attempt on which no other shard depends may be deferred for seconds.
constexpr Duration kMaxBatchWait = 2 * kBatchAgeLimit;
constexpr Duration kPollInterval = 250ms;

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

bool has_large_inputs(const RemoteAudit& audit) {
  return audit.get_task().inputs.get_byte_count() > RemoteAudit::kMaxPromptInputBytes;
}

/// Returns whether the audit follows the batch with its record, which gives the backup most of its inputs.
bool awaits_batch(const RemoteAudit& audit) {
  return !audit.has_small_inputs() && !is_long(Duration(audit.get_task().run_time_ns)) && !has_large_inputs(audit);
}

}  // namespace

RequiredAudits::RequiredAudits(AuditSender& sender, AttemptLink& link, const LineageLog& lineage,
                               const std::string& key_prefix, const RecordMap& records, std::function<void()> on_change)
    : placer_(sender.get_placer()),
      link_(link),
      lineage_(lineage),
      key_prefix_(key_prefix + kKeyByte),
      on_change_(std::move(on_change)) {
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
    if (!has_large_inputs(*audit.remote)) {
      audit.remote->schedule_wait({});
    }
    link_.get_platform().reach_fault_point("audit.restored");
  }
}

bool RequiredAudits::is_enabled() const {
  return link_.get_platform().limits->audit_fraction != 0 && placer_.get_view().sites.size() >= 2;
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

bool RequiredAudits::add_audit(SiteId origin, const TaskInputs& inputs, const TaskResult& result, Duration run_time) {
  const uint64_t run_time_ns = run_time > Duration() ? run_time.count() : result.run_time_ns;
  return add_record({.origin = origin,
                     .microthread = inputs.task.microthread,
                     .effect_bits = compute_effect_bits(result),
                     .task = {link_.get_info().module_digest, encode_task_inputs(inputs, result), run_time_ns},
                     .result_digest = compute_result_digest(result)});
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
  insert_audit(placer_.allocate_id(), std::move(record));
  link_.get_platform().reach_fault_point("audit.required");
  return true;
}

void RequiredAudits::mark_audited(const Record& record) {
  audited_effects_[{record.origin, record.microthread}] |= record.effect_bits;
}

RequiredAudits::Audit& RequiredAudits::insert_audit(uint64_t id, Record&& record) {
  mark_audited(record);
  RemoteAudit::Options options{.input_digest = record.input_digest,
                               .microthread = record.microthread,
                               .effect_bits = record.effect_bits,
                               .shard = link_.get_shard().get_id(),
                               .insert_references = std::bind_front(&RequiredAudits::insert_references, this),
                               .on_end = [this, id](uint64_t /*digest*/) { end_audit(id); },
                               .on_auditor_loss = on_change_,
                               .on_damage = [this] { repair_value(link_, "the inputs of an audit"); }};
  auto remote =
      std::make_unique<RemoteAudit>(placer_,
                                    ClaimedResult{link_.get_id(), link_.get_microthread_name(record.microthread),
                                                  record.task, record.origin, record.result_digest},
                                    std::move(options));
  const Duration run_time(record.task.run_time_ns);
  // Large inputs burden every flush, move and checkpoint for as long as they are kept.
  if (remote->has_small_inputs()) {
    remote->request_run();
    remote->schedule_wait(std::max(kMinUrgencyAge, kUrgencyAgeFactor * run_time));
  } else if (has_large_inputs(*remote)) {
    remote->schedule_wait(2 * remote->compute_reply_time());
    poll_timer_.start(kPollInterval, [this] { poll_large_audits(); });
  } else if (is_long(run_time)) {
    remote->request_run();
    remote->schedule_wait(kIdleSiteSearchTime);
  } else {
    remote->schedule_wait(kMaxBatchWait);
  }
  return audits_[id] = {std::move(record), std::move(remote)};
}

void RequiredAudits::handle_empty_shard() {
  for (const uint64_t id : std::exchange(ended_ids_, {})) {
    journal_.erase_record(make_record_key(key_prefix_, id));
  }
  for (auto& [id, audit] : audits_) {
    RemoteAudit& remote = *audit.remote;
    if (!remote.is_awaited() && remote.has_auditor() && remote.has_small_inputs() &&
        !std::exchange(audit.has_seen_empty_shard, true)) {
      if (!is_long(Duration(audit.record.task.run_time_ns))) {
        remote.request_run();
      }
      remote.schedule_wait(kEmptyShardDelay + remote.compute_reply_time());
    }
  }
}

void RequiredAudits::expedite_audits() {
  for (auto& [id, audit] : audits_) {
    audit.remote->mark_awaited();
  }
}

void RequiredAudits::insert_references(repetition::Start& start) const {
  start.terms->body_key_prefix = lineage_.get_bodies().get_key_prefix();
  for (Buffer& input : start.inputs.rest.attachments) {
    if (const std::optional<BodyId> id = find_replicated_body(input)) {
      input = make_body_reference(*id);
    }
  }
}

std::optional<BodyId> RequiredAudits::find_replicated_body(const Buffer& input) const {
  const std::optional<BodyId> id = lineage_.find_unborrowed_body(input);
  return id && lineage_.get_bodies().get_state(*id) == BodyTable::State::kCollected ? id : std::nullopt;
}

SiteId RequiredAudits::select_early_auditor(Audit& audit) const {
  const SiteId local_site = placer_.get_local_site();
  const SiteId backup = placer_.find_working_backup(link_.get_shard().get_id());
  size_t missing_bytes = 0;
  size_t derived_bytes = 0;
  for (const Buffer& input : audit.remote->get_task().inputs.attachments) {
    missing_bytes += find_replicated_body(input) ? 0 : input.size();
    derived_bytes += lineage_.is_derivable(input) ? input.size() : 0;
  }
  const View& view = placer_.get_view();
  const auto config = view.shards.find(link_.get_shard().get_id());
  const bool is_replicated = missing_bytes <= RemoteAudit::kMaxPromptInputBytes && config != view.shards.end() &&
                             !config->second.is_backup_incomplete();
  const bool is_on_backup = std::exchange(audit.was_replicated, is_replicated) && is_replicated;
  if (audit.record.origin != local_site && is_working_site(view, local_site)) {
    return local_site;
  }
  if (derived_bytes > RemoteAudit::kMaxPromptInputBytes) {
    return backup != kNoSite ? backup : placer_.find_next_working_site(local_site, {local_site});
  }
  return is_on_backup ? backup : kNoSite;
}

void RequiredAudits::poll_large_audits() {
  for (auto& [id, audit] : audits_) {
    if (has_large_inputs(*audit.remote) && !audit.remote->is_awaited()) {
      poll_timer_.start(kPollInterval, [this] { poll_large_audits(); });
      if (audit.remote->start_first_run(select_early_auditor(audit))) {
        link_.get_platform().reach_fault_point("audit.started_early");
      }
    }
  }
}

void RequiredAudits::end_audit(uint64_t id) {
  Audit& audit = audits_.at(id);
  if (link_.get_id().number > 1) {
    audit.record.task.inputs = {};
    audit.record.result_digest = kNoDigest;
    journal_.put_record(make_record_key(key_prefix_, id), encode(audit.record));
    ended_ids_.push_back(id);
  } else if (audit.is_collected) {
    journal_.erase_record(make_record_key(key_prefix_, id));
  }
  audits_.erase(id);
  on_change_();
}

bool RequiredAudits::is_pending() const {
  return std::ranges::any_of(std::views::values(audits_), [](const Audit& audit) {
    return audit.remote->has_auditor() && audit.remote->is_awaited();
  });
}

void RequiredAudits::describe_audits(std::vector<std::string>& lines) const {
  for (const auto& [id, audit] : audits_) {
    if (audit.remote->has_auditor()) {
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
      if (awaits_batch(*audit.remote)) {
        audit.remote->schedule_wait({});
      }
    }
  }
}

}  // namespace neap
