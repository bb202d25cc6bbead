#include "checkpoint/object_upload.h"

#include "base/assert.h"
#include "checkpoint/intervals.h"
#include "membership/memory_budget.h"
#include "membership/site_profile.h"
#include "parameters/checkpoints.h"
#include "parameters/churn.h"

namespace neap::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStallTimeout = 10s;
/// In a drain, a block may wait behind the catch-ups of hundreds of shards, and would on the link of any other holder.
constexpr Duration kLinkStallTimeout = 60s;
/// An object of this size does not delay a repair.
constexpr uint64_t kMaxUnpacedBytes = uint64_t{1} << 20U;
constexpr int kSmallObjectDelayDivisor = 4;
constexpr size_t kMinCopyCount = 2;
/// If so many sites refuse an extra copy, the cause is probably here.
constexpr size_t kMaxExtraCopyAttemptCount = 8;

/// Adds the sites that do not stay to `excluded_sites`, unless that leaves none.
void exclude_leavers(const View& view, int64_t now_unix_ms, std::set<SiteId>& excluded_sites) {
  std::set<SiteId> sites = excluded_sites;
  for (const auto& [site, info] : view.sites) {
    if (estimate_remaining_stay(view, site, now_unix_ms) < parameters::drain_horizon) {
      sites.insert(site);
    }
  }
  if (!std::ranges::all_of(view.sites, [&sites](const auto& entry) { return sites.contains(entry.first); })) {
    excluded_sites = std::move(sites);
  }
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
  // A manifest follows the parts, so its wait for a slow disk adds to theirs. A further copy of it costs little.
  if (count_block_bytes(blocks_) <= kMaxUnpacedBytes) {
    const TimePoint now = get_platform().loop.get_time();
    substitution_time_ = now + (substitution_time_ - now) / kSmallObjectDelayDivisor;
  }
  poll_holders();
}

bool ObjectUpload::is_stalled(const Progress& progress) const {
  const TimePoint now = get_platform().loop.get_time();
  return now >= std::max(progress.change_time, progress.link_wait_time) + kStallTimeout ||
         now >= progress.change_time + kLinkStallTimeout;
}

bool ObjectUpload::serve_block(SiteId requester, const BlockRequest& request) {
  const auto found = blocks_.find(request.block);
  if (found == blocks_.end() || !unfinished_holders_.contains(requester)) {
    return false;
  }
  if (!found->second.is_intact()) {
    timer_.start({}, [this] { std::exchange(on_end_, nullptr)(std::nullopt); });
    get_platform().reach_fault_point("checkpoint.block_damaged");
  } else {
    get_context().send_block({requester, get_program(), request.block}, request.transfer_class, found->second);
  }
  return true;
}

void ObjectUpload::poll_holders() {
  timer_.start(parameters::checkpoint_upload_poll_interval, [this] { poll_holders(); });
  if (policy_.is_urgent && count_block_bytes(blocks_) > kMaxUnpacedBytes) {
    request_.transfer_class = policy_.is_urgent() ? TransferClass::kUrgentCopy : TransferClass::kBackgroundCopy;
    move_pause_ = get_context().pause_moves(TransferDirection::kOutgoing, request_.transfer_class, start_time_);
  }
  update_peers();
  for (const auto& [site, progress] : std::map(unfinished_holders_)) {
    if (get_view().is_site_live(site) && !is_stalled(progress)) {
      send_payload(site, request_);
    } else {
      drop_holder(site);
    }
  }
  // One slow disk or link must not delay the checkpoint. If a substitute is slow too, the cause is here.
  if (unfinished_holders_.size() == 1 && holders_.size() == copy_count_ && !request_.is_handover &&
      get_platform().loop.get_time() >= substitution_time_) {
    substitution_time_ = TimePoint::max();
    std::vector<SiteId> finished_holders = holders_;
    std::erase(finished_holders, unfinished_holders_.begin()->first);
    add_holder(finished_holders);
  }
  add_holders();
}

void ObjectUpload::update_peers() {
  const bool has_substitute = holders_.size() > copy_count_;
  request_.peers = move_pause_ || has_substitute ? holders_ : std::vector<SiteId>();
  std::erase_if(request_.peers, [&](SiteId site) {
    return site == get_local_site() || (has_substitute && unfinished_holders_.contains(site));
  });
}

void ObjectUpload::drop_holder(SiteId site) {
  std::erase(holders_, site);
  unfinished_holders_.erase(site);
  get_platform().reach_fault_point("checkpoint.holder_replaced");
}

bool ObjectUpload::add_holder(const std::vector<SiteId>& other_holders) {
  const int64_t now_unix_ms = get_platform().loop.get_unix_time_ms();
  std::set<SiteId> excluded_sites = asked_sites_;
  if (other_holders.size() + 1 == StoredObject::kCopyCount &&
      compute_memory_budget(get_view(), get_program(), now_unix_ms).needs_suspension()) {
    exclude_leavers(get_view(), now_unix_ms, excluded_sites);  // The program is suspended once a staying site has it.
  }
  const SiteId site = policy_.extra_copy
                          ? select_extra_holder(get_view(), *policy_.extra_copy, asked_sites_, now_unix_ms)
                          : select_holder(get_view(), request_.replica_range.shard, get_local_site(), other_holders,
                                          excluded_sites, policy_.previous_holders, now_unix_ms);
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
    timer_.start({}, [this] { end_upload(); });
  }
}

void ObjectUpload::end_upload() {
  if (holders_.size() < std::min(copy_count_, kMinCopyCount)) {
    return std::exchange(on_end_, nullptr)(std::nullopt);
  }
  // The copies of other objects are not replaced if a leaver omits one.
  if (policy_.is_urgent && !policy_.extra_copy) {
    for (const SiteId holder : holders_) {
      send_payload(holder, HolderNotice{request_.root, holders_});
    }
  }
  std::exchange(on_end_, nullptr)(StoredObject{request_.root, holders_});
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
