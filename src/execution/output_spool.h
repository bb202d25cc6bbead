// Takes the output of one attempt's tasks in one work shard to the catalog; see program/result_block.h.
//
// The first values, and all short ones, go to the catalog shard in the message itself. Any other value is first a
// record of the work shard, saved with the task that emitted it. Once its block is synced on three sites, one batch
// erases the record and sends the index entry. So a value is in exactly one of the two at every cut and failover.
#pragma once

#include <list>

#include "checkpoint/checkpoint_store.h"
#include "execution/attempt_link.h"

namespace neap {

class OutputSpool {
 public:
  /// The values of one task, or some of them.
  struct Part {
    std::vector<OutputValue> values;
    Buffer bytes;
  };

  /// `store` is null where no checkpoints are taken. `on_change` is called when some values have left the spool.
  OutputSpool(CheckpointStore* store, AttemptLink& link, const std::string& key_prefix, const RecordMap& records,
              Callback on_change);
  OutputSpool(const OutputSpool&) = delete;
  OutputSpool& operator=(const OutputSpool&) = delete;
  ~OutputSpool() { link_.set_output_spool(nullptr); }

  void add_outputs(const Frame& frame, std::span<TaskOutput> outputs);
  /// Stores the values without waiting for further ones.
  void handle_empty_shard();

  bool is_empty() const { return byte_count_ == 0; }
  /// Returns whether the attempt must start no task.
  bool is_full() const;
  void describe_uploads(std::vector<std::string>& details) const;

  bool has_changes() const { return !mutations_.empty(); }
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  using Parts = std::map<uint64_t, Part>;  ///< By sequence number.

  struct Upload {
    Parts parts;
    CheckpointStore::Handle handle;
  };

  void add_part(std::vector<OutputValue> values);
  void start_uploads();
  /// Sends the values of `parts` themselves if `block` is empty.
  void send_parts(Parts parts, std::optional<StoredObject> block);
  void send_values(std::vector<OutputValue> values, std::optional<StoredObject> block = std::nullopt);

  CheckpointStore* store_;
  AttemptLink& link_;
  std::string key_prefix_;
  Callback on_change_;
  std::vector<Mutation> mutations_;
  Parts waiting_parts_;
  std::list<Upload> uploads_;
  uint64_t next_sequence_number_ = 0;
  uint64_t saved_part_end_ = 0;  ///< The backup has the parts before this one, and so writes its copy from memory.
  uint64_t due_part_end_ = 0;    ///< The parts before this one wait for no further values.
  uint64_t byte_count_ = 0;
  uint64_t emitted_bytes_ = 0;  ///< Of the values that are long enough for a block. Not replicated.
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  Timer delay_timer_{link_.get_platform().loop};
  Timer start_timer_{link_.get_platform().loop};
};

}  // namespace neap
