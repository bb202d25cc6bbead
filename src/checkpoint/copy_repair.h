#pragma once

#include "checkpoint/holder_selection.h"

namespace neap::checkpoint {

/// As lacks_copies(), but false while a leaving or evacuating holder hands `object` over. Storing it again would then
/// send a second copy.
inline bool needs_repair(const View& view, const StoredObject& object) {
  const auto is_handing_over = [&view](SiteId site) { return view.is_site_live(site) && !is_site_active(view, site); };
  return lacks_copies(view, object) && (object.count_live_holders(view) < object.holders.size() ||
                                        std::ranges::none_of(object.holders, is_handing_over));
}

}  // namespace neap::checkpoint
