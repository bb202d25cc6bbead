#pragma once

#include <vector>

#include "scheduler/steal_messages.h"

namespace neap {

/// The loads of the sites that this one has recently heard of. A hint loses weight as it ages.
class LoadGossip {
 public:
  explicit LoadGossip(const EventLoop& loop) : loop_(loop) {}

  /// Returns the hints for a message: a few of other sites, most urgent and then heaviest first, and last `local_hint`.
  std::vector<LoadHint> list_hints(const LoadHint& local_hint) const;
  void merge_hints(const std::vector<LoadHint>& hints);

 private:
  struct Entry {
    LoadHint hint;
    TimePoint measurement_time;
  };

  const EventLoop& loop_;
  /// Light sites stay too, so that an outdated hint of one cannot come back.
  std::vector<Entry> entries_;
};

}  // namespace neap
