#pragma once

namespace neap {

/// Switches to the other side of three design choices. Each affects only speed, and sites may differ in them.
/// journal/trade-offs.md has the measurements.
struct TradeOffs {
  /// Ships every change to the backup at once, instead of the net effect of a batch.
  bool ships_each_write = false;
  /// Sends a new frame to the owner of the first private item that it declares a write of, instead of fetching that.
  bool moves_frames_to_items = false;
  /// Compresses bulk traffic, which is mostly item bodies, with LZ4.
  bool compresses_bodies = false;
};

}  // namespace neap
