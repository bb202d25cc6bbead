#include "membership/shard_placement.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "membership/backup_ring.h"

namespace neap {
namespace {

/// A site that holds the backups of only one other site may hold this many, however low the average is. So a site that
/// inherits the shards of leavers keeps one partner, unless it inherits most of the pool's.
constexpr size_t kMaxPartnerBackupCount = 8;
/// From this mean number of recomputable shards on, a joining site adopts a large one too.
constexpr size_t kMaxShardsPerSite = 2;
/// Bounds the leader's step. Two or three passes are usual, and the next view continues.
constexpr int kMaxBalancingPassCount = 16;

/// A site that may be a target, with its load in the kind of shard being placed.
struct Candidate : PlacementSite {
  SiteId partner = kNoSite;  ///< Its latest backup, of any kind. Fewer distinct pairs make a double crash less harmful.
  std::vector<ShardConfig*> primaries;
  size_t backup_count = 0;
  /// For each other site with workers, the number of its recomputable shards whose backup is here.
  absl::flat_hash_map<SiteId, size_t> backed_sites;
  // Of all kinds of shard for which it is a target or the standby.
  uint64_t incoming_bytes = 0;
  uint64_t byte_count = 0;

  /// Returns the rank of this site as a new target of `config`, lowest first. All sites are equal for a small shard.
  std::pair<uint64_t, uint64_t> rank_by_bytes(const ShardConfig& config) const {
    return config.byte_count > 0 && !config.has_holder(site) ? std::pair(incoming_bytes, byte_count)
                                                             : std::pair<uint64_t, uint64_t>();
  }
};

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
  /// Ties go to the earlier of `sites`.
  KindPlanner(View& draft, ShardKind kind, std::span<const PlacementSite> sites, bool has_active_backups = false)
      : draft_(draft), kind_(kind), has_active_backups_(has_active_backups) {
    candidates_.reserve(sites.size());
    for (const PlacementSite& site : sites) {
      candidates_by_site_[site.site] = &candidates_.emplace_back(Candidate{site});
      staying_count_ += site.is_staying ? 1 : 0;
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
    const size_t mean_count = (shards_.size() + staying_count_ - 1) / staying_count_;
    // The few sites that inherit the work shards of a drain need room to equalize their bytes.
    backup_limit_ = mean_count + 1 + (kind_ == ShardKind::kCatalog ? 0 : mean_count / 4);
    assign_backups();
    for (int pass_count = 0; pass_count < kMaxBalancingPassCount && candidates_.size() > 1 && balance_backups();
         ++pass_count) {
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
  Candidate& find_least_loaded() {
    return *std::ranges::min_element(candidates_, {}, [](const Candidate& candidate) {
      return std::pair(!candidate.is_staying, candidate.primaries.size());
    });
  }
  PairDefects find_defects(const Candidate& primary, const Candidate& backup) const {
    return find_pair_defects(kind_, primary, backup);
  }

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
        return std::tuple(!candidate.is_staying, candidate.primaries.size(), candidate.rank_by_bytes(*config));
      }));
    }
  }

  bool should_move_primary(const Candidate& source, const Candidate& destination) const {
    return destination.is_staying && source.primaries.size() >= destination.primaries.size() + 2 &&
           (kind_ == ShardKind::kCatalog || destination.primaries.empty());
  }

  /// A large recomputable shard would reach a new site only after two copies, a flush and any replay. That site gets a
  /// new shard instead, to which plans move anchors. Shards are never retired, so this has a limit.
  bool is_adoptable(const ShardConfig& config) const {
    return kind_ != ShardKind::kRecomputable || config.byte_count == 0 ||
           shards_.size() >= kMaxShardsPerSite * candidates_.size();
  }
  bool has_adoptable_shard(const Candidate& candidate) const {
    return std::ranges::any_of(candidate.primaries,
                               [this](const ShardConfig* config) { return is_adoptable(*config); });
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
      Candidate& source = *std::ranges::max_element(candidates_, {}, [this](const Candidate& candidate) {
        return has_adoptable_shard(candidate) ? candidate.primaries.size() : 0;
      });
      Candidate& destination = find_least_loaded();
      if (!has_adoptable_shard(source) || !should_move_primary(source, destination)) {
        break;
      }
      // A shard that has yet to reach the source is the cheapest to redirect.
      ShardConfig* config = *std::ranges::min_element(source.primaries, {}, [&](const ShardConfig* shard) {
        return std::tuple(!is_adoptable(*shard), shard->primary.site == source.site, shard->backup.site == source.site);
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
    if (has_task_log(kind_, primary)) {
      ++candidate.backed_sites[primary.site];
    }
  }

  /// Returns whether a new backup on `candidate` would have to move again in the present drain. An active backup on one
  /// of the few staying sites would stall its primary, so it may be on any site that leaves after that.
  bool leaves_too_soon(const Candidate& candidate, const Candidate& primary) const {
    return !candidate.is_staying &&
           !(has_active_backups_ && primary.has_workers() && candidate.remaining_stay >= primary.remaining_stay);
  }

  /// Returns how many backups `candidate` may hold if one of them is for `primary`.
  size_t get_backup_limit(const Candidate& candidate, const Candidate& primary) const {
    const bool is_sole_partner = candidate.backed_sites.size() == 1 && candidate.backed_sites.contains(primary.site);
    return is_sole_partner ? std::max(backup_limit_, kMaxPartnerBackupCount) : backup_limit_;
  }

  /// Requires two candidates.
  Candidate& find_best_backup(const ShardConfig& config) {
    const Candidate& primary = get_candidate(config.target_primary);
    const bool receives_tasks = has_task_log(kind_, primary);
    const auto rank_candidate = [&](const Candidate& candidate) {
      const PairDefects defects = find_defects(primary, candidate);
      const auto [incoming_bytes, byte_count] = candidate.rank_by_bytes(config);
      // If the primary sends the copy, its own link is the limit, so further receivers would not end a repair sooner.
      const bool is_partner = candidate.backed_sites.contains(primary.site) && config.has_holder(primary.site);
      return std::tuple(candidate.site == primary.site, staying_count_ < candidates_.size() && defects.shares_host,
                        leaves_too_soon(candidate, primary),
                        candidate.backup_count >= get_backup_limit(candidate, primary), defects, !is_partner,
                        incoming_bytes, receives_tasks ? candidate.backed_sites.size() : 0,
                        has_active_backups_ ? std::abs(candidate.capacity_class - primary.capacity_class) : 0,
                        byte_count, candidate.site != primary.partner, candidate.backup_count);
    };
    Candidate* best = &candidates_.front();
    auto best_rank = rank_candidate(*best);
    for (Candidate& candidate : candidates_) {
      if (const auto rank = rank_candidate(candidate); rank < best_rank) {
        best = &candidate;
        best_rank = rank;
      }
    }
    return *best;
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
    // One failed search for each host, zone or distance is enough: this keeps a cluster with only one at O(shards).
    constexpr size_t kNoDefect = SIZE_MAX;
    absl::flat_hash_set<std::tuple<size_t, size_t, bool, size_t>> unavoidable_defects;
    for (ShardConfig* config : shards_) {
      const Candidate& primary = get_candidate(config->target_primary);
      Candidate& backup = get_candidate(config->target_backup);
      const bool is_overloaded = backup.backup_count > get_backup_limit(backup, primary) && !is_in_ring(primary);
      const PairDefects defects = find_defects(primary, backup);
      const std::tuple key(defects.shares_host ? primary.host_index : kNoDefect,
                           defects.is_distant ? primary.info->profile.landmark_round_trip_ms : kNoDefect,
                           defects.lacks_workers, defects.shares_zone ? primary.zone_index : kNoDefect);
      if (!is_overloaded && (defects == PairDefects() || unavoidable_defects.contains(key))) {
        continue;
      }
      Candidate& best = find_best_backup(*config);
      if (best.backup_count < get_backup_limit(best, primary) &&
          (is_overloaded || find_defects(primary, best) < defects)) {
        move_backup(*config, best);
        has_moved = true;
      } else if (!is_overloaded && exchange_backups(*config)) {
        has_moved = true;
      } else if (!is_overloaded) {
        unavoidable_defects.insert(key);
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

  bool is_in_ring(const Candidate& primary) const { return has_active_backups_ && is_ring_member(draft_, primary); }

  /// Lessens the defects of the replicas of `config` by an exchange of backups, if there is a shard that then has no
  /// worse defects than before, or lesser ones than `config` had and, unlike it, no task log.
  bool exchange_backups(ShardConfig& config) {
    const Candidate& primary = get_candidate(config.target_primary);
    Candidate& backup = get_candidate(config.target_backup);
    const PairDefects defects = find_defects(primary, backup);
    // A partner above the usual limit would be overloaded by a second site's shard.
    const auto may_exchange = [this](const Candidate& owner, const Candidate& candidate) {
      return candidate.is_staying && candidate.backup_count <= backup_limit_ && !is_in_ring(owner);
    };
    if (!may_exchange(primary, backup)) {
      return false;
    }
    for (ShardConfig* other : shards_) {
      Candidate& other_backup = get_candidate(other->target_backup);
      if (&other_backup == &primary || find_defects(primary, other_backup) >= defects) {
        continue;
      }
      const Candidate& other_primary = get_candidate(other->target_primary);
      const PairDefects other_defects = find_defects(other_primary, backup);
      if (&other_primary != &backup && may_exchange(other_primary, other_backup) &&
          (other_defects <= find_defects(other_primary, other_backup) ||
           (other_defects < defects && has_task_log(kind_, primary) && !has_task_log(kind_, other_primary)))) {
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
                            !candidate.is_staying, candidate.rank_by_bytes(*config));
        });
        set_target(*config, &ShardConfig::standby, best->site);
      }
    }
  }

  View& draft_;
  ShardKind kind_;
  bool has_active_backups_;
  std::vector<Candidate> candidates_;
  size_t staying_count_ = 0;
  absl::flat_hash_map<SiteId, Candidate*> candidates_by_site_;
  std::vector<ShardConfig*> shards_;
  size_t backup_limit_ = 0;
};

}  // namespace

void plan_placement(View& draft, const PlacementOptions& options) {
  // A shard acknowledges nothing before it has a backup, so no write depends on the views of a sole voter.
  const bool has_sole_voter = draft.voters.size() == 1 && draft.recovery.excluded_sites.empty();
  std::vector<PlacementSite> sites = list_placement_sites(draft, options.now_unix_ms, [&](const SiteInfo& info) {
    return !has_sole_voter || draft.is_voter(info.process.site);
  });
  KindPlanner(draft, ShardKind::kDurable, sites).place_shards();
  KindPlanner(draft, ShardKind::kRecomputable, sites, options.has_active_backups).place_shards();
  if (options.has_active_backups) {
    arrange_backup_ring(draft, sites);
  }
  if (std::ranges::count_if(sites, &SiteInfo::is_always_on, &PlacementSite::info) >= 2) {
    sites = list_placement_sites(draft, options.now_unix_ms, &SiteInfo::is_always_on);
  }
  KindPlanner(draft, ShardKind::kCatalog, sites).place_shards();
}

}  // namespace neap
