#pragma once

#include <map>

#include "dataflow/scheduling/steal_messages.h"

namespace neap {

/// The most loaded site that this one has heard of. A hint loses weight as it ages, so newer ones displace it.
class LoadGossip {
 public:
  explicit LoadGossip(const EventLoop& loop) : loop_(loop) {}

  /// Returns a hint with no site if none is recent.
  LoadHint get_hint() const;
  void merge_hint(const LoadHint& hint);

 private:
  const EventLoop& loop_;
  LoadHint hint_;
  TimePoint receive_time_;
  /// When the loads of recently hinted sites were last measured, so that an outdated hint cannot come back.
  std::map<SiteId, TimePoint> measurement_times_;
};

}  // namespace neap
