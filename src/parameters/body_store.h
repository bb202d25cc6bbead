// Parameters of a site's store of content-addressed bodies (store/body_store.h).
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// The disk quota, which `neap site --cache-size` sets. It holds the part of a large mesh that one desktop reads.
NEAP_PARAMETER(size_t, body_store_disk_bytes, 16 * kGibibyte, 0, 65536 * kGibibyte);
/// The share of the memory cap for unpinned bodies. They have a file, so more would only save reads of the disk.
NEAP_PARAMETER(double, body_store_memory_fraction, 0.125, 0, 0.25);
/// An unpinned body leaves the memory after this long, since an idle site's memory belongs to the desktop's user.
NEAP_PARAMETER(Duration, body_store_memory_timeout, 20s, 0s, 60s);
/// If no read of a file completes for this long, the waiting bodies are fetched from other sites instead.
NEAP_PARAMETER(Duration, body_store_read_timeout, 3s, 100ms, 10s);

}  // namespace neap::parameters
