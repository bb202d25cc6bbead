#include "membership/shard_placement.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

namespace neap {
namespace {

/// A site that holds the backups of only one other site may hold this many, however low the average is. So a site that
/// inherits the shards of leavers keeps one partner, unless it inherits most of the pool's.
constexpr size_t kMaxPartnerBackupCount = 8;

/// A site that may be a target, with its load in the kind of shard being placed.
struct Candidate {
  SiteId site = kNoSite;
  size_t host_index = 0;
  size_t zone_index = 0;
  bool is_always_on = false;
  bool has_workers = false;
  SiteId partner = kNoSite;  ///< Its latest backup, of any kind. Fewer distinct pairs make a double crash less harmful.
  std::vector<ShardConfig*> primaries;
  size_t backup_count = 0;
  /// For each other site with workers, the number of its recomputable shards whose backup is here.
  absl::flat_hash_map<SiteId, size_t> backed_sites;
  // Of all kinds of shard for which it is a target or the standby.
  uint64_t incoming_bytes = 0;
  uint64_t byte_count = 0;

  /// Returns whether this site has the host of `other`, and whether it has its zone.
  std::pair<bool, bool> compare_domains(const Candidate& other) const {
    return {host_index == other.host_index, zone_index == other.zone_index};
  }

  /// Returns the rank of this site as a new target of `config`, lowest first. All sites are equal for a small shard.
  std::pair<uint64_t, uint64_t> rank_by_bytes(const ShardConfig& config) const {
    return config.byte_count > 0 && !config.has_holder(site) ? std::pair(incoming_bytes, byte_count)
                                                             : std::pair<uint64_t, uint64_t>();
  }
};

/// Returns the active sites, the longest-lived first: ties go to the earlier candidate.
std::vector<Candidate> list_candidates(const View& view) {
  std::vector<const SiteInfo*> sites;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive) {
      sites.push_back(&info);
    }
  }
  std::ranges::stable_sort(sites, {}, &SiteInfo::join_view_number);
  absl::flat_hash_map<std::string_view, size_t> hosts;
  absl::flat_hash_map<std::string_view, size_t> zones;
  std::vector<Candidate> candidates;
  candidates.reserve(sites.size());
  for (const SiteInfo* info : sites) {
    candidates.push_back({.site = info->process.site,
                          .host_index = hosts.try_emplace(info->get_host(), hosts.size()).first->second,
                          .zone_index = zones.try_emplace(info->zone, zones.size()).first->second,
                          .is_always_on = info->is_always_on,
                          .has_workers = info->worker_count > 0});
  }
  return candidates;
}

size_t get_primary_count(const Candidate& candidate) { return candidate.primaries.size(); }

/// The largest shards are placed first, while most sites still have room.
void sort_by_size(std::vector<ShardConfig*>& shards) {
  std::ranges::stable_sort(shards, std::greater(), &ShardConfig::byte_count);
}

bool is_movable(const View& view, const ShardConfig& config) {
  return config.epoch == 0 || (!config.is_primary_abandoned && view.is_site_live(config.primary.site)) ||
         (!config.is_backup_abandoned && view.is_site_live(config.backup.site));
}

/// Places the shards of one kind.
class KindPlanner {
 public:
  KindPlanner(View& draft, ShardKind kind, std::vector<Candidate>& candidates)
      : draft_(draft), kind_(kind), candidates_(candidates) {
    for (Candidate& candidate : candidates_) {
      candidate.primaries.clear();
      candidate.backup_count = 0;
      candidate.backed_sites.clear();
      candidate.incoming_bytes = candidate.byte_count = 0;
      candidates_by_site_[candidate.site] = &candidate;
    }
    for (const auto& [shard, config] : draft.shards) {
      count_bytes(config, 1);
    }
  }

  void place_shards() {
    collect_movable_shards();
    if (candidates_.empty()) {
      return;
    }
    assign_primaries();
    balance_primaries();
    replace_empty_primaries();
    backup_limit_ = (shards_.size() + candidates_.size() - 1) / candidates_.size() + 1;
    assign_backups();
    while (candidates_.size() > 1 && balance_backups()) {
    }
    assign_standbys();
  }

