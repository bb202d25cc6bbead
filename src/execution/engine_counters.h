#pragma once

#include <cstdint>

#include "memory/hot_item_tracker.h"

namespace neap {

/// One site's activity, for status reports.
struct EngineCounters {
  // Totals since the process started.
  uint64_t committed_frame_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t stolen_frame_count = 0;   ///< Ready frames received from other shards.
  uint64_t migrated_item_count = 0;  ///< Items whose ownership arrived here.
  uint64_t copied_item_count = 0;    ///< Read copies received.
  uint64_t invalidation_count = 0;   ///< Copies and delta permissions given up.
  uint64_t audited_task_count = 0;   ///< Tasks of other sites that were repeated and compared.
  uint64_t audit_mismatch_count = 0;
  uint64_t audit_run_time_ns = 0;
  uint64_t audit_sent_bytes = 0;
  // Current values, over the shards of which the site is the primary.
  uint64_t program_count = 0;
  uint64_t frame_count = 0;
  uint64_t running_task_count = 0;
  uint64_t private_item_count = 0;
  uint64_t derived_bytes = 0;  ///< Task outputs that no replica stores until their flush.
  std::vector<ItemRequestCount> hot_items;
};

}  // namespace neap
