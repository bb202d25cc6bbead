#include "scheduler/load_gossip.h"

#include <algorithm>

namespace neap {
namespace {

constexpr size_t kMaxEntryCount = 48;
constexpr size_t kMaxForwardedHintCount = 4;
/// A load is the time of one round of tiles, and changes within a few rounds.
constexpr int64_t kLifetimeRoundCount = 16;
constexpr int64_t kMinLifetimeNs = 100'000'000;
constexpr int64_t kMaxLifetimeNs = 2'000'000'000;
/// For a site with a deadline and no further rounds of anchors. Such a hint displaces all others, so the outdated ones
/// of sites that have run out would hide the last sites that still have frames (journal/urgent-hints.md).
constexpr int64_t kMaxUrgentBacklogLifetimeNs = 300'000'000;

double get_weight(const LoadHint& hint) {
  const bool is_urgent_backlog = hint.deadline_unix_ms != INT64_MAX && hint.period_ns == hint.load_ns;
  const int64_t max_lifetime_ns = is_urgent_backlog ? kMaxUrgentBacklogLifetimeNs : kMaxLifetimeNs;
  const int64_t lifetime_ns = hint.is_transient
                                  ? kMinLifetimeNs
                                  : std::clamp(kLifetimeRoundCount * hint.period_ns, kMinLifetimeNs, max_lifetime_ns);
  const double age = static_cast<double>(hint.age_ns) / static_cast<double>(lifetime_ns);
  // Flat at first, or a fresh hint of an average site would displace that of a site with one tile too many.
  return static_cast<double>(hint.load_ns) * (1 - age * age * age * age);
}

}  // namespace

std::vector<LoadHint> LoadGossip::list_hints(const LoadHint& local_hint) const {
  const TimePoint now = loop_.get_time();
  std::vector<LoadHint> hints;
  hints.reserve(entries_.size() + 1);
  for (auto [hint, measurement_time] : entries_) {
    hint.age_ns = (now - measurement_time).count();
    if (hint.site != local_hint.site && get_weight(hint) > 0) {
      hints.push_back(hint);
    }
  }
  const auto end = hints.begin() + static_cast<ptrdiff_t>(std::min(hints.size(), kMaxForwardedHintCount));
  std::ranges::partial_sort(hints, end, {},
                            [](const LoadHint& hint) { return std::pair(hint.deadline_unix_ms, -get_weight(hint)); });
  hints.erase(end, hints.end());
  hints.push_back(local_hint);
  return hints;
}

void LoadGossip::merge_hints(const std::vector<LoadHint>& hints) {
  const TimePoint now = loop_.get_time();
  for (const LoadHint& hint : hints) {
    if (hint.is_transient && &hint != &hints.back()) {
      continue;
    }
    const Entry entry{hint, now - Duration(hint.age_ns)};
    auto replaced = std::ranges::find(entries_, hint.site, [](const Entry& known) { return known.hint.site; });
    if (replaced == entries_.end() && entries_.size() == kMaxEntryCount) {
      replaced = std::ranges::min_element(entries_, {}, &Entry::measurement_time);
    }
    if (replaced == entries_.end()) {
      entries_.push_back(entry);
    } else if (replaced->measurement_time <= entry.measurement_time) {
      *replaced = entry;
    }
  }
}

}  // namespace neap
