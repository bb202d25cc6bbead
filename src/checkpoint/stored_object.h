#pragma once

#include "membership/view.h"

namespace neap {

/// Identifies a block by its contents.
struct BlockId {
  Uid hash;
  uint64_t byte_count = 0;

  auto operator<=>(const BlockId&) const = default;
};

/// Returns whether copies on `site` count. An evacuating site is about to leave, and hands them over.
inline bool is_site_active(const View& view, SiteId site) {
  const SiteInfo* info = view.find_site(site);
  return info != nullptr && info->state == SiteState::kActive && !info->is_evacuating;
}

/// An immutable value on the disks of several sites: see checkpoint_store.h.
struct StoredObject {
  /// So many copies survive the loss of any two machines.
  static constexpr size_t kCopyCount = 3;

  BlockId root;  ///< Of the block that lists the others.
  std::vector<SiteId> holders;

  size_t count_live_holders(const View& view) const {
    return std::ranges::count_if(holders, [&view](SiteId site) { return view.is_site_live(site); });
  }
};

}  // namespace neap
