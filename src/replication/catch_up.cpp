#include "replication/catch_up.h"

#include "base/assert.h"

namespace neap::replication {

std::vector<Change> CatchUp::walk_records() {
  NEAP_ASSERT(is_walking());
  const VersionedRecords& records = store_.get_records();
  std::vector<Change> changes;
  auto entry = records.lower_bound(next_key_.value_or(""));
  for (size_t part_bytes = 0; entry != records.end() && part_bytes < kEntryBytes; ++entry) {
    const auto& [key, record] = *entry;
    Change& change = changes.emplace_back(Change{{Mutation::Kind::kPut, key}, record.version});
    if (held_versions_.contains(record.version)) {
      change.value_state = ValueState::kRetained;
    } else if (const LoanId* loan = store_.find_loan(key)) {
      change = make_placeholder(key, record.version, *loan);
    } else if (record.value.attachments.empty()) {
      change.mutation.value = record.value;
    } else {
      change.value_state = ValueState::kMissing;
      if (store_.is_shared(record)) {
        shared_records_.try_emplace(key);
      } else {
        unshared_records_.emplace(key, queue_attachments(record));
      }
    }
    part_bytes += change.estimate_encoded_bytes();
  }
  if (entry != records.end()) {
    next_key_ = entry->first;
    return changes;
  }
  next_key_.reset();
  held_versions_ = {};
  for (auto& [key, bodies] : shared_records_) {
    bodies = queue_attachments(records.at(key));
  }
  return changes;
}

std::vector<BodyHandle> CatchUp::queue_attachments(const Record& record) {
  std::vector<BodyHandle> bodies;
  bodies.reserve(record.value.attachments.size());
  for (const Buffer& attachment : record.value.attachments) {
    bodies.push_back(bodies_.add_body(attachment, &ReplicationCounters::sent_catch_up_bytes));
  }
  return bodies;
}

CatchUp::DeliveredRecords CatchUp::take_delivered_records() {
  DeliveredRecords delivered;
  for (DeferredRecords* deferred : {&unshared_records_, &shared_records_}) {
    auto entry = deferred->begin();
    for (; entry != deferred->end() && !entry->second.empty() && BodySender::are_bodies_held(entry->second); ++entry) {
      const Record& record = store_.get_records().at(entry->first);
      delivered.changes.push_back({{Mutation::Kind::kPut, entry->first, record.value}, record.version});
      delivered.bodies.insert(delivered.bodies.end(), entry->second.begin(), entry->second.end());
    }
    deferred->erase(deferred->begin(), entry);
  }
  return delivered;
}

bool CatchUp::observe_change(const Change& change) {
  // An erased prefix sorts before its keys, so one that the walk has yet to reach matches no key already passed.
  if (next_key_ && change.mutation.key >= *next_key_) {
    return false;
  }
  for (DeferredRecords* deferred : {&unshared_records_, &shared_records_}) {
    auto entry = deferred->lower_bound(change.mutation.key);
    while (entry != deferred->end() && change.mutation.affects_key(entry->first)) {
      entry = deferred->erase(entry);
    }
  }
  return true;
}

}  // namespace neap::replication
