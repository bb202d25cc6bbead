// Parameters of verified programs.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// If 1, a verified program has one run, and each shard's backup repeats its tasks. That sent 14% fewer bytes than two
/// runs in the full night, and held 40% less state. It is off because that night took 17% longer
/// (journal/full-night-with-both-designs.md). Turn it on, on all sites, if links or memory are the limit.
NEAP_PARAMETER(int, use_active_backups, 0, 0, 1);

}  // namespace neap::parameters
