#include "dataflow/ready_queue.h"

#include <algorithm>

namespace neap {
namespace {

/// A longer queue is a backlog of similar frames, not the stack of a recursion.
constexpr size_t kMaxRecursionStackSize = 64;

}  // namespace

void ReadyQueue::push_frame(Frame& frame) {
  if (frame.header.kind == FrameKind::kKeyed) {
    keyed_.insert(&frame);
  } else if (frame.header.kind == FrameKind::kUpdate) {
    updates_.push_back(&frame);
  } else {
    (frame.slots.empty() ? spawned_ : joins_).push_back(&frame);
  }
}

Frame& ReadyQueue::pop_frame() {
  Frame* frame = nullptr;
  if (auto& urgent = updates_.empty() ? joins_ : updates_; !urgent.empty()) {
    frame = urgent.front();
    urgent.pop_front();
  } else if (!keyed_.empty()) {
    frame = *keyed_.begin();
    keyed_.erase(keyed_.begin());
  } else {
    frame = spawned_.back();
    spawned_.pop_back();
  }
  return *frame;
}

const Frame* ReadyQueue::get_oldest_continuation() const {
  const auto& frames = spawned_.empty() ? joins_ : spawned_;
  return frames.empty() ? nullptr : frames.front();
}

std::vector<Frame*> ReadyQueue::take_continuation_share() {
  auto& frames = spawned_.empty() ? joins_ : spawned_;
  // In a recursion, the siblings at the bottom of the stack are as much work as all that is above them.
  const auto is_sibling = [&frames](const Frame* frame) { return frame->depth == frames.front()->depth; };
  ptrdiff_t count = (std::ranges::find_if_not(frames, is_sibling) - frames.begin() + 1) / 2;
  if (frames.size() > kMaxRecursionStackSize) {
    count = std::max(count, std::ssize(frames) / 4);
  }
  std::vector<Frame*> share(frames.begin(), frames.begin() + count);
  frames.erase(frames.begin(), frames.begin() + count);
  return share;
}

}  // namespace neap
