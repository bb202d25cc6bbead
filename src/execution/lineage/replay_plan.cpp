#include "execution/lineage/replay_plan.h"

namespace neap {

ReplayPlan::ReplayPlan(const std::string& key_prefix, const RecordMap& records, std::span<const Message> sent_messages,
                       const RepeatedLog* repeated_log) {
  absl::btree_map<LogKey, Message> log;
  for (const auto& [key, value] : select_records(records, key_prefix)) {
    Message& copy = records_.emplace_hint(records_.end(), key, value)->second;
    const char table = key.at(key_prefix.size());
    if (table == kBodyKeyByte) {
      const auto id = read_key_part<BodyId>(key, key_prefix.size() + 1);
      if (copy.attachments.empty()) {
        awaited_ids_.insert(id);
      } else {
        bodies_[id] = copy.attachments.at(0);
      }
      copy.attachments = {make_body_reference(id)};
    } else if (table == kLoggedTaskKeyByte) {
      log[read_key_part<LogKey>(key, key_prefix.size() + 1)] = std::exchange(copy, {});
    }
  }
  if (repeated_log != nullptr) {
    bodies_.insert(repeated_log->bodies.begin(), repeated_log->bodies.end());
  }
  select_tasks(std::move(log), sent_messages, repeated_log);
}

void ReplayPlan::select_tasks(absl::btree_map<LogKey, Message> log, std::span<const Message> sent_messages,
                              const RepeatedLog* repeated_log) {
  absl::btree_set<BodyId> missing_ids;
  const auto require_bodies = [&](const Message& message) {
    for (const Buffer& attachment : message.attachments) {
      if (const auto id = parse_body_reference(attachment);
          id && !bodies_.contains(*id) && !awaited_ids_.contains(*id)) {
        missing_ids.insert(*id);
      }
    }
  };
  std::ranges::for_each(std::views::values(records_), require_bodies);
  std::ranges::for_each(sent_messages, require_bodies);
  derived_ids_.insert(missing_ids.begin(), missing_ids.end());
  for (auto entry = log.rbegin(); entry != log.rend(); ++entry) {
    auto& [key, record] = *entry;
    const auto begin = missing_ids.lower_bound(key.first_output_id);
    const auto end = missing_ids.lower_bound(key.first_output_id + key.output_count);
    if (begin != end || (repeated_log != nullptr && !repeated_log->repeated_task_ids.contains(key.first_output_id))) {
      missing_ids.erase(begin, end);
      require_bodies(record);
      repetitions_.push_back(make_repetition(key, std::move(record)));
    }
  }
  const bool is_body_derivable = missing_ids.empty();
  NEAP_ASSERT(is_body_derivable);
  std::ranges::reverse(repetitions_);
}

void ReplayPlan::start_replay(RepetitionGroup& group) {
  for (const BodyId id : derived_ids_) {
    group.retain_body(id);
  }
  for (Repetition& repetition : std::exchange(repetitions_, {})) {
    group.add_repetition(std::move(repetition));
  }
  for (const auto& [id, body] : bodies_) {
    group.supply_body(id, body);
  }
}

void ReplayPlan::finish_replay(const RepetitionGroup& group) {
  for (const BodyId id : std::exchange(derived_ids_, {})) {
    const Buffer* body = group.find_body(id);
    NEAP_ASSERT(body != nullptr);
    bodies_[id] = *body;
  }
}

Message ReplayPlan::resolve_references(Message record) const {
  for (Buffer& attachment : record.attachments) {
    const std::optional<BodyId> id = parse_body_reference(attachment);
    if (id) {
      attachment = bodies_.at(*id);
    }
    attachment.set_tag(id.value_or(0));
  }
  return record;
}

void ReplayPlan::supply_body(const std::string& key, const Message& value, RepetitionGroup& group) {
  Message& record = records_.at(key);
  record.header = value.header;
  const BodyId id = parse_body_reference(record.attachments.at(0)).value();
  bodies_[id] = value.attachments.at(0);
  awaited_ids_.erase(id);
  group.supply_body(id, value.attachments.at(0));
}

bool ReplayPlan::are_records_decodable() const {
  return std::ranges::all_of(records_, is_decodable, &RecordMap::value_type::second);
}

RecordMap ReplayPlan::take_records() {
  NEAP_ASSERT(is_complete());
  for (auto& [key, value] : records_) {
    value = resolve_references(std::move(value));
  }
  return std::move(records_);
}

}  // namespace neap
