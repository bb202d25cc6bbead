#include "memory/body_exchange.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace neap {
namespace {

/// A long transfer must not delay batches and tokens, and a short one must not wait behind flushes.
Priority get_chunk_priority(const ChunkedBody& body) {
  return body.get_chunk_count() > 1 ? Priority::kBackground : Priority::kBulk;
}

ChunkedBody extract_slice(const ChunkedBody& whole, const BodySlice& slice) {
  return {slice.get_version(), whole.get_buffer().get_slice(slice.offset, slice.size)};
}

}  // namespace

BodyExchange::Handle::Handle(BodyExchange& exchange, const Uid& version, size_t size, Subscription subscription)
    : exchange_(exchange),
      entry_(exchange.entries_.try_emplace(version, version, size).first->second),
      subscription_(entry_.subscriptions.insert(entry_.subscriptions.end(), std::move(subscription))) {}

BodyExchange::Handle::~Handle() {
  entry_.subscriptions.erase(subscription_);
  if (entry_.subscriptions.empty()) {
    exchange_.entries_.erase(exchange_.entries_.find(entry_.body.get_version()));
  }
}

const Buffer* BodyExchange::Handle::get_body() const {
  return entry_.body.is_complete() ? &entry_.body.get_buffer() : nullptr;
}

void BodyExchange::Handle::cache_body() {
  if (entry_.body.is_complete() && std::exchange(entry_.is_uncached, false)) {
    exchange_.store_.add_unnamed_body(entry_.body.get_buffer());
  }
}

BodyExchange::BodyExchange(Platform& platform, const Membership& membership, Messenger& messenger, BodyStore& store)
    : context_{platform, membership, messenger}, store_(store) {
  messenger.set_message_handler(Service::kBody, [this](const ProcessId& sender, const Message& message) {
    handle_message(sender.site, decode<BodyMessage>(message));
  });
  messenger.add_interruption_handler([this](SiteId peer) {
    for (auto& [version, entry] : entries_) {
      if (entry.download) {
        entry.download->handle_interruption(peer);
      }
    }
  });
}

std::unique_ptr<BodyExchange::Handle> BodyExchange::offer_body(const Uid& version, Buffer body, Callback on_damaged) {
  auto handle = std::make_unique<Handle>(*this, version, body.size(), Subscription{[] {}, std::move(on_damaged)});
  if (Entry& entry = handle->entry_; !entry.body.is_complete()) {
    entry.body = ChunkedBody(version, std::move(body));
    publish_progress(entry);
  }
  return handle;
}

std::unique_ptr<BodyExchange::Handle> BodyExchange::fetch_body(const Uid& version, uint32_t size,
                                                               const BodySources& sources, ShardId owner,
                                                               Callback on_complete, Callback on_damaged,
                                                               std::optional<BodySlice> slice) {
  auto handle =
      std::make_unique<Handle>(*this, version, size, Subscription{std::move(on_complete), std::move(on_damaged)});
  request_body(handle->entry_, sources, owner, slice);
  return handle;
}

std::unique_ptr<BodyExchange::Handle> BodyExchange::fetch_cacheable_body(const Uid& version, uint32_t size,
                                                                         const Sha256Digest& digest,
                                                                         const BodySources& sources, ShardId owner,
                                                                         ShardId reader, Callback on_complete,
                                                                         Callback on_damaged) {
  auto handle =
      std::make_unique<Handle>(*this, version, size, Subscription{std::move(on_complete), std::move(on_damaged)});
  handle->entry_.digest = digest;
  handle->entry_.reader = reader;
  request_body(handle->entry_, sources, owner, std::nullopt);
  pin_body(handle->entry_);
  return handle;
}

void BodyExchange::request_body(Entry& entry, const BodySources& sources, ShardId owner,
                                const std::optional<BodySlice>& slice) {
  entry.owner = owner;
  if (entry.download) {
    entry.download->set_owner(owner);
  } else if (entry.body.is_complete()) {
    if (!entry.body.get_buffer().is_intact()) {
      report_damage(entry);  // Otherwise another shard could keep supplying the damaged body to the caller.
    }
  } else if (!entry.load) {
    entry.is_uncached = true;
    if (!entry.digest || !request_cached_body(entry, *entry.digest, sources)) {
      entry.download = std::make_unique<BodyDownload>(context_, entry.body, sources, owner, slice, entry.reader);
    }
  }
}

