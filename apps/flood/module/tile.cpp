// One round of one tile.
#include <algorithm>
#include <array>

#include "module/microthreads.h"

namespace flood {
namespace {

constexpr std::array kStatePlanes = {Plane::kDepth, Plane::kPeakDepth, Plane::kArrivalTime, Plane::kDischargeX,
                                     Plane::kDischargeY};
constexpr std::array kHaloPlanes = {Plane::kDepth, Plane::kDischargeX, Plane::kDischargeY};

/// The cells of `box` must still be 0.
void unpack_planes(Patch& patch, std::span<const Plane> planes, const Box& box, PackedBytes bytes) {
  if (bytes.empty()) {
    return;
  }
  WordUnpacker unpacker(bytes);
  for (const Plane plane : planes) {
    patch.unpack_plane(plane, box, unpacker);
  }
}

/// The result is valid until the next call.
PackedBytes pack_planes(Patch& patch, std::span<const Plane> planes, const Box& box) {
  static WordPacker packer;
  packer.clear();
  for (const Plane plane : planes) {
    patch.pack_plane(plane, box, packer);
  }
  return packer.finish_sequence();
}

std::vector<float> unpack_optional_raster(const std::optional<std::vector<std::byte>>& bytes, size_t cell_count) {
  std::vector<float> values(bytes ? cell_count : 0);
  if (bytes) {
    unpack_raster(*bytes, values);
  }
  return values;
}

Box get_halo_box(const Tiling& tiling, TileIndex sender, TileIndex receiver) {
  return intersect(tiling.get_cells(sender), dilate(tiling.get_cells(receiver), tiling.halo_width));
}

void send_halo(neap::Context& context, const MemberItems& items, Patch& patch, TileIndex sender, TileIndex receiver,
               uint64_t receiver_round) {
  const Halo halo =
      receiver == sender ? Halo{} : pack_planes(patch, kHaloPlanes, get_halo_box(items.tiling, sender, receiver));
  const std::vector<TileIndex> senders = items.tiling.list_neighbourhood(receiver);
  const auto [order_slot, halo_slots] = get_tile_slots(context, items, receiver, receiver_round);
  context.send(halo_slots[std::ranges::find(senders, sender) - senders.begin()], halo);
}

}  // namespace

void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                  neap::Write<TileByte> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, neap::Tokens<Halo> halos) {
  const auto [state_slot, report_slots] = get_coordinator_slots(context, items, round + 2, order.report_count);
  if (!order.plan) {
    return context.send(report_slots[order.report_index], RoundReport{});
  }

  // Only the allocations outlive the task, to avoid page faults. Every access is declared, so the task is never
  // suspended while it uses them.
  static Patch patch(kDefaultKernels);
  static std::vector<float> bed_m;
  const Box cells = items.tiling.get_cells(tile);
  bed_m.resize(get_bed_box(cells, items.tiling.halo_width).get_cell_count());
  const auto input = neap::decode_value<TileInput>(tile_input);
  unpack_raster(input.bed, bed_m);
  patch.reset(order.plan->grid, cells, items.tiling.halo_width, bed_m,
              {unpack_optional_raster(input.roughness, bed_m.size()),
               unpack_optional_raster(input.rain_cell_indexes, bed_m.size()), input.boundary_cells, input.probes});
  unpack_planes(patch, kStatePlanes, cells, state);
  const std::vector<TileIndex> senders = items.tiling.list_neighbourhood(tile);
  for (size_t index = 0; index < senders.size(); ++index) {
    unpack_planes(patch, kHaloPlanes, get_halo_box(items.tiling, senders[index], tile), halos[index]);
  }

  const RoundResult result = patch.advance_round(*order.plan);

  assign_state(state, pack_planes(patch, kStatePlanes, cells));
  for (const TileIndex receiver : order.halo_receivers) {
    send_halo(context, items, patch, tile, receiver, round + 1);
  }
  accumulate_series(*order.plan, items.interval_count, result,
                    [&](size_t offset, std::span<const int64_t> terms) { series.apply(offset, terms); });
  context.send(report_slots[order.report_index], result.report);
}

}  // namespace flood
