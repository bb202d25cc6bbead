// One round of one tile.
#include <algorithm>
#include <array>

#include "module/microthreads.h"

namespace flood {
namespace {

constexpr std::array kStatePlanes = {Plane::kPeakDepth, Plane::kDepth, Plane::kDischargeX, Plane::kDischargeY};
constexpr std::array kHaloPlanes = {Plane::kDepth, Plane::kDischargeX, Plane::kDischargeY};

void load_planes(Patch& patch, std::span<const Plane> planes, const Box& box, const TileWord* words) {
  for (size_t index = 0; index < planes.size(); ++index) {
    patch.load_plane(planes[index], box, words + index * box.get_cell_count());
  }
}

void store_planes(Patch& patch, std::span<const Plane> planes, const Box& box, TileWord* words) {
  for (size_t index = 0; index < planes.size(); ++index) {
    patch.store_plane(planes[index], box, words + index * box.get_cell_count());
  }
}

Box get_halo_box(const Tiling& tiling, TileIndex sender, TileIndex receiver) {
  return intersect(tiling.get_cells(sender), dilate(tiling.get_cells(receiver), tiling.halo_width));
}

void send_halo(neap::Context& context, const MemberItems& items, Patch& patch, TileIndex sender, TileIndex receiver,
               uint64_t receiver_round) {
  std::vector<TileWord> halo;
  if (receiver != sender) {
    const Box box = get_halo_box(items.tiling, sender, receiver);
    halo.resize(kHaloPlanes.size() * box.get_cell_count());
    store_planes(patch, kHaloPlanes, box, halo.data());
  }
  const std::vector<TileIndex> senders = items.tiling.list_neighbourhood(receiver);
  const auto [order_slot, halo_slots] = get_tile_slots(context, items, receiver, receiver_round);
  context.send(halo_slots[std::ranges::find(senders, sender) - senders.begin()], halo);
}

}  // namespace

void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                  neap::Write<TileWord> state, neap::Read<float> bed_m, neap::Accumulate<int64_t> outflow_volumes,
                  const TileOrder& order, neap::Tokens<Halo> halos) {
  const auto [state_slot, report_slots] = get_coordinator_slots(context, items, round + 2, order.report_count);
  if (!order.plan) {
    return context.send(report_slots[order.report_index], RoundReport{});
  }

  // Only the allocation outlives the task, to avoid page faults. Every access is declared, so the task is never
  // suspended while it uses the patch.
  static Patch patch(kDefaultKernels);
  const Box cells = items.tiling.get_cells(tile);
  patch.reset(order.plan->grid, cells, items.tiling.halo_width, bed_m);
  if (state.exists()) {
    load_planes(patch, kStatePlanes, cells, state.data());
  } else {
    state.reset(kStatePlanes.size() * cells.get_cell_count());
  }
  const std::vector<TileIndex> senders = items.tiling.list_neighbourhood(tile);
  for (size_t index = 0; index < senders.size(); ++index) {
    if (const Halo halo = halos[index]; !halo.empty()) {
      load_planes(patch, kHaloPlanes, get_halo_box(items.tiling, senders[index], tile), halo.data());
    }
  }

  const RoundResult result = patch.advance_round(*order.plan);

  store_planes(patch, kStatePlanes, cells, state.data());
  for (const TileIndex receiver : order.halo_receivers) {
    send_halo(context, items, patch, tile, receiver, round + 1);
  }
  const OutflowSlice outflow = distribute_outflow(*order.plan, result.step_outflows);
  outflow_volumes.apply(outflow.first_interval, outflow.volumes);
  context.send(report_slots[order.report_index], result.report);
}

}  // namespace flood
