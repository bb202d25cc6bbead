#include "dataflow/scheduling/thief.h"

#include "base/codec.h"
#include "dataflow/scheduling/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

constexpr uint32_t kImmediateProbeCount = 3;
/// Further probes back off from kFirstBackoff, doubling each time, and then stop: an idle pool is silent.
constexpr uint32_t kBackoffProbeCount = 8;
constexpr Duration kFirstBackoff = 10ms;
constexpr Duration kBusyProbeInterval = 200ms;
constexpr Duration kProbeTimeout = 50ms;
constexpr Duration kDeliveryTimeout = 250ms;
/// A site that waits for tokens or items usually gets them within a few round trips.
constexpr int kTransientIdleRoundTripCount = 2;
constexpr Duration kMinTransientIdleTime = 1ms;
constexpr Duration kLifelineRefreshDelay = 20ms;

}  // namespace

Thief::Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
             LoadGossip& gossip, ShardSelector select_shard)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      gossip_(gossip),
      select_shard_(std::move(select_shard)),
      probe_timer_(platform.loop),
      lifeline_timer_(platform.loop) {}

void Thief::update_search() {
  // A site that falls back to a less urgent program looks for more of the one that it ran.
  const Urgency previous_urgency = std::exchange(urgency_, find_highest_urgency(dispatcher_.get_runners()));
  if (dispatcher_.has_idle_worker() == idle_start_time_.has_value()) {
    if (!idle_start_time_ && previous_urgency < urgency_ && previous_urgency.program_tag != urgency_.program_tag) {
      refusal_count_ = 0;
      schedule_probe(kMinTransientIdleTime + kTransientIdleRoundTripCount * round_trip_);
    }
    return;
  }
  refusal_count_ = 0;
  if (idle_start_time_) {
    idle_start_time_.reset();
    cancel_lifelines();
    refusal_count_ = kImmediateProbeCount;
    schedule_probe(kBusyProbeInterval);
    return;
  }
  idle_start_time_ = platform_.loop.get_time();
  const bool is_work_expected = measure_load(dispatcher_.get_runners(), *idle_start_time_).time > Duration();
  schedule_probe(is_work_expected ? kMinTransientIdleTime + kTransientIdleRoundTripCount * round_trip_ : Duration());
}

void Thief::schedule_probe(Duration delay) {
  probed_site_ = kNoSite;
  probe_timer_.start(delay, [this] { send_probe(); });
}

StealRequest Thief::make_request(Kind kind) const {
  StealRequest request{kind, select_shard_(ShardKind::kDurable), select_shard_(ShardKind::kRecomputable)};
  request.load_ns = measure_load(dispatcher_.get_runners(), platform_.loop.get_time()).time.count() /
                    std::max(dispatcher_.get_worker_count(), 1U);
  request.round_trip_ns = round_trip_.count();
  request.urgency = urgency_;
  request.collections = list_collections(dispatcher_.get_runners());
  request.hint = gossip_.get_hint();
  request.accepts_anchors = !platform_.is_under_memory_pressure();
  return request;
}

/// The successors of id + 2^k on the ring of site ids: a connected graph of logarithmic diameter, which a join barely
/// changes.
const std::vector<ProcessId>& Thief::get_neighbours() {
  if (neighbours_) {
    return *neighbours_;
  }
  std::vector<ProcessId>& neighbours = neighbours_.emplace();
  const auto& sites = membership_.get_view().sites;
  const SiteId local_site = membership_.get_local_process().site;
  for (uint64_t offset = 1; offset != 0; offset *= 2) {
    auto site = sites.lower_bound(local_site + offset);
    for (size_t step = 0; step < sites.size(); ++step, ++site) {
      site = site == sites.end() ? sites.begin() : site;
      if (is_working_site(site->second) && site->first != local_site) {
        if (std::ranges::count(neighbours, site->second.process) == 0) {
          neighbours.push_back(site->second.process);
        }
        break;
      }
    }
  }
  return neighbours;
}

/// Returns the site whose token last ended a wait of one of the stencils here, or kNoSite.
SiteId Thief::find_slowest_peer() const {
  const auto& shards = membership_.get_view().shards;
  std::vector<SiteId> sites;
  for (const FrameRunner* runner : dispatcher_.get_runners()) {
    const FrameGraph& graph = runner->get_graph();
    const auto config = graph.is_coupled() ? shards.find(graph.get_last_waking_shard()) : shards.end();
    if (config != shards.end() && config->second.primary != membership_.get_local_process()) {
      sites.push_back(config->second.primary.site);
    }
  }
  return sites.empty() ? kNoSite : sites[platform_.loop.generate_random() % sites.size()];
}

