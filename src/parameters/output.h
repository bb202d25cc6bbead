// Parameters of the storage of a program's output.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// A block costs three synced files on each of three sites, so less output than this goes to the catalog shard.
NEAP_PARAMETER(size_t, min_result_block_bytes, 64 * kKibibyte, 1, 256 * kKibibyte);
/// A block is stored and fetched whole, so this is also the granularity of a client's pipeline.
NEAP_PARAMETER(size_t, max_result_block_bytes, 4 * kMebibyte, 64, 16 * kMebibyte);
/// While a shard still has frames, its output waits this long for further values to share a block with.
NEAP_PARAMETER(Duration, max_output_delay, 500ms, 1ms, 2s);

}  // namespace neap::parameters
