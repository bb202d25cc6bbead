#include "dataflow/scheduling/victim.h"

#include "base/codec.h"
#include "dataflow/scheduling/steal_policy.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPushDelay = 1ms;

}  // namespace

Victim::Victim(Platform& platform, const Membership& membership, Messenger& messenger, Dispatcher& dispatcher,
               LoadGossip& gossip)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      gossip_(gossip),
      push_timer_(platform.loop) {}

void Victim::handle_request(SiteId thief, const StealRequest& request) {
  gossip_.merge_hint(request.hint);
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

bool Victim::serve_request(SiteId thief, const StealRequest& request) {
  const auto& sites = membership_.get_view().sites;
  if (const auto site = sites.find(thief); site == sites.end() || !is_working_site(site->second)) {
    return false;
  }
  const std::vector<FrameRunner*> runners = dispatcher_.list_backlogged_runners();
  // A lone frame that an idle worker has not started waits for its module, as it would on the thief.
  const bool is_needed_here =
      dispatcher_.has_idle_worker() && runners.size() == 1 && runners[0]->get_backlog_count() == 1;
  const uint32_t worker_count = std::max(dispatcher_.get_worker_count(), 1U);
  if (is_needed_here || !share_frames(dispatcher_.get_runners(), request, platform_.loop.get_time(), worker_count)) {
    return false;
  }
  send_reply(thief, true);
  return true;
}

void Victim::send_reply(SiteId thief, bool is_work_sent) {
  const LoadHint load = make_load_hint(membership_.get_local_process().site, dispatcher_, platform_.loop.get_time());
  gossip_.merge_hint(load);
  messenger_.send_message(thief, Service::kScheduler, Priority::kControl,
                          encode(StealMessage(StealReply{is_work_sent, load, gossip_.get_hint()})));
}

void Victim::schedule_push() {
  const bool has_receiver = !lifeline_requests_.empty() || dispatcher_.get_executor().get_worker_count() == 0;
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
  // A leaving site does not evacuate: its shards are about to move whole, to the backups that already hold their data.
  if (dispatcher_.get_executor().get_worker_count() == 0) {
    evacuate_frames();
  } else {
    std::erase_if(lifeline_requests_, [this](const auto& entry) {
      StealRequest request = entry.second;
      request.hint = gossip_.get_hint();
      return serve_request(entry.first, request);
    });
  }
}

void Victim::evacuate_frames() {
  for (FrameRunner* runner : dispatcher_.list_backlogged_runners()) {
    const Shard& shard = runner->get_link().get_shard();
    const ShardId receiver =
        choose_working_shard(membership_.get_view(), shard.get_kind(), platform_.loop.generate_random());
    if (receiver == kNoShard || receiver == shard.get_id()) {
      continue;
    }
    std::vector<Frame*> frames;
    for (ReadyQueue& queue = runner->get_graph().get_ready_queue(); !queue.empty();) {
      frames.push_back(&queue.pop_frame());
    }
    runner->give_frames(receiver, frames);
    platform_.reach_fault_point("steal.evacuated");
  }
}

}  // namespace neap
