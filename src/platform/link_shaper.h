#pragma once

#include "platform/event_loop.h"
#include "platform/network.h"

namespace neap {

/// The bandwidth of one direction of a site's link, shared by all its connections.
///
/// A connection reserves bulk data one chunk at a time, and only while its earlier chunks end within kLookahead, so
/// concurrent transfers share the link instead of waiting for each other's whole messages.
class LinkShaper {
 public:
  static constexpr Duration kLookahead = std::chrono::milliseconds(1);

  /// A `link_mbit` of 0 is unlimited.
  explicit LinkShaper(double link_mbit = 0) : link_mbit_(link_mbit) {}

  void set_bandwidth(double link_mbit) { link_mbit_ = link_mbit; }
  /// Returns the time at which the last of `byte_count` bytes has crossed the link. Control data waits only for other
  /// control data, and delays the bulk data that is reserved after it. Bulk data gets at least half of the link, as it
  /// would from TCP, however much background data has been reserved.
  TimePoint reserve_transmission(TimePoint now, Priority priority, size_t byte_count);

 private:
  double link_mbit_;
  TimePoint control_end_ = TimePoint::min();
  TimePoint bulk_end_ = TimePoint::min();
  TimePoint total_end_ = TimePoint::min();
};

}  // namespace neap
