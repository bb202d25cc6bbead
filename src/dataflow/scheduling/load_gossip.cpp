#include "dataflow/scheduling/load_gossip.h"

#include <algorithm>

namespace neap {
namespace {

/// Idle sites exchange hints about once in each round of their tiles, and a load is the time of one round.
constexpr int64_t kLifetimeRoundCount = 8;
constexpr int64_t kMinLifetimeNs = 100'000'000;
constexpr int64_t kMaxLifetimeNs = 2'000'000'000;

double get_weight(const LoadHint& hint) {
  const int64_t lifetime_ns = std::clamp(kLifetimeRoundCount * hint.load_ns, kMinLifetimeNs, kMaxLifetimeNs);
  const double age = static_cast<double>(hint.age_ns) / static_cast<double>(lifetime_ns);
  // Flat at first, or a fresh hint of an average site would displace that of a site with one tile too many.
  return static_cast<double>(hint.load_ns) * (1 - age * age * age * age);
}

}  // namespace

LoadHint LoadGossip::get_hint() const {
  if (hint_.site == kNoSite) {
    return {};
  }
  LoadHint aged = hint_;
  aged.age_ns += (loop_.get_time() - receive_time_).count();
  return get_weight(aged) > 0 ? aged : LoadHint{};
}

void LoadGossip::merge_hint(const LoadHint& hint) {
  const TimePoint now = loop_.get_time();
  std::erase_if(measurement_times_, [now](const auto& entry) { return (now - entry.second).count() > kMaxLifetimeNs; });
  const TimePoint measurement_time = now - Duration(hint.age_ns);
  if (const auto known = measurement_times_.find(hint.site);
      known != measurement_times_.end() && known->second > measurement_time) {
    return;
  }
  const LoadHint current = get_hint();
  if (hint.site == current.site ||
      (get_weight(hint) > 0 && std::pair(hint.deadline_unix_ms, -get_weight(hint)) <
                                   std::pair(current.deadline_unix_ms, -get_weight(current)))) {
    measurement_times_[hint.site] = measurement_time;
    hint_ = hint;
    receive_time_ = now;
  }
}

}  // namespace neap
