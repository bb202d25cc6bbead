#include "scheduler/victim.h"

#include "execution/frames/site_handoff.h"
#include "membership/large_pool.h"
#include "membership/site_profile.h"
#include "parameters/scheduler.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPushDelay = 1ms;
constexpr Duration kRecheckInterval = 100ms;
/// Each site of a burst may have to connect, load the module and fetch the elements that it creates.
constexpr Duration kCreationDuration = 200ms;
constexpr Duration kBurstDuration = 20ms;
/// At each level of a program's first burst, a site fetches the module and starts a worker.
constexpr Duration kFirstBurstDuration = 60ms;
/// In a large pool, a first burst takes these multiples of a site's start latency to arrive and to create its elements.
constexpr int kArrivalLatencyCount = 8;
constexpr int kCreationLatencyCount = 16;
constexpr Duration kMaxStartLatency = 400ms;
/// A worker that runs an audit counts as idle, but a frame does not wait for one that is this long.
constexpr Duration kLongAuditTime = 250ms;
constexpr Duration kBlockedEvacuationInterval = 1s;
/// Enough to make an idle receiver steal the rest, and cheap if all sites are blocked.
constexpr size_t kMaxBlockedShareCount = 16;

/// Removes all updates, which follow their item, and a few other frames. Keyed frames move by plans.
std::vector<Frame*> take_blocked_share(ReadyQueue& queue) {
  std::vector<Frame*> frames(std::min(queue.size(), queue.get_updates().size() + kMaxBlockedShareCount));
  std::ranges::generate(frames, [&queue] { return &queue.pop_frame(); });
  std::erase_if(frames, [&queue](Frame* frame) {
    const bool is_keyed = frame->header.kind == FrameKind::kKeyed;
    if (is_keyed) {
      queue.push_frame(*frame);
    }
    return is_keyed;
  });
  return frames;
}

/// Sends the oldest frame of `runner`, which another site has passed here, to a third site once it is overdue. The
/// previous site must not steal it, and may be the only idle site that asks this one.
void forward_passed_frame(FrameRunner& runner, const View& view, EventLoop& loop) {
  ReadyQueue& queue = runner.get_graph().get_ready_queue();
  const Frame* oldest = queue.get_oldest_continuation();
  if (oldest == nullptr || loop.get_time() < oldest->ready_time + 2 * kHandoffWaitTime) {
    return;
  }
  const Shard& shard = runner.get_link().get_shard();
  std::vector<ShardId> receivers = list_working_shards(view, shard.get_kind(), runner.get_link().get_site_filter());
  std::erase_if(receivers, [&](ShardId receiver) {
    return receiver == shard.get_id() || view.shards.at(receiver).primary.site == find_previous_site(oldest);
  });
  if (!receivers.empty() && !runner.get_link().has_failed()) {
    runner.give_frames(receivers[loop.generate_random() % receivers.size()], queue.take_continuation_share());
  }
}

}  // namespace

Victim::Victim(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
               Balancer& balancer, LoadGossip& gossip, Thief& local_thief)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      balancer_(balancer),
      gossip_(gossip),
      local_thief_(local_thief),
      push_timer_(platform.loop) {}

void Victim::handle_request(SiteId thief, const StealRequest& request) {
  gossip_.merge_hints(request.hints);
  balancer_.record_thief(thief, request);
  if (request.kind == StealRequest::Kind::kLifeline) {
    cancel_lifeline(thief);
  }
  if (serve_request(thief, request)) {
    return;
  }
  if (request.kind == StealRequest::Kind::kLifeline) {
    lifeline_requests_.emplace_back(thief, request);
    platform_.reach_fault_point("steal.lifeline_registered");
    schedule_push();
  } else {
    send_reply(thief, false);
  }
}

void Victim::cancel_lifeline(SiteId thief) {
  std::erase_if(lifeline_requests_, [thief](const auto& entry) { return entry.first == thief; });
}

void Victim::serve_lifelines(absl::FunctionRef<bool(SiteId, const StealRequest&)> give_frames) {
  std::erase_if(lifeline_requests_, [&](const auto& entry) {
    const bool is_served = !burst_timer_.is_pending() && give_frames(entry.first, entry.second);
    if (is_served) {
      send_reply(entry.first, true);
    }
    return is_served;
  });
}

