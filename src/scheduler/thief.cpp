#include "scheduler/thief.h"

#include "membership/large_pool.h"
#include "parameters/scheduler.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using Kind = StealRequest::Kind;

/// Further probes back off from first_probe_backoff, doubling each time, and then stop: an idle pool is silent.
constexpr uint32_t kBackoffProbeCount = 8;
/// A dilated site states this much more load for each step of its dilation, so it steals only from long backlogs.
constexpr Duration kDilatedStealCost = 30ms;
constexpr Duration kProbeTimeout = 50ms;
constexpr Duration kDeliveryTimeout = 250ms;
/// A site that waits for tokens or items usually gets them within a few round trips.
constexpr int kTransientIdleRoundTripCount = 2;
constexpr Duration kMinTransientIdleTime = 1ms;
constexpr Duration kLifelineRefreshDelay = 20ms;
/// A site with a backlog of leaves probes each time that this fraction of it has run.
constexpr int kLeafProbeDivisor = 8;
constexpr Duration kMinLeafProbeInterval = 8ms;

Duration get_leaf_probe_delay(const SiteLoad& load) {
  return std::clamp(load.time / kLeafProbeDivisor, kMinLeafProbeInterval, parameters::busy_probe_interval);
}

}  // namespace

Thief::Thief(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher,
             const Balancer& balancer, LoadGossip& gossip, ShardSelector select_shard)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      balancer_(balancer),
      gossip_(gossip),
      select_shard_(std::move(select_shard)),
      probe_timer_(platform.loop),
      lifeline_timer_(platform.loop) {}

void Thief::update_search() {
  update_idle_state();
  schedule_leaf_probe();
  if (const bool is_low = is_running_low(); !std::exchange(was_running_low_, is_low) && is_low) {
    refusal_count_ = 0;
    if (probed_site_ == kNoSite) {
      schedule_probe({});
    }
  }
}

void Thief::schedule_leaf_probe() {
  const auto& runners = dispatcher_.get_runners();
  if (runners.size() != 1 || runners.front()->get_graph().get_ready_queue().get_leaf_time() == Duration()) {
    return;
  }
  const TimePoint now = platform_.loop.get_time();
  const SiteLoad load = measure_load(dispatcher_, now);
  if (load.leaf_time > Duration() && load.time > Duration()) {
    cancel_lifelines();  // They state a load of 0.
    if (!idle_start_time_ && probed_site_ == kNoSite) {
      schedule_probe(std::max(probe_time_ + get_leaf_probe_delay(load) - now, Duration()));
    }
  }
}

bool Thief::is_running_low() const {
  const auto has_long_tasks = [](const FrameRunner* runner) {
    return runner->get_run_count() > 0 && estimate_run_time(*runner, 1) > kMinBacklogTime;
  };
  if (idle_start_time_ || std::ranges::none_of(dispatcher_.get_runners(), has_long_tasks)) {
    return false;
  }
  const SiteLoad load = measure_load(dispatcher_, platform_.loop.get_time());
  return load.round_time == Duration() && load.leaf_time == Duration() &&
         load.time <= kStealRoundTripCount * round_trip_;
}

void Thief::update_idle_state() {
  // A site that falls back to a less urgent program looks for more of the one that it ran.
  const Urgency previous_urgency = std::exchange(urgency_, find_highest_urgency(dispatcher_.get_runners()));
  if (dispatcher_.has_idle_worker() == idle_start_time_.has_value()) {
    if (!idle_start_time_ && previous_urgency < urgency_ && previous_urgency.program_tag != urgency_.program_tag) {
      refusal_count_ = 0;
      schedule_probe(kMinTransientIdleTime + kTransientIdleRoundTripCount * round_trip_);
    }
    return;
  }
  const TimePoint now = platform_.loop.get_time();
  const SiteLoad load = measure_load(dispatcher_, now);
  const Duration transient_idle_time = kMinTransientIdleTime + kTransientIdleRoundTripCount * round_trip_;
  idle_start_time_ = idle_start_time_ ? std::nullopt : std::optional(now);
  if (!idle_start_time_) {
    cancel_lifelines();
  }
  if (load.round_time > Duration()) {
    if (probed_site_ == kNoSite) {
      const Duration delay = get_probe_delay() - (now - probe_time_);
      schedule_probe(std::max(delay, idle_start_time_ ? transient_idle_time : Duration()));
    }
  } else if (idle_start_time_) {
    refusal_count_ = 0;
    schedule_probe(load.time > Duration() ? transient_idle_time : Duration());
  } else {
    refusal_count_ = parameters::immediate_probe_count;
    schedule_probe(parameters::busy_probe_interval);
  }
}

