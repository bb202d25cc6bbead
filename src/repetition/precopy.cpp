#include "repetition/precopy.h"

#include "base/injected_defect.h"

namespace neap {
namespace {

/// A receiver that has not caught up after this multiple of its first backlog is about as slow as the sender.
constexpr uint64_t kMaxCatchUpFactor = 4;
/// The body may share the receiver's link with those of other senders.
constexpr Duration kMinTimeout = std::chrono::seconds(1);
constexpr int kTimeoutFactor = 16;
/// Bounds the inputs that the receiver holds for one item.
constexpr uint64_t kMaxPendingTaskCount = 256;
/// A speculative task may be discarded, so the next one may have the inputs of the previous one.
constexpr uint64_t kRetainedTaskCount = 2;

bool has_equal_checksums(const Buffer& first, const Buffer& second) {
  return first.size() == second.size() && !first.get_checksums().empty() &&
         std::ranges::equal(first.get_checksums(), second.get_checksums());
}

}  // namespace

Precopy::Precopy(RemoteGroupService& service, SiteId receiver, repetition::GroupOpening opening, const ItemId& item,
                 const Buffer& body, Callback on_change)
    : program_(opening.attempt.program),
      item_(item),
      body_bytes_(body.size()),
      group_(service, receiver, std::move(opening), [this, on_change = std::move(on_change)]() mutable {
        // The other bodies precede tasks, which cannot have matched without this one.
        const repetition::GroupProgress& progress = group_.get_progress();
        if (!has_body_ && (progress.task_count > 0 || group_.count_pending_bodies() == 0)) {
          has_body_ = true;
          max_task_count_ = kMaxCatchUpFactor * (task_count_ + 1);
        }
        on_change();
      }) {
  group_.set_timeout(kMinTimeout + kTimeoutFactor * service.get_platform().estimate_transfer_time(body.size()));
  group_.send_body(known_bodies_.emplace_back(KnownBody{next_id_++, body}).id, body, Priority::kBackground);
}

const Precopy::KnownBody* Precopy::find_known_body(const Buffer& body) const {
  const auto known = std::ranges::find_if(
      known_bodies_, [&body](const KnownBody& other) { return has_equal_checksums(other.body, body); });
  return known == known_bodies_.end() ? nullptr : &*known;
}

bool Precopy::is_handover_due() const {
  return has_failed() || (has_body_ && (group_.count_pending_tasks() <= 1 || task_count_ >= max_task_count_));
}

void Precopy::send_read_items(const Task& task) {
  for (const ItemSnapshot& item : task.items) {
    if (!is_write(item.access.mode) && item.body.size() >= kMinAttachmentBytes && item.body.size() <= body_bytes_ &&
        !item.body.get_checksums().empty() && find_known_body(item.body) == nullptr) {
      group_.send_body(known_bodies_.emplace_back(KnownBody{next_id_++, item.body}).id, item.body, Priority::kBulk);
    }
  }
}

void Precopy::observe_result(const TaskResult& result, const TaskSource& source) {
  if (has_failed() || std::ranges::count(result.writes, item_, &ItemWrite::item) == 0) {
    return;
  }
  const TaskInputs inputs = source.describe_task(result.id).inputs;
  if (inputs.task.program != program_) {
    return;  // Item ids are unique only within a program.
  }
  send_read_items(inputs.task);
  repetition::GroupTask task{encode_task_inputs(inputs, result), compute_result_digest(result), next_id_};
  for (Buffer& input : task.inputs.attachments) {
    if (const KnownBody* known = find_known_body(input)) {
      input = make_body_reference(known->id);
    }
  }
  if (task.expected_digest == kNoDigest || task.inputs.get_byte_count() >= body_bytes_ ||
      group_.count_pending_tasks() >= kMaxPendingTaskCount) {
    return group_.fail_group();
  }
  ++task_count_;
  std::erase_if(known_bodies_, [&](const KnownBody& known) {
    const bool is_released = known.task_index > 0 && known.task_index + kRetainedTaskCount <= task_count_;
    if (is_released) {
      task.released_ids.push_back(known.id);
    }
    return is_released;
  });
  TaskResult outputs = result;
  for (const Buffer* output : list_output_bodies(outputs)) {
    task.retained_ids.push_back(known_bodies_.emplace_back(KnownBody{next_id_++, *output, task_count_}).id);
  }
  group_.send_task(std::move(task), Priority::kBulk);
}

void Precopy::hand_over(const Buffer& body, repetition::GroupHandover handover) {
  if (const KnownBody* known = find_known_body(body)) {
    handover.id = NEAP_HAS_DEFECT("stale_precopy") ? known_bodies_.front().id : known->id;
    group_.send_handover(handover);
  } else {
    group_.fail_group();
  }
}

}  // namespace neap
