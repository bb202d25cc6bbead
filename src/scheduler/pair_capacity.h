// The cores that active backups (execution/lineage/confirmation.h) leave to a site's own tasks.
#pragma once

#include "membership/view.h"

namespace neap {

/// A site divides its workers equally between its own tasks and each primary that it backs up, and it runs at the lower
/// of its own share and its share on its backup. Returns that rate as a fraction of half of the site, which is the rate
/// in a ring of equal sites.
double compute_pair_fraction(const View& view, SiteId site);

}  // namespace neap
