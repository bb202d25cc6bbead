#pragma once

#include <map>

#include "platform/event_loop.h"
#include "platform/real/message_stream.h"

namespace neap {

/// Holds received messages until the emulated link would have delivered them. Equal times keep their order.
class DelayQueue {
 public:
  void add_message(TimePoint delivery_time, PortMessage content) {
    byte_count_ += content.message.get_byte_count();
    messages_.emplace_hint(messages_.end(), delivery_time, std::move(content));
  }

  bool is_empty() const { return messages_.empty(); }
  size_t get_byte_count() const { return byte_count_; }
  /// These two require a message.
  TimePoint get_next_delivery_time() const { return messages_.begin()->first; }
  PortMessage take_message() {
    PortMessage content = std::move(messages_.extract(messages_.begin()).mapped());
    byte_count_ -= content.message.get_byte_count();
    return content;
  }

 private:
  std::multimap<TimePoint, PortMessage> messages_;
  size_t byte_count_ = 0;
};

}  // namespace neap
