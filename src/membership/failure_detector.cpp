#include "membership/failure_detector.h"

#include "base/codec.h"
#include "base/injected_defect.h"

namespace neap {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(250);
constexpr uint32_t kProbeTicks = 4;
constexpr uint32_t kReportTicks = 8;
constexpr uint32_t kOverdueTicks = 20;
constexpr uint32_t kVerificationTicks = 3;
constexpr uint32_t kBusyNoticeTicks = 6;
constexpr Duration kMaxTimeoutExtension = std::chrono::seconds(4);
/// The extension shrinks by this much a tick, so a smaller lateness has no effect.
constexpr Duration kToleratedLateness = std::chrono::milliseconds(100);
constexpr size_t kMaxWatchedPartners = 4;
/// Each confirmed timeout widens the ring neighbourhood, so that a long run of silent sites is found in a few rounds.
constexpr size_t kRingGrowthPerTimeout = 2;
constexpr size_t kMaxRingWidth = 64;
constexpr size_t kMaxUncountedNeighbors = 16;

/// Inserts the first `count` live sites other than `site`, from `start` on and wrapping from `end` to `begin`.
/// Up to kMaxUncountedNeighbors of `uncounted_sites` are inserted in addition.
template <class Iterator>
void insert_ring_neighbors(Iterator begin, Iterator start, Iterator end, size_t count, SiteId site,
                           const std::set<SiteId>& uncounted_sites, std::set<SiteId>& sites) {
  size_t uncounted_count = 0;
  for (auto [entry, last] : {std::pair(start, end), std::pair(begin, start)}) {
    for (; entry != last && count > 0; ++entry) {
      if (entry->second.is_live() && entry->first != site) {
        sites.insert(entry->first);
        if (!uncounted_sites.contains(entry->first) || ++uncounted_count > kMaxUncountedNeighbors) {
          --count;
        }
      }
    }
  }
}

}  // namespace

FailureDetector::FailureDetector(EventLoop& loop, SiteId site, const View& view, RoutingMessenger& messenger,
                                 Handlers handlers)
    : loop_(loop), site_(site), view_(view), messenger_(messenger), handlers_(std::move(handlers)), tick_timer_(loop) {
  messenger.get_network().set_message_handler(Port::kBusyNotice, [this](const Address&, const Message& message) {
    if (const auto process = decode<ProcessId>(message);
        view_.has_process(process) && !NEAP_HAS_DEFECT("ignored_busy_notice")) {
      busy_ticks_[process] = kBusyNoticeTicks;
    }
  });
}

void FailureDetector::update_busy_notice() {
  BusyNotice notice{.message = encode(messenger_.get_local_process())};
  for (const SiteId voter : view_.voters) {
    if (const SiteInfo* info = view_.find_site(voter); info != nullptr && voter != site_) {
      notice.receivers.push_back(info->address);
    }
  }
  messenger_.get_network().set_busy_notice(notice);
}

void FailureDetector::handle_view(const ViewChange& change) {
  for (const ShardId shard : change.shards) {
    partners_.erase(shard);
    if (const auto entry = view_.shards.find(shard); entry != view_.shards.end()) {
      const ShardConfig& config = entry->second;
      if (config.primary.site == site_ || config.backup.site == site_) {
        partners_[shard] = config.primary.site == site_ ? config.backup.site : config.primary.site;
      }
    }
  }
  const auto confirmed_count = std::ranges::count_if(watches_, [this](const auto& entry) {
    return entry.second.silent_ticks >= kReportTicks && !view_.is_site_live(entry.first);
  });
  if (confirmed_count > 0) {
    ring_width_ = std::min(ring_width_ + static_cast<size_t>(confirmed_count) * kRingGrowthPerTimeout, kMaxRingWidth);
  }
  announce_confirmed_failures(change);
  last_view_number_ = view_.number;
  update_busy_notice();
  update_watches();
}

bool FailureDetector::Watch::is_overdue() const { return is_reported && silent_ticks >= kOverdueTicks; }

void FailureDetector::announce_confirmed_failures(const ViewChange& change) const {
  for (const auto& [site, watch] : watches_) {
    if (watch.is_overdue() && !(view_.has_process(watch.process) && view_.is_site_live(site))) {
      handlers_.on_confirmed_failure(watch.failure);
    }
  }
  if (view_.leader != site_ || last_view_number_ == 0) {
    return;
  }
  for (const SiteId site : change.sites) {
    const SiteInfo* info = view_.find_site(site);
    if (info != nullptr && info->state == SiteState::kSuspect && info->state_view_number > last_view_number_) {
      handlers_.on_confirmed_failure({info->address, loop_.get_unix_time_ms()});
    }
  }
}

void FailureDetector::mark_reported(Watch& watch, Duration silence) {
  const SiteInfo* info = view_.find_site(watch.process.site);
  if (!std::exchange(watch.is_reported, true) && info != nullptr) {
    watch.failure = {info->address, loop_.get_unix_time_ms() - silence / std::chrono::milliseconds(1)};
  }
}

std::vector<SiteFailure> FailureDetector::list_overdue_failures() const {
  std::vector<SiteFailure> failures;
  for (const auto& [site, watch] : watches_) {
    if (watch.is_overdue()) {
      failures.push_back(watch.failure);
    }
  }
  return failures;
}