SiteId Thief::choose_victim(const StealRequest& request) {
  const LoadHint& hint = request.hint;
  const bool is_refused =
      hint.site == refused_hint_.site && hint.load_ns <= refused_hint_.load_ns && refusal_count_ > 0;
  if (hint.site != kNoSite && hint.site != membership_.get_local_process().site && !is_refused &&
      (Duration(hint.load_ns) > get_min_victim_load(request) || hint.deadline_unix_ms < urgency_.deadline_unix_ms)) {
    refused_hint_ = hint;
    return hint.site;
  }
  if (const SiteId site = find_slowest_peer(); idle_start_time_ && refusal_count_ == 1 && site != kNoSite) {
    return site;
  }
  const std::vector<ProcessId>& neighbours = get_neighbours();
  return neighbours.empty() ? kNoSite : neighbours[platform_.loop.generate_random() % neighbours.size()].site;
}

void Thief::send_probe() {
  if (dispatcher_.get_worker_count() == 0) {
    return;
  }
  if (idle_start_time_ && refusal_count_ == 0 && !dispatcher_.list_backlogged_runners().empty()) {
    // The worker is idle only because the frames here wait for a module or for items; more frames would wait too.
    ++refusal_count_;
    schedule_probe(kDeliveryTimeout);
    return;
  }
  gossip_.merge_hint(make_load_hint(membership_.get_local_process().site, dispatcher_, platform_.loop.get_time()));
  const StealRequest request = make_request(idle_start_time_ ? Kind::kIdle : Kind::kBusy);
  probed_site_ = choose_victim(request);
  probe_time_ = platform_.loop.get_time();
  if (probed_site_ != kNoSite) {
    send_message(probed_site_, request);
    platform_.reach_fault_point("steal.requested");
  }
  probe_timer_.start(probed_site_ != kNoSite ? kProbeTimeout + 4 * round_trip_ : Duration(),
                     [this] { handle_refusal(); });
}

void Thief::handle_reply(SiteId victim, const StealReply& reply) {
  gossip_.merge_hint(reply.victim_load);
  gossip_.merge_hint(reply.hint);
  if (victim == probed_site_) {
    // A slow sample says more about the victim's queue or a new connection than about the link.
    const Duration sample = platform_.loop.get_time() - probe_time_;
    round_trip_ = round_trip_ == Duration() ? sample : std::min(sample, round_trip_ + round_trip_ / 8);
  }
  if (reply.is_work_sent && idle_start_time_) {
    platform_.reach_fault_point("steal.announced");
    idle_start_time_ = platform_.loop.get_time();
    refusal_count_ = 0;
    cancel_lifelines();
    schedule_probe(kDeliveryTimeout);
  } else if (victim == probed_site_) {
    refusal_count_ += reply.is_work_sent ? kImmediateProbeCount : 0;
    handle_refusal();
  }
}

void Thief::handle_refusal() {
  if (++refusal_count_ < kImmediateProbeCount) {
    send_probe();
    return;
  }
  if (!idle_start_time_) {
    schedule_probe(kBusyProbeInterval);
    return;
  }
  const Duration load(make_request(Kind::kLifeline).load_ns);
  // Several lifelines could each fill the small gap of a loaded site, and overload it.
  if (load == Duration()) {
    needs_lifelines_ = true;
    register_lifelines();
  }
  const uint32_t backoff_count = refusal_count_ - kImmediateProbeCount;
  schedule_probe(kFirstBackoff * (1U << std::min(backoff_count, kBackoffProbeCount)));
  if (backoff_count >= kBackoffProbeCount && load == Duration()) {
    probe_timer_.cancel();
  }
}

void Thief::register_lifelines() {
  const std::vector<ProcessId>& neighbours = get_neighbours();
  for (const ProcessId& lifeline : lifelines_) {
    if (std::ranges::count(neighbours, lifeline) == 0) {
      send_message(lifeline.site, LifelineCancellation{});
    }
  }
  const StealRequest request = make_request(Kind::kLifeline);
  const auto get_terms = [](const StealRequest& terms) {
    return std::tuple(terms.durable_shard, terms.recomputable_shard, terms.load_ns, terms.accepts_anchors);
  };
  for (const ProcessId& neighbour : neighbours) {
    if (!lifelines_.contains(neighbour) || get_terms(request) != get_terms(lifeline_request_)) {
      send_message(neighbour.site, request);
    }
  }
  lifelines_ = {neighbours.begin(), neighbours.end()};
  lifeline_request_ = request;
}

void Thief::cancel_lifelines() {
  needs_lifelines_ = false;
  lifeline_timer_.cancel();
  for (const ProcessId& lifeline : std::exchange(lifelines_, {})) {
    send_message(lifeline.site, LifelineCancellation{});
  }
}

void Thief::refresh_lifelines() {
  neighbours_.reset();
  if (needs_lifelines_ && !lifeline_timer_.is_pending()) {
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
