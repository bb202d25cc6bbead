#include "memory/body_download.h"

#include "base/codec.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// The downloads of a site share this many outstanding chunks, but each has at least one.
constexpr size_t kSiteWindowChunkCount = 6;
constexpr Duration kProbeInterval = 200ms;
/// A site that receives fewer chunks in a probe interval, about 170 Mbit/s, may be below a slow holder.
constexpr uint64_t kMinChunksPerProbeInterval = 16;
constexpr uint32_t kMaxUnansweredProbeCount = 2;
/// A holder's own grant may still be in flight, so each holder is tried a few times before the owner is asked.
constexpr Duration kMissDelay = 2ms;
constexpr uint32_t kMaxHolderMissCount = 4;
constexpr uint32_t kMaxMissDoublingCount = 8;
constexpr Duration kAbandonmentTime = 1min;
constexpr uint64_t kMaxOwnerSliceBytes = uint64_t{2} << 20U;

}  // namespace

void BodyExchangeContext::send_message(SiteId receiver, Priority priority, const BodyMessage& message) const {
  messenger.send_message(receiver, Service::kBody, priority, encode(message));
}

BodyDownload::BodyDownload(BodyExchangeContext& context, const ChunkedBody& body, const BodySources& sources,
                           ShardId owner, std::optional<BodySlice> slice, ShardId reader)
    : context_(context),
      loop_(context.platform.loop),
      body_(body),
      slice_(slice),
      rank_(sources.rank),
      owner_{owner},
      probed_chunk_count_(context.received_chunk_count),
      retry_timer_(loop_),
      probe_timer_(loop_) {
  // Earlier holders may have other slices. So they get one try, and none while the owner's link can serve them all.
  const bool uses_holders = !slice || uint64_t{rank_} * slice->size > kMaxOwnerSliceBytes;
  for (const ShardId shard : sources.shards) {
    // The whole distribution waits for the first copy that leaves the owner's site.
    if (uses_holders && shard != owner && find_site(shard) != find_site(owner)) {
      holders_.push_back({shard, slice ? kMaxHolderMissCount : 0});
    }
  }
  // A smaller body takes less time than the connection to another site.
  if (holders_.empty() && body.get_chunk_count() > 1) {
    first_reader_ = reader;
  }
  // All downloads share one queue, since their sources change.
  reservation_ = context_.messenger.schedule_transfer({TransferDirection::kIncoming, TransferClass::kAwaited, kNoSite,
                                                       std::min<size_t>(body.get_size(), ChunkedBody::kChunkBytes)},
                                                      [this] { start_download(); });
  // An input spreads along a tree of its readers, which a queued download would hold up.
  if (owner <= kCatalogShardCount) {
    start_download();
  }
  request_chunks();
}

BodyDownload::~BodyDownload() { context_.download_count -= is_started_ ? 1 : 0; }

void BodyDownload::start_download() {
  if (std::exchange(is_started_, true)) {
    return;
  }
  ++context_.download_count;
  probed_chunk_count_ = context_.received_chunk_count;
  retry_timer_.start({}, [this] { request_chunks(); });
  probe_timer_.start(kProbeInterval, [this] { probe_slow_requests(); });
}

void BodyDownload::handle_chunk(uint32_t index) {
  ++context_.received_chunk_count;
  if (index > 0) {
    context_.messenger.record_transfer(TransferDirection::kIncoming, TransferClass::kAwaited, ChunkedBody::kChunkBytes);
  }
  has_recent_chunk_ = true;
  first_reader_ = kNoShard;
  if (const auto request = requests_.find(index); request != requests_.end()) {
    request->second.source->miss_count = 0;
    requests_.erase(request);
  }
  request_chunks();
}

void BodyDownload::handle_corrupt_chunk(SiteId sender, uint32_t index) {
  if (const auto request = requests_.find(index); request != requests_.end() && request->second.site == sender) {
    fail_request(request, true);
    request_chunks();
  }
}

void BodyDownload::handle_miss(SiteId sender, uint32_t index) {
  if (const auto request = requests_.find(index); request != requests_.end() && request->second.site == sender) {
    if (request->second.stage == Request::Stage::kWithdrawn) {
      requests_.erase(request);
      context_.platform.reach_fault_point("body.request_withdrawn");
    } else {
      fail_request(request, request->second.stage == Request::Stage::kProbed);
    }
    request_chunks();
  }
}

void BodyDownload::handle_redirect(SiteId sender, const ChunkRedirect& redirect) {
  const auto request = requests_.find(redirect.chunk.index);
  if (request == requests_.end() || request->second.site != sender) {
    return;
  }
  requests_.erase(request);
  if (std::exchange(first_reader_, kNoShard) != kNoShard) {
    // Its program may have ended, so it gets one try.
    holders_.push_back({redirect.holder, kMaxHolderMissCount});
    context_.platform.reach_fault_point("body.redirected");
  }
  request_chunks();
}

void BodyDownload::handle_probe_reply(SiteId sender) {
  for (auto& [index, request] : requests_) {
    if (request.site == sender) {
      request.unanswered_probe_count = 0;
    }
  }
}

