#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <string_view>

#include "parameters/site_limits.h"
#include "platform/event_loop.h"
#include "platform/memory_usage.h"
#include "platform/network.h"
#include "platform/storage.h"
#include "platform/trace_counters.h"
#include "platform/trade_offs.h"

namespace neap {

/// All that one site process can do to the outside world, real or simulated. It outlives the site's layers, and calls
/// none of their handlers once their destruction has begun.
struct Platform {
  EventLoop& loop;
  Network& network;
  Storage& storage;
  spdlog::logger& logger;
  /// Empty outside the simulator.
  std::function<void(std::string_view name)> fault_point_handler;
  std::function<MemoryUsage()> get_memory_usage = [] { return MemoryUsage{}; };
  /// Whether the site's data exceeds the threshold at which it spills. Cheaper than `get_memory_usage`.
  std::function<bool()> is_under_memory_pressure = [] { return false; };
  const SiteLimits* limits = &parameters::site_limits;
  TradeOffs trade_offs;
  TraceCounters trace;
  /// The factor by which a site of a large pool is slowed by others on its cores. Its messages and bytes then take as
  /// many times more of its CPU share, so it stretches its optional protocols by this factor. It affects only speed.
  double time_dilation = 1;
  /// The rate of this site's recent transfers; that of an office link until one has been measured.
  double link_bytes_per_s = 125e6;
  /// Called by a step whose duration grows with `record_count`. The simulator charges CPU time for it.
  std::function<void(size_t record_count)> charge_records = [](size_t /*record_count*/) {};

  Duration dilate_time(Duration time) const { return std::chrono::duration_cast<Duration>(time * time_dilation); }

  /// Returns the time for which `byte_count` bytes occupy this site's link.
  Duration estimate_transfer_time(uint64_t byte_count) const {
    return Duration(static_cast<int64_t>(static_cast<double>(byte_count) * (1e9 / link_bytes_per_s)));
  }

  /// Marks a protocol step, such as "steal.sent". The simulator counts it, and may crash, pause or disconnect the site
  /// when the current callback returns.
  void reach_fault_point(std::string_view name) const {
    if (fault_point_handler) {
      fault_point_handler(name);
    }
  }
};

}  // namespace neap
