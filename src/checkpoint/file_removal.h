#pragma once

#include "checkpoint/transfer.h"

namespace neap::checkpoint {

/// Has the given sites delete all objects of a program, so that no recovery finds it. It ends when those that are live
/// have no manifest, or after a timeout; the others learn of the removal from their next RetentionQuery.
class FileRemoval final : public Transfer {
 public:
  /// `on_end` may destroy the removal.
  FileRemoval(SiteContext& context, const Uid& program, std::set<SiteId> holders, Callback on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;

 private:
  void poll_holders();

  std::set<SiteId> holders_;
  Callback on_end_;
  TimePoint start_time_ = get_platform().loop.get_time();
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
