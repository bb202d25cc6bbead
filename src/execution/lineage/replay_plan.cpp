#include "execution/lineage/replay_plan.h"

namespace neap {

ReplayPlan::ReplayPlan(const std::string& key_prefix, const RecordMap& records,
                       std::span<const Message> sent_messages) {
  absl::btree_map<LogKey, Message> log;
  for (const auto& [key, value] : select_records(records, key_prefix)) {
    Message& copy = records_.emplace_hint(records_.end(), key, value)->second;
    const char table = key.at(key_prefix.size());
    if (table == kBodyKeyByte) {
      const auto id = read_key_part<BodyId>(key, key_prefix.size() + 1);
      if (copy.attachments.empty()) {
        copy.attachments.emplace_back();
        awaited_bodies_.try_emplace(id);
      }
      bodies_[id].contents = std::exchange(copy.attachments.at(0), make_body_reference(id));
    } else if (table == kLoggedTaskKeyByte) {
      log[read_key_part<LogKey>(key, key_prefix.size() + 1)] = std::exchange(copy, {});
    }
  }
  for (auto& [key, record] : log) {
    steps_.push_back({key, std::move(record)});
  }
  select_steps(sent_messages);
}

void ReplayPlan::select_steps(std::span<const Message> sent_messages) {
  absl::btree_map<BodyId, size_t> indexes_by_end_id;
  for (size_t index = 0; index < steps_.size(); ++index) {
    indexes_by_end_id[steps_[index].key.first_output_id + steps_[index].key.output_count] = index;
  }
  // Returns the step that produces the body, unless that has a record or `attachment` is no reference.
  const auto require_body = [&](const Buffer& attachment) -> Step* {
    const std::optional<BodyId> id = parse_body_reference(attachment);
    if (!id) {
      return nullptr;
    }
    Body& body = bodies_[*id];
    ++body.use_count;
    if (!body.contents.empty() || awaited_bodies_.contains(*id)) {
      return nullptr;
    }
    const auto producer = indexes_by_end_id.upper_bound(*id);
    const bool is_body_derivable =
        producer != indexes_by_end_id.end() && steps_[producer->second].key.first_output_id <= *id;
    NEAP_ASSERT(is_body_derivable);
    steps_[producer->second].is_needed = true;
    return &steps_[producer->second];
  };
  for (const auto& [key, value] : records_) {
    std::ranges::for_each(value.attachments, require_body);
  }
  for (const Message& message : sent_messages) {
    std::ranges::for_each(message.attachments, require_body);
  }
  for (size_t index = steps_.size(); index-- > 0;) {
    Step& step = steps_[index];
    if (!step.is_needed) {
      continue;
    }
    ++remaining_count_;
    for (const Buffer& attachment : step.record.attachments) {
      if (Step* producer = require_body(attachment)) {
        producer->consumer_indexes.push_back(index);
        ++step.missing_input_count;
      } else if (const auto awaited = awaited_bodies_.find(parse_body_reference(attachment).value_or(0));
                 awaited != awaited_bodies_.end()) {
        awaited->second.push_back(index);
        ++step.missing_input_count;
      }
    }
    if (step.missing_input_count == 0) {
      ready_indexes_.insert(index);
    }
  }
}

Message ReplayPlan::resolve_references(Message record) const {
  for (Buffer& attachment : record.attachments) {
    const std::optional<BodyId> id = parse_body_reference(attachment);
    if (id) {
      attachment = bodies_.at(*id).contents;
    }
    attachment.set_tag(id.value_or(0));
  }
  return record;
}

std::optional<size_t> ReplayPlan::take_ready_index() {
  if (ready_indexes_.empty()) {
    return std::nullopt;
  }
  return ready_indexes_.extract(ready_indexes_.begin()).value();
}

std::optional<LoggedTask> ReplayPlan::load_task(size_t index) const {
  if (!is_decodable(steps_[index].record)) {
    return std::nullopt;
  }
  return decode<LoggedTask>(resolve_references(steps_[index].record));
}

void ReplayPlan::complete_task(size_t index, std::span<Buffer* const> outputs) {
  const Step& step = steps_[index];
  for (size_t output_index = 0; output_index < outputs.size(); ++output_index) {
    if (const auto body = bodies_.find(step.key.first_output_id + output_index); body != bodies_.end()) {
      body->second.contents = *outputs[output_index];
    }
  }
  for (const Buffer& attachment : step.record.attachments) {
    if (const auto id = parse_body_reference(attachment); id && --bodies_.at(*id).use_count == 0) {
      bodies_.erase(*id);
    }
  }
  count_input(step.consumer_indexes);
  --remaining_count_;
}

void ReplayPlan::supply_body(const std::string& key, const Message& value) {
  Message& record = records_.at(key);
  record.header = value.header;
  const BodyId id = parse_body_reference(record.attachments.at(0)).value();
  bodies_.at(id).contents = value.attachments.at(0);
  count_input(awaited_bodies_.at(id));
  awaited_bodies_.erase(id);
}

void ReplayPlan::count_input(std::span<const size_t> consumer_indexes) {
  for (const size_t consumer_index : consumer_indexes) {
    if (--steps_[consumer_index].missing_input_count == 0) {
      ready_indexes_.insert(consumer_index);
    }
  }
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
