// One shard's side of the cuts of an attempt; catalog/checkpoints/checkpoint_round.h describes the protocol.
//
// A shard cuts at the end of a batch, when its records are the attempt's whole state. It retains them by reference, so
// nothing is copied and tasks keep running. The same batch starts a lineage flush, which gives the backup the very
// bodies that the part holds. A marker waits in its channel for that batch. The upload waits for the flush, unless the
// checkpoint is urgent and the shard is being copied: the flush then queues behind all values of the shard.
//
// With an active backup, the shard reports a cut only once the tasks before it are confirmed (lineage/confirmation.h).
// So no checkpoint holds the effects of a task that only one site has run.
//
// Only the number of the last cut is replicated. After a failover, the shard reports that cut as failed. After a
// planned move, its former site still has the part (checkpoint/detached_parts.h).
#pragma once

#include "checkpoint/checkpoint_store.h"
#include "execution/attempt_link.h"
#include "execution/checkpoints/checkpoint_part.h"
#include "execution/lineage/lineage_log.h"

namespace neap {

class PartRecorder {
 public:
  /// `store` is null where no checkpoints are taken.
  PartRecorder(CheckpointStore* store, AttemptLink& link, const std::string& key_prefix)
      : store_(store), link_(link), key_prefix_(key_prefix) {}
  PartRecorder(const PartRecorder&) = delete;
  PartRecorder& operator=(const PartRecorder&) = delete;
  ~PartRecorder();

  /// Returns whether the shard has made `cut` or a later one. Otherwise the next batch makes it.
  bool request_cut(CutId cut);
  /// For an attempt that is new in the shard, whose state at `cut` was therefore empty.
  void make_empty_cut(CutId cut);
  void handle_request(const CutRequest& request);
  /// To be called with each envelope before it is handled.
  void record_envelope(ShardId sender, const AttemptEnvelope& envelope);

  bool is_cut_due() const { return due_cut_.has_value(); }
  bool is_delaying_move() const;
  /// Returns whether the next batch must include the attempt.
  bool needs_batch() const { return due_cut_ || (capture_ && capture_->awaited_generation); }
  /// To be called before the attempt's changes are collected for a batch, and after the batch is cut.
  void prepare_batch(LineageLog& lineage);
  void finish_batch(LineageLog& lineage);
  /// To be called when an active backup has confirmed tasks.
  void handle_confirmation(const LineageLog& lineage);

 private:
  struct Capture {
    ShardCounts counts;
    bool has_records = false;
    CheckpointPart part;
    uint64_t message_count = 0;
    uint64_t message_bytes = 0;
    std::set<ShardId> marked_senders;
    bool is_requested = false;
    bool is_reported = false;  ///< A report is saved, so no other primary makes this cut.
    bool is_complete = false;
    std::optional<uint64_t> awaited_generation;  ///< Until its flush is in a batch.
    bool is_flush_saved = true;
    std::optional<TaskPosition> unconfirmed_position;  ///< Of the last task before the cut, until it is confirmed.
    std::unique_ptr<checkpoint::PartUpload> upload;

    bool has_state() const { return has_records || message_count > 0; }
  };

  void start_capture(CutId cut);
  void capture_records(LineageLog& lineage);
  void schedule_report(Duration delay);
  void poll_urgency();
  void end_urgency();
  std::unique_ptr<checkpoint::PartUpload> make_upload();
  void start_upload();
  void end_capture(std::optional<StoredObject> object);

  CheckpointStore* store_;
  AttemptLink& link_;
  const std::string& key_prefix_;
  std::optional<CutId> due_cut_;
  bool is_cutting_ = false;
  std::shared_ptr<Capture> capture_;  ///< Of the link's last cut.
  MovePause move_pause_;
  Timer report_timer_{link_.get_platform().loop};
  Timer urgency_timer_{link_.get_platform().loop};
  Timer poll_timer_{link_.get_platform().loop};  ///< Runs while `urgency_timer_` does.
  Timer expiry_timer_{link_.get_platform().loop};
};

}  // namespace neap
