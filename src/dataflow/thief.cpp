#include "dataflow/thief.h"

#include "base/codec.h"
#include "dataflow/frame_runner.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kImmediateProbeCount = 2;
/// Further probes back off from kFirstBackoff, doubling each time, and then stop: an idle pool is silent.
constexpr uint32_t kBackoffProbeCount = 8;
constexpr Duration kFirstBackoff = 10ms;
constexpr Duration kProbeTimeout = 50ms;
constexpr Duration kDeliveryTimeout = 250ms;
/// A site that waits for tokens or items usually gets them within this time, and stealing would only scatter its data.
constexpr Duration kTransientIdleTime = 5ms;
constexpr Duration kLifelineRefreshDelay = 20ms;

}  // namespace

Thief::Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
             ShardSelector select_shard)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      select_shard_(std::move(select_shard)),
      probe_timer_(platform.loop),
      lifeline_timer_(platform.loop) {}

void Thief::update_search() {
  if (dispatcher_.has_idle_worker() == is_searching_) {
    return;
  }
  is_searching_ = !is_searching_;
  refusal_count_ = 0;
  probed_site_ = kNoSite;
  if (!is_searching_) {
    probe_timer_.cancel();
    cancel_lifelines();
    return;
  }
  const bool is_work_expected = std::ranges::any_of(dispatcher_.get_runners(), [](const FrameRunner* runner) {
    return runner->get_fetching_count() + runner->get_graph().get_anchors().get_waiting_anchor_count() > 0;
  });
  probe_timer_.start(is_work_expected ? kTransientIdleTime : Duration(), [this] { send_probe(); });
}

StealRequest Thief::make_request(bool is_lifeline) const {
  StealRequest request{select_shard_(ShardKind::kDurable), select_shard_(ShardKind::kRecomputable), 0, is_lifeline};
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    request.waiting_anchor_count += runner->get_graph().get_anchors().get_waiting_anchor_count();
  }
  return request;
}

/// Returns the first other working site from `start` on the ring of site ids, or kNoSite.
SiteId Thief::find_working_site(SiteId start) const {
  const auto& sites = membership_.get_view().sites;
  auto site = sites.lower_bound(start);
  for (size_t step = 0; step < sites.size(); ++step, ++site) {
    site = site == sites.end() ? sites.begin() : site;
    if (is_working_site(site->second) && site->first != membership_.get_local_process().site) {
      return site->first;
    }
  }
  return kNoSite;
}

void Thief::send_probe() {
  if (!dispatcher_.list_backlogged_runners().empty() && refusal_count_ == 0) {
    // The worker is idle only because the frames here wait for a module or for items; more frames would wait too.
    ++refusal_count_;
    probe_timer_.start(kDeliveryTimeout, [this] { send_probe(); });
    return;
  }
  const SiteId last_victim = std::exchange(last_victim_, kNoSite);
  probed_site_ = find_working_site(last_victim != kNoSite ? last_victim : platform_.loop.generate_random());
  if (probed_site_ != kNoSite) {
    send_message(probed_site_, make_request(false));
    platform_.reach_fault_point("steal.requested");
  }
  probe_timer_.start(probed_site_ != kNoSite ? kProbeTimeout : Duration(), [this] { handle_refusal(); });
}

void Thief::handle_reply(SiteId victim, const StealReply& reply) {
  if (reply.is_work_sent) {
    last_victim_ = victim;
  }
  if (is_searching_ && reply.is_work_sent) {
    refusal_count_ = 0;
    probed_site_ = kNoSite;
    cancel_lifelines();
    probe_timer_.start(kDeliveryTimeout, [this] { send_probe(); });
  } else if (victim == probed_site_) {
    handle_refusal();
  }
}

void Thief::handle_refusal() {
  probed_site_ = kNoSite;
  probe_timer_.cancel();
  if (++refusal_count_ < kImmediateProbeCount) {
    send_probe();
    return;
  }
  register_lifelines();
  if (const uint32_t backoff_count = refusal_count_ - kImmediateProbeCount; backoff_count < kBackoffProbeCount) {
    probe_timer_.start(kFirstBackoff * (1U << backoff_count), [this] { send_probe(); });
  }
}

void Thief::register_lifelines() {
  // The successors of id + 2^k on the ring: a connected graph of logarithmic diameter, which a join barely changes.
  std::set<ProcessId> neighbours;
  for (uint64_t offset = 1; offset != 0; offset *= 2) {
    if (const SiteId site = find_working_site(membership_.get_local_process().site + offset); site != kNoSite) {
      neighbours.insert(membership_.get_view().sites.at(site).process);
    }
  }
  for (const ProcessId& lifeline : lifelines_) {
    if (!neighbours.contains(lifeline)) {
      send_message(lifeline.site, LifelineCancellation{});
    }
  }
  const StealRequest request = make_request(true);
  for (const ProcessId& neighbour : neighbours) {
    if (!lifelines_.contains(neighbour) || request != lifeline_request_) {
      send_message(neighbour.site, request);
    }
  }
  lifelines_ = std::move(neighbours);
  lifeline_request_ = request;
}

void Thief::cancel_lifelines() {
  lifeline_timer_.cancel();
  for (const ProcessId& lifeline : std::exchange(lifelines_, {})) {
    send_message(lifeline.site, LifelineCancellation{});
  }
}

void Thief::refresh_lifelines() {
  if (is_searching_ && refusal_count_ >= kImmediateProbeCount && !lifeline_timer_.is_pending()) {
    lifeline_timer_.start(kLifelineRefreshDelay, [this] { register_lifelines(); });
  }
}

void Thief::handle_interruption(SiteId peer) {
  if (std::erase_if(lifelines_, [peer](const ProcessId& lifeline) { return lifeline.site == peer; }) > 0) {
    refresh_lifelines();
  }
}

void Thief::send_message(SiteId receiver, const StealMessage& message) {
  messenger_.send_message(receiver, Service::kScheduler, Priority::kControl, encode(message));
}

}  // namespace neap
