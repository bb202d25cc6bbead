#include "execution/sampling/audit_sampler.h"

#include <bit>

#include "parameters/repetition.h"
#include "program/run_role.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// An offer encodes the inputs, so tasks that are refused repeat it only after this much run time.
constexpr Duration kMinOfferInterval = 200us;
constexpr size_t kMaxAuditedOutputCount = 1024;
constexpr int kSpeedSampleTaskCount = 100;
constexpr Duration kMinSpeedSampleInterval = 1s;
constexpr size_t kMaxSpeedSampleBytes = size_t{16} << 20U;

}  // namespace

/// If an attempt is confined to one site, no other site finds its tasks overdue, so only audits show that it is slow.
void AuditSampler::schedule_speed_sample(Duration run_time) {
  total_run_time_ += run_time;
  if (!std::has_single_bit(++task_count_) && total_run_time_ < next_sample_time_) {
    return;
  }
  const Duration mean_run_time = total_run_time_ / task_count_;
  next_sample_time_ = total_run_time_ + std::max(kSpeedSampleTaskCount * mean_run_time, kMinSpeedSampleInterval);
  if (link_.get_site_filter().excludes_sites() && link_.get_platform().limits->audit_fraction > 0 &&
      list_working_sites(sender_.get_view(), link_.get_site_filter()).size() == 1) {
    sender_.get_speed_sampler().request_sample(mean_run_time);
  }
}

bool AuditSampler::count_task(uint32_t microthread, Duration run_time) {
  schedule_speed_sample(run_time);
  is_speed_sample_ = sender_.get_speed_sampler().draw_task(run_time);
  if (sender_.draw_task(run_time, is_verified_run(link_.get_id())) || is_speed_sample_) {
    Debt& debt = debts_[microthread];
    debt = {std::min(debt.run_time, parameters::max_audit_debt) + std::max(run_time, 1ns), kMinOfferInterval};
  }
  const auto debt = debts_.find(microthread);
  if (debt == debts_.end() || (debt->second.run_time <= Duration() && !is_speed_sample_)) {
    return false;
  }
  debt->second.time_since_offer += run_time;
  return debt->second.time_since_offer >= kMinOfferInterval;
}

void AuditSampler::offer_task(const TaskInputs& inputs, TaskResult& result) {
  const Task& task = inputs.task;
  Debt& debt = debts_.at(task.microthread);
  debt.time_since_offer = {};
  RepetitionPlacer& placer = sender_.get_placer();
  const SiteId local_site = placer.get_local_site();
  const SiteId backup = placer.find_working_backup(task.shard);
  const SiteId auditor = backup != kNoSite ? backup : placer.find_next_working_site(local_site, {local_site});
  if (auditor == kNoSite) {
    debt = {};
    return;
  }
  // This spares most refused tasks their encoding.
  if (!is_speed_sample_ && auditor == backup && !task.items.empty() && !can_reference(task.items.front().body)) {
    return;
  }
  const Message whole_inputs = encode_task_inputs(inputs, result);
  Message sent_inputs = whole_inputs;
  if ((!is_speed_sample_ || whole_inputs.get_byte_count() > kMaxSpeedSampleBytes) &&
      ((auditor == backup && !insert_references(sent_inputs)) || !sender_.spend_budget(sent_inputs.get_byte_count()))) {
    return;
  }
  const uint64_t result_digest = compute_result_digest(result);
  if (result_digest == kNoDigest) {
    return;
  }
  const std::vector<Buffer*> outputs = list_output_bodies(result);
  const repetition::Start start{
      .purpose = RepetitionPurpose::kSample,
      .attempt = link_.get_id(),
      .module_digest = link_.get_info().module_digest,
      .inputs = {.rest = std::move(sent_inputs)},
      .terms = repetition::AuditTerms{
          .audit_class = {local_site, task.microthread},
          .microthread_name = link_.get_microthread_name(task.microthread),
          .run_time_ns = result.run_time_ns,
          .input_digest = compute_digest(whole_inputs),
          .result_digest = result_digest,
          .shard = task.shard,
          .body_key_prefix = lineage_.get_bodies().get_key_prefix(),
          .first_output_id = outputs.empty() || auditor != backup ? 0 : outputs.front()->get_tag(),
          .is_speed_sample = is_speed_sample_}};
  placer.send_sample(auditor, start);
  reduce_debt(task.microthread, Duration(result.run_time_ns));
  record_audit(start, outputs.size());
}

void AuditSampler::reduce_debt(uint32_t microthread, Duration run_time) {
  debts_.at(microthread).run_time -= std::max(run_time, 1ns);
}

bool AuditSampler::can_reference(const Buffer& input) const {
  return !lineage_.is_derivable(input) || audited_output_ids_.contains(input.get_tag());
}

bool AuditSampler::insert_references(Message& inputs) const {
  for (Buffer& input : inputs.attachments) {
    if (!can_reference(input)) {
      return false;
    }
    if (lineage_.is_derivable(input)) {
      input = make_body_reference(input.get_tag());
    } else if (const std::optional<BodyId> id = lineage_.find_unborrowed_body(input)) {
      input = make_body_reference(*id);
    }
  }
  return true;
}

void AuditSampler::record_audit(const repetition::Start& start, size_t output_count) {
  for (const Buffer& input : start.inputs.rest.attachments) {
    audited_output_ids_.erase(parse_body_reference(input).value_or(0));
  }
  for (size_t index = 0; index < output_count && start.terms->first_output_id != 0; ++index) {
    audited_output_ids_.insert(start.terms->first_output_id + index);
    if (audited_output_ids_.size() > kMaxAuditedOutputCount) {
      audited_output_ids_.erase(audited_output_ids_.begin());
    }
  }
  link_.get_platform().reach_fault_point("audit.requested");
}

}  // namespace neap
