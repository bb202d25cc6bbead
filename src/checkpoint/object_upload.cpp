#include "checkpoint/object_upload.h"

namespace neap::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kStallTimeout = 10s;
constexpr size_t kMinCopyCount = 2;

}  // namespace

SiteId select_holder(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders,
                     const std::set<SiteId>& excluded_sites) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
  for (const SiteId holder : holders) {
    if (const SiteInfo* info = view.find_site(holder)) {
      hosts.insert(info->get_host());
      zones.insert(info->zone);
    }
  }
  const bool needs_other_zone = holders.size() + 1 == StoredObject::kCopyCount && zones.size() == 1;
  const SiteId backup_site = view.shards.contains(shard) ? view.shards.at(shard).backup.site : kNoSite;
  const auto rank_site = [&](const SiteInfo& info) {
    const SiteId site = info.process.site;
    return std::tuple(needs_other_zone && zones.contains(info.zone), hosts.contains(info.get_host()),
                      site != local_site && site != backup_site, site - local_site);
  };
  const SiteInfo* best = nullptr;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive && !excluded_sites.contains(site) &&
        (best == nullptr || rank_site(info) < rank_site(*best))) {
      best = &info;
    }
  }
  return best == nullptr ? kNoSite : best->process.site;
}

ObjectUpload::ObjectUpload(SiteContext& context, const Uid& program, const Message& contents, ObjectLabel label,
                           ReplicaRange replica_range, Handler on_end)
    : Transfer(context, program),
      request_{split_object(contents, blocks_), label, std::move(replica_range)},
      on_end_(std::move(on_end)) {
  poll_holders();
}

const Buffer* ObjectUpload::find_block(const BlockId& block) const {
  const auto found = blocks_.find(block);
  return found == blocks_.end() ? nullptr : &found->second;
}

void ObjectUpload::poll_holders() {
  timer_.start(kPollInterval, [this] { poll_holders(); });
  for (const auto& [site, progress] : std::map(unfinished_holders_)) {
    if (get_view().is_site_live(site) && get_platform().loop.get_time() - progress.change_time < kStallTimeout) {
      send_payload(site, request_);
    } else {
      drop_holder(site);
    }
  }
  add_holders();
}

void ObjectUpload::drop_holder(SiteId site) {
  std::erase(holders_, site);
  unfinished_holders_.erase(site);
  get_platform().reach_fault_point("checkpoint.holder_replaced");
}

void ObjectUpload::add_holders() {
  while (holders_.size() < StoredObject::kCopyCount) {
    const SiteId site =
        select_holder(get_view(), request_.replica_range.shard, get_local_site(), holders_, asked_sites_);
    if (site == kNoSite) {
      break;
    }
    asked_sites_.insert(site);
    holders_.push_back(site);
    unfinished_holders_[site].change_time = get_platform().loop.get_time();
    send_payload(site, request_);
  }
  if (unfinished_holders_.empty()) {
    timer_.start({}, [this] {
      std::exchange(on_end_, nullptr)(
          holders_.size() >= kMinCopyCount ? std::optional(StoredObject{request_.root, holders_}) : std::nullopt);
    });
  }
}

void ObjectUpload::handle_payload(SiteId sender, const Payload& payload) {
  const auto* reply = std::get_if<StoreReply>(&payload);
  const auto holder = unfinished_holders_.find(sender);
  if (reply == nullptr || holder == unfinished_holders_.end() || reply->root != request_.root ||
      reply->number != request_.label.number) {
    return;
  }
  if (reply->state == StoreReply::State::kStored) {
    unfinished_holders_.erase(holder);
  } else if (reply->state == StoreReply::State::kRefused) {
    drop_holder(sender);
  } else if (reply->finished_block_count != holder->second.finished_block_count) {
    holder->second = {reply->finished_block_count, get_platform().loop.get_time()};
  }
  add_holders();
}

}  // namespace neap::checkpoint
