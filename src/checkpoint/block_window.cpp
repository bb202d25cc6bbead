#include "checkpoint/block_window.h"

#include "base/assert.h"
#include "checkpoint/transfer.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(500);
constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

BlockWindow::BlockWindow(SiteContext& context) : context_(context), tick_timer_(context.platform.loop) {}

BlockWindow::RequestHandle BlockWindow::request_block(const BlockTransferKey& key) {
  const auto [entry, is_new] = requests_.try_emplace(key);
  RequestHandle handle = entry->second.handle.lock();
  if (!handle) {
    entry->second.handle = handle = std::make_shared<bool>();
  }
  if (is_new) {
    queued_requests_.push_back(entry);
    send_requests();
    schedule_tick();
  }
  return handle;
}

void BlockWindow::send_requests() {
  const SiteId local_site = context_.membership.get_local_process().site;
  queued_requests_.remove_if([&](Requests::iterator entry) {
    auto& [key, request] = *entry;
    if (request.handle.expired()) {
      requests_.erase(entry);
      return true;
    }
    if (key.peer != local_site) {
      if (total_requested_bytes_ >= context_.platform.limits->max_requested_block_bytes &&
          requested_bytes_.contains(key.peer)) {
        return false;
      }
      requested_bytes_[key.peer] += key.block.byte_count;
      total_requested_bytes_ += key.block.byte_count;
    }
    request.state = Request::State::kSent;
    request.number = ++last_request_number_;
    request.probe_time = context_.platform.loop.get_time() + kProbeInterval;
    context_.send_payload(key.peer, key.program, BlockRequest{key.block});
    return true;
  });
}

void BlockWindow::release_bytes(const BlockTransferKey& key) {
  if (const auto entry = requested_bytes_.find(key.peer); entry != requested_bytes_.end()) {
    NEAP_ASSERT(key.block.byte_count <= entry->second && entry->second <= total_requested_bytes_);
    total_requested_bytes_ -= key.block.byte_count;
    entry->second -= key.block.byte_count;
    if (entry->second == 0) {
      requested_bytes_.erase(entry);
    }
  }
}

void BlockWindow::handle_reply(const BlockTransferKey& key) {
  if (const auto entry = requests_.find(key);
      entry != requests_.end() && entry->second.state == Request::State::kSent) {
    release_bytes(key);
    requests_.erase(entry);
    send_requests();
  }
}

void BlockWindow::handle_unqueued_block(const BlockTransferKey& key, uint64_t request_number) {
  if (const auto entry = requests_.find(key); entry != requests_.end() &&
                                              entry->second.state == Request::State::kSent &&
                                              (request_number == 0 || request_number == entry->second.number)) {
    release_bytes(key);
    entry->second.state = Request::State::kDeferred;
    send_requests();
  }
}

void BlockWindow::schedule_tick() {
  if (!requests_.empty() && !tick_timer_.is_pending()) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
}

void BlockWindow::handle_tick() {
  const TimePoint now = context_.platform.loop.get_time();
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto entry = next++;
    auto& [key, request] = *entry;
    if (request.state != Request::State::kSent) {
      if (std::exchange(request.state, Request::State::kQueued) == Request::State::kDeferred) {
        queued_requests_.push_back(entry);
      }
    } else if (!context_.membership.get_view().is_site_live(key.peer)) {
      release_bytes(key);
      requests_.erase(entry);
    } else if (now >= request.probe_time) {
      request.probe_time = now + kProbeInterval;
      context_.send_payload(key.peer, key.program, BlockProbe{key.block, request.number});
    }
  }
  send_requests();
  schedule_tick();
}

}  // namespace neap::checkpoint
