#pragma once

#include <neap/client.h>

#include <algorithm>
#include <cmath>

namespace flood {

/// Returns how many tiles keep the workers of `sites` busy (journal/flood-tile-size.md), or infinity if there are none.
/// Sites in every state count, since a desktop that is absent at the submission may return during the forecast.
inline double count_pool_tiles(const std::vector<neap::SiteStatus>& sites) {
  constexpr uint32_t kTileCountPerWorker = 3;
  constexpr uint32_t kMinTileCountPerSite = 4;
  double tile_count = 0;
  for (const neap::SiteStatus& site : sites) {
    tile_count += site.worker_count > 0 ? std::max(kTileCountPerWorker * site.worker_count, kMinTileCountPerSite) : 0;
  }
  return tile_count > 0 ? tile_count : HUGE_VAL;
}

}  // namespace flood
