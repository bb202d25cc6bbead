#pragma once

#include "parameters/parameter.h"

namespace neap {

namespace placement {
struct Parameters;
}

/// Bounds on what a site accumulates. Unlike the other parameters, they can differ between the sites of one simulation.
struct SiteLimits {
  /// Programs that send on a channel pause while this much of it is unacknowledged. It is two send windows, so that a
  /// throttled channel still keeps its link busy.
  size_t max_channel_bytes = size_t{16} << 20U;
  /// Senders of bulk data wait while this much of their priority is queued for a site: see TransferScheduler.
  size_t max_queued_bytes = size_t{8} << 20U;
  /// The blocks or bodies of one class that a site has requested from other sites: see TransferScheduler.
  size_t max_requested_block_bytes = size_t{4} << 20U;
  /// An absent collection element is reclaimed after this many others, so that one that is reused soon stays local.
  size_t absent_element_batch_size = 1024;
  /// The size of the index blocks of collections: see ElementDirectory.
  size_t directory_block_size = 64;
  /// A smaller pool opens a connection for every message: see OverlayRouter.
  size_t min_overlay_site_count = 64;
  /// Under memory pressure, a read copy that has not been used for this long may be evicted.
  Duration copy_eviction_interval = std::chrono::milliseconds(500);
  /// The same for the body of an input, on a site that spills. A program may wait for seconds for its turn.
  Duration input_eviction_interval = std::chrono::seconds(10);
  /// Above this many spawned frames, updates or frames of one anchor in a shard, consumers run before producers.
  size_t max_backlog_frame_count = 32768;
  /// The runs of consecutive keys that may fire on one anchor. They must fit in one message with its body.
  size_t max_key_range_count = size_t{2} << 20U;
  /// A microthread whose calls take longer does not run in fused tasks.
  Duration max_fused_call_time = std::chrono::microseconds(250);
  /// The run time of a task that fuses keyed frames. Their tokens, and the tasks of other programs, wait for its end.
  Duration max_keyed_fusion_time = std::chrono::milliseconds(32);
  /// A task with at least this many bytes of large outputs may be logged instead of having them replicated.
  size_t min_lineage_bytes = size_t{16} << 10U;
  /// A buffer of this size is replicated once at most, however many records hold it, and may stay with its sender as a
  /// loan: see replication/borrower.h.
  size_t min_body_bytes = size_t{4} << 10U;
  /// A loan is replicated after one to two times this long, which frees the lender's memory. It exceeds the time for
  /// which a lineage log keeps its inputs.
  Duration min_loan_time = std::chrono::seconds(50);
  /// A received packet of at least this size travels to the backup in the background before it is delivered.
  size_t min_staged_packet_bytes = size_t{2} << 20U;
  /// Task outputs are replicated at most once for this much run time: 10 MB/s, or about 2% of a core at each end.
  Duration flush_run_time_per_byte = std::chrono::nanoseconds(100);
  /// The largest size of the groups in the trees that relay the permissions of hot items. At least 2.
  size_t permission_fan_out = 18;
  /// A moving shard sends up to this much of an attempt's logged outputs in one batch. It stages a larger amount, so
  /// that its messages do not wait behind it.
  size_t max_unstaged_move_bytes = size_t{128} << 20U;
  /// From this size on, the view records the size of a shard, which guides its placement. A durable one gets a standby.
  size_t min_large_shard_bytes = size_t{32} << 20U;
  /// A recomputable shard whose replicas have been suspect for this long is lost if a write waits for its copy.
  Duration blocked_write_timeout = std::chrono::seconds(10);
  /// The progress that any number of crashes may cost a program in its first ten minutes: see CheckpointIntervals.
  Duration max_progress_loss = std::chrono::seconds(60);
  /// The share of a site's task time that another site repeats, to find wrong results.
  double audit_fraction = 0.01;
  /// The replicas of a site verify their records at this total rate, 4 MB/s, and each pauses between its passes.
  Duration scrub_time_per_byte = std::chrono::nanoseconds(250);
  Duration scrub_pause = std::chrono::seconds(10);
  /// How long after its end a program's record and output are kept.
  Duration result_retention = std::chrono::days(30);
  /// A program that has not been started this long after its submission is cancelled, which deletes its inputs.
  Duration upload_timeout = std::chrono::days(1);
  const placement::Parameters* placement = nullptr;  ///< Null selects `placement_model`.
};

inline constexpr SiteLimits kDefaultSiteLimits;

namespace parameters {
inline SiteLimits site_limits;
}

}  // namespace neap
