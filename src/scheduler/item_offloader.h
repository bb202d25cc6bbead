// Moves a site's cold items to sites with free memory, once its disk is nearly full or (see TradeOffs) once it spills.
//
// The site picks a random shard, and sends a SpaceProbe round its backup and its primary, each of which lowers the size
// to a part of its free memory. When the probe returns, that many bytes of items move by ordinary ownership transfers.
// A probe reserves nothing: a lost one costs time, and a late one may make the receiver spill.
#pragma once

#include "membership/membership.h"
#include "membership/messenger.h"
#include "scheduler/dispatcher.h"

namespace neap {

struct SpaceProbe {
  ShardId receiver = kNoShard;
  uint64_t byte_count = UINT64_MAX;
  std::vector<SiteId> remaining_sites;  ///< The next one is last.
};

class ItemOffloader {
 public:
  ItemOffloader(Platform& platform, const Membership& membership, Messenger& messenger, const Dispatcher& dispatcher);

  /// Starts the periodic checks, which stop when the site has no program.
  void schedule_check();

 private:
  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMaxCheckInterval = std::chrono::seconds(1);

  bool should_offload() const;
  void send_probe();
  void forward_probe(SpaceProbe probe);
  void handle_probe(SpaceProbe probe);
  void offload_items(const SpaceProbe& probe);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  Duration check_interval_ = kMinCheckInterval;  ///< Doubles with each check, until items move.
  Timer check_timer_;
};

}  // namespace neap