bool BodyExchange::request_cached_body(Entry& entry, const Sha256Digest& digest, const BodySources& sources) {
  const auto accept_body = [&entry](const std::optional<Buffer>& body) {
    const bool is_accepted = body && body->size() == entry.body.get_size();
    if (is_accepted) {
      entry.body = ChunkedBody(entry.body.get_version(), *body);
    }
    return is_accepted;
  };
  if (accept_body(store_.find_body(digest))) {
    return true;
  }
  entry.load = store_.load_body(digest, [this, &entry, sources, accept_body](const std::optional<Buffer>& body) {
    entry.load.reset();
    if (accept_body(body)) {
      publish_progress(entry);
    } else {
      entry.download =
          std::make_unique<BodyDownload>(context_, entry.body, sources, entry.owner, std::nullopt, entry.reader);
    }
  });
  return entry.load != nullptr;
}

void BodyExchange::pin_body(Entry& entry) {
  if (entry.digest && entry.body.is_complete() && std::exchange(entry.is_uncached, false)) {
    entry.pin = store_.add_body(*entry.digest, entry.body.get_buffer());
  }
}

void BodyExchange::handle_message(SiteId sender, const BodyMessage& message) {
  const ChunkId chunk = std::visit([](const auto& content) { return content.chunk; }, message);
  const auto found = entries_.find(chunk.version);
  Entry* entry = found == entries_.end() ? nullptr : &found->second;
  if (const auto* request = std::get_if<ChunkRequest>(&message)) {
    handle_request(sender, *request, entry);
  } else if (const auto* probe = std::get_if<ChunkProbe>(&message)) {
    handle_probe(sender, *probe, entry);
  } else if (entry != nullptr && entry->download) {
    std::visit(Overloaded{[&](const ChunkData& data) { handle_chunk(sender, data, *entry); },
                          [&](const ChunkMiss& /*miss*/) { entry->download->handle_miss(sender, chunk.index); },
                          [&](const ChunkRedirect& redirect) { entry->download->handle_redirect(sender, redirect); },
                          [&](const auto& /*probe_reply*/) { entry->download->handle_probe_reply(sender); }},
               message);
  }
}

void BodyExchange::handle_request(SiteId sender, const ChunkRequest& request, Entry* entry) {
  const uint32_t index = request.chunk.index;
  if (entry == nullptr && request.chunk.slice && send_slice_chunk(sender, request.chunk)) {
    return;
  }
  if (entry == nullptr || index >= entry->body.get_chunk_count()) {
    context_.send_message(sender, Priority::kControl, ChunkMiss{request.chunk});
  } else if (const ShardId holder = select_redirect(sender, request, *entry); holder != kNoShard) {
    context_.send_message(sender, Priority::kControl, ChunkRedirect{request.chunk, holder});
  } else if (entry->body.has_chunk(index)) {
    send_chunk(sender, *entry, index);
  } else {
    entry->parked_requests.emplace(index, sender);
    if (entry->download) {
      entry->download->start_download();
    }
  }
}

ShardId BodyExchange::select_redirect(SiteId sender, const ChunkRequest& request, Entry& entry) {
  auto& readers = entry.first_readers;
  const size_t index = std::ranges::find(readers, sender, &std::pair<SiteId, ShardId>::first) - readers.begin();
  if (request.first_reader == kNoShard) {
    if (index > 0 && index < readers.size()) {
      readers = {readers[index]};  // Its redirect has failed, so the earlier readers have probably ended.
    }
    return kNoShard;
  }
  if (index == readers.size()) {
    readers.emplace_back();
  }
  readers[index] = {sender, request.first_reader};
  return index == 0 ? kNoShard : readers[(index - 1) / 2].second;
}

