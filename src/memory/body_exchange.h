// Transfers the bodies of large read copies between sites, outside the replicated channels.
//
// A grant names a body by its random version, and suggests earlier holders as its sources (body_sources.h).
//
//   ChunkRequest -> ChunkData        At once, or when the source has the chunk itself. That pipelines the holders.
//                -> ChunkMiss        The source has no such body, or its chunk is damaged.
//                -> ChunkRedirect    The first readers of programs that share a body form a tree of their own.
//   ChunkProbe   -> ChunkProbeReply  For a slow request. It overtakes queued chunks, so only a dead source is silent.
//                   and ChunkMiss    Unless the request still waits. It follows queued chunks, so it proves a loss.
//
// A slice of a body is served by the sites that have the same slice or the whole body.
//
// A chunk is therefore requested again when it is lost, and never because it is slow. A download whose suggested
// sources all fail turns to the owner. All of this is soft state: after a failover the body is fetched again.
//
// A body whose grant has a digest comes from the site's BodyStore if that has it, and is added to the store otherwise.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>

#include "memory/body_download.h"
#include "store/body_store.h"

namespace neap {

class BodyExchange {
  struct Entry;
  struct Subscription {
    Callback on_complete;
    Callback on_damaged;
  };

 public:
  /// Keeps a body available to other sites, and its download going. It must not outlive the exchange.
  class Handle {
   public:
    Handle(BodyExchange& exchange, const Uid& version, size_t size, Subscription subscription);
    Handle(const Handle&) = delete;
    Handle& operator=(const Handle&) = delete;
    ~Handle();

    /// Returns null until the download is complete.
    const Buffer* get_body() const;
    /// Adds a fetched body to the BodyStore although its digest was not known.
    void cache_body();

   private:
    friend BodyExchange;

    BodyExchange& exchange_;
    Entry& entry_;
    std::list<Subscription>::iterator subscription_;
  };

  BodyExchange(Platform& platform, const Membership& membership, Messenger& messenger, BodyStore& store);

  /// `on_damaged` reports a checksum mismatch in the body, which all its handles share. It must not destroy any.
  std::unique_ptr<Handle> offer_body(const Uid& version, Buffer body, Callback on_damaged);
  /// `on_complete` must not destroy any handle. It is not called if the body is already here. With `slice`, `version`
  /// and `size` are the slice's, and has_body() must be false for the whole.
  std::unique_ptr<Handle> fetch_body(const Uid& version, uint32_t size, const BodySources& sources, ShardId owner,
                                     Callback on_complete, Callback on_damaged,
                                     std::optional<BodySlice> slice = std::nullopt);
  /// As fetch_body(), for a whole body with `digest`. For `reader`, see BodyDownload.
  std::unique_ptr<Handle> fetch_cacheable_body(const Uid& version, uint32_t size, const Sha256Digest& digest,
                                               const BodySources& sources, ShardId owner, ShardId reader,
                                               Callback on_complete, Callback on_damaged);
  /// Returns whether the body is on this site, or on its way.
  bool has_body(const Uid& version) const { return entries_.contains(version); }
  /// Returns null unless the whole body is on this site.
  const Buffer* find_body(const Uid& version) const {
    const auto entry = entries_.find(version);
    return entry != entries_.end() && entry->second.body.is_complete() ? &entry->second.body.get_buffer() : nullptr;
  }

 private:
  struct Entry {
    Entry(const Uid& version, size_t size) : body(version, size) {}

    ChunkedBody body;
    std::unique_ptr<BodyDownload> download;  ///< Null once the body is complete.
    BodyStore::Handle load;                  ///< Replaces `download` while the store reads the body.
    ShardId owner = kNoShard;                ///< For the download, if that read fails.
    std::optional<Sha256Digest> digest;
    bool is_uncached = false;  ///< The body was requested, not offered, and the store has not got it yet.
    BodyStore::Handle pin;
    ShardId reader = kNoShard;
    /// At the owner: the sites and shards of ChunkRequest::first_reader, as a binary tree in breadth-first order.
    std::vector<std::pair<SiteId, ShardId>> first_readers;
    std::list<Subscription> subscriptions;
    std::set<std::pair<uint32_t, SiteId>> parked_requests;  ///< The indexes of chunks that other sites wait for.
  };

  /// Does nothing if the body is here or on its way, except to verify it or to update its owner.
  void request_body(Entry& entry, const BodySources& sources, ShardId owner, const std::optional<BodySlice>& slice);
  /// Returns whether the store has supplied the body, or is reading it.
  bool request_cached_body(Entry& entry, const Sha256Digest& digest, const BodySources& sources);
  void pin_body(Entry& entry);
  void handle_message(SiteId sender, const BodyMessage& message);
  /// `entry` is null if there is no such body.
  void handle_request(SiteId sender, const ChunkRequest& request, Entry* entry);
  /// Returns the shard from which `sender` should fetch the body instead, or kNoShard.
  static ShardId select_redirect(SiteId sender, const ChunkRequest& request, Entry& entry);
  void handle_probe(SiteId sender, const ChunkProbe& probe, Entry* entry);
  void handle_chunk(SiteId sender, const ChunkData& chunk, Entry& entry);
  /// `chunk` is a part of the body of `entry`.
  void send_chunk(SiteId receiver, Entry& entry, const ChunkData& chunk, Priority priority) const;
  void send_chunk(SiteId receiver, Entry& entry, uint32_t index) const;
  /// Returns false unless the whole body of the requested slice is here.
  bool send_slice_chunk(SiteId receiver, const ChunkId& chunk);
  void complete_slices(const ChunkedBody& whole);
  static void report_damage(Entry& entry);
  void publish_progress(Entry& entry);

  BodyExchangeContext context_;
  BodyStore& store_;
  std::map<Uid, Entry> entries_;
};

}  // namespace neap
