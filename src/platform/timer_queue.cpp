#include "platform/timer_queue.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/assert.h"

namespace neap {
namespace {

// A timer id holds the slot's generation in its high half and the slot's index in its low half.
constexpr int kIndexBits = 32;
constexpr size_t kMinCompactionSize = 64;

uint32_t get_slot_index(EventLoop::TimerId id) { return static_cast<uint32_t>(id); }

}  // namespace

TimerQueue::~TimerQueue() {
  // A callback may own a Timer, whose destructor calls back into this queue.
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].callback) {
      release_slot(index);
    }
  }
}

EventLoop::TimerId TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  NEAP_ASSERT(callback);
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  slots_[index].callback = std::move(callback);
  const EventLoop::TimerId id = (uint64_t{slots_[index].generation} << kIndexBits) | index;
  heap_.push_back({deadline, next_sequence_++, id});
  std::ranges::push_heap(heap_, std::greater());
  return id;
}

void TimerQueue::cancel_timer(EventLoop::TimerId id) {
  if (!is_pending(id)) {
    return;
  }
  release_slot(get_slot_index(id));
  if (heap_.size() > 2 * get_timer_count() + kMinCompactionSize) {
    std::erase_if(heap_, [this](const Entry& entry) { return !is_pending(entry.id); });
    std::ranges::make_heap(heap_, std::greater());
  }
}

std::optional<TimePoint> TimerQueue::find_next_deadline() {
  while (!heap_.empty() && !is_pending(heap_.front().id)) {
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  return heap_.empty() ? std::nullopt : std::optional(heap_.front().deadline);
}

Callback TimerQueue::take_expired_callback(TimePoint now) {
  const auto deadline = find_next_deadline();
  return deadline && *deadline <= now ? release_slot(get_slot_index(heap_.front().id)) : nullptr;
}

bool TimerQueue::is_pending(EventLoop::TimerId id) const {
  return get_slot_index(id) < slots_.size() && slots_[get_slot_index(id)].generation == id >> kIndexBits;
}

Callback TimerQueue::release_slot(uint32_t index) {
  Slot& slot = slots_[index];
  slot.generation = std::max(slot.generation + 1, 1U);
  free_slots_.push_back(index);
  return std::exchange(slot.callback, nullptr);
}

}  // namespace neap
