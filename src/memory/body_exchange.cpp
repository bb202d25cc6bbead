#include "memory/body_exchange.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kChunkBytes = 256U << 10U;
constexpr uint32_t kWindowBytes = 4 * kChunkBytes;
constexpr Duration kStallTimeout = 1s;
/// The source's own grant may still be in flight, so a miss is retried a few times before the owner is asked.
constexpr Duration kMissDelay = 2ms;
constexpr uint32_t kMaxSourceMissCount = 4;

}  // namespace

BodyExchange::Handle::Handle(BodyExchange& exchange, const Uid& version, Callback on_complete)
    : exchange_(exchange),
      entry_(exchange.entries_.try_emplace(version, exchange.platform_.loop, version).first->second),
      subscription_(entry_.subscriptions.insert(entry_.subscriptions.end(), std::move(on_complete))) {}

BodyExchange::Handle::~Handle() {
  entry_.subscriptions.erase(subscription_);
  if (entry_.subscriptions.empty()) {
    exchange_.entries_.erase(exchange_.entries_.find(entry_.version));
  }
}

const Buffer* BodyExchange::Handle::get_body() const { return entry_.is_complete() ? &entry_.body : nullptr; }

BodyExchange::BodyExchange(Platform& platform, const Membership& membership, Messenger& messenger)
    : platform_(platform), membership_(membership), messenger_(messenger) {
  messenger.set_message_handler(Service::kBody, [this](const ProcessId& sender, const Message& message) {
    std::visit(Overloaded{[&](const ChunkRequest& request) { handle_request(sender.site, request); },
                          [&](const ChunkReply& reply) { handle_reply(sender.site, reply); }},
               decode<BodyMessage>(message));
  });
  messenger.add_interruption_handler([this](SiteId peer) {
    for (auto& [version, entry] : entries_) {
      handle_reply(peer, {version, entry.received_bytes});
    }
  });
}

std::unique_ptr<BodyExchange::Handle> BodyExchange::offer_body(const Uid& version, Buffer body) {
  auto handle = std::make_unique<Handle>(*this, version, [] {});
  Entry& entry = handle->entry_;
  if (!entry.is_complete()) {
    entry.size = entry.received_bytes = body.size();
    entry.body = std::move(body);
    publish_progress(entry);
  }
  return handle;
}

std::unique_ptr<BodyExchange::Handle> BodyExchange::fetch_body(const Uid& version, uint32_t size, ShardId source,
                                                               ShardId owner, Callback on_complete) {
  auto handle = std::make_unique<Handle>(*this, version, std::move(on_complete));
  Entry& entry = handle->entry_;
  if (entry.size == 0) {
    entry.size = size;
    entry.source = source;
    request_chunks(entry);
  }
  entry.owner = owner;
  return handle;
}

void BodyExchange::request_chunks(Entry& entry) {
  const auto& shards = membership_.get_view().shards;
  if (const auto config = shards.find(entry.source); config != shards.end()) {
    entry.source_site = config->second.primary.site;
  }
  if (entry.source_site == kNoSite || entry.source_site == membership_.get_local_process().site) {
    // The view is behind, or the source has moved to this site, which would wait for itself.
    entry.timer.start(kMissDelay * (1U << std::min(entry.retry_count, 8U)),
                      [this, &entry] { restart_download(entry, true); });
    return;
  }
  const uint32_t window_end = std::min(entry.size, entry.received_bytes + kWindowBytes);
  for (; entry.requested_bytes < window_end; entry.requested_bytes += kChunkBytes) {
    messenger_.send_message(entry.source_site, Service::kBody, Priority::kControl,
                            encode(BodyMessage(ChunkRequest{entry.version, entry.requested_bytes})));
  }
  entry.timer.start(kStallTimeout * (1 + std::min(entry.retry_count, 3U)),
                    [this, &entry] { restart_download(entry, true); });
}

void BodyExchange::restart_download(Entry& entry, bool is_source_abandoned) {
  platform_.reach_fault_point("body.retried");
  if (++entry.retry_count > kMaxSourceMissCount || is_source_abandoned) {
    entry.source = entry.owner;
  }
  entry.source_site = kNoSite;
  entry.requested_bytes = entry.received_bytes;
  request_chunks(entry);
}

void BodyExchange::handle_request(SiteId sender, const ChunkRequest& request) {
  const auto found = entries_.find(request.version);
  if (found == entries_.end() || request.offset >= found->second.size) {
    messenger_.send_message(sender, Service::kBody, Priority::kControl,
                            encode(BodyMessage(ChunkReply{request.version, request.offset})));
  } else if (request.offset < found->second.received_bytes) {
    send_chunk(sender, found->second, request.offset);
  } else {
    found->second.parked_requests.emplace(request.offset, sender);
  }
}

void BodyExchange::send_chunk(SiteId receiver, const Entry& entry, uint32_t offset) {
  const Buffer data = entry.body.get_slice(offset, std::min(kChunkBytes, entry.received_bytes - offset));
  messenger_.send_message(receiver, Service::kBody, Priority::kBulk,
                          encode(BodyMessage(ChunkReply{entry.version, offset, data})));
}

void BodyExchange::handle_reply(SiteId sender, const ChunkReply& reply) {
  const auto found = entries_.find(reply.version);
  if (found == entries_.end() || found->second.is_complete() || reply.offset != found->second.received_bytes) {
    return;
  }
  Entry& entry = found->second;
  if (reply.data.size() != std::min(kChunkBytes, entry.size - reply.offset)) {
    if (sender == entry.source_site) {
      entry.source_site = kNoSite;
      entry.timer.start(kMissDelay * (1U << std::min(entry.retry_count, 8U)),
                        [this, &entry] { restart_download(entry, false); });
    }
    return;
  }
  if (reply.data.size() == entry.size) {
    entry.body = reply.data;
  } else {
    if (entry.body.empty()) {
      entry.body = Buffer::allocate(entry.size);
    }
    std::ranges::copy(reply.data.as_span(), entry.body.get_mutable_data() + reply.offset);
  }
  entry.received_bytes += reply.data.size();
  entry.requested_bytes = std::max(entry.requested_bytes, entry.received_bytes);
  entry.retry_count = 0;
  platform_.reach_fault_point(entry.is_complete() ? "body.received" : "body.chunk_received");
  publish_progress(entry);
}

void BodyExchange::publish_progress(Entry& entry) {
  auto& parked = entry.parked_requests;
  for (; !parked.empty() && parked.begin()->first < entry.received_bytes; parked.erase(parked.begin())) {
    send_chunk(parked.begin()->second, entry, parked.begin()->first);
  }
  if (!entry.is_complete()) {
    request_chunks(entry);
    return;
  }
  entry.timer.cancel();
  for (Callback& on_complete : entry.subscriptions) {
    on_complete();
  }
}

}  // namespace neap
