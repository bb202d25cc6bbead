#include "platform/trace_counters.h"

#include <array>

#include "base/assert.h"

namespace neap {
namespace {

constexpr auto kNames = std::to_array<std::string_view>({
    // Idle workers.
    "idle_awaiting_items_ns",
    "idle_awaiting_tokens_ns",
    "idle_in_replay_ns",
    "idle_stalled_ns",
    "idle_throttled_ns",
    "idle_too_few_tasks_ns",
    "idle_without_frames_ns",
    "occupied_worker_ns",
    "parallel_helper_time_ns",
    // The stages of a token.
    "message_batching_ns",
    "message_saving_ns",
    "segment_count",
    "speculative_task_count",
    "discarded_speculation_count",
    "segment_queueing_ns",
    "keyed_frame_count",
    "keyed_frame_latency_ns",
    "keyed_fusion_call_count",
    "keyed_fusion_count",
    // Runs of failed and overdue tasks on other sites.
    "retry_offer_count",
    "retry_started_count",
    "retry_completed_count",
    "retry_served_ns",
    // 1 if the site has workers, and cannot give commands their sandbox.
    "cannot_run_commands",
    // Long steps of the daemon.
    "event_loop_stall_count",
    "event_loop_stall_ns",
    // Conflicts between tasks.
    "stale_run_count",
    "pin_timeout_count",
    // Bytes by purpose.
    "sent_background_bytes",
    "sent_channel_bytes",
    "sent_checkpoint_bytes",
    "sent_log_bytes",
    "written_checkpoint_bytes",
    "cached_body_disk_bytes",
    "cached_body_memory_bytes",
    "cached_body_written_bytes",
    "borrowed_bytes",
    "fetched_loan_bytes",
    "replicated_loan_bytes",
    "flushed_bytes",
    // Active backups.
    "confirmed_bytes",
    "repeated_task_count",
    "repeated_time_ns",
    "returned_loan_bytes",
});

}  // namespace

TraceCounters::TraceCounters() {
  for (const std::string_view name : kNames) {
    totals_[name] = 0;
  }
}

void TraceCounters::add_count(std::string_view name, uint64_t count) {
  const auto total = totals_.find(name);
  NEAP_ASSERT(total != totals_.end());
  total->second += count;
}

std::map<std::string, uint64_t> TraceCounters::list_totals() const { return {totals_.begin(), totals_.end()}; }

}  // namespace neap
