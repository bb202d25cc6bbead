#include "membership/voter_selection.h"

#include <optional>
#include <tuple>

namespace neap {
namespace {

/// What a site contributes to the other voters.
struct Contribution {
  bool is_available = true;  ///< It is not evacuating.
  bool is_always_on = false;
  bool adds_zone = true;
  bool adds_host = true;

  auto operator<=>(const Contribution&) const = default;
};

struct Rank {
  Contribution contribution;
  int64_t leave_unix_ms = 0;
  bool is_leader = false;
  uint64_t age = 0;
  SiteId site = kNoSite;

  auto operator<=>(const Rank&) const = default;
};

using Sites = std::vector<const SiteInfo*>;

Rank compute_rank(const View& view, const SiteInfo& info, const Sites& voters) {
  Contribution contribution{.is_available = !info.is_evacuating, .is_always_on = info.is_always_on};
  for (const SiteInfo* voter : voters) {
    if (voter != &info) {
      contribution.adds_zone = contribution.adds_zone && voter->zone != info.zone;
      contribution.adds_host = contribution.adds_host && voter->get_host() != info.get_host();
    }
  }
  const SiteId site = info.process.site;
  return {.contribution = contribution,
          .leave_unix_ms = info.profile.leave_unix_ms != 0 ? info.profile.leave_unix_ms : INT64_MAX,
          .is_leader = site == view.leader,
          .age = view.number - info.join_view_number,
          .site = site};
}

std::optional<Rank> find_best_candidate(const View& view, const Sites& voters) {
  std::optional<Rank> best;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive && !view.is_voter(site)) {
      best = std::max(best, std::optional(compute_rank(view, info, voters)));
    }
  }
  return best;
}

Rank find_worst_voter(const View& view, const Sites& voters) {
  Rank worst = compute_rank(view, *voters.front(), voters);
  for (const SiteInfo* voter : voters) {
    worst = std::min(worst, compute_rank(view, *voter, voters));
  }
  return worst;
}

/// Returns the voter that has left gracefully and holds no replica, if the only other two voters are active.
SiteId find_unused_third_voter(const View& view, const Sites& active_voters) {
  // The entry that admits a voter commits with a closure's witness only if it keeps the voters.
  const auto is_admission_committed = [&](const SiteInfo* voter) { return voter->join_view_number < view.number; };
  if (std::ranges::count_if(active_voters, is_admission_committed) != 2) {
    return kNoSite;
  }
  const auto voter = std::ranges::find_if(view.voters, [&](SiteId site) {
    const SiteState state = view.sites.at(site).state;
    return (state == SiteState::kLeaving || state == SiteState::kOffline) &&
           std::ranges::none_of(view.shards, [site](const auto& entry) { return entry.second.depends_on(site); });
  });
  return voter == view.voters.end() ? kNoSite : *voter;
}

}  // namespace

VoterChange plan_voter_change(const View& view) {
  Sites active_voters;
  SiteId dead_voter = kNoSite;
  SiteId leaving_voter = kNoSite;
  for (const SiteId voter : view.voters) {
    const SiteInfo& info = view.sites.at(voter);
    if (info.state == SiteState::kActive) {
      active_voters.push_back(&info);
    } else if (!info.is_live()) {
      // An offline voter is expected to return with its disk; a suspect one may have lost it.
      const bool is_suspect = info.state == SiteState::kSuspect && voter != view.leader;
      dead_voter = dead_voter == kNoSite || dead_voter == view.leader || is_suspect ? voter : dead_voter;
    } else if (leaving_voter == kNoSite || leaving_voter == view.leader) {
      leaving_voter = voter;
    }
  }
  // A dead voter only enlarges the quorum, so it goes first. A leaving one still votes, so its successor comes first.
  const bool can_shrink = view.voters.size() > kMinVoterCount;
  if (dead_voter != kNoSite && can_shrink) {
    return {.removed = dead_voter};
  }
  if (active_voters.size() < kTargetVoterCount && view.voters.size() <= kTargetVoterCount) {
    if (const std::optional<Rank> candidate = find_best_candidate(view, active_voters)) {
      return {.added = candidate->site};
    }
  }
  if (leaving_voter != kNoSite && can_shrink) {
    return {.removed = leaving_voter};
  }
  if (active_voters.size() < kTargetVoterCount) {
    return {.removed = find_unused_third_voter(view, active_voters)};
  }
  const Rank worst = find_worst_voter(view, active_voters);
  if (active_voters.size() > kTargetVoterCount) {
    return {.removed = worst.site};
  }
  std::erase(active_voters, view.find_site(worst.site));
  const std::optional<Rank> candidate = find_best_candidate(view, active_voters);
  return {.added = candidate && candidate->contribution > worst.contribution ? candidate->site : kNoSite};
}

}  // namespace neap
