#pragma once

#include "sample_builder.h"

namespace neap::formats {

/// Returns what the disk format and the wire protocol share: replicas store the records of a shard, and send them.
TypeSamples build_shard_record_samples();

}  // namespace neap::formats
