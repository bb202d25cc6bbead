// Moves the anchors of a leaving site ahead of its shards.
//
// A leaver's shard moves to its backup, which then has two sites' load. That would halve the pace of every stencil that
// spans sites, so the leaver first divides its part of such a stencil among the shards with the neighbouring tiles.
//
// If the backup is leaving too, the whole shard is copied first, including items that no frame uses, and its other
// anchors would stand still for that long. The duration of the move is not known here, so they leave once they have
// waited for as long as their migration would take.
#pragma once

#include "scheduler/migrator.h"

namespace neap {

class Evacuator {
 public:
  Evacuator(Platform& platform, const Membership& membership, const Dispatcher& dispatcher, Migrator& migrator)
      : platform_(platform), membership_(membership), dispatcher_(dispatcher), migrator_(migrator) {}

  /// Call it when the workers have stopped for good.
  void begin_leave();

 private:
  void divide_parts();
  /// `anchors` are of one collection, in index order. Returns false if no working shard has a neighbour of theirs.
  bool divide_part(FrameRunner& runner, std::vector<AnchorTable::Load> anchors);
  void schedule_evacuation(Duration waited_time);
  void evacuate_anchors(Duration waited_time);

  Platform& platform_;
  const Membership& membership_;
  const Dispatcher& dispatcher_;
  Migrator& migrator_;
  Timer timer_{platform_.loop};
};

}  // namespace neap
