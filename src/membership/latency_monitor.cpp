#include "membership/latency_monitor.h"

#include "membership/site_profile.h"
#include "membership/view_disseminator.h"

namespace neap {
namespace {

constexpr size_t kMinSampleCount = 6;
constexpr size_t kMaxSampleCount = 12;
/// So many samples must be within kSampleTolerance of the fastest.
constexpr int kMinAgreeingSampleCount = 4;
constexpr double kSampleTolerance = 0.15;
/// For the first kMaxSampleCount probes of a peer.
constexpr Duration kFastStepInterval = std::chrono::milliseconds(100);
constexpr Duration kSlowStepInterval = std::chrono::seconds(5);
constexpr int kMaxOfficePeerCount = 3;

/// Returns whether a new value is worth a view.
bool differs_much(uint16_t published_ms, uint16_t measured_ms) {
  return 4 * std::abs(published_ms - measured_ms) > std::max(published_ms, measured_ms);
}

}  // namespace

void LatencyMonitor::handle_view() {
  if (!step_timer_.is_pending()) {
    step_timer_.start(kFastStepInterval, [this] { run_step(); });
  }
}

void LatencyMonitor::handle_reply(SiteId site, const LatencyReply& reply) {
  const auto entry = peers_.find(site);
  if (entry == peers_.end() || reply.probe.incarnation != messenger_.get_local_process().incarnation) {
    return;
  }
  Peer& peer = entry->second;
  peer.samples.push_back(loop_.get_time() - TimePoint(Duration(reply.probe.send_time_ns)));
  peer.is_near = peer.is_near || peer.samples.back() < kMinDistantRoundTrip;
  if (peer.samples.size() > kMaxSampleCount) {
    peer.samples.pop_front();
  }
}

void LatencyMonitor::run_step() {
  const ProcessId& process = messenger_.get_local_process();
  if (!view_.has_process(process) || view_.sites.at(process.site).state != SiteState::kActive) {
    return;
  }
  has_probed_ = has_new_peer_ = false;
  for (auto& [site, peer] : peers_) {
    peer.is_used = false;
  }
  SiteProfile profile = sender_.get_profile();
  const std::optional<uint16_t> landmark_ms = measure_landmark_round_trip_ms();
  if (landmark_ms && differs_much(profile.landmark_round_trip_ms, *landmark_ms)) {
    profile.landmark_round_trip_ms = *landmark_ms;
  }
  const std::optional<uint16_t> min_ms = measure_min_round_trip_ms(profile.landmark_round_trip_ms);
  if (min_ms && differs_much(profile.min_round_trip_ms, *min_ms)) {
    profile.min_round_trip_ms = *min_ms;
  }
  sender_.announce_profile(profile);
  std::erase_if(peers_, [](const auto& entry) { return !entry.second.is_used; });
  if (has_probed_) {
    step_timer_.start(has_new_peer_ ? kFastStepInterval : kSlowStepInterval, [this] { run_step(); });
  }
}

std::optional<uint16_t> LatencyMonitor::measure_round_trip_ms(SiteId site) {
  Peer& peer = peers_[site];
  peer.is_used = true;
  if (peer.is_near) {
    return 0;
  }
  messenger_.send_membership_message(
      site, LatencyProbe{messenger_.get_local_process().incarnation, loop_.get_time().time_since_epoch().count()});
  has_probed_ = true;
  has_new_peer_ = ++peer.probe_count < kMaxSampleCount || has_new_peer_;
  if (peer.samples.size() < kMinSampleCount) {
    return std::nullopt;
  }
  const Duration min_sample = std::ranges::min(peer.samples);
  const auto is_agreeing = [min_sample](Duration sample) { return sample <= min_sample * (1 + kSampleTolerance); };
  if (std::ranges::count_if(peer.samples, is_agreeing) < kMinAgreeingSampleCount) {
    return std::nullopt;
  }
  return static_cast<uint16_t>(std::min<int64_t>(min_sample / std::chrono::milliseconds(1), UINT16_MAX));
}

std::optional<uint16_t> LatencyMonitor::measure_landmark_round_trip_ms() {
  const SiteId site = messenger_.get_local_process().site;
  if (site == view_.leader) {
    return 0;
  }
  const SiteId parent = get_tree_parent(view_, site);
  const std::optional<uint16_t> parent_ms = measure_round_trip_ms(parent);
  if (!parent_ms || parent == view_.leader) {
    return parent_ms;
  }
  return *parent_ms == 0 ? view_.sites.at(parent).profile.landmark_round_trip_ms : measure_round_trip_ms(view_.leader);
}

std::optional<uint16_t> LatencyMonitor::measure_min_round_trip_ms(uint16_t landmark_round_trip_ms) {
  if (landmark_round_trip_ms == 0) {
    return 0;
  }
  std::optional<uint16_t> min_ms;
  bool is_conclusive = true;
  int peer_count = 0;
  const SiteId site = messenger_.get_local_process().site;
  for (const SiteInfo* peer = &find_ring_successor(view_, site);
       peer->process.site != site && peer_count < kMaxOfficePeerCount && min_ms != 0;
       peer = &find_ring_successor(view_, peer->process.site)) {
    if (peer->state == SiteState::kActive &&
        !differs_much(landmark_round_trip_ms, peer->profile.landmark_round_trip_ms)) {
      ++peer_count;
      const std::optional<uint16_t> peer_ms = measure_round_trip_ms(peer->process.site);
      is_conclusive = is_conclusive && peer_ms;
      min_ms = peer_ms ? std::min(*peer_ms, min_ms.value_or(UINT16_MAX)) : min_ms;
    }
  }
  return is_conclusive || min_ms == 0 ? std::optional(min_ms.value_or(0)) : std::nullopt;
}

}  // namespace neap
