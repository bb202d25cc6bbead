#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <string_view>

#include "platform/event_loop.h"

namespace neap {

/// Totals that say where a site's time and bytes go. trace_counters.cpp lists their names, and docs/tracing.md defines
/// them.
class TraceCounters {
 public:
  TraceCounters();

  void add_count(std::string_view name, uint64_t count = 1);
  void add_time(std::string_view name, Duration time) { add_count(name, time.count()); }
  std::map<std::string, uint64_t> list_totals() const;

 private:
  absl::flat_hash_map<std::string_view, uint64_t> totals_;
};

}  // namespace neap
