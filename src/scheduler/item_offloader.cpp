#include "scheduler/item_offloader.h"

#include "base/codec.h"
#include "scheduler/steal_policy.h"

namespace neap {
namespace {

/// Several sites may probe at once, and earlier batches may still be in transit.
constexpr uint64_t kSpaceDivisor = 4;

}  // namespace

ItemOffloader::ItemOffloader(Platform& platform, const Membership& membership, Messenger& messenger,
                             const Dispatcher& dispatcher)
    : platform_(platform),
      membership_(membership),
      messenger_(messenger),
      dispatcher_(dispatcher),
      check_timer_(platform.loop) {
  messenger.set_message_handler(Service::kOffload, [this](const ProcessId& /*sender*/, const Message& message) {
    handle_probe(decode<SpaceProbe>(message));
  });
}

void ItemOffloader::schedule_check() {
  if (check_timer_.is_pending() || dispatcher_.get_runners().empty()) {
    return;
  }
  check_timer_.start(check_interval_, [this] {
    check_interval_ = std::min(2 * check_interval_, kMaxCheckInterval);
    if (should_offload()) {
      send_probe();
    }
    schedule_check();
  });
}

bool ItemOffloader::should_offload() const {
  // The shards of a leaving site are about to move whole.
  const SiteInfo* site = membership_.get_view().find_site(membership_.get_local_process().site);
  return site != nullptr && site->state == SiteState::kActive && platform_.is_under_memory_pressure() &&
         (platform_.trade_offs.offloads_before_spilling || platform_.get_memory_usage().is_full);
}

void ItemOffloader::send_probe() {
  std::set<ShardKind> kinds;
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    if (!runner->get_link().is_throttled() && runner->get_graph().get_items().get_evictor().find_cold_items()) {
      kinds.insert(runner->get_link().get_shard().get_kind());
    }
  }
  const View& view = membership_.get_view();
  const SiteId local_site = membership_.get_local_process().site;
  for (const ShardKind kind : kinds) {
    const auto shard = view.shards.find(choose_working_shard(view, kind, platform_.loop.generate_random()));
    if (shard != view.shards.end() && !shard->second.has_holder(local_site) &&
        view.is_site_live(shard->second.backup.site)) {
      forward_probe({.receiver = shard->first,
                     .remaining_sites = {local_site, shard->second.primary.site, shard->second.backup.site}});
    }
  }
}

void ItemOffloader::forward_probe(SpaceProbe probe) {
  const SiteId next_site = probe.remaining_sites.back();
  probe.remaining_sites.pop_back();
  messenger_.send_message(next_site, Service::kOffload, Priority::kControl, encode(probe));
}

void ItemOffloader::handle_probe(SpaceProbe probe) {
  if (probe.remaining_sites.empty()) {
    offload_items(probe);
    return;
  }
  probe.byte_count = std::min(probe.byte_count, platform_.get_memory_usage().available_bytes / kSpaceDivisor);
  if (probe.byte_count > 0) {
    forward_probe(std::move(probe));
  }
}

void ItemOffloader::offload_items(const SpaceProbe& probe) {
  const auto& shards = membership_.get_view().shards;
  const auto receiver = shards.find(probe.receiver);
  if (receiver == shards.end() || receiver->second.has_holder(membership_.get_local_process().site)) {
    return;
  }
  for (FrameRunner* runner : dispatcher_.get_runners()) {
    if (runner->get_link().get_shard().get_kind() == receiver->second.kind && !runner->get_link().is_throttled() &&
        runner->give_cold_items(probe.receiver, probe.byte_count) > 0) {
      check_interval_ = kMinCheckInterval;
      check_timer_.cancel();
      schedule_check();
      return;
    }
  }
}

}  // namespace neap
