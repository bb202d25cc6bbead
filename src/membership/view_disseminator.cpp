#include "membership/view_disseminator.h"

#include <limits>
#include <set>

namespace neap {
namespace {

constexpr unsigned kBitsPerLevel = 3;
constexpr SiteId kAllBits = std::numeric_limits<SiteId>::max();
constexpr Duration kPullDelay = std::chrono::milliseconds(20);
constexpr Duration kPullTimeout = std::chrono::milliseconds(500);
/// After a failure, the leader sends a view straight to the replicas that it concerns if they are this few.
constexpr size_t kMaxDirectReceivers = 8;
constexpr uint64_t kFailoverViewCount = 8;
/// A smaller cluster gains nothing from a referral.
constexpr size_t kMinReferralSiteCount = 6;

/// Returns the first live site from `first` to `last` inclusive, or kNoSite.
SiteId find_head(const View& view, SiteId first, SiteId last) {
  for (auto entry = view.sites.lower_bound(first); entry != view.sites.end() && entry->first <= last; ++entry) {
    if (entry->second.is_live()) {
      return entry->first;
    }
  }
  return kNoSite;
}

std::optional<SiteId> find_live_successor(const View& view, SiteId site) {
  const SiteId successor = site == kAllBits ? kNoSite : find_head(view, site + 1, kAllBits);
  return successor == kNoSite ? std::nullopt : std::optional(successor);
}

/// Appends the heads of the subranges of the range of ids that differ from `site` only in the bits of `mask`.
void append_subrange_heads(const View& view, SiteId site, SiteId mask, std::vector<SiteId>& heads) {
  const SiteId last = site | mask;
  for (SiteId head = find_head(view, site & ~mask, last); head != kNoSite;) {
    if (head != site) {
      heads.push_back(head);
    }
    const SiteId subrange_last = head | (mask >> kBitsPerLevel);
    head = subrange_last == last ? kNoSite : find_head(view, subrange_last + 1, last);
  }
}

std::set<SiteId> find_concerned_sites(const View& view, const ViewChange& change) {
  std::set<SiteId> sites;
  for (const ShardId shard : change.shards) {
    if (const auto entry = view.shards.find(shard); entry != view.shards.end()) {
      sites.insert({entry->second.primary.site, entry->second.backup.site, entry->second.target_backup});
    }
  }
  std::erase_if(sites, [&](SiteId site) { return !view.is_site_live(site); });
  return sites.size() <= kMaxDirectReceivers ? sites : std::set<SiteId>{};
}

/// Departed sites are no longer in the tree, but wait for the view in order to exit or to refute a suspicion. Returns
/// those that `site` informs: the ones up to the next live id, and for the leader also the ones below the first. The
/// leader informs offline sites too: when all sites stop, a neighbour can exit before its new connection is open.
std::vector<const SiteInfo*> select_departed_sites(const View& view, SiteId site, const ViewAdvance& advance) {
  std::vector<const SiteInfo*> selected_sites;
  if (advance.departed_sites.empty()) {
    return selected_sites;
  }
  const bool is_live = view.is_site_live(site);
  const SiteId first_live = find_live_successor(view, kNoSite).value_or(kAllBits);
  const SiteId next_live = find_live_successor(view, site).value_or(kAllBits);
  for (const SiteInfo& info : advance.departed_sites) {
    const SiteId departed = info.process.site;
    const bool is_offline = view.sites.contains(departed) && view.sites.at(departed).state == SiteState::kOffline;
    if ((is_live && site < departed && departed <= next_live) ||
        (site == view.leader && (departed <= first_live || is_offline))) {
      selected_sites.push_back(&info);
    }
  }
  return selected_sites;
}

}  // namespace

std::vector<SiteId> get_tree_children(const View& view, SiteId site) {
  std::vector<SiteId> children;
  if (site == view.leader) {
    append_subrange_heads(view, site, kAllBits, children);
  }
  const std::optional<SiteId> successor = find_live_successor(view, site);
  for (SiteId mask = kAllBits >> kBitsPerLevel; successor && *successor <= (site | mask); mask >>= kBitsPerLevel) {
    if (find_head(view, site & ~mask, site) == site) {
      append_subrange_heads(view, site, mask, children);
    }
  }
  return children;
}

SiteId get_tree_parent(const View& view, SiteId site) {
  if (view.is_voter(site)) {
    return view.leader;
  }
  if (!view.is_site_live(site)) {
    // This neighbour will watch the site, so the connection is needed anyway.
    return find_live_successor(view, site).value_or(find_live_successor(view, kNoSite).value_or(view.leader));
  }
  SiteId parent = view.leader;
  for (SiteId mask = kAllBits >> kBitsPerLevel;; mask >>= kBitsPerLevel) {
    const SiteId head = find_head(view, site & ~mask, site);
    if (head == site) {
      return parent;
    }
    parent = head;
  }
}

bool has_recent_failure(const View& view) {
  return std::ranges::any_of(view.sites, [&](const auto& entry) {
    return entry.second.state == SiteState::kSuspect &&
           view.number < entry.second.state_view_number + kFailoverViewCount;
  });
}

void ViewDisseminator::push_view(const ViewAdvance& advance) {
  const View& view = replica_.get_view();
  const SiteId site = replica_.get_process().site;
  const std::vector<SiteId> children = get_tree_children(view, site);
  const std::vector<const SiteInfo*> departed_sites = select_departed_sites(view, site, advance);
  if (children.empty() && departed_sites.empty() && site != view.leader) {
    return;
  }
  const Message update = encode_membership_message(replica_.build_latest_update());
  std::set<SiteId> receivers(children.begin(), children.end());
  if (site == view.leader) {
    if (has_recent_failure(view)) {
      receivers.merge(find_concerned_sites(view, advance.change));
    }
    receivers.insert(view.voters.begin(), view.voters.end());
    receivers.erase(site);
  }
  for (const SiteInfo* info : departed_sites) {
    transport_.send_to_address(info->address, info->process.site, update);
  }
  for (const SiteId receiver : receivers) {
    messenger_.send_message(receiver, Service::kMembership, Priority::kControl, update);
  }
}

void ViewDisseminator::observe_origin(const Origin& origin, bool is_urgent) {
  if (!replica_.is_behind(origin.get_view_rank())) {
    return;
  }
  next_source_ = origin;
  if (is_urgent && pending_source_ == kNoSite) {
    pull_view();
  } else if (!pull_timer_.is_pending()) {
    pull_timer_.start(kPullDelay, [this] { pull_view(); });
  }
}

void ViewDisseminator::handle_hello(const Origin& origin) {
  const View& view = replica_.get_view();
  if (origin.view_number == 0 && replica_.was_admitted() && view.sites.size() >= kMinReferralSiteCount) {
    const SiteInfo* source = view.find_site(get_tree_parent(view, origin.process.site));
    if (source != nullptr && source->process.site != replica_.get_process().site && source->address != origin.address) {
      transport_.send_reply(origin, Referral{.site = source->process.site, .address = source->address});
      return;
    }
  }
  transport_.send_reply(origin, ViewUpdate{});
}

void ViewDisseminator::handle_referral(const Referral& referral) {
  if (replica_.get_view().number == 0 && pending_source_ == kNoSite) {
    pending_source_ = referral.site;
    transport_.send_to_address(referral.address, referral.site, encode_membership_message(ViewRequest{}));
    // After the timeout, the next source is the seed.
    pull_timer_.start(2 * kPullTimeout, [this] { pull_view(); });
  }
}

void ViewDisseminator::send_update(const Origin& origin) {
  // Entries need a view that the receiver can verify to be an ancestor from their envelope alone.
  const View& view = replica_.get_view();
  const std::vector<HistoryBranch>& branches = *view.branches;
  const bool can_use_entries = origin.history_id == view.history_id &&
                               (branches.size() < 2 || origin.view_number >= branches.end()[-2].first_view_number);
  transport_.send_reply(origin, replica_.build_update(can_use_entries ? origin.view_number : 0));
}

void ViewDisseminator::handle_update(const Origin& origin, const ViewUpdate& update) {
  if (update.snapshot || (origin.history_id == replica_.get_view().history_id && !origin.is_unverified)) {
    replica_.apply_update(update);
  }
  if (origin.process.site == pending_source_ && !replica_.is_behind(origin.get_view_rank())) {
    pull_view();
  }
}

void ViewDisseminator::pull_view() {
  pending_source_ = kNoSite;
  pull_timer_.cancel();
  const std::optional<Origin> source = std::exchange(next_source_, std::nullopt);
  if (source && replica_.is_behind(source->get_view_rank())) {
    pending_source_ = source->process.site;
    transport_.send_reply(*source, ViewRequest{});
    pull_timer_.start(kPullTimeout, [this] { pull_view(); });
  }
}

}  // namespace neap
