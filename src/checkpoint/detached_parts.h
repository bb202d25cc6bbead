// Lets a checkpoint survive the planned move of one of its shards.
//
// A shard's part is in the memory of the site that was its primary at the cut. If the shard moves before the part is
// stored, the next primary reports it as failed. So the former primary *detaches* the part from the shard:
//
//   PartQuery -> PartReply   The catalog shard repeats the query, and the reply follows the upload's end. A leaver
//                            stays meanwhile.
//
// The catalog shard asks only once the cut is complete, which proves that the part lacks no message. So the query
// starts the upload if the shard had yet to learn that. A part for which nobody asks after the move is dropped.
#pragma once

#include "checkpoint/object_upload.h"

namespace neap::checkpoint {

/// The upload of one shard's part, which its PartRecorder or the DetachedParts own.
struct PartUpload {
  Uid program;
  uint64_t number = 0;
  ReplicaRange replica_range;
  Message contents;
  bool is_complete = false;  ///< The cut is known to be complete.
  bool is_urgent = false;
  ObjectUpload::Handler on_end = nullptr;
  std::unique_ptr<Transfer> transfer = nullptr;  ///< Null until it starts.
};

class DetachedParts {
 public:
  DetachedParts(SiteContext& context, std::function<void(PartUpload&)> start_upload)
      : context_(context), start_upload_(std::move(start_upload)) {}

  /// It sends nothing during the call.
  void add_part(std::unique_ptr<PartUpload> upload);
  void handle_query(SiteId sender, const Uid& program, const PartQuery& query);
  bool has_unreported_part() const;

 private:
  /// The program, the shard and the checkpoint's number.
  using Key = std::tuple<Uid, ShardId, uint64_t>;

  struct Entry {
    std::unique_ptr<PartUpload> upload;  ///< Null once `reply` is final.
    PartReply reply;
    std::optional<uint64_t> epoch;  ///< Of the shard, before its move.
    TimePoint query_time;
    SiteId last_sender = kNoSite;
    bool is_reported = false;
  };

  void send_reply(const Uid& program, Entry& entry) const;
  void start_upload(PartUpload& upload);
  void poll_parts();

  SiteContext& context_;
  std::function<void(PartUpload&)> start_upload_;
  std::map<Key, Entry> entries_;
  Timer poll_timer_{context_.platform.loop};
};

/// The catalog shard's side.
class PartRecovery final : public Transfer {
 public:
  /// The reply has no part if `site` fails or lacks it. The handler may destroy the recovery.
  using Handler = absl::AnyInvocable<void(PartReply reply)>;

  PartRecovery(SiteContext& context, const Uid& program, SiteId site, PartQuery query, Handler on_end);

  void handle_payload(SiteId sender, const Payload& payload) override;

 private:
  void send_query();
  void end_recovery(PartReply reply);

  SiteId site_;
  PartQuery query_;
  Handler on_end_;
  Timer timer_{get_platform().loop};
};

}  // namespace neap::checkpoint