 private:
  /// Returns the first of `sites` that is a candidate other than `excluded`, or null.
  Candidate* find_candidate(std::initializer_list<SiteId> sites, SiteId excluded = kNoSite) const {
    for (const SiteId site : sites) {
      if (const auto entry = candidates_by_site_.find(site); entry != candidates_by_site_.end() && site != excluded) {
        return entry->second;
      }
    }
    return nullptr;
  }

  Candidate& get_candidate(SiteId site) const { return *candidates_by_site_.at(site); }
  Candidate& find_least_loaded() const { return *std::ranges::min_element(candidates_, {}, get_primary_count); }

  void collect_movable_shards() {
    for (auto& [shard, config] : draft_.shards) {
      if (config.kind != kind_) {
        continue;
      }
      if (!candidates_.empty() && is_movable(draft_, config)) {
        shards_.push_back(&config);
      } else {
        config.target_primary = kNoSite;
        config.target_backup = kNoSite;
      }
    }
  }

  /// Adds `config` to the byte counts of its targets and its standby, or with a `sign` of -1 subtracts it.
  void count_bytes(const ShardConfig& config, int64_t sign) {
    for (const SiteId site : {config.target_primary, config.target_backup, config.standby}) {
      if (Candidate* candidate = config.byte_count > 0 ? find_candidate({site}) : nullptr) {
        candidate->incoming_bytes += config.has_holder(site) || site == config.standby ? 0 : sign * config.byte_count;
        candidate->byte_count += sign * config.byte_count;
      }
    }
  }

  void set_target(ShardConfig& config, SiteId ShardConfig::*target, SiteId site) {
    count_bytes(config, -1);
    config.*target = site;
    count_bytes(config, 1);
  }

  void set_primary(ShardConfig& config, Candidate& candidate) {
    set_target(config, &ShardConfig::target_primary, candidate.site);
    candidate.primaries.push_back(&config);
  }

  void assign_primaries() {
    std::vector<ShardConfig*> unplaced_shards;
    for (ShardConfig* config : shards_) {
      if (Candidate* candidate = find_candidate({config->target_primary, config->primary.site, config->backup.site,
                                                 config->target_backup, config->standby})) {
        set_primary(*config, *candidate);
      } else {
        unplaced_shards.push_back(config);
      }
    }
    sort_by_size(unplaced_shards);
    for (ShardConfig* config : unplaced_shards) {
      set_primary(*config, *std::ranges::min_element(candidates_, {}, [config](const Candidate& candidate) {
        return std::pair(candidate.primaries.size(), candidate.rank_by_bytes(*config));
      }));
    }
  }

  bool should_move_primary(const Candidate& source, const Candidate& destination) const {
    return source.primaries.size() >= destination.primaries.size() + 2 &&
           (kind_ == ShardKind::kCatalog || destination.primaries.empty());
  }

  void move_primary(ShardConfig& config, Candidate& source, Candidate& destination) {
    std::erase(source.primaries, &config);
    set_primary(config, destination);
    // The move ends with a swap, which leaves the current primary as the backup at no further cost.
    set_target(config, &ShardConfig::target_backup, kNoSite);
  }

  void balance_primaries() {
    // A move to a site that has a replica copies nothing.
    for (ShardConfig* config : shards_) {
      Candidate& source = get_candidate(config->target_primary);
      Candidate* destination = find_candidate({config->primary.site, config->backup.site}, source.site);
      if (destination != nullptr && should_move_primary(source, *destination)) {
        move_primary(*config, source, *destination);
      }
    }
    while (true) {
      Candidate& source = *std::ranges::max_element(candidates_, {}, get_primary_count);
      Candidate& destination = find_least_loaded();
      if (!should_move_primary(source, destination)) {
        break;
      }
      // A shard that has yet to reach the source is the cheapest to redirect.
      ShardConfig* config = *std::ranges::min_element(source.primaries, {}, [&](const ShardConfig* shard) {
        return std::pair(shard->primary.site == source.site, shard->backup.site == source.site);
      });
      move_primary(*config, source, destination);
    }
    for (Candidate& candidate : candidates_) {
      if (kind_ != ShardKind::kCatalog && candidate.primaries.empty()) {
        ShardConfig& config = draft_.shards[draft_.next_shard_id++] = {.kind = kind_};
        shards_.push_back(&config);
        set_primary(config, candidate);
      }
    }
  }

