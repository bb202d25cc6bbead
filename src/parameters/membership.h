// Parameters of the pool's size.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// A pool with more sites is large: its protocols prefer neighbours, since each connection costs a handshake.
NEAP_PARAMETER(size_t, max_small_pool_site_count, 64, 1, 128);

}  // namespace neap::parameters
