#include "checkpoint/object_download.h"

#include <ranges>

#include "parameters/checkpoints.h"

namespace neap::checkpoint {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinTimeout = 2s;
constexpr Duration kMaxTimeout = 32s;

}  // namespace

ObjectDownload::ObjectDownload(SiteContext& context, const Uid& program, StoredObject object)
    : Transfer(context, program), object_(std::move(object)), waiting_blocks_{object_.root} {
  std::ranges::stable_partition(object_.holders, [this](SiteId site) { return site == get_local_site(); });
  step_timer_.start({}, [this] { fill_window(); });
}

void ObjectDownload::share_download(std::vector<SiteId> peers, SiteId source) {
  const auto index = static_cast<size_t>(std::ranges::find(peers, get_local_site()) - peers.begin());
  const size_t count = std::max<size_t>(peers.size(), 1);
  std::ranges::stable_sort(waiting_blocks_, {},
                           [=](const BlockId& block) { return (block.hash.low % count + count - index) % count; });
  std::erase(peers, get_local_site());
  object_.holders = std::move(peers);
  object_.holders.push_back(source);
  is_shared_ = true;
  defer_local_blocks();
}

void ObjectDownload::defer_local_blocks() {
  std::ranges::stable_partition(waiting_blocks_, [this](const BlockId& block) { return !has_local_block(block); });
}

void ObjectDownload::fill_window() {
  while (!has_ended_ && !waiting_blocks_.empty() && window_bytes_ < parameters::checkpoint_download_window_bytes) {
    const BlockId block = waiting_blocks_.front();
    waiting_blocks_.pop_front();
    window_bytes_ += block.byte_count;
    if (const auto contents = take_local_block(block); contents && contents->is_intact()) {
      accept_block(block, *contents);
      continue;
    }
    const auto handle_read = [this, block](const std::optional<Buffer>& contents) {
      if (!has_ended_) {
        contents&& compute_block_id(*contents) == block ? accept_block(block, *contents) : fetch_block(block);
      }
    };
    if (!read_local_block(block, handle_read)) {
      fetch_block(block);
    }
  }
  if (window_bytes_ == 0) {
    end_download(true);
  }
}

void ObjectDownload::fetch_block(const BlockId& block) {
  if (requests_.empty()) {
    start_timeout(kMinTimeout);
  }
  request_block(block);
}

void ObjectDownload::request_block(const BlockId& block) {
  Request& request = requests_[block];
  bool may_exist = false;
  std::vector<SiteId> sources = object_.holders;
  if (is_shared_) {
    std::ranges::stable_sort(sources, {}, [this](SiteId site) {
      return std::ranges::count(std::views::values(requests_), site, &Request::source);
    });
  }
  for (const SiteId site : sources) {
    const SiteInfo* info = request.lacking_sites.contains(site) ? nullptr : get_view().find_site(site);
    if (info != nullptr && info->is_live()) {
      request.source = site;
      request.handle = get_context().block_requester.request_block({site, get_program(), block}, transfer_class_);
      return;
    }
    may_exist |= info != nullptr && !info->is_replaced;
  }
  if (const SiteId site = may_have_moved() ? find_unasked_site() : kNoSite; site != kNoSite) {
    object_.holders.insert(object_.holders.begin(), site);
    request.handle = get_context().block_requester.request_block({site, get_program(), block}, transfer_class_);
  } else if (!may_exist) {
    end_download(false);
  }
}

SiteId ObjectDownload::find_unasked_site() const {
  const std::set holders(object_.holders.begin(), object_.holders.end());
  const auto entry = std::ranges::find_if(
      get_view().sites, [&](const auto& site) { return site.second.is_live() && !holders.contains(site.first); });
  return entry == get_view().sites.end() ? kNoSite : entry->first;
}

bool ObjectDownload::is_waiting_for_source() const {
  uint64_t requested_bytes = 0;
  for (const auto& [block, request] : requests_) {
    requested_bytes += block.byte_count;
  }
  return !requests_.empty() && requested_bytes == window_bytes_;
}

bool ObjectDownload::needs_source() const {
  return !requests_.empty() || (!waiting_blocks_.empty() && !has_local_block(waiting_blocks_.front()));
}

void ObjectDownload::start_timeout(Duration timeout) {
  timeout_timer_.start(timeout, [this, timeout] {
    if (requests_.empty() || has_ended_) {
      return;
    }
    // Requests to a live holder may only be slow, and each further holder sends the blocks again.
    const bool is_requested = std::ranges::any_of(object_.holders, [this](SiteId site) {
      return get_view().is_site_live(site) && !requests_.begin()->second.lacking_sites.contains(site);
    });
    start_timeout(is_requested ? std::min(2 * timeout, kMaxTimeout) : kMinTimeout);
    std::ranges::rotate(object_.holders, object_.holders.begin() + 1);
    for (const auto& [block, request] : requests_) {
      request_block(block);
    }
  });
}

void ObjectDownload::handle_payload(SiteId sender, const Payload& payload) {
  const auto* reply = std::get_if<BlockReply>(&payload);
  if (reply == nullptr || has_ended_ || !requests_.contains(reply->block)) {
    return;
  }
  start_timeout(kMinTimeout);
  if (reply->contents && compute_block_id(*reply->contents) == reply->block && reply->contents->is_intact()) {
    requests_.erase(reply->block);
    accept_block(reply->block, *reply->contents);
  } else if (requests_[reply->block].lacking_sites.insert(sender).second) {
    request_block(reply->block);
  }
}

void ObjectDownload::accept_block(const BlockId& block, const Buffer& contents) {
  if (block == object_.root) {
    index_ = decode_index(contents);
    std::ranges::copy_if(std::set(index_.blocks.begin(), index_.blocks.end()), std::back_inserter(waiting_blocks_),
                         [this](const BlockId& other) { return is_block_needed(other); });
    defer_local_blocks();
  }
  handle_block(block, contents);
}

void ObjectDownload::finish_block(const BlockId& block) {
  window_bytes_ -= block.byte_count;
  if (!has_ended_ && !step_timer_.is_pending()) {
    step_timer_.start({}, [this] { fill_window(); });
  }
}

void ObjectDownload::end_download(bool is_complete) {
  if (!std::exchange(has_ended_, true)) {
    step_timer_.start({}, [this, is_complete] { handle_end(is_complete); });
  }
}

}  // namespace neap::checkpoint
