// Copies the body of an item to another site while this site's tasks go on rewriting it.
//
// A task rewrites a tile several times faster than a link carries it, so no part of an early copy would stay valid. The
// receiver therefore gets the body once, then the other inputs of each task that has rewritten it since, and repeats
// those tasks (group_protocol.h). It catches up because it waits for no token. The item must stop only for the last
// task and the handover.
//
// Bodies are identified by their checksums, so it does no harm if an observed task never commits.
#pragma once

#include "repetition/remote_group.h"

namespace neap {

class Precopy {
 public:
  /// `body` is the item's present one. `on_change` is as in RemoteGroup.
  Precopy(RemoteGroupService& service, SiteId receiver, repetition::GroupOpening opening, const ItemId& item,
          const Buffer& body, Callback on_change);

  /// Has the receiver repeat the task of `result` if that has rewritten the item.
  void observe_result(const TaskResult& result, const TaskSource& source);
  /// Has the receiver give `body` to a shard, once it has computed it. `handover.id` is not set.
  void hand_over(const Buffer& body, repetition::GroupHandover handover);

  bool has_failed() const { return group_.has_failed(); }
  bool is_sending_body() const { return !has_failed() && !has_body_; }
  /// Returns whether the item should stop now: the receiver lags by one task at most, or will never catch up.
  bool is_handover_due() const;
  bool is_handed_over() const { return group_.get_progress().is_handed_over; }

 private:
  struct KnownBody {
    BodyId id = 0;
    Buffer body;
    uint64_t task_index = 0;  ///< Of the task whose output it is, from 1. Otherwise 0.
  };

  const KnownBody* find_known_body(const Buffer& body) const;
  void send_read_items(const Task& task);

  ProgramUid program_;
  ItemId item_;
  size_t body_bytes_;
  std::vector<KnownBody> known_bodies_;  ///< Those that the receiver retains.
  BodyId next_id_ = 1;
  uint64_t task_count_ = 0;
  bool has_body_ = false;
  uint64_t max_task_count_ = 0;  ///< Set with `has_body_`.
  RemoteGroup group_;
};

}  // namespace neap
