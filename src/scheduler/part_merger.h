// Joins the parts of a collection that leaves or crashes have brought to one site in different shards.
//
// Tokens between two shards wait for a backup even on one site, and a steal sees only one of a site's parts. So the
// smaller parts migrate to the shard of the largest.
#pragma once

#include "scheduler/migrator.h"

namespace neap {

class PartMerger {
 public:
  PartMerger(Platform& platform, const Membership& membership, const Dispatcher& dispatcher, Migrator& migrator)
      : platform_(platform), membership_(membership), dispatcher_(dispatcher), migrator_(migrator) {}

  /// Call it when this site has become the primary of a further shard.
  void schedule_merge();

 private:
  void merge_parts();

  Platform& platform_;
  const Membership& membership_;
  const Dispatcher& dispatcher_;
  Migrator& migrator_;
  Timer timer_{platform_.loop};
};

}  // namespace neap
