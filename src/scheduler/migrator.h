// Paces the anchors that a victim has promised to thieves.
//
// A tile cannot run while it is in transit, and tokens queue behind it on the way to each backup. So a migration sends
// a chunk of tiles, and the next one when the thief has saved that; the others keep running on the victim. After each
// chunk the thief gets a MigrationProgress, and it neither steals nor gives anchors until the last one has arrived.
//
// A migration is soft state. If the victim fails, the rest of the anchors stay in its shard, and the thief times out.
#pragma once

#include <deque>
#include <map>

#include "execution/frames/frame_runner.h"
#include "scheduler/dispatcher.h"
#include "scheduler/steal_messages.h"

namespace neap {

/// Both ends abandon a migration that makes no progress for this long.
inline constexpr Duration kMigrationTimeout = std::chrono::seconds(5);

class Migrator {
 public:
  Migrator(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher)
      : platform_(platform), membership_(membership), messenger_(messenger), dispatcher_(dispatcher) {}

  /// Appends `anchors` of `runner` to the migration to `thief`.
  void add_anchors(SiteId thief, FrameRunner& runner, ShardId receiver, std::span<const AnchorTable::Load> anchors);
  /// Sends the next chunk of each migration that has none in flight.
  void send_chunks();
  /// Returns the number of migrations that are large enough to fill the link.
  ptrdiff_t count_bulk_migrations() const;
  bool has_migration(SiteId thief) const { return migrations_.contains(thief); }
  /// Returns whether the link is in full use, so that a further thief should try another victim.
  bool is_saturated() const;

 private:
  struct Transfer {
    AttemptId attempt;
    ShardId sender = kNoShard;
    ShardId receiver = kNoShard;
    std::vector<ItemId> anchors;
  };

  struct Migration {
    std::deque<Transfer> transfers;
    TimePoint progress_time;
    uint64_t unsaved_chunk_id = 0;
    bool is_bulk = false;  ///< It has sent a full chunk.
  };

  /// Returns null if the attempt has ended or the shard has moved.
  FrameRunner* find_runner(const Transfer& transfer) const;
  /// Returns false once the migration has ended.
  bool advance_migration(SiteId thief, Migration& migration);
  void send_chunk(SiteId thief, Migration& migration, FrameRunner& runner);
  void handle_saved_chunk(SiteId thief, uint64_t chunk_id);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  std::map<SiteId, Migration> migrations_;
  uint64_t last_chunk_id_ = 0;
  Timer timer_{platform_.loop};
};

}  // namespace neap