  void replace_empty_primaries() {
    for (ShardConfig* config : shards_) {
      if (config->epoch == 0 &&
          !(draft_.has_process(config->primary) && draft_.sites.at(config->primary.site).state == SiteState::kActive)) {
        config->primary = draft_.sites.at(config->target_primary).process;
      }
    }
  }

  void set_backup(ShardConfig& config, Candidate& candidate) {
    set_target(config, &ShardConfig::target_backup, candidate.site);
    ++candidate.backup_count;
    Candidate& primary = get_candidate(config.target_primary);
    primary.partner = candidate.site;
    if (has_task_log(primary)) {
      ++candidate.backed_sites[primary.site];
    }
  }

  /// Returns whether the backups of the shards of `primary` receive tasks, which they may have to run.
  bool has_task_log(const Candidate& primary) const { return kind_ == ShardKind::kRecomputable && primary.has_workers; }

  /// Returns how many backups `candidate` may hold if one of them is for `primary`.
  size_t get_backup_limit(const Candidate& candidate, const Candidate& primary) const {
    const bool is_sole_partner = candidate.backed_sites.size() == 1 && candidate.backed_sites.contains(primary.site);
    return is_sole_partner ? std::max(backup_limit_, kMaxPartnerBackupCount) : backup_limit_;
  }

  /// Requires two candidates.
  Candidate& find_best_backup(const ShardConfig& config) const {
    const Candidate& primary = get_candidate(config.target_primary);
    return *std::ranges::min_element(candidates_, {}, [&](const Candidate& candidate) {
      const auto [incoming_bytes, byte_count] = candidate.rank_by_bytes(config);
      // If the primary sends the copy, its own link is the limit, so further receivers would not end a repair sooner.
      const bool is_partner = candidate.backed_sites.contains(primary.site) && config.has_holder(primary.site);
      const size_t backed_site_count = has_task_log(primary) ? candidate.backed_sites.size() : 0;
      return std::tuple(candidate.site == primary.site, candidate.backup_count >= get_backup_limit(candidate, primary),
                        candidate.compare_domains(primary), has_task_log(primary) && !candidate.has_workers,
                        !is_partner, incoming_bytes, backed_site_count, byte_count, candidate.site != primary.partner,
                        candidate.backup_count);
    });
  }

  void assign_backups() {
    std::vector<ShardConfig*> unplaced_shards;
    for (ShardConfig* config : shards_) {
      if (Candidate* candidate =
              find_candidate({config->target_backup, config->primary.site, config->backup.site, config->standby},
                             config->target_primary)) {
        set_backup(*config, *candidate);
      } else if (candidates_.size() > 1) {
        unplaced_shards.push_back(config);
      } else {
        config->target_backup = kNoSite;
      }
    }
    sort_by_size(unplaced_shards);
    for (ShardConfig* config : unplaced_shards) {
      set_backup(*config, find_best_backup(*config));
    }
  }

  /// Returns whether a backup has moved, which may have made room for another.
  bool balance_backups() {
    bool has_moved = false;
    // Targets that are not backups yet move first.
    std::ranges::stable_partition(
        shards_, [](const ShardConfig* config) { return config->target_backup != config->backup.site; });
    // One failed search for each host or zone is enough: this keeps a cluster with only one at O(shards).
    constexpr size_t kUnshared = SIZE_MAX;
    absl::flat_hash_set<std::pair<size_t, size_t>> inseparable_domains;
    for (ShardConfig* config : shards_) {
      const Candidate& primary = get_candidate(config->target_primary);
      Candidate& backup = get_candidate(config->target_backup);
      const bool is_overloaded = backup.backup_count > get_backup_limit(backup, primary);
      const auto [shares_host, shares_zone] = backup.compare_domains(primary);
      const std::pair domains(shares_host ? primary.host_index : kUnshared,
                              shares_zone ? primary.zone_index : kUnshared);
      if (!is_overloaded && ((!shares_host && !shares_zone) || inseparable_domains.contains(domains))) {
        continue;
      }
      Candidate& best = find_best_backup(*config);
      if (best.backup_count < get_backup_limit(best, primary) &&
          (is_overloaded || best.compare_domains(primary) < backup.compare_domains(primary))) {
        move_backup(*config, best);
        has_moved = true;
      } else if (!is_overloaded && exchange_backups(*config)) {
        has_moved = true;
      } else if (!is_overloaded) {
        inseparable_domains.insert(domains);
      }
    }
    return has_moved;
  }

