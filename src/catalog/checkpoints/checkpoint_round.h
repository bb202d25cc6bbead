// One consistent cut through an attempt, while it runs (the Lai-Yang algorithm with Mattern's counters).
//
//   1. CutRequest -> CutReport. A shard cuts when it is asked, or before it handles a message from a shard that has
//      cut. It then records the messages from senders that had not cut, and reports again as they arrive. The peers
//      that reports name are asked in turn.
//   2. Once the reports count as many messages received as sent, none from before the cut is in flight.
//   3. CutRequest with `is_complete` -> PartReport. Each shard that has a state stores it.
//
// Meanwhile, InputsRequest -> InputsReport stores the inputs of the catalog shards that need it. A round is soft state.
// It fails if a shard's primary crashes before the shard has stored its part, or if it changes before step 2. After
// that, the former primary stores the part (checkpoint/detached_parts.h). In an *urgent* round, the planned moves that
// would fail it wait.
#pragma once

#include "catalog/checkpoints/checkpoint_state.h"

namespace neap {

class CheckpointRound {
 public:
  CheckpointRound(const CheckpointServices& services, const AttemptId& attempt, CutId cut,
                  const ShardCounts& base_counts, bool is_urgent,
                  std::function<void(ShardId, const PartReport&)> on_recovered);

  /// A round with no cut, which stores only inputs.
  CheckpointRound(const CheckpointServices& services, const AttemptId& attempt, uint64_t number)
      : services_(services),
        attempt_(attempt),
        cut_{number, false},
        is_urgent_(false),
        is_cut_complete_(true),
        has_cut_(false) {}

  void add_participant(ShardId shard);
  /// Notes that `shard` may have been sent a message after the cut.
  void add_receiver(ShardId shard);
  void add_input_shard(ShardId shard);
  void handle_report(ShardId sender, const CutReport& report);
  void handle_report(ShardId sender, const PartReport& report);
  void handle_report(ShardId sender, const InputsReport& report);
  void handle_view_change();
  void make_urgent();
  /// To be called when the round fails. The moves that wait for it would otherwise wait for the next round too.
  void release_moves();

  CutId get_cut() const { return cut_; }
  TimePoint get_start_time() const { return start_time_; }
  bool is_urgent() const { return is_urgent_; }
  /// Returns whether the parts are being stored, and have taken long enough for the round to become urgent.
  bool is_slow() const {
    return is_cut_complete_ && services_.get_time() - start_time_ >= services_.get_intervals().urgency_delay;
  }
  bool has_cut() const { return has_cut_; }
  bool has_failed() const { return has_failed_; }
  bool is_finished() const { return is_cut_complete_ && awaited_epochs_.empty(); }

  // The results, once is_finished().
  const AttemptTotals& get_totals() const { return counts_.totals; }
  const std::map<ShardId, StoredObject>& get_parts() const { return parts_; }
  uint64_t get_part_bytes() const { return part_bytes_; }
  /// A shard with no inputs has an empty value. An unavailable one is missing.
  const std::map<ShardId, std::optional<StoredObject>>& get_inputs() const { return inputs_; }
  /// Returns the shards that had no state at the cut, and to which no report has named a later message.
  std::map<ShardId, ShardCounts> list_empty_shards() const;

 private:
  void send_request(ShardId shard);
  void release_move(ShardId shard);
  void complete_cut();
  /// Asks the former primary of `shard` for its part, if the shard has moved.
  void recover_part(ShardId shard);

  CheckpointServices services_;
  AttemptId attempt_;
  CutId cut_;
  bool is_urgent_;
  ShardCounts counts_;  ///< Includes `reports_` once the cut is complete.
  TimePoint start_time_ = services_.get_time();
  /// The epoch of each awaited shard when it was last asked. A new primary has forgotten the request.
  std::map<ShardId, uint64_t> awaited_epochs_;
  std::map<ShardId, CutReport> reports_;
  std::map<ShardId, SiteId> cut_sites_;  ///< The primaries that have sent `reports_`, until they are asked.
  std::map<ShardId, CheckpointStore::Handle> recoveries_;
  std::set<ShardId> failed_shards_;                               ///< Their present primaries lack the part.
  std::function<void(ShardId, const PartReport&)> on_recovered_;  ///< It calls handle_report().
  std::set<ShardId> receivers_;
  std::map<ShardId, StoredObject> parts_;
  std::map<ShardId, std::optional<StoredObject>> inputs_;
  uint64_t part_bytes_ = 0;
  size_t participant_count_ = 0;
  bool is_cut_complete_ = false;
  bool has_cut_ = true;
  bool has_failed_ = false;
};

}  // namespace neap