bool Victim::serve_request(SiteId thief, StealRequest request) {
  if (!is_working_site(membership_.get_view(), thief) || burst_timer_.is_pending() ||
      is_first_burst(kFirstBurstDuration)) {
    return false;
  }
  const std::vector<FrameRunner*> runners = dispatcher_.list_backlogged_runners();
  // A lone frame that an idle worker has not started waits for its module, as it would on the thief.
  const bool is_needed_here =
      dispatcher_.has_idle_worker() && runners.size() == 1 && runners[0]->get_backlog_count() == 1 &&
      (dispatcher_.get_executor().has_capacity() || estimate_run_time(*runners[0], 1) < kLongAuditTime);
  request.follows_burst = creation_timer_.is_pending();
  // The thief is about to get its own share of the burst, and steals would scatter the elements that these create.
  // One that has finished a leaf has had its share, so only frames that may create elements are kept from it.
  const bool is_unfolding =
      runners.size() == 1 && (request.leaf_ns == 0 || is_oldest_frame_a_writer(*runners[0])) &&
      is_first_burst(kArrivalLatencyCount * start_latency_.value_or(kMaxStartLatency)) &&
      runners[0]->get_backlog_count() <= parameters::max_burst_share_count * dispatcher_.get_worker_count() &&
      estimate_run_time(*runners[0], 1) <= start_latency_.value_or(kMaxStartLatency) / kArrivalLatencyCount;
  if (is_needed_here || is_unfolding || is_too_distant(thief, runners) ||
      !share_frames(dispatcher_, thief, request, platform_.loop.get_time())) {
    return false;
  }
  send_reply(thief, true);
  place_frames();
  return true;
}

bool Victim::is_too_distant(SiteId thief, std::span<FrameRunner* const> runners) const {
  const View& view = membership_.get_view();
  const SiteInfo* local_site = view.find_site(membership_.get_local_process().site);
  const Duration round_trip =
      local_site == nullptr ? Duration() : estimate_round_trip(*local_site, view.sites.at(thief));
  return round_trip >= kMinDistantRoundTrip && dispatcher_.get_worker_count() > 0 &&
         std::ranges::none_of(runners, [&](const FrameRunner* runner) {
           return outlasts_distant_move(*runner, round_trip, platform_.loop.get_time(), dispatcher_.get_worker_count());
         });
}

std::vector<LoadHint> Victim::list_hints() const {
  return gossip_.list_hints(
      make_load_hint(membership_.get_local_process().site, dispatcher_, platform_.loop.get_time()));
}

void Victim::send_reply(SiteId thief, bool is_work_sent) {
  const bool is_empty =
      dispatcher_.has_idle_worker() && measure_load(dispatcher_, platform_.loop.get_time()).time == Duration();
  send_scheduler_message(messenger_, thief, StealReply{is_work_sent, is_empty, list_hints()});
}

bool Victim::is_first_burst(Duration max_age) const {
  return std::ranges::any_of(dispatcher_.get_runners(), [&](const FrameRunner* runner) {
    return runner->get_link().get_id() == burst_attempt_ && runner->get_link().get_age() < max_age;
  });
}

bool Victim::was_round_worth_spreading(const FrameRunner& runner) const {
  const FrameGraph::Round& round = runner.get_graph().get_last_round();
  const int64_t site_count = last_burst_time_ >= round.begin_time ? std::ssize(membership_.get_view().sites) : 1;
  return round.fused_time * site_count >
         std::max(runner.get_sharing_cost(platform_.loop.get_time()), kBurstDuration) * dispatcher_.get_worker_count();
}

void Victim::record_burst(const FrameRunner& runner) {
  last_burst_time_ = platform_.loop.get_time();
  if (const AttemptId id = runner.get_link().get_id(); std::exchange(burst_attempt_, id) != id) {
    const bool is_starting = is_large_pool(membership_.get_view()) && !runner.get_mean_run_time();
    start_latency_ = is_starting ? std::nullopt : std::optional(Duration());
  }
  if (const Duration delay = kFirstBurstDuration - runner.get_link().get_age(); delay > Duration()) {
    first_burst_timer_.start(delay, [this] { schedule_push(); });
  }
  local_thief_.record_pool_activity();
  protect_creation(std::max(kCreationDuration,
                            kCreationLatencyCount * start_latency_.value_or(Duration()) - runner.get_link().get_age()));
  burst_timer_.start(kBurstDuration, [this] { schedule_push(); });
}

void Victim::protect_creation(Duration duration) {
  balancer_.postpone_plans(duration);
  creation_timer_.start(duration, [this] { schedule_push(); });
}

void Victim::measure_start_latency(const FrameRunner& runner) {
  if (start_latency_ || runner.get_link().get_id() != burst_attempt_) {
    return;
  }
  if (const std::optional<Duration> run_time = runner.get_mean_run_time()) {
    const Duration age = runner.get_link().get_age();
    const Duration latency = start_latency_.emplace(std::clamp(age - *run_time, Duration(), kMaxStartLatency));
    if (kCreationLatencyCount * latency > std::max(age, kCreationDuration)) {
      protect_creation(std::max(kCreationLatencyCount * latency - age, kCreationDuration));
    }
  }
}

