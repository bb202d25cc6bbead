#pragma once

namespace neap {

/// Switches to the other side of design choices. Each affects only speed, and sites may differ in them.
/// journal/trade-offs.md has the measurements.
struct TradeOffs {
  /// Ships every change to the backup at once, instead of the net effect of a batch. A crash then repeats almost no
  /// work. Off because a night sends 1.7 times the bytes and is no faster. Turn it on if links are idle and crashes
  /// frequent.
  bool ships_each_write = false;
  /// Sends a new frame to the owner of the first private item that it declares a write of, instead of fetching that.
  /// Frames that contend for one item and also write another run 9 times as fast. Off because it gathers work at the
  /// creator of a collection, and a night takes 31% longer. Turn it on for programs with such contention.
  bool moves_frames_to_items = false;
  /// Moves cold items to other sites as soon as this one spills, instead of once its disk is nearly full. Held data
  /// then spreads to sites that join, and 60 to 70% less stays on disk. Off because a night under a tight cap is no
  /// faster, and sends about a fifth more bytes (journal/memory-cap.md). Turn it on if disks are slower than links.
  bool offloads_before_spilling = false;
  /// Flushes logged task outputs at 30 MB for each second of run time, instead of 1 to 10 by the crash rate. That at
  /// least halves the replay after a crash. Off because it multiplies the bytes sent, which costs more than the crashes
  /// do (journal/flush-interval.md). Turn it on if short stalls matter more than throughput.
  bool flushes_frequently = false;
  /// Sends each received token and item to the backup, instead of relying on its sender's copy. Two sites that exchange
  /// data may then crash together with no rollback, unless one is the other's backup. Off because those bytes cross the
  /// links twice, and tokens wait behind them (journal/loans.md). Turn it on if links are idle and such crashes common.
  bool replicates_received_bodies = false;
  /// Sends a token only once it is saved, so that no task starts speculatively. That saves a message for each packet of
  /// tokens. Off because a stencil's rounds then take longer (journal/speculation.md). Turn it on if the daemons are
  /// the bottleneck.
  bool withholds_unsaved_tokens = false;
};

}  // namespace neap
