// Reclaims the chunks of large values, whatever happens to the client.
//
// A client opens an upload in the catalog shard of the name, puts the chunks, and then puts the manifest, which is
// accepted only while the upload is open and closes it. When an upload expires or a manifest is replaced, that shard
// tells all catalog shards to delete the chunks. So a stored manifest never lacks a chunk. The upload of a data set
// has pins in PinnedBodies instead of chunks, and they end in the same way.
#pragma once

#include <map>

#include "base/hash.h"
#include "membership/view.h"
#include "program/record_journal.h"

namespace neap {

class UploadTable {
 public:
  UploadTable(Shard& shard, RecordJournal& journal, const RecordMap& records);

  void open_upload(const Uid& upload_id) { set_age(upload_id, {}); }
  bool is_open(const Uid& upload_id) const { return ages_.contains(upload_id); }
  /// Returns whether the upload was open.
  bool close_upload(const Uid& upload_id);
  void delete_chunks(const Uid& upload_id);
  /// Ends the uploads that are as old as `timeout`, and adds `elapsed` to the age of the others.
  void expire_uploads(Duration elapsed, Duration timeout);
  /// Ends all uploads if `history` has a new recovery, after which a stale shard may lack their chunks. Returns whether
  /// it has.
  bool handle_recoveries(const RecoveryHistory& history);

 private:
  void set_age(const Uid& upload_id, Duration age);

  Shard& shard_;
  RecordJournal& journal_;
  std::map<Uid, Duration> ages_;
  uint64_t recovery_entry_count_ = 0;  ///< Of the last RecoveryHistory.
};

}  // namespace neap
