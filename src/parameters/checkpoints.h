// Parameters of the schedule and transport of checkpoints. Their times follow from SiteLimits::max_progress_loss.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// Leaves and the repairs of large shards delay checkpoints or make them fail, so the interval then shrinks by this
/// factor.
NEAP_PARAMETER(double, checkpoint_leave_interval_factor, 0.75, 0.25, 0.75);
/// Covers a round trip and an fsync at the rate of an office link.
NEAP_PARAMETER(size_t, checkpoint_download_window_bytes, 4 * kMebibyte, kMebibyte, 16 * kMebibyte);
/// An upload asks its holders for their progress at this interval.
NEAP_PARAMETER(Duration, checkpoint_upload_poll_interval, 500ms, 100ms, 500ms);
/// A leaver hands over at most this many checkpoint objects at once.
NEAP_PARAMETER(size_t, max_handover_upload_count, 32, 1, 128);
/// So many bytes fill the link. Further objects would only delay the first ones.
NEAP_PARAMETER(size_t, max_handover_upload_bytes, 32 * kMebibyte, 64 * kKibibyte, 128 * kMebibyte);
/// A site reads its result blocks again this long after its previous pass, as it does its other stored data.
NEAP_PARAMETER(Duration, result_scrub_pause, 6h, 1min, 24h);

}  // namespace neap::parameters
