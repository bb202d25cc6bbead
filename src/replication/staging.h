#pragma once

#include <map>

#include "platform/platform.h"
#include "replication/body_stream.h"
#include "replication/shard.h"

namespace neap::replication {

/// The handle of changes that need no transfer.
class ImmediateStaging final : public StagedChanges {
 public:
  ImmediateStaging(EventLoop& loop, Callback on_staged) : timer_(loop) {
    timer_.start(Duration::zero(), std::move(on_staged));
  }

 private:
  Timer timer_;
};

class Followers;

/// A primary's unfinished Shard::stage_changes() calls. A stream that opens later receives their buffers too.
class StagingTable {
 public:
  StagingTable(const Platform& platform, Followers& followers)
      : platform_(platform), followers_(followers), timer_(platform.loop) {}

  std::unique_ptr<StagedChanges> add_staging(std::vector<Buffer> buffers, BodyPriority priority, Callback on_staged);
  /// Call it whenever a stream may have opened, closed or progressed.
  void schedule_advance();

 private:
  class Handle;

  struct Staging {
    std::vector<Buffer> buffers;
    BodyPriority priority = BodyPriority::kOrdinary;
    Callback on_staged;
    bool has_handle = true;
  };

  void advance_stagings();

  const Platform& platform_;
  Followers& followers_;
  Timer timer_;
  uint64_t next_id_ = 0;
  std::map<uint64_t, Staging> stagings_;
};

}  // namespace neap::replication