void Victim::place_frames() {
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    measure_start_latency(*runner);
    // Probes are too slow to notice that the only program's round has ended everywhere.
    const bool is_round_start =
        dispatcher_.get_runners().size() == 1 && !burst_timer_.is_pending() &&
        platform_.loop.get_time() < runner->get_graph().get_last_round().end_time + kBurstDuration;
    // These are the end of a round, and not worth a connection for each.
    const ReadyQueue& queue = runner->get_graph().get_ready_queue();
    const bool has_few_leaves =
        queue.size() < membership_.get_view().sites.size() && queue.get_leaf_time() > Duration();
    const bool may_start_burst =
        !(creation_timer_.is_pending() && is_oldest_frame_a_writer(*runner)) &&
        ((local_thief_.is_pool_idle() &&
          !is_first_burst(
              std::max(kCreationDuration, kCreationLatencyCount * start_latency_.value_or(kMaxStartLatency))) &&
          !has_few_leaves) ||
         is_round_start) &&
        (runner->get_graph().get_ready_queue().is_splitting_entry(dispatcher_.get_worker_count()) ||
         (is_round_start && was_round_worth_spreading(*runner)) ||
         has_continuation_surplus(*runner, platform_.loop.get_time(), dispatcher_.get_worker_count()));
    if (spreader_.send_frames(*runner) || (may_start_burst && spreader_.start_burst(*runner))) {
      record_burst(*runner);
    }
  }
}

bool Victim::must_evacuate(const FrameRunner* runner) const {
  // This excludes a leaving site, whose shards are about to move whole.
  return dispatcher_.get_executor().get_worker_count() == 0 || !runner->get_link().may_run_locally();
}

bool Victim::is_blocked(const FrameRunner* runner) const {
  return runner->get_backlog_count() > 0 && dispatcher_.get_worker_count() > 0 &&
         dispatcher_.count_available_workers(runner->get_link().get_id()) == 0;
}

void Victim::schedule_push() {
  if (!blocked_timer_.is_pending() &&
      std::ranges::any_of(dispatcher_.get_runners(), std::bind_front(&Victim::is_blocked, this))) {
    blocked_timer_.start(kBlockedEvacuationInterval, [this] { evacuate_frames(/*includes_blocked=*/true); });
  }
  // A command may run for hours, and until then no event would offer a frame that was too young to move. Only programs
  // of commands, and those of very old modules, are not auditable.
  const auto has_waiting_command = [this](const FrameRunner* runner) {
    return runner->get_backlog_count() > 0 &&
           (find_previous_site(runner->get_graph().get_ready_queue().get_oldest_continuation()) != kNoSite ||
            !dispatcher_.get_executor().is_auditable(runner->get_link().get_id().program));
  };
  if (!lifeline_requests_.empty() && !recheck_timer_.is_pending() &&
      std::ranges::any_of(dispatcher_.get_runners(), has_waiting_command)) {
    recheck_timer_.start(kRecheckInterval, [this] {
      for (FrameRunner* runner : dispatcher_.list_backlogged_runners()) {
        const SiteId previous_site =
            find_previous_site(runner->get_graph().get_ready_queue().get_oldest_continuation());
        if (!dispatcher_.has_idle_worker() &&
            std::ranges::any_of(lifeline_requests_, [&](const auto& entry) { return entry.first == previous_site; })) {
          forward_passed_frame(*runner, membership_.get_view(), platform_.loop);
        }
      }
      schedule_push();
    });
  }
  const bool has_receiver =
      !lifeline_requests_.empty() || local_thief_.is_pool_idle() ||
      std::ranges::any_of(dispatcher_.get_runners(), std::bind_front(&Victim::must_evacuate, this));
  if (push_timer_.is_pending()) {
    is_push_repeated_ = true;  // The newest frames will still be too young to move when the timer fires.
  } else if (has_receiver && !dispatcher_.list_backlogged_runners().empty()) {
    push_timer_.start(kPushDelay, [this] {
      push_surplus();
      if (std::exchange(is_push_repeated_, false)) {
        schedule_push();
      }
    });
  }
}

void Victim::push_surplus() {
  evacuate_frames(/*includes_blocked=*/false);
  if (dispatcher_.get_executor().get_worker_count() > 0) {
    place_frames();
    std::erase_if(lifeline_requests_, [this](const auto& entry) { return serve_request(entry.first, entry.second); });
  }
}

void Victim::evacuate_frames(bool includes_blocked) {
  for (FrameRunner* runner : dispatcher_.list_backlogged_runners()) {
    if (!must_evacuate(runner) && !(includes_blocked && is_blocked(runner))) {
      continue;
    }
    const Shard& shard = runner->get_link().get_shard();
    const ShardId receiver =
        choose_working_shard(membership_.get_view(), shard.get_kind(), platform_.loop.generate_random(),
                             runner->get_link().get_site_filter());
    if (receiver == kNoShard || receiver == shard.get_id()) {
      continue;
    }
    runner->cancel_runnable_runs();
    ReadyQueue& queue = runner->get_graph().get_ready_queue();
    std::vector<Frame*> frames = must_evacuate(runner) ? std::vector<Frame*>() : take_blocked_share(queue);
    while (must_evacuate(runner) && !queue.empty()) {
      frames.push_back(&queue.pop_frame());
    }
    if (!frames.empty()) {
      runner->give_frames(receiver, frames);
      platform_.reach_fault_point("steal.evacuated");
    }
  }
}

}  // namespace neap
