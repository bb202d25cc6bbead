#include "execution/lineage/body_table.h"

namespace neap {

std::optional<BodyId> BodyTable::find_body(const Buffer& body) const {
  if (entries_.contains(body.get_tag())) {
    return body.get_tag();
  }
  const auto found = ids_by_address_.find(Address(body.data(), body.size()));
  return found == ids_by_address_.end() ? std::nullopt : std::optional(found->second);
}

void BodyTable::retain_body(BodyId id, const Buffer& body, State initial_state) {
  Entry& entry = entries_[id];
  if (entry.reference_count++ > 0) {
    return;
  }
  entry.body = body;
  entry.state = initial_state;
  if (body.get_tag() != id) {
    ids_by_address_[{body.data(), body.size()}] = id;
  }
  if (initial_state == State::kDerived) {
    derived_ids_.insert(id);
    derived_bytes_ += body.size();
  } else if (initial_state == State::kUncollected) {
    uncollected_ids_.push_back(id);
  }
}

void BodyTable::release_bodies(std::span<const BodyId> ids) {
  for (const BodyId id : ids) {
    const auto found = entries_.find(id);
    NEAP_ASSERT(found != entries_.end());
    Entry& entry = found->second;
    if (--entry.reference_count > 0) {
      continue;
    }
    if (entry.body.get_tag() != id) {
      ids_by_address_.erase(Address(entry.body.data(), entry.body.size()));
    }
    if (entry.state == State::kDerived) {
      derived_ids_.erase(id);
      dropped_ids_.push_back(id);
      derived_bytes_ -= entry.body.size();
    } else if (entry.state == State::kCollected) {
      erased_ids_.push_back(id);
    }
    entries_.erase(found);
  }
}

std::vector<BodyId> BodyTable::retain_derived_bodies() {
  for (const BodyId id : derived_ids_) {
    ++entries_.at(id).reference_count;
  }
  return {derived_ids_.begin(), derived_ids_.end()};
}

void BodyTable::save_bodies(std::span<const BodyId> ids) {
  for (const BodyId id : ids) {
    if (derived_ids_.erase(id) > 0) {
      Entry& entry = entries_.at(id);
      entry.state = State::kUncollected;
      derived_bytes_ -= entry.body.size();
      uncollected_ids_.push_back(id);
    }
  }
}

Mutation BodyTable::make_mutation(BodyId id) const {
  return {Mutation::Kind::kPut, make_record_key(key_prefix_, id), encode(entries_.at(id).body)};
}

void BodyTable::collect_changes(std::vector<Mutation>& mutations) {
  for (const BodyId id : std::exchange(erased_ids_, {})) {
    mutations.push_back({Mutation::Kind::kErase, make_record_key(key_prefix_, id)});
  }
  for (const BodyId id : std::exchange(uncollected_ids_, {})) {
    if (const auto found = entries_.find(id); found != entries_.end()) {
      found->second.state = State::kCollected;
      mutations.push_back(make_mutation(id));
    }
  }
}

}  // namespace neap
