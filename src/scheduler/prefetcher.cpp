#include "scheduler/prefetcher.h"

namespace neap {

void Prefetcher::start_prefetch(SiteId planner, const TransferOrder& order) {
  const std::vector<FrameRunner*> runners = parts_.list_runners(order.collection.attempt);
  // Only a shard that takes part in the attempt drops the inputs when that ends, so an empty message makes it one.
  for (const Transfer& transfer : order.transfers) {
    if (order.prefetch_timeout_s > 0 && !runners.empty()) {
      runners.front()->give_frames(transfer.receiver_shard, {});
    }
  }
  if (!order.inputs.empty()) {
    prefetches_[order.collection] = {
        order.plan_id, planner, order.main_shard, {order.inputs.begin(), order.inputs.end()}};
    advance_prefetches();
  }
}

void Prefetcher::advance_prefetches() {
  for (auto entry = prefetches_.begin(); entry != prefetches_.end();) {
    Prefetch& prefetch = entry->second;
    const auto is_complete = [&](FrameRunner* runner) {
      // A checkpoint may have added the attempt to the shard before any sender has described it.
      return !runner->get_link().get_info().microthread_names.empty() &&
             runner->get_link().get_id() == entry->first.attempt &&
             runner->get_link().get_shard().get_id() == prefetch.shard &&
             runner->prefetch_inputs(std::exchange(prefetch.unrequested_inputs, {}));
    };
    if (std::ranges::none_of(dispatcher_.get_runners(), is_complete)) {
      ++entry;
      continue;
    }
    send_scheduler_message(messenger_, prefetch.planner, PrefetchEnd{prefetch.plan_id});
    platform_.reach_fault_point("transfer.prefetched");
    entry = prefetches_.erase(entry);
  }
}

void Prefetcher::await_receivers(const TransferStart& start, std::set<SiteId> receivers,
                                 std::vector<SiteId> participants, Duration timeout) {
  Barrier& barrier = barriers_.try_emplace(start.plan_id, platform_.loop).first->second;
  barrier.start = start;
  barrier.receivers = std::move(receivers);
  barrier.participants = std::move(participants);
  barrier.timer.start(timeout, [this, plan_id = start.plan_id] { send_start(plan_id); });
}

void Prefetcher::handle_end(SiteId receiver, const PrefetchEnd& end) {
  const auto barrier = barriers_.find(end.plan_id);
  if (barrier != barriers_.end() && barrier->second.receivers.erase(receiver) > 0 &&
      barrier->second.receivers.empty()) {
    send_start(end.plan_id);
  }
}

void Prefetcher::send_start(uint64_t plan_id) {
  const auto barrier = barriers_.extract(plan_id);
  for (const SiteId site : barrier.mapped().participants) {
    send_scheduler_message(messenger_, site, barrier.mapped().start);
  }
}

}  // namespace neap
