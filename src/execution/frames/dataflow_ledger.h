#pragma once

#include "execution/attempt_link.h"
#include "memory/item_space.h"

namespace neap {

/// Keeps one shard's part of the balance of an attempt; see program/dataflow_checksum.h. It does nothing unless the
/// attempt has active backups.
///
/// It takes what is produced from the results, which the backup confirms, and shares no code with the delivery. So one
/// wrong computation, here or there, leaves the balance other than 0.
class DataflowLedger {
 public:
  explicit DataflowLedger(AttemptLink& link);

  bool is_enabled() const { return is_enabled_; }

  /// `frame` is about to be replaced by the frames, tokens and outputs of `result`.
  void record_frame(const Frame& frame, const TaskResult& result);
  /// A fused task of depth `task_depth` has consumed the filled slots of the keyed `frame`, with `depth_offset` as its
  /// FusedFrame::depth_offset. record_frame() follows for the effects, with a frame that has no slots.
  void record_fused_frame(const Frame& frame, uint64_t task_depth, uint32_t depth_offset);
  void record_bundle(const Frame& bundle);
  /// `expected_checksum` is Transaction::get_snapshot_checksum().
  void record_snapshots(uint64_t expected_checksum, std::span<const ItemSnapshot> declared_items,
                        std::span<const ItemSnapshot> requested_items);
  /// `writes` include the frees that follow the commit. Fails the attempt if the balance cannot cover one of `deltas`.
  void record_changes(std::span<const ItemWrite> writes, std::span<const ItemDelta> deltas);

  /// `items` are about to handle `message`. A value that changes while a copy of it is valid upsets the balance.
  void record_item_message(const ItemMessage& message, ItemSpace& items);
  /// These two are as in ItemSpaceHost. The first puts the checksum of the new value into its version.
  void record_value_change(Item& item, const std::optional<Buffer>& previous_body);
  void record_merge(const Item& item, const Buffer& merged_body, AccessMode mode);

  /// Returns AttemptReport::item_balance.
  uint64_t compute_item_balance(const ItemSpace& items) const;

 private:
  AttemptLink& link_;
  bool is_enabled_;
};

}  // namespace neap
