#include "membership/backup_ring.h"

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <ranges>
#include <tuple>

#include "membership/working_sites.h"

namespace neap {
namespace {

/// Equal machines are often published as adjacent classes.
constexpr int kMaxEqualClassDifference = 1;
/// An exchange copies two shards.
constexpr int64_t kMinExchangeGain = 2;
/// A search for each site that is nobody's partner would take cubic time in a pool of two unequal hosts.
constexpr int kMaxInsertionSearchCount = 2;
/// The cost of the least defect. It exceeds any sum of differences in capacity.
constexpr int64_t kDefectCost = 1024;
/// The bytes for which a copy of a shard counts, besides its size in the view, which is 0 for a small one.
constexpr uint64_t kCopyOverheadBytes = uint64_t{1} << 20U;

struct Member {
  const PlacementSite* site = nullptr;
  std::vector<ShardConfig*> shards;
  uint64_t byte_count = 0;
  /// The worst defects of the present targets of its backups. No new partner may have worse ones.
  PairDefects max_defects;
  Member* partner = nullptr;
  Member* primary = nullptr;  ///< The member whose partner this is.
};

void link_pair(Member& primary, Member& partner) {
  primary.partner = &partner;
  partner.primary = &primary;
}

class RingPlanner {
 public:
  RingPlanner(View& draft, std::span<const PlacementSite> sites) {
    for (const PlacementSite& site : sites) {
      sites_[site.site] = &site;
      if (is_ring_member(draft, site)) {
        members_.push_back({.site = &site});
        has_several_hosts_ = has_several_hosts_ || site.host_index != members_.front().site->host_index;
        has_several_zones_ = has_several_zones_ || site.zone_index != members_.front().site->zone_index;
      }
    }
    for (Member& member : members_) {
      members_by_site_[member.site->site] = &member;
    }
    for (auto& [shard, config] : draft.shards) {
      if (Member* member = find_member(config.target_primary);
          member != nullptr && config.kind == ShardKind::kRecomputable && config.target_backup != kNoSite) {
        member->shards.push_back(&config);
        member->byte_count += config.byte_count;
        member->max_defects = std::max(member->max_defects, find_defects(*member, config.target_backup));
      }
    }
  }

  void arrange_ring() {
    keep_partners();
    for (Member& member : members_) {
      if (member.partner == nullptr) {
        assign_partner(member);
      }
    }
    // Each exchange lowers the total cost, so this ends.
    for (bool has_exchanged = true; has_exchanged;) {
      has_exchanged = false;
      for (Member& member : members_) {
        has_exchanged = exchange_partners(member) || has_exchanged;
      }
    }
    for (const Member& member : members_) {
      for (ShardConfig* config : member.shards) {
        if (member.partner != nullptr &&
            find_defects(member, member.partner->site->site) <= find_defects(member, config->target_backup)) {
          config->target_backup = member.partner->site->site;
        }
      }
    }
  }

 private:
  Member* find_member(SiteId site) const {
    const auto entry = members_by_site_.find(site);
    return entry == members_by_site_.end() ? nullptr : entry->second;
  }

  PairDefects find_defects(const Member& primary, SiteId backup) const {
    return find_pair_defects(ShardKind::kRecomputable, *primary.site, *sites_.at(backup));
  }

  /// Returns nothing if `partner` is not allowed. A defect that all pairs have costs nothing, so that it starts no
  /// search.
  std::optional<int64_t> compute_cost(const Member& primary, const Member& partner) const {
    const PairDefects defects = find_pair_defects(ShardKind::kRecomputable, *primary.site, *partner.site);
    if (&primary == &partner || defects > primary.max_defects) {
      return std::nullopt;
    }
    const int64_t weight = (defects.shares_host && has_several_hosts_ ? 16 : 0) + (defects.is_distant ? 4 : 0) +
                           (defects.shares_zone && has_several_zones_ ? 1 : 0);
    const int difference = std::abs(primary.site->capacity_class - partner.site->capacity_class);
    return weight * kDefectCost + (difference > kMaxEqualClassDifference ? difference : 0);
  }

