// The primary's progress in copying its store to a follower that is at another position.
//
// The walk passes the records in key order. It omits the values that the follower holds, and *defers* the other values
// with attachments: it sends them as missing, and queues their attachments on the body stream. Once those are held, the
// record is sent again with its value, unless a batch has replaced it meanwhile.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "replication/body_stream.h"
#include "replication/replica_store.h"

namespace neap::replication {

class CatchUp {
 public:
  struct DeliveredRecords {
    std::vector<Change> changes;
    std::vector<BodyHandle> bodies;  ///< They keep the follower's cache until `changes` are in the log stream.
  };

  CatchUp(const ReplicaStore& store, BodySender& bodies, std::span<const uint64_t> held_versions)
      : store_(store), bodies_(bodies), held_versions_(held_versions.begin(), held_versions.end()) {}

  bool is_walking() const { return next_key_.has_value(); }
  /// Returns about kEntryBytes of further records. Requires is_walking().
  std::vector<Change> walk_records();
  /// Returns the deferred records whose attachments the follower holds by now.
  DeliveredRecords take_delivered_records();
  /// Cancels the deferred records that a batch's `change` replaces. Returns false if the walk has yet to reach its key.
  bool observe_change(const Change& change);
  /// Defers the record that an observed change puts under `key`. `bodies` are its attachments.
  void defer_record(const std::string& key, std::vector<BodyHandle> bodies) {
    unshared_records_[key] = std::move(bodies);
  }

  /// Returns whether every record that the follower still lacks is also on the store's partner.
  bool lacks_only_shared_records() const { return !is_walking() && unshared_records_.empty(); }
  bool is_finished() const { return lacks_only_shared_records() && shared_records_.empty(); }

 private:
  using DeferredRecords = absl::btree_map<std::string, std::vector<BodyHandle>>;

  std::vector<BodyHandle> queue_attachments(const Record& record);

  const ReplicaStore& store_;
  BodySender& bodies_;
  absl::flat_hash_set<uint64_t> held_versions_;
  /// The walk has passed the records before this key, or all records if it is empty.
  std::optional<std::string> next_key_ = "";
  DeferredRecords unshared_records_;
  /// These are queued at the end of the walk, behind the others.
  DeferredRecords shared_records_;
};

}  // namespace neap::replication
