#include "repetition/repetition_group.h"

#include "base/assert.h"
#include "base/injected_defect.h"
#include "repetition/repetition_queue.h"

namespace neap {

RepetitionGroup::RepetitionGroup(RepetitionQueue& queue, Settings settings, OutcomeHandler on_outcome)
    : queue_(queue),
      settings_(std::move(settings)),
      on_outcome_(std::move(on_outcome)),
      failure_timer_(queue.platform_.loop) {
  settings_.avoids_origin |= settings_.purpose == RepetitionPurpose::kBackup;
  queue_.add_group(*this);
}

RepetitionGroup::~RepetitionGroup() {
  queue_.cancel_runs(*this);
  queue_.remove_group(*this);
}

void RepetitionGroup::set_purpose(RepetitionPurpose purpose) {
  NEAP_ASSERT(is_required_audit(settings_.purpose) && is_required_audit(purpose));
  queue_.remove_group(*this);
  settings_.purpose = purpose;
  queue_.add_group(*this);
}

void RepetitionGroup::answer_request(ItemSnapshot answer) {
  NEAP_ASSERT(is_retry(settings_.purpose) && running_tasks_.size() == 1);
  queue_.resume_task(running_tasks_.front(), std::move(answer));
}

bool RepetitionGroup::is_queued() const {
  return running_tasks_.empty() || queue_.executor_.is_task_queued(running_tasks_.front());
}

std::optional<TimePoint> RepetitionGroup::find_start_time() const {
  return running_tasks_.empty() ? std::nullopt : std::optional(queue_.runs_.at(running_tasks_.front()).start_time);
}

const RepetitionGroup::Entry* RepetitionGroup::find_ready_entry() const {
  const bool may_start = !ready_indexes_.empty() && !failure_timer_.is_pending() && !is_paused_;
  return may_start ? &entries_.at(*ready_indexes_.begin()) : nullptr;
}

std::vector<const Repetition*> RepetitionGroup::list_unfinished_repetitions() const {
  std::vector<const Repetition*> repetitions;
  repetitions.reserve(entries_.size());
  for (const auto& [index, entry] : entries_) {
    repetitions.push_back(&entry.repetition);
  }
  return repetitions;
}

std::set<BodyId> RepetitionGroup::list_missing_bodies() const {
  std::set<BodyId> ids;
  for (const auto& [id, body] : bodies_) {
    if (body.retain_count > 0 && body.contents.empty()) {
      ids.insert(id);
    }
  }
  return ids;
}

void RepetitionGroup::add_repetition(Repetition repetition) {
  const uint64_t index = next_index_++;
  Entry& entry = entries_[index] = {std::move(repetition), queue_.platform_.loop.get_time()};
  std::vector<Buffer>& attachments = entry.repetition.inputs.attachments;
  for (size_t attachment_index = 0; attachment_index < attachments.size(); ++attachment_index) {
    const std::optional<BodyId> id = parse_body_reference(attachments[attachment_index]);
    if (const Buffer* body = id ? find_body(*id) : nullptr) {
      attachments[attachment_index] = *body;
    } else if (id) {
      bodies_[*id].consumers.emplace_back(index, attachment_index);
      ++entry.missing_body_count;
    }
  }
  if (entry.missing_body_count == 0) {
    mark_ready(index);
  }
}

void RepetitionGroup::resume_repetitions() {
  is_paused_ = false;
  queue_.source_->request_dispatch();
}

void RepetitionGroup::cancel_repetitions() {
  queue_.cancel_runs(*this);
  failure_timer_.cancel();
  entries_.clear();
  ready_indexes_.clear();
  absl::erase_if(bodies_, [](auto& entry) {
    entry.second.consumers.clear();
    return entry.second.retain_count == 0;
  });
}

void RepetitionGroup::mark_ready(uint64_t index) {
  ready_indexes_.insert(index);
  queue_.source_->request_dispatch();
}

std::optional<TimePoint> RepetitionGroup::get_oldest_add_time() const {
  return entries_.empty() ? std::nullopt : std::optional(entries_.begin()->second.add_time);
}

void RepetitionGroup::supply_body(BodyId id, const Buffer& body) {
  NEAP_ASSERT(body.size() >= kMinAttachmentBytes);
  const auto found = bodies_.find(id);
  if (found == bodies_.end()) {
    return;
  }
  found->second.contents = body;
  for (const auto& [index, attachment_index] : std::exchange(found->second.consumers, {})) {
    Entry& entry = entries_.at(index);
    entry.repetition.inputs.attachments[attachment_index] = body;
    if (--entry.missing_body_count == 0) {
      mark_ready(index);
    }
  }
  if (found->second.retain_count == 0) {
    bodies_.erase(found);
  }
}

void RepetitionGroup::retain_body(BodyId id) { ++bodies_[id].retain_count; }

void RepetitionGroup::release_body(BodyId id) {
  const auto found = bodies_.find(id);
  NEAP_ASSERT(found != bodies_.end() && found->second.retain_count > 0);
  if (--found->second.retain_count == 0 && found->second.consumers.empty()) {
    bodies_.erase(found);
  }
}

const Buffer* RepetitionGroup::find_body(BodyId id) const {
  const auto found = bodies_.find(id);
  return found == bodies_.end() || found->second.contents.empty() ? nullptr : &found->second.contents;
}

void RepetitionGroup::finish_repetition(uint64_t index, RepetitionOutcome outcome) {
  Entry entry = std::move(entries_.extract(index).mapped());
  NEAP_ASSERT(entry.missing_body_count == 0 && !ready_indexes_.contains(index));
  outcome.repetition = std::move(entry.repetition);
  if (NEAP_HAS_DEFECT("uncompared_repetition") && outcome.digest != kNoDigest) {
    outcome.digest = outcome.repetition.expected_digest;
  }
  max_thread_count_ = std::max<size_t>(max_thread_count_, outcome.result.useful_thread_count);
  if (BodyId id = outcome.repetition.first_output_id; id != 0 && outcome.is_match()) {
    for (const Buffer* output : list_output_bodies(outcome.result)) {
      supply_body(id++, *output);
    }
  }
  const OutcomeHandler on_outcome = on_outcome_;
  on_outcome(std::move(outcome));
}

}  // namespace neap
