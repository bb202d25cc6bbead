#include "membership/view_delta.h"

#include <algorithm>

namespace neap {
namespace {

template <class Key, class Value>
std::map<Key, std::optional<Value>> compute_edits(const std::map<Key, Value>& previous,
                                                  const std::map<Key, Value>& next) {
  std::map<Key, std::optional<Value>> edits;
  auto old_entry = previous.begin();
  for (const auto& [key, value] : next) {
    for (; old_entry != previous.end() && old_entry->first < key; ++old_entry) {
      edits.emplace(old_entry->first, std::nullopt);
    }
    const bool existed = old_entry != previous.end() && old_entry->first == key;
    if (!existed || old_entry->second != value) {
      edits.emplace(key, value);
    }
    if (existed) {
      ++old_entry;
    }
  }
  for (; old_entry != previous.end(); ++old_entry) {
    edits.emplace(old_entry->first, std::nullopt);
  }
  return edits;
}

template <class Key, class Value>
void apply_edits(const std::map<Key, std::optional<Value>>& edits, std::map<Key, Value>& entries,
                 std::vector<Key>& changed_keys) {
  for (const auto& [key, value] : edits) {
    if (value) {
      entries.insert_or_assign(key, *value);
    } else {
      entries.erase(key);
    }
    changed_keys.push_back(key);
  }
  std::inplace_merge(changed_keys.begin(), changed_keys.end() - std::ssize(edits), changed_keys.end());
  changed_keys.erase(std::unique(changed_keys.begin(), changed_keys.end()), changed_keys.end());
}

}  // namespace

ViewDelta compute_delta(const View& previous, const View& next) {
  return {.sites = compute_edits(previous.sites, next.sites),
          .shards = compute_edits(previous.shards, next.shards),
          .next_shard_id = next.next_shard_id,
          .history_id = next.history_id,
          .recovery = previous.recovery == next.recovery ? std::nullopt : std::optional(next.recovery),
          .audit_records = AppendedField(compute_edits(*previous.audit_records, *next.audit_records)),
          .program_homes = AppendedField(compute_edits(*previous.program_homes, *next.program_homes)),
          .suspensions = AppendedField(compute_edits(*previous.suspensions, *next.suspensions)),
          .branches = previous.branches == next.branches ? decltype(View::branches)() : next.branches,
          .withdrawal_view_numbers =
              AppendedField(compute_edits(*previous.withdrawal_view_numbers, *next.withdrawal_view_numbers)),
          .drain_end_unix_ms = AppendedField(previous.drain_end_unix_ms == next.drain_end_unix_ms
                                                 ? std::nullopt
                                                 : std::optional(*next.drain_end_unix_ms)),
          .program_demands = AppendedField(compute_edits(*previous.program_demands, *next.program_demands))};
}

void apply_delta(const ViewDelta& delta, View& view, ViewChange& change) {
  apply_edits(delta.sites, view.sites, change.sites);
  apply_edits(delta.shards, view.shards, change.shards);
  std::vector<SiteId> audited_sites;
  apply_edits(*delta.audit_records, *view.audit_records, audited_sites);
  std::vector<Uid> programs;
  apply_edits(*delta.program_homes, *view.program_homes, programs);
  std::vector<Uid> demanding_programs;
  apply_edits(*delta.program_demands, *view.program_demands, demanding_programs);
  std::vector<SiteId> suspended_sites;
  apply_edits(*delta.suspensions, *view.suspensions, suspended_sites);
  std::vector<SiteId> withdrawn_sites;
  apply_edits(*delta.withdrawal_view_numbers, *view.withdrawal_view_numbers, withdrawn_sites);
  view.next_shard_id = delta.next_shard_id;
  view.history_id = delta.history_id;
  *view.drain_end_unix_ms = delta.drain_end_unix_ms->value_or(*view.drain_end_unix_ms);
  if (!delta.branches->empty()) {
    view.branches = delta.branches;
  }
  if (delta.recovery) {
    view.recovery = *delta.recovery;
  }
}

}  // namespace neap
