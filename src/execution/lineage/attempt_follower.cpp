#include "execution/lineage/attempt_follower.h"

#include <fmt/core.h>

#include "base/injected_defect.h"
#include "execution/shard_attempt.h"
#include "execution/task_dispatcher.h"
#include "memory/depth_marks.h"
#include "repetition/result_checker.h"

namespace neap {
namespace {

/// If a worker's own copies are damaged more often, the program's stray writes are the cause.
constexpr uint32_t kMaxDamageCount = 16;

}  // namespace

AttemptFollower::AttemptFollower(const Context& context, const AttemptId& id)
    : context_(context),
      group_(context.dispatcher.get_repetition_queue(),
             {.purpose = RepetitionPurpose::kBackup, .attempt = id, .primary = context.shard.get_primary_site()},
             std::bind_front(&AttemptFollower::handle_outcome, this)) {
  context.shard.scan_records(make_attempt_key_prefix(id), [this](std::string_view key, const Message& value) {
    handle_mutation(Mutation::Kind::kPut, key, value);
  });
  handle_batch_applied();
}

void AttemptFollower::handle_mutation(Mutation::Kind kind, std::string_view key, const Message& value) {
  const char table = key.front();
  const bool is_link_record = key.size() == 1 && table == AttemptLink::kKeyByte;
  if (is_invalid_ || (!is_link_record && !is_lineage_table(table))) {
    return;
  }
  if (!is_decodable(value)) {
    report_damage("a record");
  } else if (is_link_record) {
    read_link_record(value);
  } else if (table == kBodyKeyByte) {
    handle_body_mutation(kind, read_key_part<BodyId>(key, 1), value);
  } else if (kind == Mutation::Kind::kErasePrefix) {
    erase_generation(read_key_part<uint64_t>(key, 1));
  } else if (table == kLoggedTaskKeyByte) {
    new_tasks_[read_key_part<LogKey>(key, 1)] = value;
  } else {
    std::ranges::copy(decode<ReleasedOutputs>(value), std::back_inserter(released_ids_));
  }
}

void AttemptFollower::read_link_record(const Message& value) {
  AttemptInfo info = AttemptLink::decode_info(value);
  RepetitionGroup::Settings& settings = group_.get_settings();
  settings.module_digest = info.module_digest;
  settings.microthread_names = std::move(info.microthread_names);
}

void AttemptFollower::handle_body_mutation(Mutation::Kind kind, BodyId id, const Message& value) {
  if (kind != Mutation::Kind::kPut) {
    if (record_ids_.erase(id) > 0) {
      group_.release_body(id);
    }
    return;
  }
  if (record_ids_.insert(id).second) {
    group_.retain_body(id);
  }
  group_.supply_body(id, value.attachments.at(0));
}

void AttemptFollower::erase_generation(uint64_t generation) {
  for (; !tasks_.empty() && tasks_.front().key.generation <= generation; tasks_.pop_front(), --confirmed_count_) {
    if (confirmed_count_ == 0) {
      is_invalid_ = true;  // The primary has relied on a confirmation of the object that this one has replaced.
      return;
    }
    const LogKey& key = tasks_.front().key;
    for (auto id = output_ids_.lower_bound(key.first_output_id);
         id != output_ids_.end() && *id < key.first_output_id + key.output_count; id = output_ids_.erase(id)) {
      group_.release_body(*id);
    }
  }
}

void AttemptFollower::handle_batch_applied() {
  if (is_invalid_) {
    return group_.cancel_repetitions();
  }
  for (auto& [key, record] : std::exchange(new_tasks_, {})) {
    NEAP_ASSERT(tasks_.empty() || tasks_.back().key < key);
    LoggedTask& task = tasks_.emplace_back(LoggedTask{key});
    unconfirmed_tasks_[key.first_output_id] = &task;
    for (const Buffer& input : record.attachments) {
      if (const std::optional<BodyId> id = parse_body_reference(input)) {
        group_.retain_body(task.input_ids.emplace_back(*id));
      }
    }
    for (BodyId id = key.first_output_id; id < key.first_output_id + key.output_count; ++id) {
      output_ids_.insert(id);
      group_.retain_body(id);
    }
    group_.add_repetition(make_repetition(key, std::move(record)));
  }
  // Each task that reads an output precedes its release.
  for (const BodyId id : std::exchange(released_ids_, {})) {
    if (output_ids_.erase(id) > 0) {
      group_.release_body(id);
    }
  }
}

void AttemptFollower::handle_outcome(RepetitionOutcome outcome) {
  context_.platform.reach_fault_point("follower.task_repeated");
  LoggedTask& task = *unconfirmed_tasks_.at(outcome.repetition.first_output_id);
  if (outcome.digest == kNoDigest) {
    return handle_failure(std::move(outcome));
  }
  context_.platform.trace.add_count("repeated_task_count");
  context_.platform.trace.add_count("repeated_time_ns", outcome.result.run_time_ns);
  // If the origin logged the task as an earlier primary, then the present one has repeated it before it resumed.
  const SiteId origin = task.key.origin;
  const bool has_second_site =
      outcome.site != origin || (origin == task.key.primary && origin != context_.shard.get_primary_site());
  if (outcome.is_match() && (has_second_site || NEAP_HAS_DEFECT("self_confirmation"))) {
    return confirm_task(task);
  }
  check_result(task, std::move(outcome));
}

void AttemptFollower::check_result(LoggedTask& task, RepetitionOutcome outcome) {
  const RepetitionGroup::Settings& settings = group_.get_settings();
  const Message& inputs = outcome.repetition.inputs;
  if (!inputs.is_intact()) {
    return report_damage("an input of a logged task");
  }
  ClaimedResult claim{settings.attempt,
                      get_microthread_name(settings.microthread_names, decode<TaskInputs>(inputs).task.microthread),
                      {settings.module_digest, inputs, task.key.run_time_ns},
                      task.key.origin,
                      task.key.result_digest};
  ResultChecker& checker = context_.dispatcher.get_result_checker();
  const bool is_match = outcome.is_match();
  if (!is_match && outcome.site == context_.local_site && outcome.site != task.key.origin) {
    task.check = checker.dispute_result(
        std::move(claim), outcome.digest, [] {},
        [this, repetition = std::move(outcome.repetition)](bool is_origin_right) {
          if (is_origin_right) {
            group_.add_repetition(repetition);
          }
        });
    return context_.platform.reach_fault_point("follower.result_disputed");
  }
  // The third site opens the dispute if it disagrees, and the program then rolls back unless that site was wrong.
  task.check = checker.confirm_result(
      std::move(claim), [this, &task, is_match, repetition = std::move(outcome.repetition)](uint64_t digest) {
        if (digest == kNoDigest) {
          report_error("no further site could repeat a task");
        } else if (is_match && digest == task.key.result_digest) {
          confirm_task(task);
        } else {
          group_.add_repetition(repetition);
        }
      });
  context_.platform.reach_fault_point("follower.third_site_asked");
}

void AttemptFollower::handle_failure(RepetitionOutcome outcome) {
  if (!outcome.repetition.inputs.is_intact()) {
    report_damage("an input of a logged task");
  } else if (outcome.result.error_kind == TaskErrorKind::kDamage && ++damage_count_ <= kMaxDamageCount) {
    group_.get_settings().must_copy_outputs = true;
    group_.add_repetition(std::move(outcome.repetition));
  } else {
    report_error("the repetition of a task has failed: " + outcome.result.error);
  }
}

void AttemptFollower::confirm_task(LoggedTask& task) {
  task.is_confirmed = true;
  unconfirmed_tasks_.erase(task.key.first_output_id);
  for (const BodyId id : std::exchange(task.input_ids, {})) {
    group_.release_body(id);
  }
  if (&task != &tasks_[confirmed_count_]) {
    return;
  }
  for (; confirmed_count_ < tasks_.size() && tasks_[confirmed_count_].is_confirmed; ++confirmed_count_) {
    confirmation_.position = get_task_position(tasks_[confirmed_count_].key);
  }
  context_.on_progress();
}

void AttemptFollower::report_damage(std::string_view description) {
  context_.shard.report_damage(
      fmt::format("{} of program {}", description, format_uid(group_.get_settings().attempt.program)));
  is_invalid_ = true;
  context_.on_progress();
}

void AttemptFollower::report_error(std::string error) {
  if (confirmation_.error.empty()) {
    confirmation_.error = std::move(error);
    context_.on_progress();
  }
}

RepeatedLog AttemptFollower::get_repeated_log() const {
  RepeatedLog log;
  if (is_invalid_) {
    return log;
  }
  const auto add_body = [&](BodyId id) {
    if (const Buffer* body = group_.find_body(id)) {
      log.bodies[id] = *body;
    }
  };
  std::ranges::for_each(output_ids_, add_body);
  for (const LoggedTask& task : tasks_) {
    std::ranges::for_each(task.input_ids, add_body);
    if (task.is_confirmed) {
      log.repeated_task_ids.insert(task.key.first_output_id);
    }
  }
  return log;
}

}  // namespace neap