  void keep_partners() {
    struct Claim {
      uint64_t byte_count = 0;
      Member* primary = nullptr;
      Member* partner = nullptr;
    };
    std::vector<Claim> claims;
    for (Member& member : members_) {
      const auto first_index = std::ssize(claims);
      for (const ShardConfig* config : member.shards) {
        if (Member* partner = find_member(config->target_backup)) {
          auto claim = std::ranges::find(claims.begin() + first_index, claims.end(), partner, &Claim::partner);
          claim = claim != claims.end() ? claim : claims.insert(claim, {.primary = &member, .partner = partner});
          claim->byte_count += config->has_holder(config->target_backup) ? config->byte_count + kCopyOverheadBytes : 0;
        }
      }
    }
    std::ranges::stable_sort(claims, std::greater(), &Claim::byte_count);
    for (const Claim& claim : claims) {
      if (claim.primary->partner == nullptr && claim.partner->primary == nullptr) {
        link_pair(*claim.primary, *claim.partner);
      }
    }
  }

  /// `partner` for a member, and `free_member` for the present primary of `partner`, if it has one.
  struct Assignment {
    std::tuple<int64_t, uint64_t, uint64_t> rank{INT64_MAX, 0, 0};
    Member* partner = nullptr;
    Member* free_member = nullptr;
  };

  /// Improves `best` by the assignments that take the partner of another member, which gets `free_member` instead.
  void search_insertions(const Member& member, Member& free_member, Assignment& best) {
    for (Member& partner : members_) {
      const Member* displaced = partner.primary;
      const std::optional<int64_t> cost = displaced != nullptr ? compute_cost(member, partner) : std::nullopt;
      if (const std::optional<int64_t> displaced_cost = cost ? compute_cost(*displaced, free_member) : std::nullopt) {
        const std::tuple rank(*cost + *displaced_cost - *compute_cost(*displaced, partner) + kMinExchangeGain,
                              displaced->byte_count, UINT64_MAX - displaced->site->info->join_view_number);
        best = rank < best.rank ? Assignment{rank, &partner, &free_member} : best;
      }
    }
  }

  void assign_partner(Member& member) {
    Assignment best;
    std::vector<Member*> free_members;
    for (Member& partner : members_) {
      if (partner.primary == nullptr) {
        free_members.push_back(&partner);
        if (const std::optional<int64_t> cost = compute_cost(member, partner); cost && *cost < std::get<0>(best.rank)) {
          best = {{*cost, 0, 0}, &partner};
        }
      }
    }
    for (Member* free_member : free_members | std::views::take(kMaxInsertionSearchCount)) {
      if (std::get<0>(best.rank) > kMinExchangeGain) {
        search_insertions(member, *free_member, best);
      }
    }
    if (best.free_member != nullptr) {
      link_pair(*best.partner->primary, *best.free_member);
    }
    if (best.partner != nullptr) {
      link_pair(member, *best.partner);
    }
  }

  bool exchange_partners(Member& member) {
    const int64_t present_cost = member.partner != nullptr ? *compute_cost(member, *member.partner) : 0;
    if (present_cost == 0) {
      return false;
    }
    Member* best = nullptr;
    int64_t best_gain = 0;
    for (Member& other : members_) {
      const std::optional<int64_t> cost =
          other.partner != nullptr ? compute_cost(member, *other.partner) : std::nullopt;
      const std::optional<int64_t> other_cost =
          cost && *cost < present_cost ? compute_cost(other, *member.partner) : std::nullopt;
      if (!other_cost) {
        continue;
      }
      const int64_t gain = present_cost + *compute_cost(other, *other.partner) - *cost - *other_cost;
      if (gain >= kMinExchangeGain &&
          (gain > best_gain || (gain == best_gain && other.byte_count < best->byte_count))) {
        best = &other;
        best_gain = gain;
      }
    }
    if (best != nullptr) {
      Member& partner = *member.partner;
      link_pair(member, *best->partner);
      link_pair(*best, partner);
    }
    return best != nullptr;
  }

  absl::flat_hash_map<SiteId, const PlacementSite*> sites_;
  std::vector<Member> members_;
  absl::flat_hash_map<SiteId, Member*> members_by_site_;
  bool has_several_hosts_ = false;
  bool has_several_zones_ = false;
};

}  // namespace

bool is_ring_member(const View& view, const PlacementSite& primary) {
  return primary.is_staying && is_working_site(view, primary.site);
}

void arrange_backup_ring(View& draft, std::span<const PlacementSite> sites) {
  RingPlanner(draft, sites).arrange_ring();
}

}  // namespace neap
