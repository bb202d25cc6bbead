#include "checkpoint/block_requester.h"

#include "checkpoint/block_priority.h"
#include "checkpoint/transfer.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(500);
constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

BlockRequester::BlockRequester(SiteContext& context) : context_(context), tick_timer_(context.platform.loop) {}

BlockRequester::RequestHandle BlockRequester::request_block(const BlockTransferKey& key, TransferClass transfer_class) {
  const auto [entry, is_new] = requests_.try_emplace(key);
  RequestHandle handle = entry->second.handle.lock();
  if (!handle) {
    entry->second.handle = handle = std::make_shared<bool>();
  }
  transfer_class = get_block_priority(key.block) == Priority::kBulk ? TransferClass::kAwaited : transfer_class;
  // A checkpoint must not wait for the same block of a handover, which it may pause.
  const bool is_promoted = is_pausable(entry->second.transfer_class) && !is_pausable(transfer_class);
  if (is_new || !is_pausable(transfer_class)) {
    entry->second.transfer_class = transfer_class;
  }
  if (is_new || is_promoted) {
    schedule_request(entry);
    schedule_tick();
  }
  return handle;
}

void BlockRequester::schedule_request(Requests::iterator entry) {
  const auto send_request = [this, entry] {
    auto& [key, request] = *entry;
    if (request.handle.expired()) {
      requests_.erase(entry);
      return;
    }
    request.number = ++last_request_number_;
    request.probe_time = context_.platform.loop.get_time() + kProbeInterval;
    context_.send_payload(key.peer, key.program, BlockRequest{key.block, request.transfer_class});
  };
  auto& [key, request] = *entry;
  request.number = 0;
  request.transfer.reset();
  if (request.handle.expired()) {
    requests_.erase(entry);
    return;
  }
  request.transfer = context_.messenger.schedule_transfer(
      {TransferDirection::kIncoming, request.transfer_class, key.peer, key.block.byte_count}, send_request);
}

void BlockRequester::handle_reply(const BlockTransferKey& key) {
  if (const auto entry = requests_.find(key); entry != requests_.end() && entry->second.number != 0) {
    requests_.erase(entry);
  }
}

void BlockRequester::handle_unqueued_block(const BlockTransferKey& key, uint64_t request_number) {
  if (const auto entry = requests_.find(key); entry != requests_.end() && entry->second.number == request_number) {
    schedule_request(entry);
  }
}

void BlockRequester::schedule_tick() {
  if (!requests_.empty() && !tick_timer_.is_pending()) {
    tick_timer_.start(kTickInterval, [this] { handle_tick(); });
  }
}

void BlockRequester::handle_tick() {
  const TimePoint now = context_.platform.loop.get_time();
  std::erase_if(requests_,
                [this](const auto& entry) { return !context_.membership.get_view().is_site_live(entry.first.peer); });
  for (auto& [key, request] : requests_) {
    if (request.number != 0 && now >= request.probe_time) {
      request.probe_time = now + kProbeInterval;
      context_.send_payload(key.peer, key.program, BlockProbe{key.block, request.number});
    }
  }
  schedule_tick();
}

}  // namespace neap::checkpoint
