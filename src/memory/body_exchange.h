// Transfers the bodies of large read copies between sites, outside the replicated channels.
//
// The owner's grant names a body by its random version and suggests an earlier holder as the source, so the holders of
// a popular item form a binary tree. A site requests a window of chunks and serves each chunk as soon as it has it,
// which pipelines the levels of the tree. If the source stalls or has no such body, the site turns to the owner, which
// keeps the body until the copy is released. All of this is soft state: after a failover the body is fetched again.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <variant>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap {

class BodyExchange {
  struct Entry;

 public:
  /// Keeps a body available to other sites, and its download going. It must not outlive the exchange.
  class Handle {
   public:
    Handle(BodyExchange& exchange, const Uid& version, Callback on_complete);
    Handle(const Handle&) = delete;
    Handle& operator=(const Handle&) = delete;
    ~Handle();

    /// Returns null until the download is complete.
    const Buffer* get_body() const;

   private:
    friend BodyExchange;

    BodyExchange& exchange_;
    Entry& entry_;
    std::list<Callback>::iterator subscription_;
  };

  BodyExchange(Platform& platform, const Membership& membership, Messenger& messenger);

  std::unique_ptr<Handle> offer_body(const Uid& version, Buffer body);
  /// `on_complete` must not destroy any handle. It is not called if the body is already here.
  std::unique_ptr<Handle> fetch_body(const Uid& version, uint32_t size, ShardId source, ShardId owner,
                                     Callback on_complete);

  struct ChunkRequest {
    Uid version;
    uint32_t offset = 0;
  };

  /// An empty `data` means that the site has no such body.
  struct ChunkReply {
    Uid version;
    uint32_t offset = 0;
    Buffer data;
  };

  using BodyMessage = std::variant<ChunkRequest, ChunkReply>;

 private:
  struct Entry {
    Entry(EventLoop& loop, const Uid& body_version) : version(body_version), timer(loop) {}

    bool is_complete() const { return size > 0 && received_bytes == size; }

    Uid version;
    Buffer body;
    uint32_t size = 0;
    uint32_t received_bytes = 0;
    uint32_t requested_bytes = 0;
    ShardId source = kNoShard;
    ShardId owner = kNoShard;
    SiteId source_site = kNoSite;  ///< Where the outstanding requests went.
    uint32_t retry_count = 0;      ///< Since the last chunk arrived.
    Timer timer;
    std::list<Callback> subscriptions;
    std::set<std::pair<uint32_t, SiteId>> parked_requests;  ///< Offsets that other sites wait for.
  };

  void handle_request(SiteId sender, const ChunkRequest& request);
  void handle_reply(SiteId sender, const ChunkReply& reply);
  void request_chunks(Entry& entry);
  void restart_download(Entry& entry, bool is_source_abandoned);
  void publish_progress(Entry& entry);
  void send_chunk(SiteId receiver, const Entry& entry, uint32_t offset);

  Platform& platform_;
  const Membership& membership_;
  Messenger& messenger_;
  std::map<Uid, Entry> entries_;
};

}  // namespace neap