bool Thief::knows_loaded_site() const {
  return Duration(gossip_.list_hints({}).front().period_ns) > parameters::first_probe_backoff;
}

Duration Thief::get_probe_delay() const {
  if (refusal_count_ < parameters::immediate_probe_count) {
    return {};
  }
  const TimePoint now = platform_.loop.get_time();
  const Duration backoff = platform_.dilate_time(parameters::first_probe_backoff) *
                           (1U << std::min(refusal_count_ - parameters::immediate_probe_count, kBackoffProbeCount));
  const SiteLoad load = measure_load(dispatcher_, now);
  if (load.leaf_time > Duration() && !idle_start_time_) {
    return get_leaf_probe_delay(load);
  }
  if (load.round_time == Duration()) {
    return !idle_start_time_     ? parameters::busy_probe_interval
           : knows_loaded_site() ? std::min(backoff, platform_.dilate_time(parameters::busy_probe_interval))
                                 : backoff;
  }
  // In a long stall, the probes become rarer.
  return std::min(backoff, idle_start_time_ ? std::max(platform_.dilate_time(parameters::max_stencil_backoff),
                                                       (now - *idle_start_time_) / 2)
                                            : parameters::busy_probe_interval);
}

void Thief::schedule_probe(Duration delay) {
  probed_site_ = kNoSite;
  probe_timer_.start(delay, [this] { send_probe(); });
}

StealRequest Thief::make_request(Kind kind) const {
  StealRequest request{kind, select_shard_(ShardKind::kDurable), select_shard_(ShardKind::kRecomputable)};
  const TimePoint now = platform_.loop.get_time();
  const SiteLoad load = measure_load(dispatcher_, now);
  request.site = balancer_.describe_site();
  request.load_ns = (load.time + platform_.dilate_time(kDilatedStealCost) - kDilatedStealCost).count();
  request.round_ns = load.round_time.count();
  request.leaf_ns = load.leaf_time.count();
  request.round_trip_ns = round_trip_.count();
  request.urgency = urgency_;
  request.groups = list_active_groups(dispatcher_.get_runners(), now);
  request.hints = gossip_.list_hints(make_load_hint(membership_.get_local_process().site, dispatcher_, now));
  request.is_running_low = (was_running_low_ || (kind == Kind::kBusy && request.leaf_ns > 0)) &&
                           request.round_ns == 0 && load.time <= kStealRoundTripCount * round_trip_;
  return request;
}

const std::vector<ProcessId>& Thief::get_neighbours() {
  if (!neighbours_) {
    neighbours_.emplace();
    const View& view = membership_.get_view();
    for (const SiteId site : list_ring_neighbours(view, membership_.get_local_process().site)) {
      neighbours_->push_back(view.sites.at(site).process);
    }
  }
  return *neighbours_;
}

SiteId Thief::choose_hinted_site(const StealRequest& request) const {
  std::vector<LoadHint> hints(request.hints.begin(), request.hints.end() - 1);
  std::erase_if(hints, [this](const LoadHint& hint) {
    return refusal_count_ > 0 && std::ranges::count(refused_sites_, hint.site) > 0;
  });
  if (hints.empty()) {
    return kNoSite;
  }
  const auto site_rank =
      static_cast<double>(platform_.loop.generate_random() % std::max<size_t>(membership_.get_view().sites.size(), 1));
  // Thieves that know the same hints spread over those that are about as good as the best.
  std::erase_if(hints, [best = hints.front()](const LoadHint& hint) {
    return hint.deadline_unix_ms > best.deadline_unix_ms || hint.load_ns < best.load_ns * 3 / 4;
  });
  const LoadHint& hint = hints[platform_.loop.generate_random() % hints.size()];
  if (hint.deadline_unix_ms < urgency_.deadline_unix_ms) {
    return hint.site;
  }
  if (request.round_ns == 0) {
    return Duration(hint.load_ns) > get_min_victim_load(request) ? hint.site : kNoSite;
  }
  const double excess_ratio =
      static_cast<double>(hint.load_ns - request.load_ns) / static_cast<double>(request.load_ns + 1);
  return site_rank < excess_ratio * parameters::hint_follower_count ? hint.site : kNoSite;
}

