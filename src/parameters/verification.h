// Parameters of verified programs.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// If 1, a verified program has one run, and each shard's backup repeats its tasks. That sends about 40% fewer bytes
/// than two runs. It is off because it turns task fusion off, and a program that fails or that it does not suit starts
/// again as two runs (journal/active-backup-verification.md). Turn it on, on all sites, for forecasts on large pools.
NEAP_PARAMETER(int, use_active_backups, 0, 0, 1);

}  // namespace neap::parameters
