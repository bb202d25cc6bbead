// Loads a work shard's parts of checkpoints for the attempts that resume from them.
//
// A part is fetched and staged on the backup in the background, and then reported as loaded. Once all shards have
// reported, the catalog shard resumes the attempt. A message from a peer proves that too, and may come first.
//
// Only the request is replicated. After a failover the part is loaded again, and the attempt's messages wait meanwhile.
#pragma once

#include "checkpoint/checkpoint_store.h"
#include "execution/checkpoints/checkpoint_part.h"
#include "execution/shard_attempt.h"
#include "program/record_journal.h"

namespace neap {

class PartLoader {
 public:
  using AttemptFactory = std::function<ShardAttempt&(const AttemptId& id, const RecordMap& records)>;

  PartLoader(CheckpointStore* store, MemoryServices& services, Shard& shard, RecordJournal& journal,
             const RecordMap& records, AttemptFactory add_attempt);

  bool has_attempt(const AttemptId& id) const { return loads_.contains(id); }
  std::vector<AttemptId> list_attempts() const;
  void handle_request(const PartLoadRequest& request);
  /// Creates the attempt now if its part is loaded, and otherwise later. Does nothing unless has_attempt(`id`).
  void resume_attempt(const AttemptId& id);
  void cancel_attempt(const AttemptId& id);
  /// To be called when the journal's changes are collected.
  void release_staged_changes() { uncollected_changes_.clear(); }

 private:
  struct Load {
    PartLoadRequest request;
    CheckpointStore::Handle download;
    std::vector<Mutation> records;
    std::vector<CheckpointPart::ChannelMessage> messages;
    std::unique_ptr<StagedChanges> staged_changes;
    bool is_loaded = false;
  };

  void start_load(const PartLoadRequest& request);
  void stage_part(Load& load, CheckpointPart part);
  void report_load(const AttemptId& id, bool is_loaded);

  CheckpointStore* store_;
  MemoryServices& services_;
  Shard& shard_;
  RecordJournal& journal_;
  AttemptFactory add_attempt_;
  std::map<AttemptId, Load> loads_;
  std::vector<std::unique_ptr<StagedChanges>> uncollected_changes_;
};

}  // namespace neap
