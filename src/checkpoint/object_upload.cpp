#include "checkpoint/object_upload.h"

#include "base/assert.h"
#include "checkpoint/intervals.h"
#include "parameters/checkpoints.h"
#include "replication/shard_health.h"

namespace neap::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStallTimeout = 10s;
/// In a drain, a block may wait behind the catch-ups of hundreds of shards, and would on the link of any other holder.
constexpr Duration kLinkStallTimeout = 60s;
constexpr Duration kMaxPause = 20s;
constexpr Duration kMaxUrgentPause = 10s;
/// An object of this size does not delay a repair.
constexpr uint64_t kMaxUnpausedBytes = uint64_t{1} << 20U;
constexpr size_t kMinCopyCount = 2;
/// If so many sites refuse an extra copy, the cause is probably here.
constexpr size_t kMaxExtraCopyAttemptCount = 8;

bool is_copying_large_shard(const View& view, SiteId site, bool counts_leaves) {
  const auto is_leaving = [&](const ProcessId& replica) {
    return counts_leaves && view.has_process(replica) && view.sites.at(replica.site).state == SiteState::kLeaving;
  };
  return std::ranges::any_of(view.shards, [&](const auto& entry) {
    const ShardConfig& config = entry.second;
    if (config.byte_count == 0 ||
        (!config.has_holder(site) && site != config.target_primary && site != config.target_backup)) {
      return false;
    }
    const ShardHealth health = get_shard_health(view, config);
    return !health.is_unavailable &&
           (health.is_under_replicated || is_leaving(config.primary) || is_leaving(config.backup));
  });
}

}  // namespace

ObjectUpload::ObjectUpload(SiteContext& context, const Uid& program, BlockMap blocks, StoreRequest request,
                           UploadPolicy policy, Handler on_end)
    : Transfer(context, program),
      blocks_(std::move(blocks)),
      request_(std::move(request)),
      on_end_(std::move(on_end)),
      substitution_time_(get_platform().loop.get_time() +
                         CheckpointIntervals(*get_platform().limits).substitution_delay),
      policy_(std::move(policy)) {
  uint64_t byte_count = 0;
  for (const auto& [block, contents] : blocks_) {
    byte_count += block.byte_count;
  }
  if (byte_count <= kMaxUnpausedBytes) {
    policy_.is_urgent = nullptr;
  }
  poll_holders();
}

bool ObjectUpload::is_paused(SiteId holder) const {
  if (holder == get_local_site() || !policy_.is_urgent) {
    return false;
  }
  const bool is_urgent = policy_.is_urgent();
  return get_platform().loop.get_time() - start_time_ < (is_urgent ? kMaxUrgentPause : kMaxPause) &&
         (is_copying_large_shard(get_view(), get_local_site(), !is_urgent) ||
          is_copying_large_shard(get_view(), holder, !is_urgent));
}

bool ObjectUpload::is_stalled(const Progress& progress) const {
  const TimePoint now = get_platform().loop.get_time();
  return now >= std::max(progress.change_time, progress.link_wait_time) + kStallTimeout ||
         now >= progress.change_time + kLinkStallTimeout;
}

bool ObjectUpload::serve_block(SiteId requester, const BlockId& block) {
  const auto found = blocks_.find(block);
  if (found == blocks_.end() || !unfinished_holders_.contains(requester)) {
    return false;
  }
  if (is_paused(requester)) {
    deferral_time_ = unfinished_holders_.at(requester).change_time = get_platform().loop.get_time();
    send_payload(requester, BlockNotQueued{block});
    get_platform().reach_fault_point("checkpoint.upload_paused");
  } else if (!found->second.is_intact()) {
    timer_.start({}, [this] { std::exchange(on_end_, nullptr)(std::nullopt); });
    get_platform().reach_fault_point("checkpoint.block_damaged");
  } else {
    get_context().send_block({requester, get_program(), block}, found->second);
  }
  return true;
}

void ObjectUpload::poll_holders() {
  timer_.start(parameters::checkpoint_upload_poll_interval, [this] { poll_holders(); });
  for (const auto& [site, progress] : std::map(unfinished_holders_)) {
    if (get_view().is_site_live(site) && !is_stalled(progress)) {
      send_payload(site, request_);
    } else {
      drop_holder(site);
    }
  }
  // One slow disk or link must not delay the checkpoint. If a substitute is slow too, the cause is here.
  if (unfinished_holders_.size() == 1 && holders_.size() == copy_count_ && !request_.is_handover &&
      get_platform().loop.get_time() > deferral_time_ + 2 * parameters::checkpoint_upload_poll_interval &&
      get_platform().loop.get_time() >= substitution_time_) {
    substitution_time_ = TimePoint::max();
    std::vector<SiteId> finished_holders = holders_;
    std::erase(finished_holders, unfinished_holders_.begin()->first);
    add_holder(finished_holders);
  }
  add_holders();
}

void ObjectUpload::drop_holder(SiteId site) {
  std::erase(holders_, site);
  unfinished_holders_.erase(site);
  get_platform().reach_fault_point("checkpoint.holder_replaced");
}

bool ObjectUpload::add_holder(const std::vector<SiteId>& other_holders) {
  const SiteId site = policy_.extra_copy ? select_extra_holder(get_view(), *policy_.extra_copy, asked_sites_)
                                         : select_holder(get_view(), request_.replica_range.shard, get_local_site(),
                                                         other_holders, asked_sites_);
  if (site == kNoSite || (policy_.extra_copy && asked_sites_.size() >= kMaxExtraCopyAttemptCount)) {
    return false;
  }
  NEAP_ASSERT(!asked_sites_.contains(site));  // Two copies on one site would count as two holders.
  asked_sites_.insert(site);
  holders_.push_back(site);
  unfinished_holders_[site].change_time = get_platform().loop.get_time();
  send_payload(site, request_);
  return true;
}

void ObjectUpload::add_holders() {
  while (holders_.size() < copy_count_ && add_holder(holders_)) {
  }
  if (holders_.size() > copy_count_ && unfinished_holders_.size() == 1) {
    drop_holder(unfinished_holders_.begin()->first);
  }
  if (unfinished_holders_.empty()) {
    timer_.start({}, [this] {
      std::exchange(on_end_, nullptr)(holders_.size() >= std::min(copy_count_, kMinCopyCount)
                                          ? std::optional(StoredObject{request_.root, holders_})
                                          : std::nullopt);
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
  } else if (reply->state == StoreReply::State::kAwaitingBlocks) {
    holder->second.link_wait_time = get_platform().loop.get_time();
  }
  add_holders();
}

}  // namespace neap::checkpoint
