#pragma once

#include <list>
#include <map>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "memory/body_sources.h"
#include "memory/chunked_body.h"
#include "platform/platform.h"

namespace neap {

/// What the downloads of one site share.
struct BodyExchangeContext {
  Platform& platform;
  const Membership& membership;
  Messenger& messenger;
  size_t download_count = 0;  ///< Without the queued ones.
  uint64_t received_chunk_count = 0;

  void send_message(SiteId receiver, Priority priority, const BodyMessage& message) const;
};

/// Requests the missing chunks of one body, and replaces the sources that fail.
///
/// Downloads start in order, each when the TransferScheduler admits its first chunk. Otherwise the replies for
/// thousands of bodies would queue ahead of the site's other messages, and all would be complete only at the end.
class BodyDownload {
 public:
  /// `reader` is the local shard that needs the body, if the readers of other programs may share it.
  BodyDownload(BodyExchangeContext& context, const ChunkedBody& body, const BodySources& sources, ShardId owner,
               std::optional<BodySlice> slice, ShardId reader = kNoShard);
  BodyDownload(const BodyDownload&) = delete;
  BodyDownload& operator=(const BodyDownload&) = delete;
  ~BodyDownload();

  uint32_t get_rank() const { return rank_; }
  const std::optional<BodySlice>& get_slice() const { return slice_; }
  /// The owner of a value can change while the value does not.
  void set_owner(ShardId owner) { owner_.shard = owner; }

  /// Starts a queued download ahead of its turn.
  void start_download();
  /// The chunk has been added to the body.
  void handle_chunk(uint32_t index);
  void handle_corrupt_chunk(SiteId sender, uint32_t index);
  void handle_miss(SiteId sender, uint32_t index);
  void handle_redirect(SiteId sender, const ChunkRedirect& redirect);
  void handle_probe_reply(SiteId sender);
  void handle_interruption(SiteId peer);

 private:
  struct Source {
    ShardId shard = kNoShard;
    uint32_t miss_count = 0;  ///< Since its last chunk.
    TimePoint retry_time = TimePoint::min();
  };

  struct Request {
    enum class Stage : uint8_t { kSent, kProbed, kWithdrawn };

    Source* source = nullptr;
    SiteId site = kNoSite;
    TimePoint send_time;
    Stage stage = Stage::kSent;
    uint32_t unanswered_probe_count = 0;
  };

  using Requests = std::map<uint32_t, Request>;

  void request_chunks();
  /// Returns null if no source can be asked now.
  Source* select_source();
  bool check_source(Source& source);
  /// Returns kNoSite unless the primary of `shard` is another live site.
  SiteId find_site(ShardId shard) const;
  void record_miss(Source& source, bool is_abandoned);
  void fail_request(Requests::iterator request, bool is_source_abandoned);
  void probe_slow_requests();

  BodyExchangeContext& context_;
  EventLoop& loop_;
  const ChunkedBody& body_;
  std::optional<BodySlice> slice_;
  uint32_t rank_;
  std::list<Source> holders_;  ///< In order of preference.
  Source owner_;
  ShardId first_reader_ = kNoShard;  ///< See ChunkRequest. The first chunk or redirect clears it.
  Requests requests_;                ///< By chunk index.
  PendingSend reservation_;
  bool is_started_ = false;
  bool has_recent_chunk_ = false;
  uint32_t first_missing_index_ = 0;
  uint64_t probed_chunk_count_;  ///< The site's `received_chunk_count` when `probe_timer_` started.
  Timer retry_timer_;
  Timer probe_timer_;
};

}  // namespace neap
