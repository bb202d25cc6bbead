// The tokens that a tile's task sends.
#pragma once

#include <algorithm>

#include "module/microthreads.h"

namespace flood {

inline void send_halo(neap::Context& context, const MemberItems& items, TileIndex tile, TileIndex receiver,
                      uint64_t superstep, const PackedHalo& halo) {
  const std::vector<TileIndex> senders = items.tiling.list_neighbours(receiver);
  const auto [order_slot, history_slot, halo_slots] =
      get_tile_slots(context, items, receiver, superstep + 1, senders.size());
  context.send(halo_slots[std::ranges::find(senders, tile) - senders.begin()], halo);
}

/// Sends the report, and the history if the tile has a next superstep.
inline void finish_superstep(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t superstep,
                             const TileOrder& order, size_t neighbour_count, const TileReport& report) {
  if (order.stays_active) {
    const auto [order_slot, history_slot, halo_slots] =
        get_tile_slots(context, items, tile, superstep + 1, neighbour_count);
    context.send(history_slot, HaloHistory{order.halo_receivers});
  }
  const auto [state_slot, report_slots] =
      get_coordinator_slots(context, items, superstep + order.lag, order.report_count);
  context.send(report_slots[order.report_index], report);
}

}  // namespace flood