SiteId Thief::choose_victim(const StealRequest& request) {
  if (const SiteId site = choose_hinted_site(request); site != kNoSite) {
    return site;
  }
  const std::vector<ProcessId>& neighbours = get_neighbours();
  return neighbours.empty() ? kNoSite : neighbours[platform_.loop.generate_random() % neighbours.size()].site;
}

void Thief::send_probe() {
  if (dispatcher_.get_worker_count() == 0) {
    return;
  }
  // While a dilated site has no task, the other sites on its cores use them.
  const Duration interval = idle_start_time_ ? parameters::first_probe_backoff : parameters::busy_probe_interval / 2;
  if (const Duration delay = probe_time_ + platform_.dilate_time(interval) - interval - platform_.loop.get_time();
      delay > Duration()) {
    schedule_probe(delay);
    return;
  }
  if (idle_start_time_ && refusal_count_ == 0 && !dispatcher_.list_backlogged_runners().empty()) {
    // The worker is idle only because the frames here wait for a module or for items; more frames would wait too.
    ++refusal_count_;
    schedule_probe(kDeliveryTimeout);
    return;
  }
  const StealRequest request = make_request(idle_start_time_ ? Kind::kIdle : Kind::kBusy);
  probed_site_ = choose_victim(request);
  probe_time_ = platform_.loop.get_time();
  if (probed_site_ != kNoSite) {
    send_scheduler_message(messenger_, probed_site_, request);
    platform_.reach_fault_point("steal.requested");
  }
  probe_timer_.start(probed_site_ != kNoSite ? platform_.dilate_time(kProbeTimeout) + 4 * round_trip_ : Duration(),
                     [this] { handle_refusal(); });
}

void Thief::handle_reply(SiteId victim, const StealReply& reply) {
  gossip_.merge_hints(reply.hints);
  empty_victim_count_ = reply.is_victim_empty && !reply.is_work_sent ? empty_victim_count_ + 1 : 0;
  if (victim == probed_site_) {
    round_trip_ = smooth_round_trip(round_trip_, platform_.loop.get_time() - probe_time_);
  }
  if (reply.is_work_sent && idle_start_time_) {
    platform_.reach_fault_point("steal.announced");
    idle_start_time_ = platform_.loop.get_time();
    refusal_count_ = 0;
    cancel_lifelines();
    schedule_probe(kDeliveryTimeout);
  } else if (reply.is_work_sent && was_running_low_) {
    platform_.reach_fault_point("steal.announced_early");
    refusal_count_ = 0;
    schedule_probe((1 + kTransientIdleRoundTripCount) * round_trip_);
  } else if (victim == probed_site_) {
    refusal_count_ += reply.is_work_sent ? parameters::immediate_probe_count : 0;
    handle_refusal();
  }
}

void Thief::handle_refusal() {
  refused_sites_.at(++refusal_count_ % refused_sites_.size()) = probed_site_;
  schedule_probe(get_probe_delay());
  // Several lifelines could each fill the small gap of a loaded site, and overload it.
  if (refusal_count_ >= parameters::immediate_probe_count && idle_start_time_ &&
      measure_load(dispatcher_, platform_.loop.get_time()).time == Duration()) {
    needs_lifelines_ = true;
    register_lifelines();
    if (refusal_count_ >= parameters::immediate_probe_count + kBackoffProbeCount && !knows_loaded_site()) {
      probe_timer_.cancel();
    }
  }
}

void Thief::register_lifelines() {
  const std::vector<ProcessId>& neighbours = get_neighbours();
  for (const ProcessId& lifeline : lifelines_) {
    if (std::ranges::count(neighbours, lifeline) == 0) {
      send_scheduler_message(messenger_, lifeline.site, LifelineCancellation{});
    }
  }
  const StealRequest request = make_request(Kind::kLifeline);
  const auto get_terms = [](const StealRequest& terms) {
    return std::tuple(terms.durable_shard, terms.recomputable_shard, terms.load_ns);
  };
  for (const ProcessId& neighbour : neighbours) {
    if (!lifelines_.contains(neighbour) || get_terms(request) != get_terms(lifeline_request_)) {
      send_scheduler_message(messenger_, neighbour.site, request);
    }
  }
  lifelines_ = {neighbours.begin(), neighbours.end()};
  lifeline_request_ = request;
}

void Thief::cancel_lifelines() {
  needs_lifelines_ = false;
  lifeline_timer_.cancel();
  for (const ProcessId& lifeline : std::exchange(lifelines_, {})) {
    send_scheduler_message(messenger_, lifeline.site, LifelineCancellation{});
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

}  // namespace neap