void FailureDetector::record_contact(const ProcessId& process) {
  if (verification_ticks_.erase(process) != 0) {
    handlers_.on_refuted_failure();
  }
  if (const auto entry = watches_.find(process.site); entry != watches_.end() && entry->second.process == process) {
    entry->second = {.process = process, .has_answered = true};
  }
}

void FailureDetector::record_refusal(SiteId site) {
  if (const auto entry = watches_.find(site); entry != watches_.end() && !entry->second.is_refused) {
    entry->second.is_refused = true;
    mark_reported(entry->second, {});
    handlers_.on_new_report();
  }
}

std::vector<FailureReport> FailureDetector::get_reports() const {
  std::vector<FailureReport> reports;
  for (const auto& [site, watch] : watches_) {
    if (watch.is_reported) {
      reports.push_back({.process = watch.process, .is_refused = watch.is_refused});
    }
  }
  return reports;
}

void FailureDetector::verify_failure(const ProcessId& process) {
  if (verification_ticks_.try_emplace(process).second) {
    messenger_.probe_all_paths(process.site);
    schedule_tick();
  }
}

bool FailureDetector::has_overdue_report() const {
  return std::ranges::any_of(watches_, [](const auto& entry) { return entry.second.is_overdue(); });
}

std::set<SiteId> FailureDetector::select_watched_sites() const {
  std::set<SiteId> sites;
  const auto insert_if_live = [&](SiteId site) {
    if (site != site_ && view_.is_site_live(site)) {
      sites.insert(site);
    }
  };
  // From the highest shard id down, so that work shards come before catalog shards.
  for (auto entry = partners_.rbegin(); entry != partners_.rend() && sites.size() < kMaxWatchedPartners; ++entry) {
    insert_if_live(entry->second);
  }
  if (view_.leader == site_) {
    std::ranges::for_each(view_.voters, insert_if_live);
  } else if (view_.is_voter(site_)) {
    insert_if_live(view_.leader);
  }
  std::set<SiteId> reported_sites;
  if (has_overdue_report()) {
    for (const auto& [site, watch] : watches_) {
      if (watch.is_reported) {
        reported_sites.insert(site);
        insert_if_live(site);
      }
    }
  }
  const auto& ring = view_.sites;
  const auto position = ring.lower_bound(site_);
  insert_ring_neighbors(ring.begin(), position, ring.end(), ring_width_, site_, reported_sites, sites);
  insert_ring_neighbors(ring.rbegin(), std::make_reverse_iterator(position), ring.rend(), ring_width_, site_,
                        reported_sites, sites);
  return sites;
}

void FailureDetector::update_watches() {
  const std::set<SiteId> sites = select_watched_sites();
  std::erase_if(watches_, [&](const auto& entry) {
    return !sites.contains(entry.first) || !view_.has_process(entry.second.process);
  });
  for (const SiteId site : sites) {
    if (!watches_.contains(site)) {
      watches_[site].process = view_.sites.at(site).process;
      messenger_.probe_peer(site);  // Opens the connection whose reset will reveal a crash.
    }
  }
  schedule_tick();
}

void FailureDetector::schedule_tick() {
  if (!tick_timer_.is_pending() && !(watches_.empty() && verification_ticks_.empty())) {
    tick_timer_.start(kTick, [this, due_time = loop_.get_time() + kTick] { handle_tick(loop_.get_time() - due_time); });
  }
}

void FailureDetector::handle_tick(Duration lateness) {
  if (messenger_.is_overloaded()) {
    lateness = std::max(lateness, kTick + kToleratedLateness);
  }
  timeout_extension_ =
      std::clamp(timeout_extension_ + lateness - kToleratedLateness, Duration::zero(), kMaxTimeoutExtension);
  advance_watches();
  if (std::exchange(is_ring_extended_, has_overdue_report()) || is_ring_extended_) {
    update_watches();
  }
  advance_verifications();
  schedule_tick();
}

void FailureDetector::advance_watches() {
  bool has_new_report = false;
  for (auto& [site, watch] : watches_) {
    if (++watch.silent_ticks >= kProbeTicks) {
      messenger_.probe_peer(site, {.confirms_contact = watch.has_answered && watch.silent_ticks == kProbeTicks});
    }
    if (!watch.is_reported && watch.silent_ticks >= kReportTicks + timeout_extension_ / kTick) {
      mark_reported(watch, watch.silent_ticks * kTick);
      has_new_report = true;
    }
  }
  if (has_new_report) {
    quiet_ticks_ = 0;
    handlers_.on_new_report();
  } else if (++quiet_ticks_ > 2 * kReportTicks && ring_width_ > 1) {
    ring_width_ = 1;
    update_watches();
  }
}

void FailureDetector::advance_verifications() {
  for (auto entry = busy_ticks_.begin(); entry != busy_ticks_.end();) {
    if (verification_ticks_.erase(entry->first) != 0) {
      verify_failure(entry->first);
    }
    entry = --entry->second == 0 ? busy_ticks_.erase(entry) : std::next(entry);
  }
  for (auto entry = verification_ticks_.begin(); entry != verification_ticks_.end();) {
    if (++entry->second >= kVerificationTicks + timeout_extension_ / kTick) {
      handlers_.on_verified_failure(entry->first);
      entry = verification_ticks_.erase(entry);
    } else {
      ++entry;
    }
  }
}

}  // namespace neap