void BodyExchange::handle_probe(SiteId sender, const ChunkProbe& probe, Entry* entry) {
  context_.send_message(sender, Priority::kControl, ChunkProbeReply{probe.chunk});
  if (entry == nullptr) {
    context_.send_message(sender, probe.chunk.slice ? Priority::kBackground : Priority::kControl,
                          ChunkMiss{probe.chunk});
    return;
  }
  // Shards move between sites, and those of one site share a download. So two sites may wait for each other.
  if (entry->download && entry->download->get_rank() >= probe.rank) {
    entry->parked_requests.erase({probe.chunk.index, sender});
  }
  if (!entry->parked_requests.contains({probe.chunk.index, sender})) {
    context_.send_message(sender, get_chunk_priority(entry->body), ChunkMiss{probe.chunk});
  }
}

void BodyExchange::handle_chunk(SiteId sender, const ChunkData& chunk, Entry& entry) {
  const uint32_t index = chunk.chunk.index;
  if (entry.body.has_chunk(index)) {
    return;
  }
  if (!entry.body.add_chunk(chunk)) {
    context_.platform.logger.warn("site {:016x} sent a corrupt chunk {} of body {}", sender, index,
                                  format_uid(chunk.chunk.version));
    entry.download->handle_corrupt_chunk(sender, index);
    return;
  }
  context_.platform.reach_fault_point(entry.body.is_complete() ? "body.received" : "body.chunk_received");
  entry.download->handle_chunk(index);
  publish_progress(entry);
}

void BodyExchange::send_chunk(SiteId receiver, Entry& entry, uint32_t index) const {
  send_chunk(receiver, entry, entry.body.read_chunk(index), get_chunk_priority(entry.body));
}

bool BodyExchange::send_slice_chunk(SiteId receiver, const ChunkId& chunk) {
  const BodySlice& slice = chunk.slice.value();
  const auto whole = entries_.find(slice.whole_version);
  if (whole == entries_.end() || !whole->second.body.is_complete() ||
      size_t{slice.offset} + slice.size > whole->second.body.get_buffer().size() ||
      chunk.index * ChunkedBody::kChunkBytes >= slice.size) {
    return false;
  }
  ChunkedBody body = extract_slice(whole->second.body, slice);
  send_chunk(receiver, whole->second, body.read_chunk(chunk.index), get_chunk_priority(body));
  return true;
}

void BodyExchange::complete_slices(const ChunkedBody& whole) {
  const Uid& version = whole.get_version();
  for (auto next = entries_.lower_bound({version.high, 0}); next != entries_.end() && next->first.high == version.high;
       ++next) {
    Entry& entry = next->second;
    if (const auto slice = entry.download ? entry.download->get_slice() : std::nullopt;
        slice && slice->whole_version == version) {
      entry.body = extract_slice(whole, *slice);
      publish_progress(entry);
    }
  }
}

void BodyExchange::send_chunk(SiteId receiver, Entry& entry, const ChunkData& chunk, Priority priority) const {
  if (chunk.data.is_intact()) {
    // The requester's window bounds the chunks, and a ChunkMiss must not overtake one. So they do not wait.
    context_.messenger.record_transfer(TransferDirection::kOutgoing, TransferClass::kAwaited, chunk.data.size());
    context_.send_message(receiver, priority, chunk);
  } else {
    context_.send_message(receiver, Priority::kControl, ChunkMiss{chunk.chunk});
    report_damage(entry);
  }
}

void BodyExchange::report_damage(Entry& entry) {
  for (Subscription& subscription : entry.subscriptions) {
    subscription.on_damaged();
  }
}

void BodyExchange::publish_progress(Entry& entry) {
  std::erase_if(entry.parked_requests, [&](const std::pair<uint32_t, SiteId>& request) {
    const auto [index, requester] = request;
    if (entry.body.has_chunk(index)) {
      send_chunk(requester, entry, index);
    }
    return entry.body.has_chunk(index);
  });
  if (entry.body.is_complete()) {
    entry.download.reset();
    entry.load.reset();
    pin_body(entry);
    for (Subscription& subscription : entry.subscriptions) {
      subscription.on_complete();
    }
    complete_slices(entry.body);  // If the owner has moved to this site, their downloads have no source.
  }
}

}  // namespace neap
