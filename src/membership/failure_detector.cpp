#include "membership/failure_detector.h"

namespace neap {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(250);
constexpr uint32_t kProbeTicks = 4;
constexpr uint32_t kReportTicks = 8;
constexpr uint32_t kVerificationTicks = 3;
constexpr Duration kMaxTimeoutExtension = std::chrono::seconds(4);
/// The extension shrinks by this much a tick, so a smaller lateness has no effect.
constexpr Duration kToleratedLateness = std::chrono::milliseconds(100);
constexpr size_t kMaxWatchedPartners = 4;
/// Each confirmed timeout widens the ring neighbourhood, so that a long run of silent sites is found in a few rounds.
constexpr size_t kRingGrowthPerTimeout = 2;
constexpr size_t kMaxRingWidth = 64;

/// Inserts the first `count` live sites other than `site`, from `start` on and wrapping from `end` to `begin`.
template <class Iterator>
void insert_ring_neighbors(Iterator begin, Iterator start, Iterator end, size_t count, SiteId site,
                           std::set<SiteId>& sites) {
  for (auto [entry, last] : {std::pair(start, end), std::pair(begin, start)}) {
    for (; entry != last && count > 0; ++entry) {
      if (entry->second.is_live() && entry->first != site) {
        sites.insert(entry->first);
        --count;
      }
    }
  }
}

}  // namespace

FailureDetector::FailureDetector(EventLoop& loop, SiteId site, const View& view, RoutingMessenger& messenger,
                                 Handlers handlers)
    : loop_(loop), site_(site), view_(view), messenger_(messenger), handlers_(std::move(handlers)), tick_timer_(loop) {}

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
  update_watches();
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
    entry->second.is_reported = true;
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
  const auto& ring = view_.sites;
  const auto position = ring.lower_bound(site_);
  insert_ring_neighbors(ring.begin(), position, ring.end(), ring_width_, site_, sites);
  insert_ring_neighbors(ring.rbegin(), std::make_reverse_iterator(position), ring.rend(), ring_width_, site_, sites);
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
      watch.is_reported = true;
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