void BodyDownload::handle_interruption(SiteId peer) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    if (const auto request = next++; request->second.site == peer) {
      fail_request(request, false);
    }
  }
  request_chunks();
}

void BodyDownload::request_chunks() {
  if (!is_started_) {
    return;
  }
  while (body_.has_chunk(first_missing_index_)) {
    ++first_missing_index_;
  }
  const size_t window_count = std::max<size_t>(kSiteWindowChunkCount / context_.download_count, 1);
  for (uint32_t index = first_missing_index_; index < body_.get_chunk_count() && requests_.size() < window_count;
       ++index) {
    if (body_.has_chunk(index) || requests_.contains(index)) {
      continue;
    }
    Source* source = select_source();
    if (source == nullptr) {
      TimePoint retry_time = owner_.retry_time > loop_.get_time() ? owner_.retry_time : TimePoint::max();
      for (const Source& holder : holders_) {
        retry_time = std::min(retry_time, holder.retry_time);
      }
      retry_timer_.start(retry_time - loop_.get_time(), [this] { request_chunks(); });
      return;
    }
    const SiteId site = find_site(source->shard);
    requests_[index] = {source, site, loop_.get_time()};
    context_.send_message(site, Priority::kControl, ChunkRequest{{body_.get_version(), index, slice_}, first_reader_});
  }
}

BodyDownload::Source* BodyDownload::select_source() {
  for (Source& holder : holders_) {
    if (check_source(holder)) {
      return &holder;
    }
  }
  const auto has_failed = [](const Source& holder) { return holder.miss_count > kMaxHolderMissCount; };
  return std::ranges::all_of(holders_, has_failed) && check_source(owner_) ? &owner_ : nullptr;
}

bool BodyDownload::check_source(Source& source) {
  if (source.retry_time > loop_.get_time()) {
    return false;
  }
  if (find_site(source.shard) == kNoSite) {
    record_miss(source, false);  // The view may be behind.
    return false;
  }
  return true;
}

SiteId BodyDownload::find_site(ShardId shard) const {
  const View& view = context_.membership.get_view();
  const auto config = view.shards.find(shard);
  const SiteId site = config == view.shards.end() ? kNoSite : config->second.primary.site;
  return site != context_.membership.get_local_process().site && view.is_site_live(site) ? site : kNoSite;
}

void BodyDownload::record_miss(Source& source, bool is_abandoned) {
  // The owner keeps the body until the copy is released, so it is never abandoned.
  if (is_abandoned && &source != &owner_) {
    source.miss_count = kMaxHolderMissCount + 1;
    source.retry_time = loop_.get_time() + kAbandonmentTime;
    context_.platform.reach_fault_point("body.source_abandoned");
  } else if (source.retry_time <= loop_.get_time()) {  // The misses of one window count once.
    source.retry_time = loop_.get_time() + kMissDelay * (1U << std::min(source.miss_count++, kMaxMissDoublingCount));
  }
}

void BodyDownload::fail_request(Requests::iterator request, bool is_source_abandoned) {
  record_miss(*request->second.source, is_source_abandoned);
  requests_.erase(request);
  context_.platform.reach_fault_point("body.retried");
}

void BodyDownload::probe_slow_requests() {
  if (!std::exchange(has_recent_chunk_, false)) {
    reservation_.reset();  // A stalled source must not delay the other downloads.
  }
  const uint64_t chunk_count = context_.received_chunk_count - probed_chunk_count_;
  probed_chunk_count_ = context_.received_chunk_count;
  // With no chunk at all, a holder further up has failed. Only its children replace it, or the tree would be skewed.
  // A dilated site is slow with any holder, and a second one would cost it a handshake.
  if (chunk_count > 0 && chunk_count < kMinChunksPerProbeInterval && holders_.size() > 1 &&
      context_.platform.time_dilation == 1) {
    holders_.splice(holders_.begin(), holders_, std::next(holders_.begin()));
  }
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto entry = next++;
    auto& [index, request] = *entry;
    if (find_site(request.source->shard) != request.site) {
      fail_request(entry, false);
    } else if (request.unanswered_probe_count >= kMaxUnansweredProbeCount && request.source != &owner_) {
      fail_request(entry, true);
    } else if (loop_.get_time() - request.send_time >= kProbeInterval) {
      const bool is_withdrawn = request.stage != Request::Stage::kSent && request.source != select_source();
      request.stage = is_withdrawn ? Request::Stage::kWithdrawn : Request::Stage::kProbed;
      request.unanswered_probe_count += context_.platform.network.is_overloaded() ? 0 : 1;
      context_.send_message(request.site, Priority::kControl,
                            ChunkProbe{{body_.get_version(), index, slice_}, is_withdrawn ? 0 : rank_});
      context_.platform.reach_fault_point("body.probed");
    }
  }
  request_chunks();
  probe_timer_.start(kProbeInterval, [this] { probe_slow_requests(); });
}

}  // namespace neap