  void move_backup(ShardConfig& config, Candidate& destination) {
    Candidate& source = get_candidate(config.target_backup);
    --source.backup_count;
    if (const auto entry = source.backed_sites.find(config.target_primary);
        entry != source.backed_sites.end() && --entry->second == 0) {
      source.backed_sites.erase(entry);
    }
    set_backup(config, destination);
  }

  /// Separates the replicas of `config` further by an exchange with a shard that loses no separation, if there is one.
  bool exchange_backups(ShardConfig& config) {
    const Candidate& primary = get_candidate(config.target_primary);
    Candidate& backup = get_candidate(config.target_backup);
    for (ShardConfig* other : shards_) {
      Candidate& other_backup = get_candidate(other->target_backup);
      // A partner above the usual limit would be overloaded by a second site's shard.
      if (std::max(backup.backup_count, other_backup.backup_count) > backup_limit_ ||
          other_backup.compare_domains(primary) >= backup.compare_domains(primary)) {
        continue;
      }
      const Candidate& other_primary = get_candidate(other->target_primary);
      if (&other_primary != &backup &&
          backup.compare_domains(other_primary) <= other_backup.compare_domains(other_primary)) {
        move_backup(config, other_backup);
        move_backup(*other, backup);
        return true;
      }
    }
    return false;
  }

  void assign_standbys() {
    for (ShardConfig* config : shards_) {
      const auto is_target = [config](SiteId site) {
        return site == config->target_primary || site == config->target_backup;
      };
      if (kind_ == ShardKind::kRecomputable || config->byte_count == 0 || candidates_.size() < 3) {
        set_target(*config, &ShardConfig::standby, kNoSite);
      } else if (find_candidate({config->standby}) == nullptr ||
                 (is_target(config->standby) && config->has_holder(config->standby))) {
        const size_t primary_host = get_candidate(config->target_primary).host_index;
        const size_t backup_host = get_candidate(config->target_backup).host_index;
        const auto best = std::ranges::min_element(candidates_, {}, [&](const Candidate& candidate) {
          return std::tuple(is_target(candidate.site),
                            candidate.host_index == primary_host || candidate.host_index == backup_host,
                            candidate.rank_by_bytes(*config));
        });
        set_target(*config, &ShardConfig::standby, best->site);
      }
    }
  }

  View& draft_;
  ShardKind kind_;
  std::vector<Candidate>& candidates_;
  absl::flat_hash_map<SiteId, Candidate*> candidates_by_site_;
  std::vector<ShardConfig*> shards_;
  size_t backup_limit_ = 0;
};

}  // namespace

void plan_placement(View& draft) {
  std::vector<Candidate> candidates = list_candidates(draft);
  // A shard acknowledges nothing before it has a backup, so no write depends on the views of a sole voter.
  if (draft.voters.size() == 1 && draft.recovery.excluded_sites.empty()) {
    std::erase_if(candidates, [&](const Candidate& candidate) { return !draft.is_voter(candidate.site); });
  }
  KindPlanner(draft, ShardKind::kDurable, candidates).place_shards();
  KindPlanner(draft, ShardKind::kRecomputable, candidates).place_shards();
  if (std::ranges::count_if(candidates, &Candidate::is_always_on) >= 2) {
    std::erase_if(candidates, [](const Candidate& candidate) { return !candidate.is_always_on; });
  }
  KindPlanner(draft, ShardKind::kCatalog, candidates).place_shards();
}

}  // namespace neap
