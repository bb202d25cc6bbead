// Parameters of replicas, channels and loans.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// Bounds the queue that bodies can build in a switch. It fills 1 Gbit/s up to a round trip of 6 ms.
NEAP_PARAMETER(size_t, body_window_bytes, kMebibyte, 64 * kKibibyte, 8 * kMebibyte);
/// A steady flow of urgent bodies must not starve a catch-up.
NEAP_PARAMETER(size_t, max_overtaking_bytes, 16 * kMebibyte, kKibibyte, 64 * kMebibyte);
/// Bounds the view's size, and the sites that must not crash together with the primary.
NEAP_PARAMETER(size_t, max_lender_count, 24, 1, 24);
/// A site is listed once it has sent this many times SiteLimits::min_lineage_bytes, so that one message causes no view.
NEAP_PARAMETER(size_t, min_lender_body_count, 16, 1, 64);
/// Values are replicated in steps of this size, so that little is sent for records that are erased meanwhile.
NEAP_PARAMETER(size_t, loan_staging_bytes, 8 * kMebibyte, 16 * kKibibyte, 32 * kMebibyte);
/// The time constant with which the estimate of the crash rate forgets.
NEAP_PARAMETER(double, crash_rate_decay_time_s, 3600, 60, 86400);
/// A site starts as if it had seen one failure in this many seconds of all sites together.
NEAP_PARAMETER(double, crash_rate_prior_site_s, 1000, 10, 1e6);
/// A candidate that falls this far behind slows the batches down, or it might never catch up.
NEAP_PARAMETER(size_t, max_candidate_backlog_bytes, 64 * kMebibyte, kMebibyte, 256 * kMebibyte);
/// A receipt only frees the sender's memory, so one serves for all the packets of this period, unless they take a part
/// of the sender's window.
NEAP_PARAMETER(Duration, receipt_delay, 100ms, 1ms, 200ms);
/// A body that its borrower no longer needs stays for about this long, or until this much more has been lent.
NEAP_PARAMETER(Duration, loan_query_interval, 1s, 100ms, 4s);
/// Bounds the lender's memory between two of those queries.
NEAP_PARAMETER(size_t, max_bytes_per_loan_query, 32 * kMebibyte, 16 * kKibibyte, 128 * kMebibyte);
/// Smaller than kWindowBytes, because other shards' batches to the same site queue behind a snapshot.
NEAP_PARAMETER(size_t, snapshot_window_bytes, 2 * kMebibyte, 256 * kKibibyte, 8 * kMebibyte);
/// A standby gets no younger record, since that may change again.
NEAP_PARAMETER(Duration, min_standby_record_age, 5s, 100ms, 10s);

}  // namespace neap::parameters
