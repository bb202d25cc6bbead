#include "execution/frames/token_previews.h"

namespace neap {
namespace {

/// A token that has not followed its preview by then was lost in a failover, or has followed its anchor elsewhere.
constexpr Duration kLifetime = std::chrono::seconds(1);

}  // namespace

bool TokenPreviews::add_token(FrameHeader header, uint32_t empty_slot_count, uint32_t slot_index, Buffer value,
                              TimePoint now) {
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kLifetime;
    absl::erase_if(entries_, [now](const auto& entry) { return now - entry.second.last_time > kLifetime; });
    std::erase_if(queued_frames_, [this](const FrameId& id) { return !entries_.contains(id); });
  }
  Entry& entry = entries_[header.id];
  entry.header = std::move(header);
  entry.values[slot_index] = std::move(value);
  entry.last_time = now;
  return queue_if_complete(entry.header.id, empty_slot_count);
}

void TokenPreviews::remove_token(const Frame& frame, uint32_t slot_index) {
  if (const auto entry = entries_.find(frame.header.id); entry != entries_.end()) {
    entry->second.values.erase(slot_index);
    if (entry->second.values.empty()) {
      entries_.erase(entry);
    }
  }
}

bool TokenPreviews::queue_if_complete(const FrameId& frame, uint32_t empty_slot_count) {
  const auto entry = entries_.find(frame);
  if (entry == entries_.end() || entry->second.values.size() < empty_slot_count ||
      std::exchange(entry->second.was_queued, true)) {
    return false;
  }
  queued_frames_.push_back(frame);
  return true;
}

const FrameHeader* TokenPreviews::find_header(const FrameId& frame) const {
  const auto entry = entries_.find(frame);
  return entry == entries_.end() ? nullptr : &entry->second.header;
}

FrameId TokenPreviews::pop_frame() {
  const FrameId frame = queued_frames_.front();
  queued_frames_.pop_front();
  return frame;
}

std::optional<std::vector<Buffer>> TokenPreviews::predict_slots(const Frame& frame) const {
  const auto entry = entries_.find(frame.header.id);
  if (entry == entries_.end() || frame.empty_slot_count == 0) {
    return std::nullopt;
  }
  std::vector<Buffer> values;
  size_t byte_count = frame.byte_count;
  for (uint32_t index = 0; index < frame.slots.size(); ++index) {
    if (frame.slots[index].depth > 0) {
      values.push_back(frame.slots[index].value);
    } else if (const auto preview = entry->second.values.find(index); preview != entry->second.values.end()) {
      byte_count += values.emplace_back(preview->second).size();
    } else {
      return std::nullopt;
    }
  }
  return byte_count <= abi::kMaxValueBytes ? std::optional(std::move(values)) : std::nullopt;
}

}  // namespace neap
