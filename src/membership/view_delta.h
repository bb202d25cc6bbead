#pragma once

#include <map>
#include <optional>

#include "membership/membership.h"

namespace neap {

/// The difference between the sites and shards of two views. An entry with no value is removed.
struct ViewDelta {
  std::map<SiteId, std::optional<SiteInfo>> sites;
  std::map<ShardId, std::optional<ShardConfig>> shards;
  ShardId next_shard_id = 1;
  uint64_t history_id = 0;
  std::optional<RecoveryHistory> recovery;  ///< Set if it changed.
  AppendedField<std::map<SiteId, std::optional<AuditRecord>>> audit_records;
  AppendedField<std::map<Uid, std::optional<ProgramHome>>> program_homes;
  AppendedField<std::map<SiteId, std::optional<Suspension>>> suspensions;
  AppendedField<std::vector<HistoryBranch>> branches;  ///< All of them, or none if they are unchanged.
  AppendedField<std::map<SiteId, std::optional<uint64_t>>> withdrawal_view_numbers;
  AppendedField<std::optional<int64_t>> drain_end_unix_ms;  ///< Set if it changed.
  AppendedField<std::map<Uid, std::optional<ProgramDemand>>> program_demands;

  bool is_empty() const {
    return sites.empty() && shards.empty() && !recovery && audit_records->empty() && program_homes->empty() &&
           suspensions->empty() && !*drain_end_unix_ms && program_demands->empty();
  }
};

ViewDelta compute_delta(const View& previous, const View& next);

/// Applies `delta` to `view`, and adds the ids that it names to `change`, whose lists stay sorted and unique.
void apply_delta(const ViewDelta& delta, View& view, ViewChange& change);

}  // namespace neap
