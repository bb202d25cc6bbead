#include "execution/frames/update_queue.h"

#include "base/assert.h"
#include "parameters/execution.h"
#include "platform/platform.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// To the backup and to the thief. Updates that are still on their way here must follow too.
constexpr int kTransfersPerSend = 2;
constexpr Duration kUnmeasuredFrameTime = 100us;

}  // namespace

bool is_batchable(const FrameHeader& header) {
  return header.kind == FrameKind::kUpdate && header.spec.accesses.size() == 1 &&
         header.spec.accesses.front().mode == AccessMode::kCommutativeWrite;
}

std::optional<ItemId> find_commutative_target(const FrameSpec& spec) {
  std::optional<ItemId> target;
  for (const abi::Access& access : spec.accesses) {
    if (!is_write(access.mode)) {
      continue;
    }
    if (target || access.mode != AccessMode::kCommutativeWrite) {
      return std::nullopt;
    }
    target = access.item;
  }
  return target;
}

UpdateQueue::GroupKey UpdateQueue::get_key(const Frame& frame) {
  const FrameHeader& header = frame.header;
  return {header.anchor, is_batchable(header) ? std::optional(header.spec.microthread) : std::nullopt};
}

void UpdateQueue::push_frame(Frame& frame) {
  const auto [entry, is_new] = groups_.try_emplace(get_key(frame));
  Group& group = entry->second;
  if (is_new) {
    turns_.push_back(&group);
  }
  group.frames.push_back(&frame);
  unblocked_frame_count_ += group.is_blocked ? 0 : 1;
}

Frame& UpdateQueue::pop_frame() {
  Group& group = *turns_.front();
  turns_.pop_front();
  Frame& frame = *group.frames.front();
  group.frames.pop_front();
  --unblocked_frame_count_;
  if (group.frames.empty()) {
    groups_.erase(get_key(frame));
  } else {
    turns_.push_back(&group);
  }
  return frame;
}

void UpdateQueue::block_group(const Frame& leader) {
  Group& group = groups_[get_key(leader)];
  group.is_blocked = true;
  if (!group.frames.empty()) {
    NEAP_ASSERT(turns_.back() == &group);
    turns_.pop_back();
    unblocked_frame_count_ -= group.frames.size();
  }
}

std::vector<Frame*> UpdateQueue::take_followers(const Frame& leader, size_t max_count) {
  std::list<Frame*>& frames = groups_.at(get_key(leader)).frames;
  std::vector<Frame*> followers;
  for (size_t byte_count = leader.byte_count;
       !frames.empty() && followers.size() < max_count && byte_count < kMaxBatchBytes; frames.pop_front()) {
    followers.push_back(frames.front());
    byte_count += frames.front()->byte_count;
  }
  return followers;
}

void UpdateQueue::unblock_group(const Frame& leader) {
  const auto entry = groups_.find(get_key(leader));
  Group& group = entry->second;
  if (group.frames.empty()) {
    groups_.erase(entry);
    return;
  }
  group.is_blocked = false;
  turns_.push_back(&group);
  unblocked_frame_count_ += group.frames.size();
}

bool UpdateQueue::is_worth_sending(const Platform& platform, const Frame& frame) const {
  const auto time = frame_times_.find(frame.header.spec.microthread);
  return kTransfersPerSend * platform.estimate_transfer_time(frame.byte_count) <
         (time == frame_times_.end() ? kUnmeasuredFrameTime : time->second);
}

std::vector<Frame*> UpdateQueue::take_share(const Platform& platform, absl::FunctionRef<bool(const ItemId&)> can_move) {
  std::vector<Frame*> share;
  const size_t kept_group_count = (groups_.size() + 1) / 2;
  for (auto turn = turns_.rbegin(); turn != turns_.rend() && groups_.size() > kept_group_count; ++turn) {
    if (const std::list<Frame*>& frames = (*turn)->frames;
        is_worth_sending(platform, *frames.front()) && can_move(frames.front()->header.anchor)) {
      share.insert(share.end(), frames.begin(), frames.end());
      groups_.erase(get_key(*share.back()));
      *turn = nullptr;
    }
  }
  std::erase(turns_, nullptr);
  unblocked_frame_count_ -= share.size();
  return share;
}

size_t BatchSizer::get_frame_limit(uint32_t microthread) const {
  const auto estimate = estimates_.find(microthread);
  return estimate == estimates_.end() ? 1 : estimate->second.frame_limit;
}

bool BatchSizer::is_cheap_to_repeat(uint32_t microthread) const {
  const auto estimate = estimates_.find(microthread);
  return estimate != estimates_.end() && estimate->second.frame_time <= parameters::max_repeated_update_time;
}

void BatchSizer::record_success(uint32_t microthread, size_t frame_count, Duration run_time) {
  Estimate& estimate = estimates_[microthread];
  estimate.frame_time = run_time / static_cast<int64_t>(frame_count);
  const size_t time_limit = std::clamp<size_t>(parameters::update_batch_time / std::max(estimate.frame_time, 1ns), 1,
                                               parameters::max_update_batch_frame_count);
  estimate.frame_limit = std::min(std::max(estimate.frame_limit, 2 * frame_count), time_limit);
}

}  // namespace neap
