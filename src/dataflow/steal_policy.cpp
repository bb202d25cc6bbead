#include "dataflow/steal_policy.h"

#include <map>

namespace neap {
namespace {

using namespace std::chrono_literals;

/// Frames that will run here within this time are not worth the messages of a steal.
constexpr Duration kMinBacklogTime = 1ms;

/// The keyed frames that are ready on one collection.
struct FrameGroup {
  FrameRunner* runner = nullptr;
  std::vector<Frame*> frames;
  std::vector<ItemId> anchors;  ///< With a ready or a waiting frame, in index order.
};

ShardId get_receiver(const FrameRunner& runner, const StealRequest& request) {
  const Shard& shard = runner.get_link().get_shard();
  const ShardId receiver = shard.get_kind() == ShardKind::kDurable ? request.durable_shard : request.recomputable_shard;
  return receiver == shard.get_id() ? kNoShard : receiver;
}

Duration estimate_run_time(const FrameRunner& runner, size_t frame_count) {
  return runner.get_mean_run_time().value_or(kMinBacklogTime) * static_cast<int64_t>(frame_count);
}

void append_groups(FrameRunner& runner, std::vector<FrameGroup>& groups) {
  std::map<Uid, std::vector<Frame*>> frames_by_collection;
  for (Frame* frame : runner.get_graph().get_ready_queue().get_keyed_frames()) {
    frames_by_collection[{frame->header.anchor.high, frame->header.anchor.low}].push_back(frame);
  }
  for (auto& [collection, frames] : frames_by_collection) {
    std::vector<ItemId> anchors = runner.get_graph().get_anchors().list_waiting_anchors(frames.front()->header.anchor);
    for (const Frame* frame : frames) {
      anchors.push_back(frame->header.anchor);
    }
    std::ranges::sort(anchors);
    anchors.erase(std::unique(anchors.begin(), anchors.end()), anchors.end());
    groups.push_back({&runner, std::move(frames), std::move(anchors)});
  }
}

std::vector<Frame*> select_frames(const FrameGroup& group, std::span<const ItemId> anchors) {
  std::vector<Frame*> frames;
  std::ranges::copy_if(group.frames, std::back_inserter(frames), [anchors](const Frame* frame) {
    return anchors.front() <= frame->header.anchor && frame->header.anchor <= anchors.back();
  });
  return frames;
}

/// Gives `count` anchors from the end of `group` that has more ready frames, unless neither end has any.
bool give_anchors(const FrameGroup& group, size_t count, const StealRequest& request) {
  const auto low_anchors = std::span(group.anchors).first(count);
  const auto high_anchors = std::span(group.anchors).last(count);
  const std::vector<Frame*> low_frames = select_frames(group, low_anchors);
  const std::vector<Frame*> high_frames = select_frames(group, high_anchors);
  const bool is_low = low_frames.size() > high_frames.size();
  const std::vector<Frame*>& frames = is_low ? low_frames : high_frames;
  if (frames.empty()) {
    return false;
  }
  FrameGraph& graph = group.runner->get_graph();
  const ShardId receiver = get_receiver(*group.runner, request);
  for (Frame* frame : frames) {
    graph.get_ready_queue().erase_keyed_frame(*frame);
  }
  for (const ItemId& anchor : is_low ? low_anchors : high_anchors) {
    graph.get_items().offer_ownership(anchor, receiver);
  }
  group.runner->give_frames(receiver, frames);
  return true;
}

bool share_groups(std::vector<FrameGroup>& groups, const StealRequest& request) {
  size_t anchor_count = 0;
  size_t frame_count = 0;
  for (const FrameGroup& group : groups) {
    anchor_count += group.anchors.size();
    frame_count += group.frames.size();
  }
  // Even out the anchors. Tiles differ in cost, so a long backlog is shared whatever the counts say.
  size_t quota =
      std::max((anchor_count + 1 - std::min<size_t>(anchor_count, request.waiting_anchor_count)) / 2, frame_count / 4);
  std::ranges::stable_sort(groups, std::greater(), [](const FrameGroup& group) { return group.anchors.size(); });
  bool is_given = false;
  for (const FrameGroup& group : groups) {
    if (group.anchors.size() <= quota + quota / 2) {
      is_given |= give_anchors(group, group.anchors.size(), request);
      quota -= std::min(quota, group.anchors.size());
    }
  }
  return is_given || (quota > 0 && give_anchors(groups.front(), quota, request));
}

}  // namespace

bool share_frames(std::span<FrameRunner* const> runners, const StealRequest& request, TimePoint now,
                  uint32_t worker_count) {
  const auto is_worth_moving = [&](const FrameRunner& runner, const Frame& oldest, size_t frame_count) {
    return now - oldest.ready_time >= kMinBacklogTime ||
           estimate_run_time(runner, frame_count) >= kMinBacklogTime * worker_count;
  };
  std::vector<FrameRunner*> keyed_runners;
  for (FrameRunner* runner : runners) {
    const ShardId receiver = get_receiver(*runner, request);
    if (receiver == kNoShard) {
      continue;
    }
    ReadyQueue& queue = runner->get_graph().get_ready_queue();
    if (queue.empty()) {
      runner->cancel_runnable_runs();
    }
    const Frame* oldest = queue.get_oldest_continuation();
    if (oldest != nullptr && is_worth_moving(*runner, *oldest, queue.get_continuation_count())) {
      runner->give_frames(receiver, queue.take_continuation_share());
      return true;
    }
    const auto& keyed_frames = queue.get_keyed_frames();
    if (!keyed_frames.empty() && is_worth_moving(*runner, **keyed_frames.begin(), keyed_frames.size())) {
      keyed_runners.push_back(runner);
    }
  }
  std::vector<FrameGroup> groups;
  for (FrameRunner* runner : keyed_runners) {
    append_groups(*runner, groups);
  }
  return !groups.empty() && share_groups(groups, request);
}

ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random) {
  std::vector<ShardId> candidates;
  for (const auto& [id, config] : view.shards) {
    const auto site = config.kind == kind ? view.sites.find(config.primary.site) : view.sites.end();
    if (site != view.sites.end() && site->second.process == config.primary && is_working_site(site->second)) {
      candidates.push_back(id);
    }
  }
  return candidates.empty() ? kNoShard : candidates[random % candidates.size()];
}

}  // namespace neap
