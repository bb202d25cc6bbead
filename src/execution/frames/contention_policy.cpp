#include "execution/frames/contention_policy.h"

#include <cmath>

#include "parameters/contention.h"

namespace neap {
namespace {

/// Bounds the affinities and the referral counts.
constexpr size_t kMaxEntryCount = 4096;
/// Frames that wait this long with no commit of their program are starved here, and better off with a thief.
constexpr Duration kMaxStallTime = std::chrono::seconds(1);
/// Comparing a task's reads with its changes takes quadratic time.
constexpr size_t kMaxSearchedAccessCount = 32;
constexpr float kSmoothingFactor = 1.0F / 16;
constexpr float kMinSaturatedFraction = 0.25F;

bool is_anchor_write(const FrameHeader& header, const abi::Access& access) {
  return header.kind == FrameKind::kKeyed && access.item == header.anchor && is_write(access.mode);
}

/// Returns whether `header` declares a write of `item`, and of no other item but its anchor.
bool is_sole_write(const FrameHeader& header, const ItemId& item) {
  auto writes = header.spec.accesses | std::views::filter([&header](const abi::Access& access) {
                  return is_write(access.mode) && !is_anchor_write(header, access);
                });
  return !writes.empty() && std::ranges::all_of(writes, [&item](const auto& write) { return write.item == item; });
}

/// Returns whether the task of `result` has changed an item that it has read in `snapshots`, in a way that others may
/// do at the same time.
bool changes_read_item(const TaskResult& result, std::span<const ItemSnapshot> snapshots) {
  if (snapshots.size() > kMaxSearchedAccessCount ||
      result.writes.size() + result.deltas.size() > kMaxSearchedAccessCount) {
    return false;
  }
  return std::ranges::any_of(snapshots, [&result](const ItemSnapshot& snapshot) {
    const ItemId& item = snapshot.access.item;
    return !is_write(snapshot.access.mode) &&
           ((item.kind == ItemKind::kNamed && std::ranges::count(result.writes, item, &ItemWrite::item) > 0) ||
            std::ranges::count(result.deltas, item, &ItemDelta::item) > 0);
  });
}

}  // namespace

bool ContentionPolicy::moves_anchor(const Frame& frame, const abi::Access& access) {
  const FrameHeader& header = frame.header;
  return header.kind == FrameKind::kKeyed &&
         ((access.mode == AccessMode::kWrite && !is_concurrent_access(access)) ||
          std::ranges::any_of(header.spec.accesses, std::bind_front(is_anchor_write, std::cref(header))));
}

Mobility ContentionPolicy::get_mobility(const Frame& frame, const abi::Access& access, bool has_started) const {
  const FrameHeader& header = frame.header;
  const bool is_named = access.item.kind == ItemKind::kNamed;
  const auto referrals = referral_counts_.find(header.id);
  // The home of a named item is a durable shard.
  if ((is_named && !memory_.is_durable) ||
      (referrals != referral_counts_.end() && referrals->second >= parameters::max_referral_count)) {
    return Mobility::kNone;
  }
  const bool needs_no_other_item = !has_started && is_sole_write(header, access.item);
  if ((header.kind == FrameKind::kUpdate || header.kind == FrameKind::kFree) && header.anchor == access.item) {
    // The update of a private item goes to that item's owner without a referral.
    return is_named && needs_no_other_item ? Mobility::kAnyShard : Mobility::kNone;
  }
  if (header.kind == FrameKind::kKeyed && frame.is_at_home) {
    return Mobility::kAnyShard;  // A shard that knew its anchor has sent it here, and the item has moved since.
  }
  const auto entry = profiles_.find(header.spec.microthread);
  if (entry == profiles_.end() || entry->second.run_time > parameters::max_referred_task_time) {
    return Mobility::kNone;
  }
  const MicrothreadProfile& profile = entry->second;
  if (moves_anchor(frame, access)) {
    const auto affinity = affinities_.find(header.anchor);
    return is_write(access.mode) && affinity != affinities_.end() && affinity->second.item == access.item &&
                   affinity->second.later_run_time + profile.run_time <= parameters::max_referred_task_time
               ? Mobility::kAnyShard
               : Mobility::kNone;
  }
  const bool is_contending = is_write(access.mode) ? is_concurrent_access(access)
                                                   : (profile.changes_read_item && access.mode != AccessMode::kAwait &&
                                                      access.item.kind != ItemKind::kInput) ||
                                                         (is_named && access.mode == AccessMode::kWriteRange);
  if (!is_contending || !is_cheap_to_move(frame, access.item)) {
    return Mobility::kNone;
  }
  return needs_no_other_item && !profile.has_successor ? Mobility::kAnyShard : Mobility::kLowerShard;
}

bool ContentionPolicy::is_cheap_to_move(const Frame& frame, const ItemId& awaited_item) const {
  size_t byte_count = frame.byte_count;
  for (const abi::Access& access : frame.header.spec.accesses) {
    ItemSpace& space = is_shared_item(access.item) ? memory_.shared_items : memory_.private_items;
    if (const Item* item =
            access.item == awaited_item || is_delta(access.mode) ? nullptr : space.find_item(access.item)) {
      byte_count += std::min(item->state.value.size, access.end - access.begin);
    }
  }
  return byte_count <= parameters::max_referred_frame_bytes;
}

void ContentionPolicy::record_referral(const Frame& frame, bool is_followed) {
  if (referral_counts_.size() >= kMaxEntryCount) {
    referral_counts_.clear();
  }
  referral_counts_[frame.header.id] += is_followed ? 1 : parameters::max_referral_count;
}

void ContentionPolicy::record_result(const Frame& frame, const TaskResult& result,
                                     std::span<const ItemSnapshot> declared_items,
                                     std::span<const ItemSnapshot> requested_items) {
  if (result.is_fused() || !result.followers.empty()) {
    return;
  }
  const Duration task_time(result.run_time_ns);
  MicrothreadProfile& profile =
      profiles_.try_emplace(frame.header.spec.microthread, MicrothreadProfile{task_time}).first->second;
  // A short task resets the estimate, and it takes several long ones to raise it: one may have been preempted.
  profile.run_time =
      std::min(task_time, profile.run_time + std::max(profile.run_time, parameters::max_referred_task_time / 4));
  profile.has_successor = !result.frames.empty();
  if (!profile.changes_read_item) {
    profile.changes_read_item = changes_read_item(result, declared_items) || changes_read_item(result, requested_items);
  }
  if (frame.header.kind == FrameKind::kKeyed) {
    record_affinity(frame.header.anchor, result, profile.run_time);
  }
}

void ContentionPolicy::record_affinity(const ItemId& anchor, const TaskResult& result, Duration run_time) {
  const auto is_other_item = [&anchor](const ItemWrite& write) { return write.item != anchor && !write.is_created; };
  const ptrdiff_t item_count = std::ranges::count_if(result.writes, is_other_item);
  if (item_count == 1) {
    if (affinities_.size() >= kMaxEntryCount) {
      affinities_.clear();
    }
    affinities_[anchor] = {std::ranges::find_if(result.writes, is_other_item)->item};
  } else if (item_count > 1) {
    affinities_.erase(anchor);  // Anchors that each share items with their neighbours would all end in one shard.
  } else if (const auto affinity = affinities_.find(anchor); affinity != affinities_.end()) {
    affinity->second.later_run_time += run_time;
  }
}

void ContentionPolicy::record_commit(const Frame& frame, const Transaction& transaction) {
  last_commit_time_ = get_time();
  const float sample = transaction.has_changed_saturated_item() ? 1 : 0;
  if (const auto entry = profiles_.find(frame.header.spec.microthread); entry != profiles_.end()) {
    entry->second.saturated_fraction = std::lerp(entry->second.saturated_fraction, sample, kSmoothingFactor);
  }
  if (frame.header.kind == FrameKind::kKeyed) {
    last_anchor_arrival_time_ = frame.is_at_home ? last_commit_time_ : last_anchor_arrival_time_;
    saturated_keyed_fraction_ = std::lerp(saturated_keyed_fraction_, sample, kSmoothingFactor);
  }
}

bool ContentionPolicy::has_sent_referral() const {
  return memory_.private_items.get_contention().has_sent_referral() ||
         (memory_.is_durable && memory_.shared_items.get_contention().has_sent_referral());
}

bool ContentionPolicy::retains_continuations() const {
  const Frame* oldest = has_sent_referral() ? graph_.get_ready_queue().get_oldest_continuation() : nullptr;
  if (oldest == nullptr || get_time() > std::max(last_commit_time_, oldest->ready_time) + kMaxStallTime) {
    return false;
  }
  const auto entry = profiles_.find(oldest->header.spec.microthread);
  // A frame that is the first of its microthread here, and comes from another shard, has probably been referred.
  return entry == profiles_.end() ? oldest->header.key != 0
                                  : entry->second.saturated_fraction >= kMinSaturatedFraction &&
                                        entry->second.run_time <= parameters::max_referred_task_time;
}

bool ContentionPolicy::retains_anchors() const {
  // The item of a chain is not saturated until most of its anchors have arrived.
  return last_anchor_arrival_time_ && get_time() <= last_commit_time_ + kMaxStallTime &&
         (saturated_keyed_fraction_ >= kMinSaturatedFraction ||
          get_time() < *last_anchor_arrival_time_ + parameters::referral_retention_time);
}

}  // namespace neap
