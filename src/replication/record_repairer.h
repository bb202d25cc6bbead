// Replaces the records of a replica whose values are damaged in memory or in the spill file, one at a time.
//
// A durable replica reads the record from its disk, which is fail-stop and accepts no damaged value. A recomputable one
// sends a ValueRequest to the other replica or to the lender, with the timeout of value_fetcher.h. A version names one
// value for ever, so the copy's position does not change.
#pragma once

#include <map>

#include "replication/replica_store.h"
#include "replication/retry_timer.h"
#include "replication/shard_context.h"

namespace neap::replication {

class RecordRepairer {
 public:
  /// In ascending order of severity.
  enum class Loss : uint8_t { kNone, kUnsavedRecord, kSavedRecord };

  /// `on_idle` must not destroy the repairer.
  RecordRepairer(ShardContext& context, ReplicaStore& store, Callback on_idle);

  /// The repair starts from the event loop.
  void add_damaged_record(const std::string& key, uint64_t version);
  bool is_idle() const { return damaged_records_.empty(); }
  /// Returns the worst kind of record that could not be repaired since the last call.
  Loss take_loss() { return std::exchange(loss_, Loss::kNone); }

  /// Call it after each view and each completed disk write.
  void schedule_repair();
  void handle_reply(const ValueReply& reply);

 private:
  struct DamagedRecord {
    uint64_t version = 0;
    uint64_t write_count = 0;  ///< The disk has the record once it has synced this many writes.
  };

  void repair_records();
  /// Returns the first of `damaged_records_`, or null if a batch has replaced it.
  const Record* find_first_record() const;
  void read_first_record();
  SiteId select_source(const std::string& key, const Record& record) const;
  /// Removes the first of `damaged_records_`. `value` is null if `source` has no intact copy.
  void finish_first_record(const Message* value, std::string_view source);

  ShardContext& context_;
  ReplicaStore& store_;
  Callback on_idle_;
  std::map<std::string, DamagedRecord> damaged_records_;
  Loss loss_ = Loss::kNone;
  /// Of the unanswered request for the first record; otherwise kNoSite.
  SiteId source_site_ = kNoSite;
  uint64_t request_id_ = 0;
  std::shared_ptr<bool> disk_read_token_;  ///< Set while a record is being read from the disk.
  Timer repair_timer_{context_.get_platform().loop};
  RetryTimer probe_timer_;
};

}  // namespace neap::replication
